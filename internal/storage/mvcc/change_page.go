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

// changePageBuilder takes changes in any order, and keeps the earliest transactions that fill
// maxBytes. Its memory is proportional to that page, however many changes it gets.
type changePageBuilder struct {
	// through falls whenever later transactions are dropped.
	through  hlc.Timestamp
	maxBytes int
	encoder  codec.Codec
	entries  []changeEntry
	// keptBytes is the size of the buffer after the latest sortAndTruncate.
	keptBytes int
}

// changeEntry locates an encoded change in the builder's buffer.
type changeEntry struct {
	timestamp  hlc.Timestamp
	start, end int
}

var changePageBuilders = sync.Pool{New: func() any { return new(changePageBuilder) }}

func newChangePageBuilder(through hlc.Timestamp, maxBytes int) *changePageBuilder {
	b := changePageBuilders.Get().(*changePageBuilder)
	b.through, b.maxBytes, b.entries, b.keptBytes = through, max(maxBytes, 1), b.entries[:0], 0
	b.encoder.Reset(b.encoder.Buffer()[:0])
	return b
}

func (b *changePageBuilder) releaseBuffers() { changePageBuilders.Put(b) }

func (b *changePageBuilder) isFull() bool { return len(b.encoder.Buffer()) >= b.maxBytes }

// addChange copies change.
func (b *changePageBuilder) addChange(change kv.Change) {
	if change.Timestamp > b.through {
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
		if b.keptBytes >= b.maxBytes && entry.timestamp != b.entries[index-1].timestamp {
			b.entries, b.through = b.entries[:index], min(b.through, entry.timestamp-1)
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
	b.entries = slices.DeleteFunc(b.entries, func(entry changeEntry) bool { return entry.timestamp > b.through })
	encoded := b.sortAndTruncate()
	return ChangePage{Encoded: encoded, Through: b.through}
}
