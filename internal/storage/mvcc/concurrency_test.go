package mvcc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	writerCount          = 3
	countersPerWriter    = 200
	incrementsPerWriter  = 20_000
	incrementsPerScan    = 500
	incrementsPerCleanup = 7000
)

// counterWriter increments counters in its own span and checks every read.
type counterWriter struct {
	session *Session
	span    kv.Span
	random  *rand.Rand
	// timestamps has the versions of each counter in ascending order.
	timestamps [countersPerWriter][]hlc.Timestamp
}

func (w *counterWriter) makeKey(number int) []byte {
	return binary.BigEndian.AppendUint32(copyBytes(w.span.Start), uint32(number))
}

func (w *counterWriter) checkCounter(counter, versionCount int, at hlc.Timestamp) error {
	var expected hlc.Timestamp
	if versionCount > 0 {
		expected = w.timestamps[counter][versionCount-1]
	}
	if actual := w.session.Get(w.makeKey(counter), at).Timestamp; actual != expected {
		return fmt.Errorf("counter=%d at=%d has timestamp=%d, expected %d", counter, at, actual, expected)
	}
	return nil
}

func (w *counterWriter) checkScan(reverse bool) error {
	var actual, expected hlc.Timestamp
	w.session.Scan(kv.Span{Start: w.span.Start, End: w.makeKey(countersPerWriter)}, hlc.MaxTimestamp, reverse, func(_ []byte, version kv.Version) bool {
		actual += version.Timestamp
		return true
	})
	for _, timestamps := range w.timestamps {
		if len(timestamps) > 0 {
			expected += timestamps[len(timestamps)-1]
		}
	}
	if actual != expected {
		return fmt.Errorf("scan has timestamp_sum=%d, expected %d", actual, expected)
	}
	return nil
}

func (w *counterWriter) runIncrements() error {
	for step := 1; step <= incrementsPerWriter; step++ {
		counter := w.random.IntN(1 + w.random.IntN(countersPerWriter))
		history := w.timestamps[counter]
		versionCount, at := len(history), hlc.MaxTimestamp
		if len(history) > 0 && w.random.IntN(10) == 0 {
			versionCount = w.random.IntN(len(history))
			at = history[versionCount] - 1
		}
		err := w.checkCounter(counter, versionCount, at)
		if err == nil && step%incrementsPerScan == 0 {
			err = w.checkScan(w.random.IntN(2) == 0)
		}
		if err != nil {
			return err
		}
		if step%incrementsPerCleanup == 0 {
			w.session.ClearSpans([]kv.Span{w.span})
			clear(w.timestamps[:])
		}
		timestamp := hlc.Timestamp(2 * step)
		w.timestamps[counter] = append(w.timestamps[counter], timestamp)
		w.session.Put(w.makeKey(counter), makeVersion(timestamp, "counter"))
		w.session.Put(w.makeKey(countersPerWriter+step), makeVersion(timestamp, "entry"))
		// The two values of a writer are equal after every batch.
		for _, suffix := range []string{"a", "b"} {
			w.session.PutMetadata(fmt.Appendf(nil, "%s%s", w.span.Start, suffix), fmt.Append(nil, step))
		}
	}
	return nil
}

func TestReadsAreExactDuringSortsFlushesAndCompactions(t *testing.T) {
	options := makeSmallOptions(vfs.NewMem())
	options.CacheBytes, options.MemtableBytes = 1<<20, 1<<20
	store, err := Open(options)
	requireNoError(t, err)
	var writers sync.WaitGroup
	var runningCount atomic.Int32
	runningCount.Store(writerCount)
	for index := range byte(writerCount) {
		writer := counterWriter{
			session: store.NewSession(), random: rand.New(rand.NewPCG(1, uint64(index))),
			span: kv.Span{Start: []byte{'0' + index}, End: []byte{'1' + index}},
		}
		writers.Go(func() {
			defer runningCount.Add(-1)
			defer writer.session.Close()
			if err := writer.runIncrements(); err != nil {
				t.Error(err)
			}
		})
	}
	for scanCount := 1; runningCount.Load() > 0; scanCount++ {
		var values []string
		requireNoError(t, store.ScanMetadata([]byte("0"), func(_, value []byte) error {
			values = append(values, string(value))
			return nil
		}))
		if len(values) > 0 && (len(values) != 2 || values[0] != values[1]) {
			t.Errorf("values=%q are not from one batch", values)
		}
		if scanCount%100 == 0 {
			requireNoError(t, store.Flush())
		}
	}
	writers.Wait()
	requireNoError(t, store.Close())
}

// The merges run in the background, and drop versions and deletions while the keys are read.
func TestReadsAreExactDuringCollections(t *testing.T) {
	const keyCount, stepCount, retainedSteps = 2000, 60_000, 3000
	store, session := openTestSession(t, vfs.NewMem())
	store.SetSpaceUrgent(true) // It ends the pacing.
	var committed atomic.Uint64
	var collector sync.WaitGroup
	defer collector.Wait()
	defer committed.Store(stepCount)
	collector.Go(func() {
		for timestamp := committed.Load(); timestamp < stepCount; timestamp = committed.Load() {
			collection := store.StartCollection(hlc.Timestamp(max(timestamp, retainedSteps)-retainedSteps), 0)
			if err := errors.Join(store.Flush(), collection.PublishSpans([]CompleteSpans{wholeStore})); err != nil {
				t.Error(err)
			}
			for committed.Load() < min(timestamp+100, stepCount) {
				time.Sleep(time.Millisecond)
			}
		}
	})
	random, histories, liveCount := rand.New(rand.NewPCG(1, 1)), make([][]kv.Version, keyCount), 0
	getExpected := func(index int, at hlc.Timestamp) (expected kv.Version) {
		for _, version := range slices.Backward(histories[index]) {
			if version.Timestamp <= at {
				return version
			}
		}
		return expected
	}
	for step := hlc.Timestamp(1); step < stepCount; step++ {
		// Key 0 has a history of several tables.
		index, version := random.IntN(2)*random.IntN(keyCount), kv.Version{Timestamp: step}
		at := step - hlc.Timestamp(random.Uint64N(min(uint64(step), retainedSteps)))
		requireEqual(t, "value", session.Get(makeNumberedKey(index), at).Value, getExpected(index, at).Value)
		if getExpected(index, step).Exists {
			liveCount--
		}
		if random.IntN(2) == 0 {
			version, liveCount = makeVersion(step, fmt.Sprintf("%040d", step)), liveCount+1
		}
		session.Put(makeNumberedKey(index), version)
		session.Commit()
		histories[index] = append(histories[index], version)
		if committed.Store(uint64(step)); step%incrementsPerScan == 0 {
			rowCount := 0
			session.Scan(kv.Span{}, step, random.IntN(2) == 0, func([]byte, kv.Version) bool { rowCount++; return true })
			requireEqual(t, "row_count", rowCount, liveCount)
		}
	}
	if droppedCount := store.TakeCollectedCount(); droppedCount < stepCount/10 || store.GetHorizons().Deletion == 0 {
		t.Fatalf("dropped_count=%d and horizons=%+v, expected that merges dropped versions and deletions", droppedCount, store.GetHorizons())
	}
}
