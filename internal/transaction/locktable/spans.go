package locktable

import (
	"bytes"
	"math"

	"github.com/tidwall/btree"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// minOrderUpdateCount keeps the order of a nearly empty table through some updates.
const minOrderUpdateCount = 64

// keyOrder sorts the locked keys while spans are being read. Other workloads do not pay for it.
type keyOrder struct {
	tree *btree.BTreeG[*keyState]
	// updateCount counts the changes since the last read of a span.
	updateCount int
	pivot       keyState
}

func (o *keyOrder) addKey(state *keyState) {
	if o.tree == nil {
		return
	}
	// Building the tree again costs less than its updates since the last read.
	if o.updateCount++; o.updateCount > 4*o.tree.Len()+minOrderUpdateCount {
		o.tree = nil
	} else {
		o.tree.Set(state)
	}
}

func (o *keyOrder) removeKey(state *keyState) {
	if o.tree != nil {
		o.tree.Delete(state)
	}
}

func (t *Table) getKeyOrder() *keyOrder {
	o := &t.order
	if o.tree == nil {
		o.tree = btree.NewBTreeGOptions(func(left, right *keyState) bool { return bytes.Compare(left.key, right.key) < 0 }, btree.Options{NoLocks: true})
		for state := range t.keys.IterateValues() {
			o.tree.Set(state)
		}
	}
	o.updateCount = 0
	return o
}

// visitKeys visits the keys within spans, each in ascending order.
func (t *Table) visitKeys(spans []kv.Span, visit func(*keyState)) {
	o := t.getKeyOrder()
	for _, span := range spans {
		o.pivot.key = span.Start
		o.tree.Ascend(&o.pivot, func(state *keyState) bool {
			isWithin := span.Contains(state.key)
			if isWithin {
				visit(state)
			}
			return isWithin
		})
	}
	o.pivot.key = nil
}

// FindSpanBlocker is FindReadBlocker for spans, and also returns the locked key. If needsRows is
// set, a commit at or below bound blocks until it is resolved.
func (t *Table) FindSpanBlocker(reader *Owner, spans []kv.Span, bound hlc.Timestamp, needsRows bool) (blocker *Owner, key []byte) {
	if len(spans) == 0 || t.keys.Count() == 0 {
		return nil, nil
	}
	// The newest lock is likely the last to be released.
	var newest hlc.Timestamp
	t.visitKeys(spans, func(state *keyState) {
		l, _ := t.findOldestBlocker(state, reader, bound)
		if l != nil {
			l = state.findNewestBlocker(reader, bound, math.MaxInt)
		} else if needsRows {
			l = state.findLastCommit(bound)
		}
		if l != nil && l.writeLockTimestamp > newest {
			blocker, key, newest = l.owner, state.key, l.writeLockTimestamp
		}
	})
	return blocker, key
}

// CountCommits returns the number of Commits on all keys.
func (t *Table) CountCommits() int { return t.commitCount }

// LimitCommitSearch returns the first part of span in which VisitCommittedKeys visits at most maxKeyCount locks.
func (t *Table) LimitCommitSearch(span kv.Span, reverse bool, maxKeyCount int) kv.Span {
	if t.commitCount == 0 || t.keys.Count() <= maxKeyCount {
		return span
	}
	o := t.getKeyOrder()
	defer func() { o.pivot.key = nil }()
	return span.LimitKeys(reverse, maxKeyCount, func(start []byte, visit func([]byte) bool) {
		visitState := func(state *keyState) bool { return visit(state.key) }
		switch o.pivot.key = start; {
		case !reverse:
			o.tree.Ascend(&o.pivot, visitState)
		case len(start) == 0:
			o.tree.Reverse(visitState)
		default:
			o.tree.Descend(&o.pivot, visitState)
		}
	})
}

// VisitCommittedKeys visits the keys in span that have a Commit, with the timestamps of their first and last.
func (t *Table) VisitCommittedKeys(span kv.Span, visit func(key []byte, first, last hlc.Timestamp)) {
	if t.commitCount > 0 {
		t.visitKeys([]kv.Span{span}, func(state *keyState) {
			if c := state.contention; c != nil && len(c.commits) > 0 {
				visit(state.key, c.commits[0].Timestamp, c.commits[len(c.commits)-1].Timestamp)
			}
		})
	}
}

// AcquireSpans takes shared locks on spans, whose bytes it keeps.
func (t *Table) AcquireSpans(owner *Owner, spans []kv.Span, now hlc.Timestamp) {
	t.addSpanLocks(owner, spans, now, false)
}

func (t *Table) addSpanLocks(owner *Owner, spans []kv.Span, now hlc.Timestamp, isReservation bool) {
	initialCount := len(owner.spanLocks)
	owner.spanLocks = t.spans.appendLocks(owner.spanLocks, owner, spans, now)
	for _, l := range owner.spanLocks[initialCount:] {
		l.isReservation = isReservation
	}
}

func (t *Table) releaseSpanLocks(owner *Owner) {
	if len(owner.spanLocks) == 0 {
		return
	}
	t.releaseSpanReservations(owner)
	for _, l := range owner.spanLocks {
		t.spans.deleteLock(l)
	}
	owner.spanLocks = nil
}

// ListSpans returns the spans that the owner has locked, merged and in order.
func (o *Owner) ListSpans() []kv.Span {
	spans := make([]kv.Span, len(o.spanLocks))
	for index, l := range o.spanLocks {
		spans[index] = l.Span
	}
	return kv.MergeSpans(spans)
}
