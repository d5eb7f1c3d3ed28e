package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"unsafe"
)

const wordBytes = 8

// SharedMemory holds one word per log ID. A word outlives its process, but not a reboot.
type SharedMemory interface {
	ReadWord(logID uint64) (value uint64, found bool)
	// CreateWord replaces the word of logID atomically. A process that has the previous
	// word can no longer change the new one. word is valid until release is called. After
	// an error, logID has no word.
	CreateWord(logID, value uint64) (word *atomic.Uint64, release func() error, err error)
}

// memoryDirectory is the path of a file system in memory, with a mapped file per word.
type memoryDirectory string

const systemSharedMemory memoryDirectory = "/dev/shm"

func (d memoryDirectory) getPath(logID uint64) string {
	return filepath.Join(string(d), fmt.Sprintf("parakv-log-%016x", logID))
}

// ReadWord ignores a file of another user, since every user can write to the directory.
func (d memoryDirectory) ReadWord(logID uint64) (value uint64, found bool) {
	file, err := os.OpenFile(d.getPath(logID), os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return 0, false
	}
	defer file.Close()
	var status syscall.Stat_t
	if syscall.Fstat(int(file.Fd()), &status) != nil || int(status.Uid) != os.Geteuid() {
		return 0, false
	}
	var content [wordBytes]byte
	_, err = io.ReadFull(file, content[:])
	return binary.NativeEndian.Uint64(content[:]), err == nil
}

func (d memoryDirectory) CreateWord(logID, value uint64) (word *atomic.Uint64, release func() error, err error) {
	defer func() {
		if err != nil {
			_ = os.Remove(d.getPath(logID)) // If that fails, ReadWord accepts no such file either.
		}
	}()
	file, err := os.CreateTemp(string(d), "parakv-new-")
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	// The write allocates the page. A store to a hole would raise SIGBUS if memory is full.
	_, err = file.Write(binary.NativeEndian.AppendUint64(nil, value))
	if err == nil {
		err = os.Rename(file.Name(), d.getPath(logID))
	}
	if err != nil {
		return nil, nil, errors.Join(err, os.Remove(file.Name()))
	}
	mapping, err := syscall.Mmap(int(file.Fd()), 0, wordBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, nil, os.NewSyscallError("mmap", err)
	}
	return (*atomic.Uint64)(unsafe.Pointer(&mapping[0])), func() error { return syscall.Munmap(mapping) }, nil
}
