package locktable

import (
	"bytes"
	"hash/maphash"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hashtable"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/invariants"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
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
)

// StalledLockAge is the age of a lock from which its waiters no longer hold back
// compatible requests. Otherwise one undecidable add would stop a hot account.
const StalledLockAge = 500 * time.Millisecond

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

func (m Mode) isCompatible(other Mode) bool { return m == other && m != ModeExclusive }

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
	// firstLocks backs locks while it is short.
	locks      []*lock
	firstLocks [4]*lock
	spans      kv.SpanSet
	// waiters may include requests that have stopped waiting for this owner.
	waiters []*Waiter
	// position is the index in Table.owners plus one, or zero without locks.
	position int
}

// CountLocks returns the number of locked keys and spans.
func (o *Owner) CountLocks() int { return len(o.locks) + o.spans.CountSpans() }

// lock is an owner's only lock on a key.
type lock struct {
	owner          *Owner
	state          *keyState
	previous, next *lock
	mode           Mode
	isInsertion    bool
	// writeLockTimestamp is the lock timestamp of the first write with an effect, or zero. The
	// commit timestamp is at least that, so only readers at or above it wait.
	writeLockTimestamp hlc.Timestamp
	sequence           command.Sequence
	add                pendingAdd
}

type keyState struct {
	// key is a copy, which shortKey backs if it fits.
	key      []byte
	shortKey [48]byte
	hash     uint64
	// first and last are the ends of the list of holders, in order of acquisition.
	first, last *lock
	// claims are the waiting writers that later requests of lower priority queue behind.
	claims []*Waiter
	// bounds is valid while the holders are in ModeAdd.
	bounds bounds
}

// Table holds the locks of one group.
type Table struct {
	*Pool
	keys       hashtable.Table[*keyState]
	owners     []*Owner
	spanOwners []*Owner
	woken      []*Waiter
}

// Pool recycles the memory of the tables of one event loop. The zero value is ready.
type Pool struct {
	freeLocks slab.Slab[lock]
	freeKeys  slab.Slab[keyState]
}

// New returns an empty Table.
func New(pool *Pool) *Table { return &Table{Pool: pool} }

// hashSeed does not affect behavior, because the keys are never iterated.
var hashSeed = maphash.MakeSeed()

