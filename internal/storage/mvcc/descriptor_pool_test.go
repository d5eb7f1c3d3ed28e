package mvcc

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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
		path := fmt.Sprint(index, tableSuffix)
		file, err := pool.Create(path, vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		_, err = file.Write([]byte{byte(index)})
		requireNoError(t, errors.Join(err, file.Close()))
		files[index], err = pool.Open(path)
		requireNoError(t, err)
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
		requireNoError(t, file.Close())
	}
	requireEqual(t, "open_count", fs.openCount.Load(), 0)
}
