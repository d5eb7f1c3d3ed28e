package mvcc

import "sort"

// clearedSpan hides the rows within its bounds that were written before it: those
// of its own buffer below address, and all of older buffers and of Pebble.
type clearedSpan struct {
	bounds
	address rowAddress
}

// clearedSpans are sorted, disjoint and immutable.
type clearedSpans []clearedSpan

// findSpan returns the span that contains key, or nil.
func (c clearedSpans) findSpan(key []byte) *clearedSpan {
	if len(c) == 0 {
		return nil
	}
	index := sort.Search(len(c), func(index int) bool { return compareKeys(key, c[index].upper) < 0 })
	if index == len(c) || compareKeys(key, c[index].lower) < 0 {
		return nil
	}
	return &c[index]
}

// listParts returns the cleared keys within keys.
func (c clearedSpans) listParts(keys bounds) (parts []bounds) {
	for _, span := range c {
		if part := span.intersect(keys); !part.isEmpty() {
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
func (c clearedSpans) addSpans(added []bounds, address rowAddress) clearedSpans {
	result := make(clearedSpans, 0, len(c)+2*len(added))
	for _, span := range c {
		for len(added) > 0 && !span.isEmpty() && compareKeys(added[0].lower, span.upper) < 0 {
			if compareKeys(span.lower, added[0].lower) < 0 {
				result = append(result, clearedSpan{bounds{span.lower, added[0].lower}, span.address})
			}
			span.lower = chooseHigherKey(span.lower, added[0].upper)
			if compareKeys(added[0].upper, span.upper) > 0 {
				break // added[0] may also overlap the next span.
			}
			result, added = append(result, clearedSpan{added[0], address}), added[1:]
		}
		if !span.isEmpty() {
			result = append(result, span)
		}
	}
	for _, keys := range added {
		result = append(result, clearedSpan{keys, address})
	}
	return result
}