func (t *Table) findKey(key []byte) *keyState {
	if found := t.keys.Find(maphash.Bytes(hashSeed, key), func(s **keyState) bool { return bytes.Equal((*s).key, key) }); found != nil {
		return *found
	}
	return nil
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

// IsSuperseded reports whether a later Prepare of the owner has locked key.
func (t *Table) IsSuperseded(owner *Owner, key []byte, sequence command.Sequence) bool {
	if len(owner.locks) == 0 {
		return false
	}
	own := t.findKey(key).findLock(owner)
	return own != nil && own.sequence > sequence
}

// FindLockBlocker returns a transaction that keeps owner from locking key, or nil.
func (t *Table) FindLockBlocker(owner *Owner, key []byte, mode Mode, now hlc.Timestamp) *Owner {
	if mode != ModeShared {
		for _, other := range t.spanOwners {
			if other != owner && other.spans.Contains(key) {
				return other
			}
		}
	}
	state := t.findKey(key)
	if state == nil {
		return nil
	}
	other := state.findLastOtherLock(owner)
	if other == nil {
		return nil
	}
	own := state.findLock(owner)
	if !mode.isCompatible(other.mode) {
		return other.owner
	}
	if oldest := state.first.writeLockTimestamp; own != nil || (oldest != 0 && now.Sub(oldest) > StalledLockAge) {
		return nil
	}
	for _, claim := range state.claims {
		if claim.Owner.Transaction.Precedes(&owner.Transaction) {
			return claim.Owner
		}
	}
	return nil
}

// IsInserting reports whether the owner's write of key creates it.
func (t *Table) IsInserting(owner *Owner, key []byte) bool {
	l := t.findKey(key).findLock(owner)
	return l != nil && l.isInsertion
}

// FindReadBlocker returns another transaction with a write lock on key timestamped
// at or below bound, or nil. It also returns the lowest lock timestamp of any write lock
// of another transaction, or hlc.MaxTimestamp.
func (t *Table) FindReadBlocker(reader *Owner, key []byte, bound hlc.Timestamp) (*Owner, hlc.Timestamp) {
	var blocker *Owner
	lowest := hlc.MaxTimestamp
	if state := t.findKey(key); state != nil {
		for l := state.first; l != nil; l = l.next {
			if l.owner == reader || l.writeLockTimestamp == 0 {
				continue
			}
			lowest = min(lowest, l.writeLockTimestamp)
			if l.writeLockTimestamp > bound {
				break
			}
			// A fresh read of a hot key waits for its newest add, and visits none between.
			if last := state.last; last.owner != reader && last.writeLockTimestamp != 0 && last.writeLockTimestamp <= bound {
				return last.owner, lowest
			}
			blocker = l.owner
		}
	}
	return blocker, lowest
}

// FindSpanBlocker is FindReadBlocker for spans. It also returns the locked key.
func (t *Table) FindSpanBlocker(reader *Owner, spans []kv.Span, bound hlc.Timestamp) (*Owner, []byte) {
	if len(spans) == 0 {
		return nil, nil
	}
	keys := kv.MakeSpanSet(spans)
	var newest *lock
	for _, owner := range t.owners {
		for _, l := range owner.locks {
			isCandidate := owner != reader && l.writeLockTimestamp != 0 && l.writeLockTimestamp <= bound && (newest == nil || l.writeLockTimestamp > newest.writeLockTimestamp)
			if isCandidate && keys.Contains(l.state.key) {
				newest = l
			}
		}
	}
	if newest == nil {
		return nil, nil
	}
	return newest.owner, newest.state.key
}

func (t *Table) register(owner *Owner) {
	if owner.position == 0 {
		t.owners = append(t.owners, owner)
		owner.position = len(t.owners)
	}
}

func (t *Table) getOrCreateLock(owner *Owner, key []byte, mode Mode) *lock {
	state := t.findKey(key)
	if state == nil {
		state = t.freeKeys.Take()
		*state = keyState{hash: maphash.Bytes(hashSeed, key)}
		state.key = append(state.shortKey[:0], key...)
		t.keys.Insert(state.hash, state)
	}
	l := state.findLock(owner)
	if l == nil {
		l = t.freeLocks.Take()
		*l = lock{owner: owner, state: state, mode: mode}
		if owner.locks == nil {
			owner.locks = owner.firstLocks[:0]
		}
		state.appendHolder(l)
		owner.locks = append(owner.locks, l)
		t.register(owner)
	} else if l.mode != mode {
		l.mode = ModeExclusive
	}
	return l
}

// Reserve takes an exclusive lock that does not block readers.
func (t *Table) Reserve(owner *Owner, key []byte) {
	if l := t.getOrCreateLock(owner, key, ModeExclusive); invariants.Enabled {
		l.state.checkHolders()
	}
}

// Acquire locks the key of a write that nothing blocks. committed is the key's
// newest version; it is needed only for the first pending add of a key.
func (t *Table) Acquire(owner *Owner, write *kv.Write, sequence command.Sequence, lockTimestamp hlc.Timestamp, committed Balance) {
	l := t.getOrCreateLock(owner, write.Key, GetMode(write))
	if l.mode == ModeAdd {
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

// AcquireSpans takes shared locks on spans, whose bytes it keeps.
func (t *Table) AcquireSpans(owner *Owner, spans []kv.Span) {
	if len(spans) == 0 {
		return
	}
	hadSpans := owner.spans.CountSpans() > 0
	if owner.spans = owner.spans.AddSpans(spans); !hadSpans && owner.spans.CountSpans() > 0 {
		t.spanOwners = append(t.spanOwners, owner)
	}
	t.register(owner)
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
		if l.state.removeHolder(l); invariants.Enabled {
			l.state.checkHolders()
		}
		t.dropIfUnused(l.state)
		t.freeLocks.Free(l)
	}
	if owner.spans.CountSpans() > 0 {
		t.spanOwners = deleteItem(t.spanOwners, owner)
	}
	if owner.position != 0 {
		last := len(t.owners) - 1
		t.owners[owner.position-1], t.owners[last].position = t.owners[last], owner.position
		t.owners[last], owner.position = nil, 0
		t.owners = t.owners[:last]
	}
	owner.locks, owner.spans, owner.ProposedOutcome = nil, kv.SpanSet{}, OutcomeUndecided
	t.wakeWaitersOf(owner)
}

func (t *Table) dropIfUnused(state *keyState) {
	if state.first == nil && len(state.claims) == 0 {
		t.keys.Delete(state.hash, func(s **keyState) bool { return *s == state })
		state.key = nil
		t.freeKeys.Free(state)
	}
}

func deleteItem[T comparable](items []T, item T) []T {
	index := slices.Index(items, item)
	return slices.Delete(items, index, index+1)
}
