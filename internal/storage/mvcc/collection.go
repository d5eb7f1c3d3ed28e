package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	// markersPerStep bounds how long a step pins Pebble's tables or delays a shutdown.
	markersPerStep = 4096
	// collectionSleepFactor limits a collection that is on time to a quarter of a core.
	collectionSleepFactor = 3
)

// CompleteSpans is spans that have all their versions below Complete, and whose
// replica neither reads nor writes below it when it applies or replays its log.
type CompleteSpans struct {
	Spans    []kv.Span
	Complete hlc.Timestamp
}

// spanLimit is the highest timestamp at which the keys of a span may be collected.
type spanLimit struct {
	kv.Span
	limit hlc.Timestamp
}

// Collection is one round of garbage collection. It deletes the versions that no
// read at or above the history horizon selects, and the expired outcomes. One
// goroutine uses it at a time.
type Collection struct {
	writer    backgroundWriter
	horizons  Horizons
	startedAt time.Time
	// limits are sorted and disjoint.
	limits []spanLimit
	// remaining is the due markers that are not yet processed.
	remaining bounds
	// dueAt is the encoded due time of the last marker, and hasNewPeriod is set if
	// it changed within the step.
	dueAt                   []byte
	hasNewPeriod, isStarted bool
	schedule                markerSchedule
	pacer                   pacer
	keyBuffer               []byte

	// DeletedCount is the versions that the steps so far have deleted.
	DeletedCount int
}

// StartCollection raises the horizons and does not block. The caller then gets
// the CompleteSpans, flushes the store, and calls SetSpans and RunStep.
func (s *Store) StartCollection(history, outcome hlc.Timestamp) *Collection {
	history = roundDownToPeriod(history, time.Duration(s.markerPeriod.Load()))
	outcome = roundDownToPeriod(outcome, s.options.OutcomePeriod)
	s.raiseHorizons(Horizons{History: history, Outcome: outcome})
	c := &Collection{writer: s.newBackgroundWriter(), horizons: s.GetHorizons(), schedule: s.getMarkerSchedule(), startedAt: time.Now()}
	c.remaining = bounds{lower: allMarkers.lower, upper: appendMarkerKey(nil, c.horizons.History+1, nil)}
	return c
}

// SetSpans says which keys may be collected. Where spans overlap, the lowest
// timestamp counts. Any other key keeps its garbage until a later round.
func (c *Collection) SetSpans(owners []CompleteSpans) {
	var limits []spanLimit
	for _, owner := range owners {
		for _, span := range owner.Spans {
			limits = append(limits, spanLimit{span, min(max(owner.Complete, 1)-1, c.horizons.History)})
		}
	}
	slices.SortFunc(limits, func(left, right spanLimit) int { return bytes.Compare(left.Start, right.Start) })
	for _, next := range limits {
		if len(c.limits) == 0 || !c.limits[len(c.limits)-1].Contains(next.Start) {
			c.limits = append(c.limits, next)
			continue
		}
		last := &c.limits[len(c.limits)-1]
		*last = spanLimit{kv.MergeSpans([]kv.Span{last.Span, next.Span})[0], min(last.limit, next.limit)}
	}
}

func (c *Collection) findLimit(key []byte) hlc.Timestamp {
	index := sort.Search(len(c.limits), func(index int) bool { return bytes.Compare(c.limits[index].Start, key) > 0 }) - 1
	if index < 0 || !c.limits[index].Contains(key) {
		return 0
	}
	return c.limits[index].limit
}

// RunStep blocks while it collects some keys. A call of ClearSpans ends the round
// early, and the next round continues it. An error is the store's failure.
func (c *Collection) RunStep() (isDone bool, err error) {
	if isDone, err = c.runStep(); errors.Is(err, ErrSpansCleared) {
		isDone, err = true, nil
	}
	if isDone {
		c.writer.store.reclaimTask.requestRun()
		c.writer.store.filterTask.requestRun()
	}
	return isDone, c.writer.store.latch.recordError(err)
}

func (c *Collection) runStep() (isDone bool, err error) {
	store := c.writer.store
	if !c.isStarted {
		c.isStarted = true
		if err := store.commitHorizons(c.horizons); err != nil {
			return false, err
		}
		if err := c.deleteExpiredOutcomes(); err != nil {
			return false, err
		}
	}
	keys, err := c.takeMarkedKeys()
	if err != nil || len(keys) == 0 {
		return true, err
	}
	c.pacer = pacer{sleepFactor: collectionSleepFactor}
	if time.Since(c.startedAt) > c.schedule.period*3/4 || store.reclaimer.isUrgent.Load() {
		c.pacer.sleepFactor = 0
	}
	// A key may be due in several periods. Only a flush hides its deleted versions
	// from the iterator.
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	if c.hasNewPeriod && c.DeletedCount >= markersPerStep {
		if err := store.Flush(); err != nil {
			return false, err
		}
	}
	versions, err := store.newPointIterator()
	if err != nil {
		return false, err
	}
	for index := 0; index < len(keys) && err == nil; index++ {
		err = c.collectKey(versions, keys[index])
	}
	if err = cmp.Or(versions.Close(), err); err != nil {
		return false, err
	}
	c.writer.clearSpans([]bounds{{allMarkers.lower, c.remaining.lower}})
	return c.remaining.isEmpty(), c.writer.commitOperations()
}

