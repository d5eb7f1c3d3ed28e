package raftlog

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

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

func TestSyncIsOneWriteAndOneDataSync(t *testing.T) {
	var operations []errorfs.OpKind
	log := openFixture(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		operations = append(operations, operation.Kind)
		return nil
	})))
	log.writeBatches(1)
	log.runTasks()
	operations = nil
	end := log.writeRecords([]byte("first"), []byte("second"))
	if durable, err := log.Sync(); err != nil || durable != end {
		t.Fatalf("idle Sync returned position=%d err=%v, expected position=%d", durable, err, end)
	}
	if expected := []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData}; !slices.Equal(operations, expected) {
		t.Fatalf("operations=%v, expected %v", operations, expected)
	}
}

func TestPositionsDoNotDependOnBackgroundTasks(t *testing.T) {
	withSpares, withoutSpares := openFixture(t, vfs.NewMem()), openFixture(t, vfs.NewMem())
	for index := range 20 {
		withoutSpares.tasks = nil
		record := make([]byte, index*1000)
		if actual, expected := withoutSpares.writeRecords(record), withSpares.writeRecords(record); actual != expected {
			t.Fatalf("record index=%d has position=%d without spares, expected %d", index, actual, expected)
		}
	}
}

func TestTruncateRecyclesSegmentsWithoutReplayingThem(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log := openFixture(t, fs)
	for index := range 100 {
		record := fmt.Appendf(nil, "record %d", index)
		requireNoError(t, log.Truncate(log.writeRecords(record)))
		replayed := openFixture(t, fs.CrashClone(vfs.CrashCloneCfg{})).replayed
		if expected := index%(testSegmentBytes/blockBytes) + 1; len(replayed) != expected || !bytes.Equal(replayed[expected-1], record) {
			t.Fatalf("records=%q, expected %d that end with %q", replayed, expected, record)
		}
	}
	if createdCount := log.segments.lastNumber; createdCount > 4 {
		t.Fatalf("created segment_count=%d, expected at most 4", createdCount)
	}
}

func TestTruncateDuringASegmentSwitchKeepsTheLastDurableBatch(t *testing.T) {
	fs := vfs.NewCrashableMem()
	var beforeWrite func()
	log := openFixture(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if hook := beforeWrite; hook != nil && operation.Kind == errorfs.OpFileWriteAt {
			beforeWrite = nil
			hook()
		}
		return nil
	})))
	records := log.writeBatches(testSegmentBytes / blockBytes)
	log.runTasks()
	var crashed vfs.FS
	beforeWrite = func() {
		requireNoError(t, log.Truncate(log.GetEndPosition()))
		crashed = fs.CrashClone(vfs.CrashCloneCfg{})
	}
	log.writeRecords([]byte("first record of the next segment"))
	requireRecords(t, openFixture(t, crashed).replayed, records)
}

func TestTruncateBoundsTheSpareCount(t *testing.T) {
	log := openFixture(t, vfs.NewMem())
	log.writeBatches(200)
	requireNoError(t, log.Truncate(log.GetEndPosition()))
	present, err := log.segments.directory.listSegments()
	if err != nil || len(present) != maxSpareCount+1 {
		t.Fatalf("segment_count=%d err=%v, expected %d", len(present), err, maxSpareCount+1)
	}
}

func TestIOErrorIsPermanent(t *testing.T) {
	for name, triggerFailure := range map[string]func(*fixture){
		"sync":      func(log *fixture) { _, err := log.Sync(); requireError(t, err, errorfs.ErrInjected) },
		"truncate":  func(log *fixture) { requireError(t, log.Truncate(log.GetEndPosition()), errorfs.ErrInjected) },
		"pre-write": (*fixture).runTasks,
	} {
		t.Run(name, func(t *testing.T) {
			failing := &errorfs.Toggle{Injector: errorfs.ErrInjected}
			log := openFixture(t, errorfs.Wrap(vfs.NewMem(), failing))
			log.writeBatches(5)
			expected := log.GetEndPosition()
			log.Append([]byte("never durable"))
			failing.On()
			triggerFailure(log)
			failing.Off()
			durable, err := log.Sync()
			requireError(t, err, errorfs.ErrInjected)
			if durable != expected {
				t.Fatalf("durable position=%d, expected %d", durable, expected)
			}
		})
	}
}

func TestOversizedRecordFailsSync(t *testing.T) {
	log := openFixture(t, vfs.NewMem())
	end := log.Append(make([]byte, MaxRecordBytes+1))
	if durable, err := log.Sync(); err == nil || durable >= end {
		t.Fatalf("Sync returned position=%d err=%v, expected an error below position=%d", durable, err, end)
	}
}

func TestClosedLogDoesNotModifyTheDirectory(t *testing.T) {
	fs := vfs.NewMem()
	log := openFixture(t, fs)
	log.writeBatches(5)
	requireNoError(t, log.Close())
	expected := fs.String()
	log.runTasks()
	requireError(t, log.Truncate(log.Append(nil)), ErrClosed)
	_, err := log.Sync()
	requireError(t, err, ErrClosed)
	if actual := fs.String(); actual != expected {
		t.Fatalf("files after Close:\n%s\nexpected:\n%s", actual, expected)
	}
}

func TestConcurrentAppendSyncAndTruncateOnDisk(t *testing.T) {
	options := Options{Directory: t.TempDir(), SegmentBytes: testSegmentBytes}
	log, err := Open(options, nil)
	requireNoError(t, err)
	const appenderCount, recordCount = 4, 200
	var positions [appenderCount][recordCount]Position
	var syncMutex sync.Mutex
	var appenders sync.WaitGroup
	for appender := range appenderCount {
		appenders.Go(func() {
			for index := range recordCount {
				positions[appender][index] = log.Append([]byte{byte(appender), byte(index)})
				syncMutex.Lock()
				durable, err := log.Sync()
				syncMutex.Unlock()
				if err == nil && appender == 0 {
					err = log.Truncate(positions[0][index/2])
				}
				if err != nil || durable < positions[appender][index] {
					t.Errorf("durable position=%d err=%v, expected at least %d", durable, err, positions[appender][index])
				}
			}
		})
	}
	appenders.Wait()
	requireNoError(t, log.Close())

	var actual []Position
	log, err = Open(options, func(record []byte) error {
		actual = append(actual, positions[record[0]][record[1]])
		return nil
	})
	requireNoError(t, err)
	defer log.Close()
	expected := slices.Sorted(slices.Values(slices.Concat(positions[0][:], positions[1][:], positions[2][:], positions[3][:])))
	releasedCount := len(expected) - len(actual)
	if !slices.Equal(actual, expected[releasedCount:]) || releasedCount > slices.Index(expected, positions[0][(recordCount-1)/2])+1 {
		t.Fatalf("replayed positions=%v, expected the retained suffix of %v", actual, expected)
	}
}
