package locktable

import (
	"cmp"
	"slices"
	"sort"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// Commit is a write that is certain to commit, and whose lock is not yet released.
type Commit struct {
	Timestamp hlc.Timestamp
	// Delta is the effect of a lock in ModeAdd. For any other, Writer is set.
	Delta  int128.Int
	Writer *Owner

	lock *lock
}

// RaiseCommitTimestamp records that the owner cannot commit at or below timestamp, and wakes its waiters.
func (t *Table) RaiseCommitTimestamp(owner *Owner, timestamp hlc.Timestamp) {
	owner.minCommitTimestamp, owner.isRaiseAwaited = max(owner.minCommitTimestamp, timestamp+1), false
	t.WakeWaiters(owner)
}

// MarkCommitted turns the owner's writes into Commits, which block no read of their keys, and wakes
// its waiters. It reports whether any lock was not yet marked.
func (t *Table) MarkCommitted(owner *Owner, commitTimestamp hlc.Timestamp) (hasChanged bool) {
	for _, l := range owner.locks {
		if l.isCommitted {
			continue
		}
		if l.isCommitted, hasChanged = true, true; l.writeLockTimestamp == 0 {
			continue
		}
		commit, c := Commit{Timestamp: commitTimestamp, Delta: l.add.delta, lock: l}, l.state.getOrCreateContention()
		if l.mode != ModeAdd {
			commit.Delta, commit.Writer = int128.Int{}, owner
		}
		l.state.bounds.addKnownDelta(commit.Delta)
		c.commits = slices.Insert(c.commits, c.countCommits(commitTimestamp), commit)
		t.commitCount++
	}
	if hasChanged {
		t.WakeWaiters(owner)
	}
	return hasChanged
}

func (c *contention) countCommits(through hlc.Timestamp) int {
	count, isFound := slices.BinarySearchFunc(c.commits, through, func(commit Commit, target hlc.Timestamp) int { return cmp.Compare(commit.Timestamp, target) })
	if isFound {
		count++
	}
	return count
}

// ListCommits returns the Commits of key up to a timestamp, in order. They are valid until the table changes.
func (t *Table) ListCommits(key []byte, through hlc.Timestamp) []Commit {
	if t.commitCount == 0 {
		return nil
	}
	if state := t.findKey(key); state != nil && state.contention != nil {
		return state.contention.commits[:state.contention.countCommits(through)]
	}
	return nil
}

// FindLastCommitTimestamp returns the highest timestamp of the Commits of key whose lock timestamp is at most bound, or zero.
func (t *Table) FindLastCommitTimestamp(key []byte, bound hlc.Timestamp) hlc.Timestamp {
	for _, commit := range slices.Backward(t.ListCommits(key, hlc.MaxTimestamp)) {
		if commit.lock.writeLockTimestamp <= bound {
			return commit.Timestamp
		}
	}
	return 0
}

func (s *keyState) findLastCommit(through hlc.Timestamp) *lock {
	if c := s.contention; c != nil {
		if count := c.countCommits(through); count > 0 {
			return c.commits[count-1].lock
		}
	}
	return nil
}

// FindReadBlocker returns another transaction whose write of key may commit at or below bound and is
// not a Commit, or nil. Without one, it also returns the lowest timestamp at which such a write may
// commit, or hlc.MaxTimestamp.
func (t *Table) FindReadBlocker(reader *Owner, key []byte, bound hlc.Timestamp) (*Owner, hlc.Timestamp) {
	state := t.findKey(key)
	l, lowest := t.findOldestBlocker(state, reader, bound)
	if l == nil {
		return nil, lowest
	} else if reader != nil {
		// It does not wait in the queue of BlockRead. Behind many later locks it has already waited, so few blockers remain.
		const maxVisitCount = 32
		l = cmp.Or(state.findNewestBlocker(reader, bound, maxVisitCount), l)
	}
	return l.owner, 0
}

func (l *lock) isUndecidedWrite(reader *Owner) bool {
	return l.owner != reader && l.writeLockTimestamp != 0 && !l.isCommitted
}

func (l *lock) getMinCommitTimestamp() hlc.Timestamp {
	return max(l.writeLockTimestamp, l.owner.minCommitTimestamp)
}

// PeekReadBlocker is FindReadBlocker for a request that does not wait for the result.
func (t *Table) PeekReadBlocker(reader *Owner, key []byte, bound hlc.Timestamp) (*Owner, hlc.Timestamp) {
	l, lowest := t.findKey(key).findOldestBlocker(reader, bound)
	if l != nil {
		return l.owner, 0
	}
	return nil, lowest
}

// CollectUndecided makes TakeAwaited return the undecided writers of key that no request has met. The key must have a lock.
func (t *Table) CollectUndecided(owner *Owner, key []byte) {
	t.collectAwaited(t.findKey(key).last, owner, hlc.MaxTimestamp)
}

func (t *Table) findOldestBlocker(state *keyState, reader *Owner, bound hlc.Timestamp) (blocker *lock, lowest hlc.Timestamp) {
	blocker, lowest = state.findOldestBlocker(reader, bound)
	if blocker != nil {
		t.collectAwaited(blocker, reader, bound)
	}
	return blocker, lowest
}

// findOldestBlocker takes constant time on average, however many adds are pending.
func (s *keyState) findOldestBlocker(reader *Owner, bound hlc.Timestamp) (blocker *lock, lowest hlc.Timestamp) {
	lowest = hlc.MaxTimestamp
	if s == nil {
		return nil, lowest
	}
	// The lock timestamps of the undecided writes ascend, but a raised commit timestamp may exceed the later ones.
	for l := s.skipCommitted(); l != nil && blocker == nil; l = l.next {
		if !l.isUndecidedWrite(reader) {
			continue
		}
		if lowest = min(lowest, l.getMinCommitTimestamp()); lowest <= bound {
			blocker = l
		} else if l.writeLockTimestamp >= lowest {
			return nil, lowest
		}
	}
	return blocker, lowest
}

// collectAwaited lists the owners of the key's locks that no blocked read has met. A raised commit timestamp
// covers only the earlier reads, so a later read outside a transaction lists all its blockers again.
func (t *Table) collectAwaited(blocker *lock, reader *Owner, bound hlc.Timestamp) {
	addOwner := func(owner *Owner) {
		t.awaited, owner.isRaiseAwaited = append(t.awaited, owner), owner.isRaiseAwaited || reader == nil
	}
	for l := blocker.state.last; l != nil && !l.isAwaited; l = l.previous {
		if l.isAwaited = true; l.isUndecidedWrite(reader) {
			addOwner(l.owner)
		}
	}
	if reader == nil && !blocker.owner.isRaiseAwaited {
		blocker.state.visitBlockers(nil, bound, func(holder *Owner, _ []byte) {
			if !holder.isRaiseAwaited {
				addOwner(holder)
			}
		})
	}
}

// findNewestBlocker searches the key's last maxVisitCount locks. The newest is likely the last to be decided.
func (s *keyState) findNewestBlocker(reader *Owner, bound hlc.Timestamp, maxVisitCount int) *lock {
	for l := s.last; l != nil && maxVisitCount > 0; l, maxVisitCount = l.previous, maxVisitCount-1 {
		if l.isUndecidedWrite(reader) && l.getMinCommitTimestamp() <= bound {
			return l
		}
	}
	return nil
}

// VisitReadBlockers visits each transaction that FindSpanBlocker could return for an undecided write.
func (t *Table) VisitReadBlockers(reader *Owner, spans []kv.Span, bound hlc.Timestamp, visit func(holder *Owner, key []byte)) {
	t.visitKeys(spans, func(state *keyState) { state.visitBlockers(reader, bound, visit) })
}

// VisitKeyBlockers is VisitReadBlockers for keys.
func (t *Table) VisitKeyBlockers(reader *Owner, keys [][]byte, bound hlc.Timestamp, visit func(holder *Owner, key []byte)) {
	for _, key := range keys {
		if state := t.findKey(key); state != nil {
			state.visitBlockers(reader, bound, visit)
		}
	}
}

func (s *keyState) visitBlockers(reader *Owner, bound hlc.Timestamp, visit func(holder *Owner, key []byte)) {
	for l := s.skipCommitted(); l != nil && l.writeLockTimestamp <= bound; l = l.next {
		if l.isUndecidedWrite(reader) && l.getMinCommitTimestamp() <= bound {
			visit(l.owner, s.key)
		}
	}
}

// BlockRead is Block for a read outside a transaction, which blocker keeps from reading key up to bound. Only
// the key's read with the lowest bound waits for a transaction. So an outcome wakes one read, however many wait.
func (t *Table) BlockRead(waiter *Waiter, blocker *Owner, key []byte, bound hlc.Timestamp) {
	state := t.findKey(key)
	c := state.getOrCreateContention()
	if waiter.readQueue != state || waiter.bound != bound {
		t.leaveReadQueue(waiter)
		index := sort.Search(len(c.reads), func(index int) bool { return c.reads[index].bound > bound })
		waiter.readQueue, waiter.bound, c.reads = state, bound, slices.Insert(c.reads, index, waiter)
	}
	if waiter.isQueued = c.reads[0] != waiter; !waiter.isQueued {
		waiter.waitFor(blocker)
	}
}

func (t *Table) leaveReadQueue(waiter *Waiter) {
	state := waiter.readQueue
	if state == nil {
		return
	}
	c := state.contention
	if waiter.readQueue, c.reads = nil, deleteItem(c.reads, waiter); len(c.reads) > 0 && c.reads[0].isQueued {
		t.Wake(c.reads[0])
	}
	t.dropIfUnused(state)
}

// skipCommitted returns the first lock that may not be committed.
func (s *keyState) skipCommitted() *lock {
	c := s.contention
	if c == nil {
		return s.first
	}
	l := s.first
	if c.lastCommitted != nil {
		l = c.lastCommitted.next
	}
	for ; l != nil && l.isCommitted; l = l.next {
		c.lastCommitted = l
	}
	return l
}

// TakeAwaited returns the owners of the locks that a blocked read must ask about since the previous call.
// The slice is valid until the next search for a blocker.
func (t *Table) TakeAwaited() []*Owner {
	awaited := t.awaited
	t.awaited = awaited[:0]
	return awaited
}
