package runtimeconfig

import (
	"errors"
	"log/slog"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// denySetAffinity makes sched_setaffinity fail on the calling thread, as a systemd unit
// with SystemCallFilter=~@resources does. The thread must end with its goroutine.
func denySetAffinity() error {
	runtime.LockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // Offset 0 has the number of the system call.
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_SCHED_SETAFFINITY, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(program))); errno != 0 {
		return errno
	}
	return nil
}

func TestDeniedAffinityStopsOnlyANodeThatNamedItsCores(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	cores := FindLoopCores(1, logger)
	if len(cores) == 0 {
		t.Skip("the machine is too small for dedicated cores")
	}
	if err := denySetAffinity(); err != nil {
		t.Skipf("the kernel has no seccomp filters: %v", err)
	}
	if pins, err := DedicateCores(t.Context(), FindLoopCores(1, logger), true, logger); err != nil || len(pins) > 0 {
		t.Errorf("pin_count=%d and error=%v without --loop-cores, expected neither", len(pins), err)
	}
	if _, err := DedicateCores(t.Context(), cores, false, logger); !errors.Is(err, unix.EPERM) {
		t.Errorf("error=%v with --loop-cores, expected EPERM", err)
	}
}
