package raftlog

import (
	"errors"
	"fmt"
	"io"
	"os"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// maxAsyncWriteBytes keeps io_submit from waiting for space in the disk's queue.
const maxAsyncWriteBytes = 2 << 20

// supportsDirectIO reports whether the file at path accepts direct writes of whole
// blocks. Other file systems than ext4 and XFS may complete them within io_submit,
// which is acceptable only for tmpfs, where a write is a copy in memory.
func supportsDirectIO(path string) bool {
	var fileSystem unix.Statfs_t
	var status unix.Statx_t
	if unix.Statfs(path, &fileSystem) != nil || (fileSystem.Type != unix.EXT4_SUPER_MAGIC && fileSystem.Type != unix.XFS_SUPER_MAGIC && fileSystem.Type != unix.TMPFS_MAGIC) {
		return false
	}
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_DIOALIGN, &status) != nil || status.Mask&unix.STATX_DIOALIGN == 0 {
		return true // Kernels that do not report the alignment have no larger sectors.
	}
	return status.Dio_offset_align != 0 && max(status.Dio_offset_align, status.Dio_mem_align) <= blockBytes
}

func enableDirectIO(file vfs.File) error {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return os.NewSyscallError("fcntl O_DIRECT", err)
}

// controlBlock is struct iocb of io_submit(2), on a little-endian machine.
type controlBlock struct {
	_                       uint64
	_, writeFlags           uint32
	opcode, _               uint16
	descriptor              uint32
	buffer, size, offset, _ uint64
	flags, eventDescriptor  uint32
}

// AsyncWriter executes one Write at a time without blocking, with the kernel's
// asynchronous I/O. One goroutine at a time may use it.
type AsyncWriter struct {
	context uintptr
	event   int
	request *controlBlock
}

// NewAsyncWriter fails if the log does not use direct I/O, or the kernel offers no
// asynchronous I/O. The caller must close the writer before the log.
func (l *Log) NewAsyncWriter() (*AsyncWriter, error) {
	if !l.segments.directory.isDirect {
		return nil, fmt.Errorf("direct I/O in directory=%q: %w", l.segments.directory.path, errors.ErrUnsupported)
	}
	event, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	a := &AsyncWriter{event: event, request: new(controlBlock)}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&a.context)), 0); errno != 0 {
		unix.Close(event)
		return nil, os.NewSyscallError("io_setup", errno)
	}
	return a, nil
}

// GetEventDescriptor returns an eventfd that is incremented when a write completes.
func (a *AsyncWriter) GetEventDescriptor() int { return a.event }

// Submit reports whether it started write. If not, the caller must execute it.
func (a *AsyncWriter) Submit(write *Write) bool {
	const commandWrite, flagEventDescriptor = 1, 1
	if write.extendsFile || !write.isFileOpen() || len(write.batch) > maxAsyncWriteBytes {
		return false
	}
	*a.request = controlBlock{
		opcode: commandWrite, writeFlags: unix.RWF_DSYNC, descriptor: uint32(write.log.file.Fd()),
		buffer: uint64(uintptr(unsafe.Pointer(&write.batch[0]))), size: uint64(len(write.batch)), offset: uint64(write.offset),
		flags: flagEventDescriptor, eventDescriptor: uint32(a.event),
	}
	// The call is not raw: on a frozen file system it would block every garbage collection.
	_, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, a.context, 1, uintptr(unsafe.Pointer(&a.request)))
	return errno == 0
}

// PollResult reports whether the submitted write has ended. It is durable if err is nil.
func (a *AsyncWriter) PollResult() (hasEnded bool, err error) {
	var event struct{ _, _, result, _ int64 }
	var timeout unix.Timespec
	count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, a.context, 0, 1, uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&timeout)), 0)
	switch {
	case errno == unix.EINTR || count == 0:
		return false, nil
	case errno != 0:
		return true, os.NewSyscallError("io_getevents", errno)
	case event.result < 0:
		return true, os.NewSyscallError("asynchronous write", unix.Errno(-event.result))
	case uint64(event.result) != a.request.size:
		return true, fmt.Errorf("%w: written_bytes=%d, expected %d", io.ErrShortWrite, event.result, a.request.size)
	}
	return true, nil
}

// Close waits for a submitted write.
func (a *AsyncWriter) Close() {
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, a.context, 0, 0) // It fails only for an invalid context.
	unix.Close(a.event)
}
