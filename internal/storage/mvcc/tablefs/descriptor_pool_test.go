package tablefs

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// countingFS fails an Open beyond maxCount, as the system does.
type countingFS struct {
	vfs.FS
	maxCount  int64
	openCount atomic.Int64
}

type countedFile struct {
	vfs.File
	fs *countingFS
}

func (fs *countingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if count := fs.openCount.Add(1); count > fs.maxCount {
		return nil, fmt.Errorf("open_count=%d exceeds max_count=%d", count, fs.maxCount)
	}
	file, err := fs.FS.Open(path, options...)
	return countedFile{file, fs}, err
}

func (f countedFile) Close() error {
	f.fs.openCount.Add(-1)
	return f.File.Close()
}

func TestConcurrentReadsOfManyTablesShareFewDescriptors(t *testing.T) {
	const fileCount, readerCount, maxCount = 20, 8, 3
	fs := &countingFS{FS: vfs.NewMem(), maxCount: maxCount}
	pool, files := newDescriptorPoolFS(fs, maxCount), make([]vfs.File, fileCount)
	for index := range files {
		path := fmt.Sprint(index, TableSuffix)
		file, err := pool.Create(path, vfs.WriteCategoryUnspecified)
		testcheck.RequireNoError(t, err)
		_, err = file.Write([]byte{byte(index)})
		testcheck.RequireNoError(t, errors.Join(err, file.Close()))
		files[index], err = pool.Open(path)
		testcheck.RequireNoError(t, err)
	}
	var readers sync.WaitGroup
	for reader := range readerCount {
		readers.Go(func() {
			for step := range 2000 {
				index, content := step*(reader+1)%fileCount, make([]byte, 1)
				if _, err := files[index].ReadAt(content, 0); err != nil || content[0] != byte(index) {
					t.Errorf("content=%d and error=%v, expected %d", content, err, index)
					return
				}
			}
		})
	}
	readers.Wait()
	for _, file := range files {
		testcheck.RequireNoError(t, file.Close())
	}
	if openCount := fs.openCount.Load(); openCount != 0 {
		t.Fatalf("open_count=%d, expected 0", openCount)
	}
}
