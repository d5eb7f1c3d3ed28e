package mvcc

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// failedCreateDelay paces Pebble, which retries a failed flush without backoff.
const failedCreateDelay = time.Millisecond

// failStopFS refuses all writes once the store has failed. The disk then stays
// as a crash would leave it, which makes it safe to let Pebble run on after a
// fatal error: it cannot retry a failed sync or delete a live table.
type failStopFS struct {
	vfs.FS
	latch *failureLatch
}

func newFailStopFS(fs vfs.FS, latch *failureLatch) failStopFS {
	refuseWrites := func(operation errorfs.Op) error {
		err := latch.getError()
		if err == nil || operation.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		if operation.Kind == errorfs.OpCreate {
			time.Sleep(failedCreateDelay)
		}
		return err
	}
	return failStopFS{FS: errorfs.Wrap(fs, errorfs.InjectorFunc(refuseWrites)), latch: latch}
}

// OpenDir implements vfs.FS.
func (fs failStopFS) OpenDir(name string) (vfs.File, error) {
	directory, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return failStopDirectory{File: directory, latch: fs.latch}, nil
}

type failStopDirectory struct {
	vfs.File
	latch *failureLatch
}

// Sync fails the store instead of returning an error, on which Pebble would
// panic, maybe on a background goroutine, while it switches manifests. Open and
// Flush check the latch last, so neither reports success.
func (d failStopDirectory) Sync() error {
	_ = d.latch.recordError(d.File.Sync())
	return nil
}
