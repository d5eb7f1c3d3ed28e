package locktable

import (
	"bytes"
	"hash/maphash"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/hashtable"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/invariants"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/queue"
	"github.com/lemonfield-pay/parakv/internal/base/slab"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

// Mode is the conflict class of a lock. Locks of different transactions on one
// key are compatible if both are ModeShared or both are ModeAdd.
type Mode uint8

// The lock modes.
const (
	ModeShared Mode = iota + 1
	ModeAdd
	ModeExclusive
	// ModeBound is not a lock, but the claim of an add whose bound depends on pending adds. It conflicts with all modes.
	ModeBound
)

// GetMode returns the lock mode that a write needs.
func GetMode(write *kv.Write) Mode {
	switch {
	case write.Effect == kv.EffectNone:
		return ModeShared
	case write.IsCommutative():
		return ModeAdd
	default:
		return ModeExclusive
	}
}

// ProposedOutcome is the outcome of a transaction whose resolution is proposed but not applied.
type ProposedOutcome uint8

// The proposed outcomes of an Owner.
const (
	OutcomeUndecided ProposedOutcome = iota
	OutcomeCommitting
	OutcomeAborting
	// OutcomeUnpredictable is a proposed resolution whose effect is known only once it is applied.
	OutcomeUnpredictable
)

// Owner is one transaction's locks in the table.
type Owner struct {
	Transaction     command.Transaction
	ProposedOutcome ProposedOutcome
	// IsRevoked is set until Release if the owner's abort is proposed, and final only if that entry is committed.
	IsRevoked bool
	// firstLocks backs locks while it is short.
	locks      []*lock
	firstLocks [4]*lock
	spanLocks  []*spanLock
	// waiters may include requests that have stopped waiting for this owner.
	waiters []*Waiter
	// minCommitTimestamp is zero, or what the coordinator has promised to a read.
	minCommitTimestamp hlc.Timestamp
	// orderWindowEnd is zero, or the end of the AddOrderWindow of the latest inherited lock.
	orderWindowEnd hlc.Timestamp
	// isRaiseAwaited is set from TakeAwaited for a read outside a transaction until RaiseCommitTimestamp.
	isRaiseAwaited bool
	// mayHaveReservations is set from Reserve, ReserveSpans or ProtectSpans until ReleaseReservations.
	mayHaveReservations bool
}

// CountLocks returns the number of locked keys and spans.
func (o *Owner) CountLocks() int { return len(o.locks) + len(o.spanLocks) }

// lock is an owner's only lock on a key.
type lock struct {
	owner          *Owner
	state          *keyState
	previous, next *lock
	mode           Mode
	isInsertion    bool
	// preparedMode is what mode would be without Reserve. It is zero for a lock that is only a reservation.
	preparedMode Mode
	// isCommitted is set by MarkCommitted, and isAwaited once the lock has blocked a read.
	isCommitted, isAwaited bool
	// writeLockTimestamp is the lock timestamp of the first write with an effect, or zero. The
	// commit timestamp is at least that, so only readers at or above it wait.
	writeLockTimestamp hlc.Timestamp
	// lockedAt is the time of acquisition.
	lockedAt hlc.Timestamp
	sequence command.Sequence
	add      pendingAdd
}

type keyState struct {
	// key is a copy, which shortKey backs if it fits.
	key      []byte
	shortKey [48]byte
	hash     uint64
	// first and last are the ends of the list of holders, in order of acquisition.
	first, last *lock
	contention  *contention
	// spareContention is nil, or the memory of contention, which later keys in this keyState reuse.
	spareContention *contention
	// bounds is valid while the preparedMode of the holders is ModeAdd.
	bounds bounds
}

// Table holds the locks of one group.
type Table struct {
	*Pool
	keys  hashtable.Table[keyState]
	order keyOrder
	spans spanTree
	// spanClaims are those of ClaimSpans, and claimantCount is the number of waiters with the claim of a Block.
	spanClaims         spanTree
	claimantCount      int
	spanReservations   []spanReservation
	spanStallThreshold stallThreshold
	// orderWindowEnd is the highest Owner.orderWindowEnd.
	orderWindowEnd hlc.Timestamp
	// commitCount is the number of Commits on all keys.
	commitCount int
	woken       []*Waiter
	awaited     []*Owner
}

// Pool recycles the memory of the tables of one event loop. The zero value is ready.
type Pool struct {
	freeLocks slab.Slab[lock]
	freeKeys  slab.Slab[keyState]
}

// New returns an empty Table.
func New(pool *Pool) *Table { return &Table{Pool: pool} }

// hashSeed does not affect behavior, because only sorted keys are iterated.
var hashSeed = maphash.MakeSeed()

func (t *Table) findKey(key []byte) *keyState {
	return t.findHashedKey(key, maphash.Bytes(hashSeed, key))
}

func (t *Table) findHashedKey(key []byte, hash uint64) *keyState {
	return t.keys.Find(hash, func(s *keyState) bool { return bytes.Equal(s.key, key) })
}

func (s *keyState) findLock(owner *Owner) *lock {
	if s == nil || owner == nil {
		return nil
	}
	// The lock is in both lists, so the shorter one ends the search.
	holder := s.first
	for _, l := range owner.locks {
		switch {
		case l.state == s:
			return l
		case holder == nil:
			return nil
		case holder.owner == owner:
			return holder
		}
		holder = holder.next
	}
	return nil
}

func (s *keyState) appendHolder(l *lock) {
	if l.previous = s.last; s.last == nil {
		s.first = l
	} else {
		s.last.next = l
	}
	s.last = l
}

func (s *keyState) removeHolder(l *lock) {
	if c := s.contention; c != nil && c.lastCommitted == l {
		c.lastCommitted = l.previous
	}
	if l.previous == nil {
		s.first = l.next
	} else {
		l.previous.next = l.next
	}
	if l.next == nil {
		s.last = l.previous
	} else {
		l.next.previous = l.previous
	}
}

// findLastOtherLock returns the newest lock of another owner, which is likely
// the last to be released.
func (s *keyState) findLastOtherLock(owner *Owner) *lock {
	for l := s.last; l != nil; l = l.previous {
		if l.owner != owner {
			return l
		}
	}
	return nil
}

// findFirstOtherLock returns the oldest lock of another owner, or nil.
func (s *keyState) findFirstOtherLock(owner *Owner) *lock {
	if s.first != nil && s.first.owner == owner {
		return s.first.next
	}
	return s.first
}

// IsSuperseded reports whether a later Prepare of the owner has locked key.
func (t *Table) IsSuperseded(owner *Owner, key []byte, sequence command.Sequence) bool {
	if len(owner.locks) == 0 {
		return false
	}
	own := t.findKey(key).findLock(owner)
	return own != nil && own.sequence > sequence
}

// FindLockBlocker returns a transaction whose lock keeps owner from locking key, or nil. An exclusive
// lock may follow a committed or revoked one whose release is proposed, because its command follows in the log.
func (t *Table) FindLockBlocker(owner *Owner, key []byte, mode Mode) *Owner {
	if mode == ModeExclusive {
		return t.findExclusiveBlocker(owner, key, false)
	}
	if mode != ModeShared {
		if other := t.spans.findOtherLock(owner, key); other != nil {
			return other.owner
		}
	}
	state := t.findKey(key)
	if state == nil {
		return nil
	}
	if other := state.findLastOtherLock(owner); other != nil && !areCompatible(other.mode, mode) {
		return other.owner
	}
	return nil
}

// FindReservationBlocker is FindLockBlocker for Reserve, which may follow any committed exclusive lock.
func (t *Table) FindReservationBlocker(owner *Owner, key []byte) *Owner {
	return t.findExclusiveBlocker(owner, key, true)
}

func (t *Table) findExclusiveBlocker(owner *Owner, key []byte, isReservation bool) *Owner {
	if other := t.spans.findOtherLock(owner, key); other != nil {
		return other.owner
	}
	if state := t.findKey(key); state != nil {
		for l := state.last; l != nil; l = l.previous {
			isEnding := l.mode == ModeExclusive && l.isCommitted && (isReservation || l.owner.ProposedOutcome == OutcomeCommitting)
			isEnding = isEnding || (l.isRevokedWrite() && !isReservation)
			if l.owner != owner && !isEnding {
				return l.owner
			}
		}
	}
	return nil
}

func (l *lock) isRevokedWrite() bool { return l.owner.IsRevoked && l.preparedMode == ModeExclusive }

// HasLock reports whether owner has locked key, other than by a span.
func (t *Table) HasLock(owner *Owner, key []byte) bool { return t.findKey(key).findLock(owner) != nil }

// IsInserting reports whether the owner's write of key creates it.
func (t *Table) IsInserting(owner *Owner, key []byte) bool {
	l := t.findKey(key).findLock(owner)
	return l != nil && l.isInsertion
}

func (t *Table) getOrCreateKey(key []byte) *keyState {
	hash := maphash.Bytes(hashSeed, key)
	state := t.findHashedKey(key, hash)
	if state == nil {
		state = t.freeKeys.Take()
		state.hash, state.bounds = hash, bounds{} // dropIfUnused has left the other fields empty.
		state.key = append(state.shortKey[:0], key...)
		t.keys.Insert(state.hash, state)
		t.order.addKey(state)
	}
	return state
}

func (t *Table) getOrCreateLock(owner *Owner, key []byte, mode Mode, now hlc.Timestamp) *lock {
	state := t.getOrCreateKey(key)
	l := state.findLock(owner)
	if l == nil {
		l = t.freeLocks.Take()
		*l = lock{owner: owner, state: state, mode: mode, lockedAt: now}
		if owner.locks == nil {
			owner.locks = owner.firstLocks[:0]
		}
		state.appendHolder(l)
		owner.locks = append(owner.locks, l)
		if state.contention != nil {
			state.contention.recordGrant(mode, now)
		}
	} else {
		l.mode = combineModes(l.mode, mode)
	}
	return l
}

// combineModes returns the mode of a lock that serves as both. held may be zero.
func combineModes(held, requested Mode) Mode {
	if held == 0 || held == requested {
		return requested
	}
	return ModeExclusive
}

// Reserve takes an exclusive lock that does not block readers.
func (t *Table) Reserve(owner *Owner, key []byte, now hlc.Timestamp) {
	owner.mayHaveReservations = true
	if l := t.getOrCreateLock(owner, key, ModeExclusive, now); invariants.Enabled {
		l.state.checkHolders()
	}
}

// Acquire locks the key of a write that nothing blocks. committed is the key's
// newest version; it is needed only for the first pending add of a key.
func (t *Table) Acquire(owner *Owner, write *kv.Write, sequence command.Sequence, lockTimestamp hlc.Timestamp, committed Balance) {
	mode := GetMode(write)
	l := t.getOrCreateLock(owner, write.Key, mode, lockTimestamp)
	if l.preparedMode = combineModes(l.preparedMode, mode); l.preparedMode == ModeAdd {
		l.state.acceptAdd(l, write, committed)
	}
	if l.writeLockTimestamp == 0 && write.Effect != kv.EffectNone {
		l.writeLockTimestamp = lockTimestamp
	}
	l.sequence, l.isInsertion = sequence, write.IsInsertion()
	if invariants.Enabled {
		l.state.checkHolders()
	}
}

// Release drops all locks of owner and wakes its waiters.
func (t *Table) Release(owner *Owner, committed bool) {
	if invariants.Enabled {
		t.checkOwner(owner)
	}
	for _, l := range owner.locks {
		if l.mode == ModeAdd {
			l.state.bounds.resolveDelta(l.add.delta, committed)
		}
		state := l.state
		if t.dropLock(l); invariants.Enabled {
			state.checkHolders()
		}
	}
	t.releaseSpanLocks(owner)
	owner.locks, owner.ProposedOutcome, owner.IsRevoked = nil, OutcomeUndecided, false
	t.WakeWaiters(owner)
}

// ReleaseReservations leaves owner the locks and modes that its Prepares have taken, and wakes its waiters.
func (t *Table) ReleaseReservations(owner *Owner) {
	if !owner.mayHaveReservations {
		return
	}
	owner.mayHaveReservations = false
	owner.locks = slices.DeleteFunc(owner.locks, func(l *lock) bool {
		if l.preparedMode == 0 {
			t.dropLock(l)
			return true
		}
		if !l.isCommitted { // Otherwise another exclusive lock may already follow it.
			l.mode = l.preparedMode
		}
		return false
	})
	t.releaseSpanReservations(owner)
	t.WakeWaiters(owner)
}

func (t *Table) dropLock(l *lock) {
	if l.isCommitted && l.writeLockTimestamp != 0 {
		c := l.state.contention
		index := slices.IndexFunc(c.commits, func(commit Commit) bool { return commit.lock == l })
		l.state.bounds.removeKnownDelta(c.commits[index].Delta)
		c.commits = queue.Delete(c.commits, index, index+1)
		t.commitCount--
	}
	l.state.removeHolder(l)
	t.dropIfUnused(l.state)
	t.freeLocks.Free(l)
}

func (t *Table) dropIfUnused(state *keyState) {
	if c := state.contention; state.first == nil && (c == nil || (c.claims.isEmpty() && c.extraClaims.isEmpty() && len(c.reads) == 0)) {
		t.order.removeKey(state)
		t.keys.Delete(state.hash, state)
		state.key, state.contention = nil, nil
		t.freeKeys.Free(state)
	}
}

func deleteItem[T comparable](items []T, item T) []T {
	index := slices.Index(items, item)
	return queue.Delete(items, index, index+1)
}
