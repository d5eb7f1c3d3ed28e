package groupstate

import (
	"math"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

// The end of one old add can make millions of deltas final. An entry stores only a budget of their sums, and the
// remainder is the sum backlog, which later entries store in key order. The budget depends only on the log, so all
// replicas store the same rows at the same index, as the copy of a row gap requires.
//
// A put, a deletion and a Freeze store the whole backlog of their keys. The leaseholder limits that work.

const (
	// An entry without commands stores a piece of sums. Any other stores 1/commandEntryDivisor
	// of that, and sumsPerResolvedAdd for each add that it resolves.
	commandEntryDivisor = 8
	sumsPerResolvedAdd  = 2
	// maxForcedPieceCount default pieces are 131,040 sums.
	maxForcedPieceCount = 48
)

func (w *Workspace) getPieceSumCount() int {
	return max(1, w.pieceBytes/eventloop.CountPieceBytes(nil, nil))
}

// GetForcedSumLimit returns the number of deltas that the keys which one entry overwrites or freezes may have.
func (w *Workspace) GetForcedSumLimit() int { return maxForcedPieceCount * w.getPieceSumCount() }

// HasSumBacklog reports whether any final sum is not stored.
func (s *State) HasSumBacklog() bool { return s.counters.backlogged.Len() > 0 }

// CountStoredSums returns the number of sums that the last entry stored.
func (s *State) CountStoredSums() int { return s.storedSumCount }

// CountDeltas returns the number of committed adds whose sums are not stored.
func (s *State) CountDeltas() int { return s.counters.deltaCount }

// CountSpanDeltas is CountDeltas for the keys in spans.
func (s *State) CountSpanDeltas(spans []kv.Span) (deltaCount int) {
	for _, span := range spans {
		for _, k := range s.counters.listUnstoredCounters(span) {
			deltaCount += k.deltas.count
		}
	}
	return deltaCount
}

// CountKeyDeltas is CountDeltas for one key.
func (s *State) CountKeyDeltas(key []byte) int {
	if k := s.counters.findCounter(key); k != nil {
		return k.deltas.count
	}
	return 0
}

func (s *State) resetSumBudget(entry []byte, hasCommands bool) {
	switch s.storedSumCount = 0; {
	case !command.HasSumBudget(entry):
		s.sumBudget = math.MaxInt / 2 // The resolved adds raise it further.
	case hasCommands:
		s.sumBudget = s.getPieceSumCount() / commandEntryDivisor
	default:
		s.sumBudget = s.getPieceSumCount()
	}
}

// spendSumBudget ends an entry.
func (s *State) spendSumBudget() {
	for s.storedSumCount < s.sumBudget && s.HasSumBacklog() {
		_, k, _ := s.counters.backlogged.Min()
		s.storeFinalSums(k, s.sumBudget)
	}
}

// storeOverwrittenSums leaves no delta below a put or deletion of lock, because a read prefers deltas to the store.
func (s *State) storeOverwrittenSums(lock *command.Lock) {
	for index := 0; index < len(lock.Prepare.Writes) && s.HasSumBacklog(); index++ {
		if write := &lock.Prepare.Writes[index]; write.Overwrites() {
			if k := s.counters.findCounter(write.Key); k != nil {
				s.storeFinalSums(k, math.MaxInt)
			}
		}
	}
}

// storeFrozenSums keeps the backlog out of a handover state.
func (s *State) storeFrozenSums(spans kv.SpanSet) {
	for _, k := range s.counters.backlogged.Values() {
		if spans.Contains(k.key) {
			s.storeFinalSums(k, math.MaxInt)
		}
	}
}

// storeFinalSums stops once the entry has stored maxCount sums, and frees a counter that is then empty.
func (s *State) storeFinalSums(k *counter, maxCount int) {
	for s.storedSumCount < maxCount && k.hasFinalDelta() {
		deltas := k.deltas.listFirstDeltas()
		deltas = deltas[:min(countDeltasThrough(deltas, k.getFirstLockTimestamp()-1), maxCount-s.storedSumCount)]
		for _, d := range deltas {
			if !k.hasBase && s.missingRows != nil {
				s.omitSum(k)
				continue
			}
			k.base = s.getBase(k.key, k).Add(d.amount)
			s.storeVersion(k.key, kv.Version{Timestamp: d.timestamp, Exists: true, Value: k.base.AppendDecimal(s.integerBuffer[:0])}, false)
		}
		k.deltas.removeFirstDeltas(len(deltas))
		if s.storedSumCount += len(deltas); s.storedSumCount > s.GetForcedSumLimit() {
			s.session.Commit() // The store limits its memory only between batches.
		}
	}
	if s.counters.updateUnstored(k); len(k.pendingLockTimestamps) == 0 && k.deltas.count == 0 {
		s.counters.removeCounter(k)
		s.freeCounters.Free(k)
	}
}
