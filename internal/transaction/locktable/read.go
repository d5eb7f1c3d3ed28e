package locktable

import (
	"cmp"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// Commit is a write that is certain to commit, and whose lock is not yet released.
type Commit struct {
	Timestamp hlc.Timestamp
	// Delta is the effect of a lock in ModeAdd. For any other, Writer is set.
	Delta  int64
	Writer *Owner

	lock *lock
}

// RaiseCommitTimestamp records that the owner cannot commit at or below timestamp, and wakes its waiters.
func (t *Table) RaiseCommitTimestamp(owner *Owner, timestamp hlc.Timestamp) {
	owner.minCommitTimestamp = max(owner.minCommitTimestamp, timestamp+1)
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
			commit.Delta, commit.Writer = 0, owner
		}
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
	l, lowest := t.findUndecidedBlocker(t.findKey(key), reader, bound)
	if l == nil {
		return nil, lowest
	}
	return l.owner, 0
}

func (l *lock) isUndecidedWrite(reader *Owner) bool {
	return l.owner != reader && l.writeLockTimestamp != 0 && !l.isCommitted
}

func (l *lock) getMinCommitTimestamp() hlc.Timestamp {
	return max(l.writeLockTimestamp, l.owner.minCommitTimestamp)
}

// findUndecidedBlocker returns the newest blocker, which is likely the last to be decided. On a hot
// key, it visits few locks besides those that no read has waited for yet.
func (t *Table) findUndecidedBlocker(state *keyState, reader *Owner, bound hlc.Timestamp) (blocker *lock, lowest hlc.Timestamp) {
	if lowest = hlc.MaxTimestamp; state == nil {
		return nil, lowest
	}
	// The lock timestamps of the undecided writes ascend, but a raised commit timestamp may exceed the later ones.
	for l := state.skipCommitted(); l != nil && lowest > bound; l = l.next {
		if l.isUndecidedWrite(reader) {
			if lowest = min(lowest, l.getMinCommitTimestamp()); l.writeLockTimestamp >= lowest {
				break
			}
		}
	}
	if lowest > bound {
		return nil, lowest
	}
	for l := state.last; l != nil; l = l.previous {
		if l.isUndecidedWrite(reader) && l.getMinCommitTimestamp() <= bound {
			blocker = cmp.Or(blocker, l)
			if !l.isAwaited {
				l.isAwaited, t.awaited = true, append(t.awaited, l.owner)
				continue
			}
		}
		if blocker != nil && l.isAwaited {
			break
		}
	}
	return blocker, 0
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

// TakeAwaited returns the owners of the locks that have blocked their first read since the previous call.
// The slice is valid until the next search for a blocker.
func (t *Table) TakeAwaited() []*Owner {
	awaited := t.awaited
	t.awaited = awaited[:0]
	return awaited
}
