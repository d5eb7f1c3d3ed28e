package poller

import (
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// countWriters returns the number of goroutines within writeRaw that have the scheduler state.
func countWriters(state string) (count int) {
	buffer := make([]byte, 1<<20)
	for stack := range strings.SplitSeq(string(buffer[:runtime.Stack(buffer, true)]), "\n\n") {
		if strings.Contains(stack, "["+state) && strings.Contains(stack, "writeRaw") {
			count++
		}
	}
	return count
}

func TestBlockedWritesOccupyNoThreads(t *testing.T) {
	const socketCount = 20
	p, data := startIdlePoller(t), make([]byte, 1<<20)
	var writers sync.WaitGroup
	defer writers.Wait()
	for range socketCount {
		socket, _ := connectSocket(t, p)
		defer socket.Close()
		requireNoError(t, unix.SetsockoptInt(socket.descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, 4096))
		writers.Go(func() {
			for err := error(nil); err == nil; {
				_, err = socket.Write(data, time.Hour)
			}
		})
	}
	for deadline := time.Now().Add(testTimeout); countWriters("select") < socketCount; time.Sleep(time.Millisecond) {
		if threadCount := countWriters("syscall"); threadCount == socketCount || time.Now().After(deadline) {
			t.Fatalf("thread_count=%d writers wait in a system call, expected 0", threadCount)
		}
	}
}
