package locktable

import (
	"math"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// Balance is the committed state of a key to which a transaction adds.
type Balance struct {
	Value  int64
	Exists bool
}

// ReadBalance takes a version that is absent or an integer.
func ReadBalance(version kv.Version) Balance {
	value, _ := version.ReadInteger()
	return Balance{Value: value, Exists: version.Exists}
}

// bounds summarizes every outcome of the pending adds on one key.
type bounds struct {
	exists bool
	// low is the committed value plus all pending debits, and high the committed
	// value plus all pending credits. Accepted adds keep both within int64.
	low, high int64
	// knownCredits and knownDebits sum the pending adds that MarkCommitted has marked. They are separate
	// from low and high, which must stay within int64 for a successor that does not know those commits.
	knownCredits, knownDebits int64
	// floor is at least each pending add's floor, and ceiling at most each one's
	// ceiling. Releasing an add does not relax them; see isWithinLimits.
	floor, ceiling int64
}

// pendingAdd is an accepted add. Its own bounds hold for every outcome of the
// others exactly while floor <= bounds.low and bounds.high <= ceiling.
type pendingAdd struct {
	delta, floor, ceiling int64
}

func (b *bounds) includeDelta(delta int64) {
	b.low += min(delta, 0)
	b.high += max(delta, 0)
}

// countKnownDelta adds a committed delta to the known ones if sign is 1, and removes it if sign is -1.
func (b *bounds) countKnownDelta(delta, sign int64) {
	b.knownCredits += sign * max(delta, 0)
	b.knownDebits += sign * min(delta, 0)
}

// getRange returns the lowest and the highest value that the undecided adds can leave.
func (b *bounds) getRange() (low, high int64) { return b.low + b.knownCredits, b.high + b.knownDebits }

// canInclude reports whether includeDelta keeps low and high within int64.
func (b *bounds) canInclude(delta int64) bool {
	return b.low+min(delta, 0) <= b.low && b.high+max(delta, 0) >= b.high
}

func (b *bounds) resolveDelta(delta int64, committed bool) {
	if committed {
		b.exists = true
		b.low += max(delta, 0)
		b.high += min(delta, 0)
	} else {
		b.low -= min(delta, 0)
		b.high -= max(delta, 0)
	}
}

func (s *keyState) acceptAdd(l *lock, write *kv.Write, committed Balance) {
	if l.isCommitted {
		return // The write is a late delivery, and its delta is among the known ones.
	}
	if s.first == s.last {
		s.bounds = bounds{exists: committed.Exists, low: committed.Value, high: committed.Value, floor: math.MinInt64, ceiling: math.MaxInt64}
	} else {
		s.bounds.resolveDelta(l.add.delta, false) // The write replaces the owner's earlier add.
	}
	l.add = pendingAdd{delta: write.Delta, floor: write.Minimum + min(write.Delta, 0), ceiling: write.Maximum + max(write.Delta, 0)}
	s.bounds.includeDelta(write.Delta)
	s.bounds.floor, s.bounds.ceiling = max(s.bounds.floor, l.add.floor), min(s.bounds.ceiling, l.add.ceiling)
}

// isWithinLimits reports whether the undecided adds of other owners tolerate the values from low
// to high. It costs constant time unless a limit is near.
func (s *keyState) isWithinLimits(owner *Owner, low, high int64) bool {
	if low >= s.bounds.floor && high <= s.bounds.ceiling {
		return true
	}
	tolerated := true
	s.bounds.floor, s.bounds.ceiling = math.MinInt64, math.MaxInt64
	for l := s.first; l != nil; l = l.next {
		s.bounds.floor, s.bounds.ceiling = max(s.bounds.floor, l.add.floor), min(s.bounds.ceiling, l.add.ceiling)
		tolerated = tolerated && (l.owner == owner || l.isCommitted || (low >= l.add.floor && high <= l.add.ceiling))
	}
	return tolerated
}

// AddResult is the result of checking an add against the pending adds.
type AddResult uint8

const (
	// AddAlone means that no other add is pending, so the committed value decides.
	AddAlone AddResult = iota
	// AddAccepted means that all bounds hold for every outcome of the pending adds.
	AddAccepted
	// AddRejected means that the add's conditions hold for no outcome.
	AddRejected
	// AddUndecided means that the add must wait for a pending one.
	AddUndecided
)

// CheckAdd checks a commutative write that FindLockBlocker does not block. With AddRejected and AddUndecided
// it returns the transaction to wait for: that of the oldest undecided add, or else of the oldest add.
func (t *Table) CheckAdd(owner *Owner, write *kv.Write) (AddResult, *Owner) {
	state := t.findKey(write.Key)
	if state == nil || state.findLastOtherLock(owner) == nil {
		return AddAlone, nil
	}
	others := state.bounds
	if own := state.findLock(owner); own != nil {
		others.resolveDelta(own.add.delta, false)
	}
	low, high := others.getRange()
	if high < write.Minimum || low > write.Maximum {
		return AddRejected, state.findAddBlocker(owner)
	}
	if low >= write.Minimum && high <= write.Maximum && others.canInclude(write.Delta) && (others.exists || write.Requires&kv.RequireExists == 0) {
		// Only the side that the add moves counts. A successor can find the other one beyond a limit until it learns of a commit.
		if write.Delta < 0 {
			low, high = low+write.Delta, math.MinInt64
		} else {
			low, high = math.MaxInt64, high+write.Delta
		}
		if state.isWithinLimits(owner, low, high) {
			return AddAccepted, nil
		}
	}
	return AddUndecided, state.findAddBlocker(owner)
}

func (s *keyState) findAddBlocker(owner *Owner) *Owner {
	for l := s.skipCommitted(); l != nil; l = l.next {
		if l.isUndecidedWrite(owner) {
			return l.owner
		}
	}
	return s.findFirstOtherLock(owner).owner
}

// PredictValue returns the value that a key with pending adds has once their
// resolutions are applied, if all of those are proposed. If the effect of one is then
// unpredictable, it returns that transaction instead.
func (t *Table) PredictValue(key []byte) (value int64, isKnown bool, unpredictable *Owner) {
	state := t.findKey(key)
	predicted := state.bounds
	for l := state.last; l != nil; l = l.previous {
		if l.owner.ProposedOutcome == OutcomeUndecided {
			return 0, false, nil
		}
		if l.owner.ProposedOutcome == OutcomeUnpredictable {
			unpredictable = l.owner
		}
		predicted.resolveDelta(l.add.delta, l.owner.ProposedOutcome == OutcomeCommitting)
	}
	return predicted.low, unpredictable == nil, unpredictable
}
