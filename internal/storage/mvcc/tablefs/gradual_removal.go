package tablefs

import (
	"math"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// truncationStepBytes bounds the discard for which a sync of the log can wait.
	truncationStepBytes = 1 << 20
	// Truncations run at the rate that frees the unlinked bytes within truncationDuration,
	// and at least at minTruncationBytesPerSecond.
	truncationDuration          = 4 * time.Second
	minTruncationBytesPerSecond = 16 << 20
	// minTruncationShare bounds how far a congested disk slows them.
	minTruncationShare = 1.0 / 256
	// truncationPollInterval bounds how long a truncation overlooks a higher rate.
	truncationPollInterval = 50 * time.Millisecond
)

// gradualRemovalFS unlinks a table at once, and then frees its blocks in small steps. A file
// system that is mounted with discard otherwise stalls the disk for about 10 ms per table,
// and a merge removes the tables of all runs together (journal/storage/disk-traffic.md).
type gradualRemovalFS struct {
	vfs.FS
	// isSpaceUrgent makes each removal free its blocks at once.
	isSpaceUrgent atomic.Bool
	// shareReduction has the bits of 1 minus the background share.
	shareReduction atomic.Uint64
	unlinkedBytes  atomic.Int64
	worker         sync.WaitGroup

	// mutex guards the fields below. The worker runs while queue is not empty, and owns its first table.
	mutex         sync.Mutex
	queue         []unlinkedTable
	maxQueueCount int
}

type unlinkedTable struct {
	file      *os.File
	sizeBytes int64
}

// Remove implements vfs.FS.
func (fs *gradualRemovalFS) Remove(path string) error {
	// Pebble removes the staged name of a table that it has linked.
	name := fs.PathBase(path)
	isLarge := IsTableName(name) && !IsStagedName(name) || strings.HasPrefix(name, KeyFilterPrefix)
	if fs.FS != vfs.Default || !isLarge {
		return fs.FS.Remove(path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return fs.FS.Remove(path)
	}
	if err = fs.FS.Remove(path); err != nil || !fs.enqueueTable(file) {
		file.Close()
	}
	return err
}

func (fs *gradualRemovalFS) enqueueTable(file *os.File) (isEnqueued bool) {
	info, err := file.Stat()
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if err != nil || info.Size() <= truncationStepBytes || len(fs.queue) >= fs.maxQueueCount {
		return false
	}
	fs.unlinkedBytes.Add(info.Size())
	if fs.queue = append(fs.queue, unlinkedTable{file, info.Size()}); len(fs.queue) == 1 {
		fs.worker.Go(fs.freeQueuedTables)
	}
	return true
}

func (fs *gradualRemovalFS) freeQueuedTables() {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for ; len(fs.queue) > 0; fs.queue = fs.queue[1:] {
		table := fs.queue[0]
		fs.mutex.Unlock()
		fs.freeTable(table)
		fs.mutex.Lock()
	}
}

// freeTable leaves the blocks that it does not truncate to the last close of the file.
func (fs *gradualRemovalFS) freeTable(table unlinkedTable) {
	for table.sizeBytes > 0 && !fs.isSpaceUrgent.Load() {
		fs.waitForTruncation()
		stepBytes := min(truncationStepBytes, table.sizeBytes)
		if !isLastReference(table.file) || table.file.Truncate(table.sizeBytes-stepBytes) != nil {
			break
		}
		table.sizeBytes -= stepBytes
		fs.unlinkedBytes.Add(-stepBytes)
	}
	table.file.Close()
	fs.unlinkedBytes.Add(-table.sizeBytes)
}

func (fs *gradualRemovalFS) getShare() float64 {
	return 1 - math.Float64frombits(fs.shareReduction.Load())
}

func (fs *gradualRemovalFS) waitForTruncation() {
	for start := time.Now(); !fs.isSpaceUrgent.Load(); {
		bytesPerSecond := max(float64(fs.unlinkedBytes.Load())/truncationDuration.Seconds(), minTruncationBytesPerSecond)
		bytesPerSecond *= max(fs.getShare(), minTruncationShare)
		remaining := time.Duration(truncationStepBytes/bytesPerSecond*float64(time.Second)) - time.Since(start)
		if remaining <= 0 {
			return
		}
		time.Sleep(min(remaining, truncationPollInterval))
	}
}

// close frees all unlinked tables at once. It follows the last Remove.
func (fs *gradualRemovalFS) close() {
	fs.isSpaceUrgent.Store(true)
	fs.worker.Wait()
}
