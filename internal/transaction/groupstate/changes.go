package groupstate

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// ChangeRecording says whether a group writes change rows. Only log entries change it, so all
// replicas write the same rows, whenever their nodes learn of the setting.
type ChangeRecording struct {
	// Start is zero while recording is off. Otherwise every stored version above it has a change row.
	Start hlc.Timestamp
	// DirectoryVersion is that of the command that began the recording.
	DirectoryVersion uint64
}

// IsEnabled reports whether new versions get change rows.
func (r ChangeRecording) IsEnabled() bool { return r.Start != 0 }

// storeVersion and storeDeletion are the only functions that write versions. isInsertion is as in mvcc.Session.Insert.
func (s *State) storeVersion(key []byte, version kv.Version, isInsertion bool) {
	s.deleted.observeWrite(key)
	if isInsertion {
		s.session.Insert(key, version)
	} else {
		s.session.Put(key, version)
	}
	if s.ownership.Recording.IsEnabled() {
		s.session.PutChange(key, version)
	}
}

// storeDeletion is storeVersion for a deletion with a cause, which only its change row records.
func (s *State) storeDeletion(key []byte, timestamp hlc.Timestamp, cause kv.DeletionCause) {
	s.deleted.observeWrite(key)
	s.session.Put(key, kv.Version{Timestamp: timestamp})
	if s.ownership.Recording.IsEnabled() {
		s.session.PutDeletionChange(key, timestamp, cause)
	}
}

// getLastUnrecorded returns a positive timestamp at or above every stored version without a change row.
func (s *State) getLastUnrecorded() hlc.Timestamp {
	return cmp.Or(s.ownership.Recording.Start, s.threshold, 1)
}

func (s *State) applyChangeRecording(set *command.SetChangeRecording) {
	var next ChangeRecording
	if set.IsEnabled {
		next = ChangeRecording{Start: s.getLastUnrecorded(), DirectoryVersion: set.DirectoryVersion}
	}
	s.ownership.Recording = next
}

// mergeChangeRecording precedes the addition of the spans of handoverState. A group without
// keys continues the source's recording, so a handover to a new group leaves no gap.
func (s *State) mergeChangeRecording(handoverState *State) {
	own := &s.ownership.Recording
	if len(s.ownership.ListStoredSpans()) == 0 {
		*own = handoverState.ownership.Recording
	} else if own.IsEnabled() {
		own.Start = max(own.Start, handoverState.getLastUnrecorded())
	}
}

// PrepareChangeQuery adds the sums that are still deltas in memory to query, and returns a reader for it.
// No pending add may be able to commit up to query.Through, so those sums are final. It lowers query.Through
// as far as needed to add only about a piece of them.
func (s *State) PrepareChangeQuery(query *mvcc.ChangeQuery) mvcc.ChangeReader {
	var counters []*counter
	spans := kv.MakeSpanSet(query.Spans)
	s.counters.unstored.Scan(func(_ string, k *counter) bool {
		if k.deltas.getFirstTimestamp() <= query.Through && k.deltas.getLastTimestamp() > query.After && spans.Contains(k.key) {
			counters = append(counters, k)
		}
		return true
	})
	query.Through = limitToSumCount(counters, query.After, query.Through, s.getPieceSumCount())
	for _, k := range counters {
		s.addUnstoredSums(query, k)
	}
	return s.session.NewChangeReader()
}

// limitToSumCount returns the timestamp of the delta number maxSumCount above after, among all counters, or through if that is lower.
func limitToSumCount(counters []*counter, after, through hlc.Timestamp, maxSumCount int) hlc.Timestamp {
	var timestamps []hlc.Timestamp
	keepEarliest := func() {
		if len(timestamps) >= maxSumCount {
			slices.Sort(timestamps)
			timestamps = timestamps[:maxSumCount]
			through = timestamps[maxSumCount-1]
		}
	}
	for _, k := range counters {
		for timestamp := range k.deltas.iterateSumsAfter(after) {
			if timestamp >= through {
				break
			}
			timestamps = append(timestamps, timestamp)
			if len(timestamps) == 2*maxSumCount {
				keepEarliest()
			}
		}
	}
	keepEarliest()
	return through
}

func (s *State) addUnstoredSums(query *mvcc.ChangeQuery, k *counter) {
	var key []byte
	var base int128.Int
	for timestamp, sum := range k.deltas.iterateSumsAfter(query.After) {
		if timestamp > query.Through {
			return
		}
		if key == nil {
			key, base = bytes.Clone(k.key), s.getBase(k.key, k)
		}
		query.Unstored = append(query.Unstored, kv.Change{Timestamp: timestamp, Key: key, Value: base.Add(sum).AppendDecimal(nil)})
	}
}

// iterateSumsAfter yields the timestamp of each delta above after, with the sum of all deltas through it.
func (l *deltaList) iterateSumsAfter(after hlc.Timestamp) iter.Seq2[hlc.Timestamp, int128.Int] {
	return func(yield func(hlc.Timestamp, int128.Int) bool) {
		var sum int128.Int
		for _, chunk := range append(slices.Clip(l.chunks), makeDeltaChunk(l.tail)) {
			if chunk.deltas[len(chunk.deltas)-1].timestamp <= after {
				sum = sum.Add(chunk.sum)
				continue
			}
			for _, d := range chunk.deltas {
				sum = sum.Add(d.amount)
				if d.timestamp > after && !yield(d.timestamp, sum) {
					return
				}
			}
		}
	}
}
