package mvcc

import (
	"cmp"
	"encoding/binary"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

const (
	// A filter is built for initialKeysPerWord, and replaced by a larger one at maxKeysPerWord.
	// The nearer they are, the smaller the filter and the more frequent its builds (journal/storage/key-filter.md).
	initialKeysPerWord = 2.75
	maxKeysPerWord     = 4
	// The smallest filter is Options.MemtableBytes divided by this, which holds several flushes.
	minFilterDivisor = 8
	// storedBytesPerKey sizes the filter of a store without a key log.
	storedBytesPerKey = 100
	// The key log is replaced once it has maxHashesPerRow for each row of the store, and more
	// than the smallest filter has bytes. The surplus is overwritten and collected keys.
	maxHashesPerRow = 2
	// bytesPerView bounds how long a build pins buffers and tables.
	bytesPerView = 4 << 20
	// While a filter is readable, a build takes a sixteenth of a core, which a saturated node does not
	// notice. It takes a quarter once that filter has urgentKeysPerWord, as in a bulk load.
	replacementSleepFactor, urgentSleepFactor = 15, 3
	urgentKeysPerWord                         = 5
	// Three quarters of the cores load the filter of a store that has none, within these numbers of threads.
	minRestartThreadCount, maxRestartThreadCount = 4, 16
)

func getRestartThreadCount() int {
	return min(max(runtime.GOMAXPROCS(0)*3/4, minRestartThreadCount), maxRestartThreadCount)
}

// filterBuilder is the state of maintainKeyFilter.
type filterBuilder struct {
	// mutex is held by the running maintenance.
	mutex sync.Mutex
	// logStart is the sequence number from which the key log covers all prefixes, or zero.
	logStart uint64
	// saved is the latest saved filter. attemptedSequence is its sequence, or that of a later one that could not be written.
	saved             savedFilter
	attemptedSequence uint64
	// isBuilding changes only within Store.pauseKeyLog.
	isBuilding bool
	// flushedHashes are those that flushes have passed to the running build, and it has yet to add.
	flushedMutex  sync.Mutex
	flushedHashes []filterHash
}

// passFlushedHashes runs within a flush or an installation.
func (b *filterBuilder) passFlushedHashes(hashes []filterHash) {
	if b.isBuilding {
		b.flushedMutex.Lock()
		defer b.flushedMutex.Unlock()
		b.flushedHashes = append(b.flushedHashes, hashes...)
	}
}

func (b *filterBuilder) addFlushedHashes(filter *keyFilter) {
	b.flushedMutex.Lock()
	hashes := b.flushedHashes
	b.flushedHashes = nil
	b.flushedMutex.Unlock()
	for group := range slices.Chunk(hashes, writebuffer.PrefetchCount) {
		filter.addHashes(group)
	}
}

// HasKeyFilter is false from Open until the filter is loaded. Each lookup of an absent key tests the tables' filters until then.
func (s *Store) HasKeyFilter() bool { return s.keyFilter.Load() != nil }

// requestFilterMaintenance follows each flush.
func (s *Store) requestFilterMaintenance() {
	if s.options.MergesSynchronously {
		s.filterTask.run()
	} else {
		s.filterTask.requestRun()
	}
}

// maintainKeyFilter builds a filter if there is none, or if a new one would be better.
// The present one stays readable meanwhile.
func (s *Store) maintainKeyFilter() {
	// With Options.MergesSynchronously, a build may wait for a flush that calls this.
	if s.hasLostRows || !s.filterBuilder.mutex.TryLock() {
		return
	}
	defer s.filterBuilder.mutex.Unlock()
	err := s.buildKeyFilterIfDue()
	if err == nil {
		err = s.saveKeyFilterIfDue()
	}
	if !errors.Is(err, errCanceled) {
		_ = s.latch.RecordError(err)
	}
}

func (s *Store) buildKeyFilterIfDue() error {
	logStart, current := s.filterBuilder.logStart, s.keyFilter.Load()
	if logStart != s.keyLog.durableStart.Load() {
		if err := s.readDurableKeyLogStart(); err != nil {
			return err
		}
	}
	logBytes, err := s.estimateTierBytes(lowerTier, makeKeyLogBounds(logStart))
	hashCount, rowCount := float64(logBytes/filterHashBytes), s.counters.rowCount.Load()
	switch {
	case err != nil:
		return err
	case logStart == 0:
		return s.buildKeyFilter(float64(s.getLayout().byteCount/storedBytesPerKey), s.rewriteKeyLog)
	case current == nil:
		return s.loadKeyFilter(hashCount)
	case rowCount != nil && hashCount > maxHashesPerRow**rowCount+float64(s.options.MemtableBytes/minFilterDivisor):
		return s.buildKeyFilter(*rowCount, s.rewriteKeyLog)
	}
	// The key log has a key once for each flush that wrote it, and the filter counts it once.
	if keyCount := float64(current.keyCount.Load()); current.getKeysPerWord() > maxKeysPerWord && s.getFilterWordCount(keyCount) > current.countWords() {
		return s.buildKeyFilter(keyCount, s.readKeyLog)
	}
	return nil
}

func (s *Store) getFilterWordCount(keyCount float64) int {
	return int(max(min(max(keyCount/initialKeysPerWord, float64(s.options.MemtableBytes/minFilterDivisor/8)), float64(s.options.KeyFilterBytes/8)), 1))
}

func (s *Store) getFilterSleepFactor() time.Duration {
	switch current := s.keyFilter.Load(); {
	case current == nil || s.options.MergesSynchronously:
		return 0
	case current.getKeysPerWord() >= urgentKeysPerWord:
		return urgentSleepFactor
	}
	return replacementSleepFactor
}

// loadKeyFilter follows Open. It starts from the saved filter if there is one, and is not paced.
func (s *Store) loadKeyFilter(hashCount float64) error {
	filter, start := s.readSavedFilter(), s.filterBuilder.logStart
	if filter == nil {
		filter = newKeyFilter(s.getFilterWordCount(hashCount))
	} else {
		start, s.filterBuilder.attemptedSequence = max(start, s.filterBuilder.saved.sequence), s.filterBuilder.saved.sequence
	}
	// The simulation must not depend on goroutines.
	threadCount := uint64(getRestartThreadCount())
	if s.options.MergesSynchronously {
		threadCount = 1
	}
	filter.isShared = true
	return s.completeKeyFilter(filter, func(filter *keyFilter, pace *pacer) error {
		var others errgroup.Group
		rest := makeKeyLogBounds(start)
		rowCount := s.keyLog.nextSequence.Load() - start
		for index := uint64(1); index < threadCount; index++ {
			part, partPace := rowcodec.Bounds{Lower: rest.Lower, Upper: makeKeyLogKey(start + rowCount*index/threadCount)}, *pace
			others.Go(func() error { return s.readKeyLogRows(filter, &partPace, part) })
			rest.Lower = part.Upper
		}
		return cmp.Or(s.readKeyLogRows(filter, pace, rest), others.Wait())
	})
}

// buildKeyFilter is completeKeyFilter for a new filter.
func (s *Store) buildKeyFilter(keyCount float64, addKeys func(*keyFilter, *pacer) error) error {
	return s.completeKeyFilter(newKeyFilter(s.getFilterWordCount(keyCount)), addKeys)
}

// completeKeyFilter takes a function that adds the prefixes that Pebble has. Flushes add the later ones.
func (s *Store) completeKeyFilter(next *keyFilter, addKeys func(*keyFilter, *pacer) error) error {
	pace := &pacer{getSleepFactor: s.getFilterSleepFactor}
	resume := s.pauseKeyLog()
	s.filterBuilder.isBuilding = true
	resume()
	err := addKeys(next, pace)
	defer s.pauseKeyLog()()
	s.filterBuilder.addFlushedHashes(next)
	if s.filterBuilder.isBuilding, next.isShared = false, true; err == nil {
		s.keyFilter.Store(next)
	}
	return err
}

func (s *Store) readKeyLog(filter *keyFilter, pace *pacer) error {
	return s.readKeyLogRows(filter, pace, makeKeyLogBounds(s.filterBuilder.logStart))
}

func (s *Store) readKeyLogRows(filter *keyFilter, pace *pacer, keys rowcodec.Bounds) (err error) {
	addHashes := func(hashes []filterHash) { filter.addHashes(hashes) }
	for !keys.IsEmpty() && err == nil {
		keys.Lower, err = s.visitPrefixes(s.openView(), s.iterateKeyLog, keys, func(_, value []byte) error {
			s.filterBuilder.addFlushedHashes(filter)
			pace.sleepIfDue()
			return decodeKeyLogRow(value, addHashes)
		})
	}
	return err
}

// iterateKeyLog is storeView.iterateBounds without the block cache, which each build would fill.
// No row of the key log has a tombstone.
func (s *Store) iterateKeyLog(view *storeView, keys rowcodec.Bounds, read func(*mergedIterator) error) error {
	// A paced build is slow, and the buffers cannot reuse their memory while a view has them.
	view.copyBuffers([]rowcodec.Bounds{keys})
	iterator := &mergedIterator{Iterator: writebuffer.MakeIterator(view.buffers, keys)}
	readers := s.makeRunReaders(view.tables.layout, lowerTier, keys)
	for _, reader := range readers {
		iterator.AddTables(reader)
	}
	err := read(iterator)
	for _, reader := range readers {
		err = cmp.Or(reader.Close(), err)
	}
	return s.latch.RecordError(err)
}

// rewriteKeyLog scans the store. The old log stays valid until the batch with the new start is durable.
func (s *Store) rewriteKeyLog(filter *keyFilter, pace *pacer) (err error) {
	// A running flush could have rows below start and keys that the scan misses.
	resume := s.pauseKeyLog()
	start := s.keyLog.nextSequence.Load()
	resume()
	var rows writebuffer.Batch
	log, hashes := keyLogWriter{log: &s.keyLog, putRow: func(key, value []byte) { rows.PutRow(key, value) }}, make([]filterHash, 0, writebuffer.PrefetchCount)
	addHashes := func() {
		filter.addHashes(hashes)
		log.addHashes(hashes)
		hashes = hashes[:0]
		pace.sleepIfDue()
	}
	for _, keys := range []rowcodec.Bounds{rowcodec.AllOutcomes, rowcodec.AllVersions} {
		for !keys.IsEmpty() {
			keys.Lower, err = s.visitPrefixes(s.openTableView(), (*storeView).iterateBounds, keys, func(key, _ []byte) error {
				if hashes = append(hashes, hashFilterKey(rowcodec.GetPrefix(key))); len(hashes) == cap(hashes) {
					addHashes()
				}
				return nil
			})
			s.filterBuilder.addFlushedHashes(filter)
			if err = cmp.Or(err, s.commitInBackground(&rows, nil)); err != nil {
				return err
			}
		}
	}
	addHashes()
	log.finishRow()
	rows.PutRow(keyLogStartKey, binary.BigEndian.AppendUint64(nil, start))
	s.filterBuilder.logStart = start
	return s.commitInBackground(&rows, nil)
}

// visitPrefixes visits the first row of each prefix, up to bytesPerView, and closes view.
// It returns where to resume.
func (s *Store) visitPrefixes(view *storeView, iterate func(*storeView, rowcodec.Bounds, func(*mergedIterator) error) error, keys rowcodec.Bounds, visit func(key, value []byte) error) (end []byte, err error) {
	defer view.closeView()
	if s.latch.GetContext().Err() != nil {
		return nil, errCanceled
	}
	end = keys.Upper
	err = iterate(view, keys, func(iterator *mergedIterator) error {
		for isValid, byteCount := iterator.First(), 0; isValid; isValid = iterator.NextPrefix() {
			if byteCount >= bytesPerView {
				end = copyBytes(rowcodec.GetPrefix(iterator.Key()))
				return nil
			}
			value, err := iterator.ValueAndErr()
			if err == nil {
				err = visit(iterator.Key(), value)
			}
			if byteCount += len(iterator.Key()) + len(value); err != nil {
				return err
			}
		}
		return nil
	})
	return end, err
}
