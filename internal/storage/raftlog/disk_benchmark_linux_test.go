package raftlog

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The benchmarks of this file measure the disk without the log's code (journal/storage/disk-traffic.md).

const diskRunDuration = 2 * time.Second

// diskFile overwrites a pre-written file round-robin, with direct I/O.
type diskFile struct {
	*os.File
	data         []byte
	writtenBytes atomic.Int64
}

func createDiskFile(b *testing.B, flags int) *diskFile {
	path, data := filepath.Join(b.TempDir(), "file"), allocateBlocks(DefaultSegmentBytes)
	rand.Read(data)
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|unix.O_DIRECT|flags, 0o600)
	if err != nil {
		b.Skip(err)
	}
	b.Cleanup(func() { file.Close() })
	f := &diskFile{File: file, data: data}
	f.writeNext(b, len(data))
	if err := file.Sync(); err != nil {
		b.Fatal(err)
	}
	return f
}

func (f *diskFile) writeNext(b *testing.B, sizeBytes int) {
	offset := min((f.writtenBytes.Add(int64(sizeBytes))-int64(sizeBytes))%DefaultSegmentBytes, int64(DefaultSegmentBytes-sizeBytes))
	if _, err := f.WriteAt(f.data[offset:][:sizeBytes], offset); err != nil {
		b.Error(err)
	}
}

func (f *diskFile) appendNext(b *testing.B, sizeBytes, maxFileBytes int) {
	offset := (f.writtenBytes.Add(int64(sizeBytes)) - int64(sizeBytes)) % int64(maxFileBytes)
	if offset == 0 {
		requireNoError(b, f.Truncate(0))
	}
	_, err := f.WriteAt(f.data[:sizeBytes], offset)
	requireNoError(b, err)
}

// sleepUntil is more precise than time.Sleep.
func sleepUntil(deadline time.Time) {
	for time.Until(deadline) > 0 {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(time.Until(deadline)))), nil)
	}
}

// BenchmarkDiskThroughput writes with 9 threads for b.N seconds, and logs the MiB of each second.
func BenchmarkDiskThroughput(b *testing.B) {
	// With fileBytes, each thread appends to its file, which it empties at that size.
	for name, load := range map[string]struct{ writeBytes, fileBytes int }{
		"4KiB": {4 << 10, 0}, "32KiB": {32 << 10, 0}, "512KiB": {512 << 10, 0}, "new_blocks": {512 << 10, 2 << 30},
	} {
		b.Run(name, func(b *testing.B) {
			var writers sync.WaitGroup
			var writtenBytes atomic.Int64
			var isStopped atomic.Bool
			for range 9 {
				file := createDiskFile(b, unix.O_DSYNC)
				writers.Go(func() {
					for ; !isStopped.Load(); writtenBytes.Add(int64(load.writeBytes)) {
						if load.fileBytes == 0 {
							file.writeNext(b, load.writeBytes)
						} else {
							file.appendNext(b, load.writeBytes, load.fileBytes)
						}
					}
				})
			}
			var rates []int64
			for writtenBytes.Store(0); b.Loop(); {
				time.Sleep(time.Second)
				rates = append(rates, writtenBytes.Swap(0)>>20)
			}
			isStopped.Store(true)
			writers.Wait()
			b.Log("MiB/s:", rates)
		})
	}
}

// diskLoad is the writes of each of 9 nodes. Its log gets a record every 100 µs on average.
type diskLoad struct {
	name        string
	recordBytes int
	// maxInFlightCount is 1 if zero. A write starts at least minWriteInterval after the previous one.
	maxInFlightCount int
	minWriteInterval time.Duration
	// syncsCleanFile flushes the device through another file, which avoids the write of the inode.
	syncsCleanFile bool
	// Tables get tableBytesPerSecond in writes of tablePieceBytes.
	tableBytesPerSecond, tablePieceBytes int
	// followsSync delays each of those until a sync of the node's log has ended.
	followsSync bool
	// createsTables appends to new files through the page cache. Otherwise one file is overwritten.
	createsTables bool
	// Each node removes a file of removedFileBytes at a random time, and as many more as make 32 MiB.
	removedFileBytes int
}

var diskLoads = []diskLoad{
	{name: "log", recordBytes: 2800},
	{name: "half_log", recordBytes: 1400},
	{name: "two_in_flight", recordBytes: 1400, maxInFlightCount: 2},
	{name: "four_in_flight", recordBytes: 1400, maxInFlightCount: 4},
	{name: "two_in_flight_500us", recordBytes: 1400, maxInFlightCount: 2, minWriteInterval: 500 * time.Microsecond},
	{name: "interval_500us", recordBytes: 1400, minWriteInterval: 500 * time.Microsecond},
	{name: "no_inode_write", recordBytes: 1400, syncsCleanFile: true},
	{name: "tables_32KiB", recordBytes: 1400, tableBytesPerSecond: 28 << 20, tablePieceBytes: 32 << 10},
	{name: "tables_128KiB", recordBytes: 1400, tableBytesPerSecond: 28 << 20, tablePieceBytes: 128 << 10},
	{name: "tables_1MiB", recordBytes: 1400, tableBytesPerSecond: 28 << 20, tablePieceBytes: 1 << 20},
	{name: "tables_after_sync", recordBytes: 1400, tableBytesPerSecond: 28 << 20, tablePieceBytes: 128 << 10, followsSync: true},
	{name: "new_tables", recordBytes: 1400, tableBytesPerSecond: 28 << 20, tablePieceBytes: 128 << 10, createsTables: true},
	{name: "remove_32MiB", recordBytes: 1400, removedFileBytes: 32 << 20},
	{name: "remove_4MiB", recordBytes: 1400, removedFileBytes: 4 << 20},
	{name: "half_tables", recordBytes: 1400, tableBytesPerSecond: 14 << 20, tablePieceBytes: 128 << 10},
}

