package mvcc

import (
	"errors"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

// maxSpaceWait lets the node notice a full disk. It then frees removed tables at once, and merges discard their outputs.
const (
	maxSpaceWait       = 2 * time.Second
	spaceRetryInterval = 50 * time.Millisecond
)

// spaceWaitingFile is a new table whose writes outlast a brief lack of space. A failed sync is
// never repeated, because the kernel may have dropped its pages.
type spaceWaitingFile struct {
	vfs.File
	store *Store
}

func (f spaceWaitingFile) Write(data []byte) (writtenBytes int, err error) {
	for waited := time.Duration(0); ; waited += spaceRetryInterval {
		byteCount, err := f.File.Write(data[writtenBytes:])
		writtenBytes += byteCount
		if !errors.Is(err, syscall.ENOSPC) || waited >= maxSpaceWait || f.store.background.isStopped() {
			return writtenBytes, err
		}
		if timers.SleepFor(f.store.latch.GetContext(), spaceRetryInterval) != nil {
			return writtenBytes, err
		}
	}
}
