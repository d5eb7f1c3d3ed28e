package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	testDirectory    = "/data/log"
	testSegmentBytes = 4 * blockBytes
)

// testReporter is the part of testing.TB that rapid.T also has.
type testReporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// fixture is a log whose background tasks run only on request.
type fixture struct {
	*Log
	t        testReporter
	replayed [][]byte
	tasks    []func()
}

func tryOpenFixture(t testReporter, fs vfs.FS) (*fixture, error) {
	return tryOpenFixtureWithFileID(t, fs, 1)
}

// tryOpenFixtureWithFileID gives every file the ID fileID.
func tryOpenFixtureWithFileID(t testReporter, fs vfs.FS, fileID uint64) (*fixture, error) {
	f := &fixture{t: t}
	queueTask := func(task func()) { f.tasks = append(f.tasks, task) }
	var err error
	f.Log, err = Open(Options{
		Directory: testDirectory, FS: fs, SegmentBytes: testSegmentBytes,
		RunInBackground: queueTask, ReadFileID: func(string) uint64 { return fileID },
		SharedMemory: wordDirectory(os.DevNull),
	}, func(record []byte) error {
		f.replayed = append(f.replayed, bytes.Clone(record))
		return nil
	})
	return f, err
}

func openFixture(t testReporter, fs vfs.FS) *fixture {
	t.Helper()
	f, err := tryOpenFixture(t, fs)
	requireNoError(t, err)
	return f
}

func (f *fixture) runTasks() {
	tasks := f.tasks
	f.tasks = nil
	for _, task := range tasks {
		task()
	}
}

// writeRecords runs pending tasks and then syncs records as one batch.
func (f *fixture) writeRecords(records ...[]byte) Position {
	f.t.Helper()
	f.runTasks()
	var end Position
	for _, record := range records {
		end = f.Append(record)
	}
	durable, err := f.Sync()
	if err != nil || durable != end {
		f.t.Fatalf("Sync returned position=%d err=%v, expected position=%d", durable, err, end)
	}
	return end
}

// writeBatches writes batchCount batches of one block each.
func (f *fixture) writeBatches(batchCount int) (records [][]byte) {
	for index := range batchCount {
		records = append(records, fmt.Appendf(nil, "record %d", index))
		f.writeRecords(records[index])
	}
	return records
}

// modifyFile durably replaces the contents of a file of the log.
func modifyFile(t testReporter, fs vfs.FS, name string, modify func(data []byte) []byte) {
	t.Helper()
	d := directory{fs: fs, path: testDirectory}
	data, _, err := d.readDurably(name, math.MaxInt64)
	requireNoError(t, err)
	requireNoError(t, d.createFile(name, func(file vfs.File) error { return writeDurably(file, modify(data), 0) }))
	requireNoError(t, d.sync())
}

// locateBatch returns the file and offset of the index-th batch of writeBatches in a new log.
func locateBatch(index int) (name string, offset int) {
	const batchesPerSegment, firstPrewrittenNumber = testSegmentBytes / blockBytes, 2
	return segmentNumber(firstPrewrittenNumber + index/batchesPerSegment).formatName(), index % batchesPerSegment * blockBytes
}

func requireNoError(t testReporter, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func requireError(t testReporter, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("err=%v, expected %v", err, expected)
	}
}

func requireRecords(t testReporter, actual, expected [][]byte) {
	t.Helper()
	if !slices.EqualFunc(actual, expected, bytes.Equal) {
		t.Fatalf("records=%.16q, expected %.16q", actual, expected)
	}
}
