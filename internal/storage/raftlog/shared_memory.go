package raftlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/lemonfield-pay/parakv/internal/base/filesync"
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

// HostStorage holds one word per log ID outside the log's volume. A word outlives a reboot.
type HostStorage interface {
	ReadWord(logID uint64) (value uint64, found bool)
	// WriteWord replaces the word of logID atomically and durably.
	WriteWord(logID, value uint64) error
}

// wordDirectory is the path of a directory with one file per word.
type wordDirectory string

const systemSharedMemory wordDirectory = "/dev/shm"

// getSystemHostStorage prefers the CacheDirectory of a systemd service, whose /var/tmp may be private.
func getSystemHostStorage() wordDirectory {
	return wordDirectory(cmp.Or(os.Getenv("CACHE_DIRECTORY"), "/var/tmp"))
}

func (d wordDirectory) getPath(logID uint64) string {
	return filepath.Join(string(d), fmt.Sprintf("parakv-log-%016x", logID))
}

// ReadWord ignores a file of another user, since every user can write to the directory.
func (d wordDirectory) ReadWord(logID uint64) (value uint64, found bool) {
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

// replaceFile returns the open file of logID. After an error, logID has no file.
func (d wordDirectory) replaceFile(logID, value uint64) (*os.File, error) {
	file, err := os.CreateTemp(string(d), "parakv-new-")
	if err != nil {
		return nil, d.removeFile(logID, err)
	}
	// The write allocates the page. A store to a hole would raise SIGBUS if memory is full.
	_, err = file.Write(binary.NativeEndian.AppendUint64(nil, value))
	if err = errors.Join(err, file.Sync()); err == nil {
		err = os.Rename(file.Name(), d.getPath(logID))
	}
	if err != nil {
		return nil, d.removeFile(logID, errors.Join(err, file.Close(), os.Remove(file.Name())))
	}
	return file, nil
}

// removeFile returns cause.
func (d wordDirectory) removeFile(logID uint64, cause error) error {
	_ = os.Remove(d.getPath(logID)) // If that fails, ReadWord accepts no such file either.
	return cause
}

func (d wordDirectory) WriteWord(logID, value uint64) error {
	file, err := d.replaceFile(logID, value)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), filesync.SyncDirectory(string(d)))
}

func (d wordDirectory) CreateWord(logID, value uint64) (word *atomic.Uint64, release func() error, err error) {
	file, err := d.replaceFile(logID, value)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	mapping, err := syscall.Mmap(int(file.Fd()), 0, wordBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return nil, nil, d.removeFile(logID, os.NewSyscallError("mmap", err))
	}
	return (*atomic.Uint64)(unsafe.Pointer(&mapping[0])), func() error { return syscall.Munmap(mapping) }, nil
}