// diskNode runs a diskLoad.
type diskNode struct {
	diskLoad
	log, clean, table *diskFile
	syncEnded         chan struct{}
	removedPaths      []string

	// startMutex guards the arrival of the next record and the start of the last write.
	startMutex             sync.Mutex
	nextArrival, lastStart time.Time
	// lastDone is closed once all started writes are durable.
	lastDone  chan struct{}
	latencies []time.Duration
	syncCount int
}

func (n *diskNode) writeLog(b *testing.B, end time.Time) {
	for time.Now().Before(end) {
		n.startMutex.Lock()
		sleepUntil(n.nextArrival)
		sleepUntil(n.lastStart.Add(n.minWriteInterval))
		var arrivals []time.Time
		for n.lastStart = time.Now(); !n.nextArrival.After(n.lastStart) && len(arrivals) < 1000; {
			arrivals = append(arrivals, n.nextArrival)
			n.nextArrival = n.nextArrival.Add(time.Duration(mathrand.ExpFloat64() * float64(100*time.Microsecond)))
		}
		previousDone, done := n.lastDone, make(chan struct{})
		n.lastDone = done
		n.startMutex.Unlock()
		if n.log.writeNext(b, roundUpToBlock(len(arrivals)*n.recordBytes)); n.syncsCleanFile {
			if err := unix.Fdatasync(int(n.clean.Fd())); err != nil {
				b.Error(err)
			}
		}
		<-previousDone
		for _, arrival := range arrivals {
			n.latencies = append(n.latencies, time.Since(arrival))
		}
		n.syncCount++
		close(done)
		select {
		case n.syncEnded <- struct{}{}:
		default:
		}
	}
}

func (n *diskNode) writeTables(b *testing.B, end time.Time) {
	interval := time.Second * time.Duration(n.tablePieceBytes) / time.Duration(n.tableBytesPerSecond)
	created, err := os.Create(n.table.Name() + ".new")
	requireNoError(b, err)
	defer created.Close()
	for next := time.Now().Add(mathrand.N(interval)); next.Before(end); next = next.Add(interval) {
		if sleepUntil(next); n.followsSync {
			select {
			case <-n.syncEnded:
			case <-time.After(interval):
			}
		}
		if !n.createsTables {
			n.table.writeNext(b, n.tablePieceBytes)
			continue
		}
		_, err := created.Write(n.table.data[:n.tablePieceBytes])
		requireNoError(b, errors.Join(err, unix.SyncFileRange(int(created.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)))
	}
}

func (n *diskNode) createRemovedFiles(b *testing.B) {
	for range 32 << 20 / n.removedFileBytes {
		file, err := os.CreateTemp(filepath.Dir(n.log.Name()), "")
		requireNoError(b, err)
		_, err = file.Write(bytes.Repeat(n.log.data[:1<<20], n.removedFileBytes>>20))
		requireNoError(b, errors.Join(err, file.Sync(), file.Close()))
		n.removedPaths = append(n.removedPaths, file.Name())
	}
}

func (n *diskNode) removeFiles(b *testing.B, end time.Time) {
	for index, path := range n.removedPaths {
		interval := diskRunDuration / time.Duration(len(n.removedPaths))
		sleepUntil(end.Add(mathrand.N(interval) - interval*time.Duration(len(n.removedPaths)-index)))
		requireNoError(b, os.Remove(path))
	}
	n.removedPaths = nil
}

// BenchmarkDiskLatency reports the time from the arrival of a record until it is durable.
func BenchmarkDiskLatency(b *testing.B) {
	for _, load := range diskLoads {
		b.Run(load.name, func(b *testing.B) {
			nodes, flags := make([]*diskNode, 9), unix.O_DSYNC
			if load.syncsCleanFile {
				flags = 0
			}
			for index := range nodes {
				nodes[index] = &diskNode{diskLoad: load, log: createDiskFile(b, flags), syncEnded: make(chan struct{}), lastDone: make(chan struct{})}
				close(nodes[index].lastDone)
				if load.syncsCleanFile || load.tableBytesPerSecond > 0 {
					nodes[index].table = createDiskFile(b, 0)
					nodes[index].clean = nodes[index].table
				}
				if load.removedFileBytes > 0 {
					nodes[index].createRemovedFiles(b)
				}
			}
			for b.Loop() {
				var writers sync.WaitGroup
				end := time.Now().Add(diskRunDuration)
				for _, n := range nodes {
					n.nextArrival = time.Now()
					writers.Go(func() { n.removeFiles(b, end) })
					for range cmp.Or(load.maxInFlightCount, 1) {
						writers.Go(func() { n.writeLog(b, end) })
					}
					if load.tableBytesPerSecond > 0 {
						writers.Go(func() { n.writeTables(b, end) })
					}
				}
				writers.Wait()
			}
			var latencies []time.Duration
			syncCount := 0
			for _, n := range nodes {
				latencies, syncCount = append(latencies, n.latencies...), syncCount+n.syncCount
			}
			slices.Sort(latencies)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(syncCount)/b.Elapsed().Seconds(), "syncs/s")
			for _, percentile := range []float64{50, 99, 99.9} {
				b.ReportMetric(float64(latencies[int(float64(len(latencies))*percentile/100)].Microseconds()), fmt.Sprintf("p%v-µs", percentile))
			}
		})
	}
}