func (c *Collection) deleteExpiredOutcomes() error {
	store := c.writer.store
	expired := bounds{allOutcomes.lower, appendOutcomePrefix(nil, store.getOutcomePeriod(c.horizons.Outcome), nil)}
	view := store.openView()
	defer view.closeView()
	err := view.iterateBounds(expired, func(iterator *mergedIterator) error {
		if iterator.First() {
			c.writer.clearSpans([]bounds{expired})
			store.countClearedBytes([]bounds{expired})
		}
		return nil
	})
	return cmp.Or(err, c.writer.commitOperations())
}

// takeMarkedKeys returns the keys of the next markers, and removes those from remaining.
func (c *Collection) takeMarkedKeys() (keys [][]byte, err error) {
	c.hasNewPeriod = false
	view := c.writer.store.openView()
	defer view.closeView()
	err = view.iterateBounds(c.remaining, func(iterator *mergedIterator) error {
		for valid := iterator.First(); valid; valid = iterator.Next() {
			if len(keys) == markersPerStep {
				c.remaining.lower = copyBytes(iterator.Key())
				return nil
			}
			if len(iterator.Key()) < prefixOverheadBytes+markerDueBytes {
				return fmt.Errorf("%w: marker_key=%x lacks a due time", ErrCorrupt, iterator.Key())
			}
			marker := copyBytes(trimPrefix(iterator.Key()))
			c.hasNewPeriod = c.hasNewPeriod || !bytes.Equal(marker[:markerDueBytes], c.dueAt)
			keys, c.dueAt = append(keys, marker[markerDueBytes:]), marker[:markerDueBytes]
		}
		c.remaining.lower = c.remaining.upper
		return nil
	})
	return keys, err
}

// collectKey deletes the versions below the one that a read at the key's limit
// selects, and that one too if it is a deletion.
func (c *Collection) collectKey(versions *pebble.Iterator, key []byte) error {
	c.pacer.sleepIfDue()
	limit := c.findLimit(key)
	if c.keyBuffer = appendPrefix(c.keyBuffer[:0], keyspaceVersion, key); !versions.SeekPrefixGE(c.keyBuffer) {
		return versions.Error()
	}
	if newest := getVersionTimestamp(versions.Key()); newest > limit {
		// The newer versions may lack a marker: their replica was not complete when
		// it was due, or they were flushed before the versions that they overwrite.
		c.writer.putRow(appendMarkerKey(c.keyBuffer[:0], c.schedule.getDueTime(newest), key), nil)
		if c.keyBuffer = appendVersionKey(c.keyBuffer[:0], key, limit); !versions.SeekPrefixGE(c.keyBuffer) {
			return cmp.Or(versions.Error(), c.writer.commitIfFull())
		}
	}
	var deletionKey []byte
	if selected := versions.LazyValue(); selected.Len() == 0 {
		deletionKey = copyBytes(versions.Key())
	}
	for versions.Next() {
		value := versions.LazyValue()
		if err := c.deleteVersion(versions.Key(), value.Len()); err != nil {
			return err
		}
	}
	if err := versions.Error(); err != nil || deletionKey == nil {
		return cmp.Or(err, c.writer.commitIfFull())
	}
	// The deletion goes last, because it hides the older versions until they are gone.
	if timestamp := getVersionTimestamp(deletionKey); timestamp > c.horizons.Deletion {
		c.horizons.Deletion = c.horizons.History
		if err := c.writer.store.commitHorizons(c.horizons); err != nil {
			return err
		}
	}
	return c.deleteVersion(deletionKey, 0)
}

func (c *Collection) deleteVersion(versionKey []byte, valueBytes int) error {
	c.writer.deleteRow(versionKey)
	c.writer.store.reclaimer.addGarbage(bounds{getPrefix(versionKey), getPrefix(versionKey)}, uint64(len(versionKey)+valueBytes))
	if c.DeletedCount++; c.DeletedCount%backgroundBatchRows == 0 {
		c.pacer.sleepIfDue()
	}
	return c.writer.commitIfFull()
}
