package mvcc

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// changePageBuilder takes changes in any order, and keeps the earliest ones that fill
// maxBytes. Its memory is proportional to that page, however many changes it gets.
type changePageBuilder struct {
	// The page starts as its ChangeQuery does, and ends as a ChangePage. The end falls whenever later changes are dropped.
	after, through       hlc.Timestamp
	afterKey, partialKey []byte
	maxBytes             int
	encoder              codec.Codec
	entries              []changeEntry
	// keptBytes is the size of the buffer after the latest sortAndTruncate.
	keptBytes int
}

// changeEntry locates an encoded change in the builder's buffer.
type changeEntry struct {
	timestamp  hlc.Timestamp
	start, end int
}

var changePageBuilders = sync.Pool{New: func() any { return new(changePageBuilder) }}

func newChangePageBuilder(query *ChangeQuery) *changePageBuilder {
	b := changePageBuilders.Get().(*changePageBuilder)
	b.after, b.afterKey, b.through, b.partialKey = query.After, query.AfterKey, query.Through, nil
	b.maxBytes, b.entries, b.keptBytes = max(query.MaxBytes, 1), b.entries[:0], 0
	b.encoder.Reset(b.encoder.Buffer()[:0])
	return b
}

func (b *changePageBuilder) releaseBuffers() { changePageBuilders.Put(b) }

func (b *changePageBuilder) isFull() bool { return len(b.encoder.Buffer()) >= b.maxBytes }

func (b *changePageBuilder) containsChange(timestamp hlc.Timestamp, key []byte) bool {
	if timestamp <= b.after || (timestamp-1 == b.after && bytes.Compare(key, b.afterKey) <= 0) {
		return false
	}
	return timestamp <= b.through || (timestamp-1 == b.through && bytes.Compare(key, b.partialKey) <= 0)
}

// lowerEnd drops the changes above through.
func (b *changePageBuilder) lowerEnd(through hlc.Timestamp) {
	if through <= b.through {
		b.through, b.partialKey = through, nil
	}
}

// addChange copies change.
func (b *changePageBuilder) addChange(change kv.Change) {
	if !b.containsChange(change.Timestamp, change.Key) {
		return
	}
	start := len(b.encoder.Buffer())
	change.Code(&b.encoder)
	b.entries = append(b.entries, changeEntry{timestamp: change.Timestamp, start: start, end: len(b.encoder.Buffer())})
	const truncationFactor = 4
	if start >= truncationFactor*max(b.maxBytes, b.keptBytes) {
		b.encoder.Reset(b.sortAndTruncate())
	}
}

func (b *changePageBuilder) getKey(entry changeEntry) []byte {
	var change kv.Change
	decoder := codec.MakeDecoder(b.encoder.Buffer()[entry.start:entry.end])
	change.Code(&decoder)
	return change.Key
}

func (b *changePageBuilder) compareEntries(left, right changeEntry) int {
	if left.timestamp != right.timestamp {
		return cmp.Compare(left.timestamp, right.timestamp)
	}
	return bytes.Compare(b.getKey(left), b.getKey(right))
}

// sortAndTruncate returns the page so far in a new buffer, to which the entries then refer.
func (b *changePageBuilder) sortAndTruncate() []byte {
	slices.SortFunc(b.entries, b.compareEntries)
	b.entries = slices.CompactFunc(b.entries, func(left, right changeEntry) bool { return b.compareEntries(left, right) == 0 })
	b.keptBytes = 0
	for index, entry := range b.entries {
		if b.keptBytes >= b.maxBytes {
			b.lowerEnd(entry.timestamp - 1)
			if last := b.entries[index-1]; last.timestamp == entry.timestamp {
				b.partialKey = bytes.Clone(b.getKey(last))
			}
			b.entries = b.entries[:index]
			break
		}
		b.keptBytes += entry.end - entry.start
	}
	sorted := make([]byte, 0, b.keptBytes)
	for index, entry := range b.entries {
		b.entries[index].start = len(sorted)
		sorted = append(sorted, b.encoder.Buffer()[entry.start:entry.end]...)
		b.entries[index].end = len(sorted)
	}
	return sorted
}

func (b *changePageBuilder) finishPage() ChangePage {
	b.entries = slices.DeleteFunc(b.entries, func(entry changeEntry) bool {
		return entry.timestamp > b.through && !b.containsChange(entry.timestamp, b.getKey(entry))
	})
	encoded := b.sortAndTruncate()
	return ChangePage{Encoded: encoded, Through: b.through, PartialKey: b.partialKey}
}
