package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	testDirectory    = "/data/log"
	testSegmentBytes = 4 * blockBytes
)

// failer is the part of testing.TB that rapid.T also has.
type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// fixture is a log whose background tasks run only on request.
type fixture struct {
	*Log
	t        failer
	replayed [][]byte
	tasks    []func()
}

func tryOpenFixture(t failer, fs vfs.FS) (*fixture, error) {
	f := &fixture{t: t}
	var err error
	f.Log, err = Open(Options{
		Directory: testDirectory, FS: fs, SegmentBytes: testSegmentBytes,
		RunInBackground: func(task func()) { f.tasks = append(f.tasks, task) },
	}, func(record []byte) error {
		f.replayed = append(f.replayed, record)
		return nil
	})
	return f, err
}

func openFixture(t failer, fs vfs.FS) *fixture {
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

func requireNoError(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func requireError(t failer, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("err=%v, expected %v", err, expected)
	}
}

func requireRecords(t failer, actual, expected [][]byte) {
	t.Helper()
	if !slices.EqualFunc(actual, expected, bytes.Equal) {
		t.Fatalf("records=%.16q, expected %.16q", actual, expected)
	}
}

func TestSyncedRecordsSurvivePowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log := openFixture(t, fs)
	records := log.writeBatches(10)
	records = append(records, nil, bytes.Repeat([]byte("large"), testSegmentBytes), []byte("last"))
	end := log.writeRecords(records[10:]...)
	log.Append([]byte("not synced"))

	reopened := openFixture(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	requireRecords(t, reopened.replayed, records)
	if actual := reopened.GetEndPosition(); actual != end {
		t.Fatalf("end_position=%d, expected %d", actual, end)
	}
}
