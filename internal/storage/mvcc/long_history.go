package mvcc

import (
	"math"
	"slices"
	"sync"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// An excise cannot end within a prefix, so a merge frees nothing of a key until it has written all its
// retained versions. Merges pass over a key whose versions do not fit the disk, and go on with the others.

// oversizedKey is the versions of one key in one tier.
type oversizedKey struct {
	source tier
	keys   rowcodec.Bounds
}

// oversizedKeys has a mutex of its own, because the merges of a round run concurrently.
type oversizedKeys struct {
	mutex sync.Mutex
	list  []oversizedKey
}

func (o *oversizedKeys) addKey(added oversizedKey) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.list = append(o.list, added)
}

// listKeys returns a slice that later calls do not modify.
func (o *oversizedKeys) listKeys() []oversizedKey {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.Clone(o.list)
}

// getHistoryMarginBytes returns the part of freeBytes that the merge of one key leaves to the log and the flushes.
func (s *Store) getHistoryMarginBytes(freeBytes uint64) uint64 {
	return min(s.GetWorkingSpaceBytes()/2+s.CountBufferedBytes(), freeBytes/2)
}

// isOversized reports whether the versions of a key that plan retains exceed the space for a merge. plan may be nil.
func (s *Store) isOversized(key oversizedKey, plan *collectionPlan) (bool, error) {
	retained, userKey := key.keys, rowcodec.TrimPrefix(key.keys.Lower)
	if plan != nil && rowcodec.Keyspace(key.keys.Lower[0]) == rowcodec.KeyspaceVersion {
		retained.Upper = rowcodec.AppendVersionKey(nil, userKey, plan.findLimit(userKey))
	}
	retainedBytes, err := s.estimateTierBytes(key.source, retained)
	freeBytes := s.readFreeBytes()
	return retainedBytes > freeBytes-s.getHistoryMarginBytes(freeBytes), err
}

// updateOversizedKeys forgets the keys that fit again. It requires the merger's mutex.
func (s *Store) updateOversizedKeys(plan *collectionPlan) (err error) {
	o := &s.merger.oversized
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.list = slices.DeleteFunc(o.list, func(key oversizedKey) (fits bool) {
		if err == nil {
			var isOversized bool
			isOversized, err = s.isOversized(key, plan)
			fits = !isOversized
		}
		return fits
	})
	return err
}

// excludeOversizedKeys returns the start of keys that precedes every oversized key of source.
// If keys begin with one, it returns empty bounds at that key's end.
func (s *Store) excludeOversizedKeys(source tier, keys rowcodec.Bounds) rowcodec.Bounds {
	for _, key := range s.merger.oversized.listKeys() {
		switch {
		case key.source != source || !key.keys.Overlaps(keys):
		case key.keys.Contains(keys.Lower):
			return rowcodec.Bounds{Lower: key.keys.Upper, Upper: key.keys.Upper}
		default:
			keys.Upper = key.keys.Lower
		}
	}
	return keys
}

// isWithinOversizedKey reports whether the intervals from start up to end have no other key.
func (l *tableLayout) isWithinOversizedKey(oversized []oversizedKey, start, end int) bool {
	return slices.ContainsFunc(oversized, func(key oversizedKey) bool {
		return key.keys.Contains(l.intervals[start].lower.key) && rowcodec.CompareKeys(l.intervals[end].lower.key, key.keys.Upper) <= 0
	})
}

// mergeLongHistory merges head and the rest of the prefix in which head ends, and a flush cannot wait for millions
// of versions. New versions sort first, so the rest is written without the lock, and then head again.
// If that key is oversized, it merges only the keys before it.
func (m *mergeStep) mergeLongHistory(head rowcodec.Bounds) (end []byte, err error) {
	prefix := rowcodec.GetPrefix(head.Upper)
	tail := rowcodec.Bounds{Lower: head.Upper, Upper: rowcodec.MakePrefixSuccessor(prefix)}
	if err := m.discardOutputs(); err != nil {
		return nil, err
	}
	key := oversizedKey{source: m.source, keys: rowcodec.Bounds{Lower: prefix, Upper: tail.Upper}}
	isOversized, err := m.isOversized(key, m.filter.plan)
	if err != nil {
		return nil, err
	}
	if isOversized {
		m.merger.oversized.addKey(key)
		m.options.Logger.Warn("the retained versions of one key exceed the free disk space, so its older ones stay; add space or shorten the history retention",
			"free_bytes", m.readFreeBytes())
		if head.Upper = prefix; head.IsEmpty() {
			return head.Lower, nil
		}
		return m.writeRows(head, false)
	}
	m.marginBytes = int(min(m.getHistoryMarginBytes(m.readFreeBytes())/2, math.MaxInt32))
	if !m.ingestion.runUnlocked(tail, func() { _, err = m.writeRows(tail, false) }) {
		return head.Lower, err
	}
	m.unpinInputs()
	m.pinInputs()
	// Dropping a deletion from head would expose the older versions in tail.
	m.filter.retainedPrefix = prefix
	if err == nil {
		_, err = m.writeRows(head, false)
	}
	return tail.Upper, err
}
