package mvcc

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// shortWriteFS stores half of each write to a table, and returns ENOSPC, while isFull returns true.
type shortWriteFS struct {
	vfs.FS
	isFull func() bool
}

type shortWriteFile struct {
	vfs.File
	isFull func() bool
}

func (fs shortWriteFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err != nil || !tablefs.IsTableName(path) {
		return file, err
	}
	return shortWriteFile{file, fs.isFull}, nil
}

func (f shortWriteFile) Write(data []byte) (int, error) {
	if !f.isFull() {
		return f.File.Write(data)
	}
	byteCount, _ := f.File.Write(data[:len(data)/2])
	return byteCount, syscall.ENOSPC
}

func TestFlushContinuesAShortWriteWithinItsTimeLimit(t *testing.T) {
	for fullDuration, isWithinLimit := range map[time.Duration]bool{maxSpaceWait / 2: true, 2 * maxSpaceWait: false} {
		synctest.Test(t, func(t *testing.T) {
			fullFrom, value := time.Now().Add(time.Minute), testcheck.MakeRandomText(1, 10<<10)
			fs := shortWriteFS{vfs.NewMem(), func() bool { return time.Since(fullFrom) >= 0 && time.Since(fullFrom) < fullDuration }}
			store, err := Open(Options{Directory: "store", FS: fs})
			requireNoError(t, err)
			defer store.Close()
			session := store.NewSession()
			defer session.Close()
			session.Put([]byte("key"), makeVersion(1, value))
			session.Commit()
			time.Sleep(time.Until(fullFrom))
			if err = store.Flush(); !isWithinLimit {
				requireStorageError(t, err, syscall.ENOSPC)
				return
			}
			requireNoError(t, err)
			version := session.Get([]byte("key"), hlc.MaxTimestamp)
			requireEqual(t, "value", string(version.Value), value)
		})
	}
}
