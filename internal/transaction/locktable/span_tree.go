package locktable

import (
	"bytes"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// spanLock is a node of a treap that is ordered by the start of the span, and then by serial.
type spanLock struct {
	kv.Span
	owner       *Owner
	lockedAt    hlc.Timestamp
	serial      uint64
	left, right *spanLock
	// maxEnd is the highest End in the subtree, which is empty if any is unbounded.
	maxEnd []byte
	// isReservation is set if no accepted Prepare depends on the lock.
	isReservation bool
}

// spanTree finds the span locks on a key in logarithmic time. The zero value is empty.
type spanTree struct {
	root       *spanLock
	lastSerial uint64
}

// getHeapPriority mixes the serial, so that the tree is balanced and the same in every run.
func (l *spanLock) getHeapPriority() uint64 {
	mixed := l.serial * 0x9e3779b97f4a7c15
	return (mixed ^ mixed>>32) * 0xd6e8feb86659fd93
}

func (l *spanLock) precedes(other *spanLock) bool {
	order := bytes.Compare(l.Start, other.Start)
	return order < 0 || (order == 0 && l.serial < other.serial)
}

func (l *spanLock) updateMaxEnd() *spanLock {
	l.maxEnd = l.End
	for _, child := range [...]*spanLock{l.left, l.right} {
		if child != nil && len(l.maxEnd) > 0 && (len(child.maxEnd) == 0 || bytes.Compare(child.maxEnd, l.maxEnd) > 0) {
			l.maxEnd = child.maxEnd
		}
	}
	return l
}

// splitTree returns the locks that precede pivot, and those that follow it. It leaves out pivot.
func splitTree(root, pivot *spanLock) (before, after *spanLock) {
	switch {
	case root == nil:
		return nil, nil
	case root == pivot:
		return root.left, root.right
	case root.precedes(pivot):
		root.right, after = splitTree(root.right, pivot)
		return root.updateMaxEnd(), after
	default:
		before, root.left = splitTree(root.left, pivot)
		return before, root.updateMaxEnd()
	}
}

func joinTrees(before, after *spanLock) *spanLock {
	switch {
	case before == nil:
		return after
	case after == nil:
		return before
	case before.getHeapPriority() > after.getHeapPriority():
		before.right = joinTrees(before.right, after)
		return before.updateMaxEnd()
	default:
		after.left = joinTrees(before, after.left)
		return after.updateMaxEnd()
	}
}

// appendLocks inserts a lock for each span that is not empty, and appends it to locks.
func (t *spanTree) appendLocks(locks []*spanLock, owner *Owner, spans []kv.Span, now hlc.Timestamp) []*spanLock {
	for _, span := range spans {
		if !span.IsEmpty() {
			t.lastSerial++
			added := &spanLock{Span: span, owner: owner, lockedAt: now, serial: t.lastSerial, maxEnd: span.End}
			before, after := splitTree(t.root, added)
			t.root, locks = joinTrees(joinTrees(before, added), after), append(locks, added)
		}
	}
	return locks
}

func (t *spanTree) deleteLock(deleted *spanLock) { t.root = joinTrees(splitTree(t.root, deleted)) }

// findOtherLock returns a lock on key of a transaction besides owner, or nil.
func (t *spanTree) findOtherLock(owner *Owner, key []byte) *spanLock {
	return t.root.findLock(key, func(l *spanLock) bool { return l.owner != owner })
}

// findOwnLock returns a lock of owner on key, or nil.
func (t *spanTree) findOwnLock(owner *Owner, key []byte) *spanLock {
	if len(owner.spanLocks) == 0 {
		return nil
	}
	return t.root.findLock(key, func(l *spanLock) bool { return l.owner == owner })
}

// findLock returns the first lock on key in the subtree for which accept holds, or nil.
func (l *spanLock) findLock(key []byte, accept func(*spanLock) bool) *spanLock {
	for ; l != nil && (len(l.maxEnd) == 0 || bytes.Compare(key, l.maxEnd) < 0); l = l.right {
		if found := l.left.findLock(key, accept); found != nil {
			return found
		}
		if bytes.Compare(l.Start, key) > 0 {
			break
		}
		if l.Contains(key) && accept(l) {
			return l
		}
	}
	return nil
}

func (l *spanLock) getOwner() *Owner {
	if l == nil {
		return nil
	}
	return l.owner
}
