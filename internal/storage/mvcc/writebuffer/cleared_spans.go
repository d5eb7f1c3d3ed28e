package writebuffer

import (
	"sort"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// clearedSpan hides the rows within its bounds that were written before it: those
// of its own buffer below address, and all of older buffers and of Pebble.
type clearedSpan struct {
	rowcodec.Bounds
	address rowAddress
}

// clearedSpans are sorted, disjoint and immutable.
type clearedSpans []clearedSpan

// findSpan returns the span that contains key, or nil.
func (c clearedSpans) findSpan(key []byte) *clearedSpan {
	if len(c) == 0 {
		return nil
	}
	index := sort.Search(len(c), func(index int) bool { return rowcodec.CompareKeys(key, c[index].Upper) < 0 })
	if index == len(c) || rowcodec.CompareKeys(key, c[index].Lower) < 0 {
		return nil
	}
	return &c[index]
}

// listParts returns the cleared keys within keys.
func (c clearedSpans) listParts(keys rowcodec.Bounds) (parts []rowcodec.Bounds) {
	for _, span := range c {
		if part := span.Intersect(keys); !part.IsEmpty() {
			parts = append(parts, part)
		}
	}
	return parts
}

// hidesRow reports whether a row of the same buffer was cleared.
func (c clearedSpans) hidesRow(key []byte, address rowAddress) bool {
	span := c.findSpan(key)
	return span != nil && address < span.address
}

// addSpans returns c with added, which is sorted and disjoint, replacing the
// parts that it overlaps.
func (c clearedSpans) addSpans(added []rowcodec.Bounds, address rowAddress) clearedSpans {
	result := make(clearedSpans, 0, len(c)+2*len(added))
	for _, span := range c {
		for len(added) > 0 && !span.IsEmpty() && rowcodec.CompareKeys(added[0].Lower, span.Upper) < 0 {
			if rowcodec.CompareKeys(span.Lower, added[0].Lower) < 0 {
				result = append(result, clearedSpan{rowcodec.Bounds{Lower: span.Lower, Upper: added[0].Lower}, span.address})
			}
			span.Lower = rowcodec.ChooseHigherKey(span.Lower, added[0].Upper)
			if rowcodec.CompareKeys(added[0].Upper, span.Upper) > 0 {
				break // added[0] may also overlap the next span.
			}
			result, added = append(result, clearedSpan{added[0], address}), added[1:]
		}
		if !span.IsEmpty() {
			result = append(result, span)
		}
	}
	for _, keys := range added {
		result = append(result, clearedSpan{keys, address})
	}
	return result
}
