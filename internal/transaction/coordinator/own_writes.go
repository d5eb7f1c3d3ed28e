package coordinator

import (
	"bytes"
	"iter"
	"slices"

	"github.com/tidwall/btree"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// ownWriteIndex is what a transaction's scans know of its writes.
type ownWriteIndex struct {
	// sortedWrites is nil, or has the index in keys of each key that the first sortedOperationCount operations change.
	sortedWrites         *btree.Map[string, int]
	sortedOperationCount int
	// overwrittenSpans are merged parts of readSpans in which the transaction has put or deleted every committed row.
	overwrittenSpans []kv.Span
	// deletedRowCount is the number of committed rows that its deletions removed from the latest page.
	deletedRowCount int
}

// iterateOwnWrites yields the keys in span that the transaction has changed, in scan order.
func (t *transaction) iterateOwnWrites(span kv.Span, reverse bool) iter.Seq[*keyEntry] {
	for ; t.sortedOperationCount < len(t.operations); t.sortedOperationCount++ {
		key := t.operations[t.sortedOperationCount].Key
		if index := t.getOrCreateKeyIndex(key); t.keys[index].write.Effect != kv.EffectNone {
			if t.sortedWrites == nil {
				t.sortedWrites = &btree.Map[string, int]{}
			}
			t.sortedWrites.Set(kv.ViewString(key), index)
		}
	}
	return func(yield func(*keyEntry) bool) {
		visit := func(_ string, index int) bool {
			entry := &t.keys[index]
			if !span.Contains(entry.write.Key) {
				return bytes.Equal(entry.write.Key, span.End)
			}
			return yield(entry)
		}
		switch {
		case t.sortedWrites == nil:
		case !reverse:
			t.sortedWrites.Ascend(kv.ViewString(span.Start), visit)
		case len(span.End) == 0:
			t.sortedWrites.Reverse(visit)
		default:
			t.sortedWrites.Descend(kv.ViewString(span.End), visit)
		}
	}
}

// skipOverwrittenRows returns the part of span whose committed rows a scan must fetch.
func (t *transaction) skipOverwrittenRows(span kv.Span, reverse bool) kv.Span {
	for _, overwritten := range t.overwrittenSpans {
		skipped, remaining := span, span
		boundary := overwritten.End
		if reverse {
			boundary = overwritten.Start
			skipped.Start, remaining.End = boundary, boundary
		} else {
			skipped.End, remaining.Start = boundary, boundary
		}
		if span.Contains(boundary) && !bytes.Equal(boundary, span.Start) && overwritten.Covers(skipped) {
			return remaining
		}
	}
	return span
}

// minInspectedWriteCount bounds the needless rows of a page whose span has deletions only beyond that page.
const minInspectedWriteCount = 16

// countLeadingDeletions returns the rows that a page fetches beyond its limit, to replace deleted ones. It
// doubles from page to page while that is too few.
func (t *transaction) countLeadingDeletions(span kv.Span, reverse bool) (deletionCount int) {
	remainingCount := minInspectedWriteCount + 2*t.deletedRowCount
	for entry := range t.iterateOwnWrites(span, reverse) {
		if entry.write.Effect == kv.EffectDelete {
			deletionCount++
		}
		if remainingCount--; remainingCount == 0 {
			break
		}
	}
	return deletionCount
}

// recordOverwrittenRows takes the committed rows of the merged page p.
func (t *transaction) recordOverwrittenRows(p *page, committed []wire.Row) {
	var lastKey []byte
	covered := p.getCoveredSpan()
	for _, row := range committed {
		if index, isWritten := t.sortedWrites.Get(kv.ViewString(row.Key)); !isWritten || !t.keys[index].write.Overwrites() || !covered.Contains(row.Key) {
			break
		}
		lastKey = row.Key
	}
	if lastKey != nil {
		overwritten, _ := p.span.SplitAfter(bytes.Clone(lastKey), p.reverse)
		t.overwrittenSpans = kv.MergeSpans(append(t.overwrittenSpans, overwritten))
	}
}

// mergeOwnWrites applies the transaction's writes to a page, which may end it
// earlier. It returns false if it aborted the transaction.
func (t *transaction) mergeOwnWrites(p *page) bool {
	covered, direction := p.getCoveredSpan(), 1
	if p.reverse {
		direction = -1
	}
	own := slices.Collect(t.iterateOwnWrites(covered, p.reverse))
	if t.deletedRowCount = 0; t.sortedWrites == nil || (len(own) == 0 && len(p.rows) < p.maxRowCount) {
		return true
	}
	fetched, committed := p.rows, p.rows
	p.rows, p.byteCount = nil, 0
	for hasCapacity := true; hasCapacity && len(own)+len(committed) > 0; {
		if len(own) == 0 || (len(committed) > 0 && direction*bytes.Compare(committed[0].Key, own[0].write.Key) < 0) {
			hasCapacity, committed = p.add(committed[0]), committed[1:]
			continue
		}
		row := wire.Row{Key: own[0].write.Key}
		if len(committed) > 0 && bytes.Equal(committed[0].Key, row.Key) {
			if row, committed = committed[0], committed[1:]; own[0].write.Effect == kv.EffectDelete {
				t.deletedRowCount++
			}
		}
		var isAccepted bool
		if row.Version, isAccepted = t.applyOwnWrite(own[0], row.Version); !isAccepted {
			return false
		}
		hasCapacity, own = !row.Version.Exists || p.add(row), own[1:]
	}
	t.recordOverwrittenRows(p, fetched)
	return true
}
