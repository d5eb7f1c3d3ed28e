package locktable

import (
	"github.com/lemonfield-pay/parakv/internal/base/int128"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// Balance is the committed state of a key to which a transaction adds.
type Balance struct {
	Value  int128.Int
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
	// value plus all pending credits. Accepted adds keep both within 128 bits.
	low, high int128.Int
	// knownCredits and knownDebits sum the pending adds that MarkCommitted has marked. They are separate
	// from low and high, which must stay within 128 bits for a successor that does not know those commits.
	knownCredits, knownDebits int128.Int
	// floor is at least each pending add's floor, and ceiling at most each one's
	// ceiling. Releasing an add does not relax them; see isWithinLimits.
	floor, ceiling int128.Int
}

// pendingAdd is an accepted add. Its own bounds hold for every outcome of the
// others exactly while floor <= bounds.low and bounds.high <= ceiling.
type pendingAdd struct {
	delta, floor, ceiling int128.Int
}

func (b *bounds) includeDelta(delta int128.Int) {
	debit, credit := delta.SplitBySign()
	b.low, b.high = b.low.Add(debit), b.high.Add(credit)
}

// addKnownDelta follows MarkCommitted, and removeKnownDelta the release of that add.
func (b *bounds) addKnownDelta(delta int128.Int) {
	debit, credit := delta.SplitBySign()
	b.knownDebits, b.knownCredits = b.knownDebits.Add(debit), b.knownCredits.Add(credit)
}

func (b *bounds) removeKnownDelta(delta int128.Int) {
	debit, credit := delta.SplitBySign()
	b.knownDebits, b.knownCredits = b.knownDebits.Subtract(debit), b.knownCredits.Subtract(credit)
}

// getRange returns the lowest and the highest value that the undecided adds can leave.
func (b *bounds) getRange() (low, high int128.Int) {
	return b.low.Add(b.knownCredits), b.high.Add(b.knownDebits)
}

// canInclude reports whether includeDelta keeps low and high within 128 bits.
func (b *bounds) canInclude(delta int128.Int) bool {
	moved := b.high
	if delta.IsNegative() {
		moved = b.low
	}
	_, fits := moved.AddChecked(delta)
	return fits
}

func (b *bounds) resolveDelta(delta int128.Int, committed bool) {
	debit, credit := delta.SplitBySign()
	if committed {
		b.exists, b.low, b.high = true, b.low.Add(credit), b.high.Add(debit)
	} else {
		b.low, b.high = b.low.Subtract(debit), b.high.Subtract(credit)
	}
}

// enforceLimits narrows floor and ceiling to those of add.
func (b *bounds) enforceLimits(add *pendingAdd) {
	b.floor, b.ceiling = int128.Max(b.floor, add.floor), int128.Min(b.ceiling, add.ceiling)
}

// isEnclosed reports whether floor <= low and high <= ceiling.
func isEnclosed(low, high, floor, ceiling int128.Int) bool {
	return !low.IsLess(floor) && !ceiling.IsLess(high)
}

func (s *keyState) acceptAdd(l *lock, write *kv.Write, committed Balance) {
	if l.isCommitted {
		return // The write is a late delivery, and its delta is among the known ones.
	}
	if s.first == s.last {
		s.bounds = bounds{exists: committed.Exists, low: committed.Value, high: committed.Value, floor: int128.MinValue, ceiling: int128.MaxValue}
	} else {
		s.bounds.resolveDelta(l.add.delta, false) // The write replaces the owner's earlier add.
	}
	debit, credit := write.Delta.SplitBySign()
	l.add = pendingAdd{delta: write.Delta, floor: write.Minimum.Add(debit), ceiling: write.Maximum.Add(credit)}
	s.bounds.includeDelta(write.Delta)
	s.bounds.enforceLimits(&l.add)
}

// isWithinLimits reports whether the undecided adds of other owners tolerate the values from low
// to high. It costs constant time unless a limit is near.
func (s *keyState) isWithinLimits(owner *Owner, low, high int128.Int) bool {
	if isEnclosed(low, high, s.bounds.floor, s.bounds.ceiling) {
		return true
	}
	tolerated := true
	s.bounds.floor, s.bounds.ceiling = int128.MinValue, int128.MaxValue
	for l := s.first; l != nil; l = l.next {
		s.bounds.enforceLimits(&l.add)
		tolerated = tolerated && (l.owner == owner || l.isCommitted || isEnclosed(low, high, l.add.floor, l.add.ceiling))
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
	if high.IsLess(write.Minimum) || write.Maximum.IsLess(low) {
		return AddRejected, state.findAddBlocker(owner)
	}
	if isEnclosed(low, high, write.Minimum, write.Maximum) && others.canInclude(write.Delta) && (others.exists || write.Requires&kv.RequireExists == 0) {
		// Only the side that the add moves counts. A successor can find the other one beyond a limit until it learns of a commit.
		if write.Delta.IsNegative() {
			low, high = low.Add(write.Delta), int128.MinValue
		} else {
			low, high = int128.MaxValue, high.Add(write.Delta)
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
func (t *Table) PredictValue(key []byte) (value int128.Int, isKnown bool, unpredictable *Owner) {
	state := t.findKey(key)
	predicted := state.bounds
	for l := state.last; l != nil; l = l.previous {
		if l.owner.ProposedOutcome == OutcomeUndecided {
			return int128.Int{}, false, nil
		}
		if l.owner.ProposedOutcome == OutcomeUnpredictable {
			unpredictable = l.owner
		}
		predicted.resolveDelta(l.add.delta, l.owner.ProposedOutcome == OutcomeCommitting)
	}
	return predicted.low, unpredictable == nil, unpredictable
}
