package raftlog

import (
	"bytes"
	"errors"
	"runtime"
	"testing"
)

// openDirectFixture opens a log on the real disk, and skips the test without direct I/O.
func openDirectFixture(t *testing.T, path string) (*fixture, *AsyncWriter) {
	t.Helper()
	f := &fixture{t: t}
	var err error
	f.Log, err = Open(Options{
		Directory: path, PreferDirectIO: true, SegmentBytes: testSegmentBytes,
		RunInBackground: func(task func()) { f.tasks = append(f.tasks, task) },
	}, func(record []byte) error {
		f.replayed = append(f.replayed, bytes.Clone(record))
		return nil
	})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, f.Close()) })
	writer, err := f.NewAsyncWriter()
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	}
	requireNoError(t, err)
	t.Cleanup(writer.Close)
	return f, writer
}

// syncAsynchronously reports whether writer accepted the write of record.
func (f *fixture) syncAsynchronously(writer *AsyncWriter, record []byte) (isSubmitted bool) {
	f.t.Helper()
	end := f.Append(record)
	write, err := f.StartSync()
	requireNoError(f.t, err)
	if isSubmitted = writer.Submit(write); !isSubmitted {
		err = write.Execute()
	}
	for hasEnded := !isSubmitted; !hasEnded; runtime.Gosched() {
		hasEnded, err = writer.PollResult()
	}
	if durable, err := f.FinishSync(err); err != nil || durable != end {
		f.t.Fatalf("FinishSync returned position=%d err=%v, expected position=%d", durable, err, end)
	}
	return isSubmitted
}

func TestAsyncWritesCrossSegmentsWithoutBlocking(t *testing.T) {
	path := t.TempDir()
	log, writer := openDirectFixture(t, path)
	records := log.writeBatches(1)
	for index := range 20 {
		log.runTasks()
		record := bytes.Repeat([]byte{byte(index)}, 400*index)
		if records = append(records, record); !log.syncAsynchronously(writer, record) {
			t.Fatalf("the write with index=%d was not submitted", index)
		}
	}
	if number := log.GetSegmentFile().Number; number < 5 {
		t.Fatalf("segment_number=%d, expected at least 5", number)
	}
	requireNoError(t, log.Close())
	reopened, _ := openDirectFixture(t, path)
	requireRecords(t, reopened.replayed, records)
}

func TestAsyncWriterRejectsWritesThatWouldBlock(t *testing.T) {
	path := t.TempDir()
	log, writer := openDirectFixture(t, path)
	records := [][]byte{[]byte("opens the file"), []byte("extends the file")}
	for _, record := range records {
		if log.syncAsynchronously(writer, record) {
			t.Fatalf("the write that %s was submitted", record)
		}
	}
	requireNoError(t, log.Close())
	reopened, _ := openDirectFixture(t, path)
	requireRecords(t, reopened.replayed, records)
}
