package raftlog

import (
	"encoding/binary"
	"fmt"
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

// wordDirectory is the path of a directory with one file per word.
type wordDirectory string

const systemSharedMemory wordDirectory = "/dev/shm"

func (d wordDirectory) getPath(logID uint64) string {
	return filepath.Join(string(d), fmt.Sprintf("parakv-log-%016x", logID))
}

func (d wordDirectory) ReadWord(logID uint64) (value uint64, found bool) {
	var content [wordBytes]byte
	found = readOwnedFile(d.getPath(logID), content[:])
	return binary.NativeEndian.Uint64(content[:]), found
}

func (d wordDirectory) CreateWord(logID, value uint64) (word *atomic.Uint64, release func() error, err error) {
	// The write allocates the page. A store to a hole would raise SIGBUS if memory is full.
	file, err := replaceOwnedFile(d.getPath(logID), func(*os.File) []byte { return binary.NativeEndian.AppendUint64(nil, value) })
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	mapping, err := syscall.Mmap(int(file.Fd()), 0, wordBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, nil, removeOwnedFile(d.getPath(logID), os.NewSyscallError("mmap", err))
	}
	return (*atomic.Uint64)(unsafe.Pointer(&mapping[0])), func() error { return syscall.Munmap(mapping) }, nil
}
