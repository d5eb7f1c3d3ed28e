package writebuffer

import (
	"bytes"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// View is the committed content of a buffer at one moment.
type View struct {
	rows     *arena
	runs     []sortedRun
	unsorted []sortEntry
	cleared  clearedSpans
}

// openView keeps the view's entries from being recycled until closeView.
func (b *Buffer) openView() View {
	b.viewCount.Add(1)
	return b.GetView()
}

func (b *Buffer) closeView() { b.viewCount.Add(-1) }

// GetView returns entries that are valid until the next sort.
func (b *Buffer) GetView() View {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return View{rows: b.rows, runs: b.runs, unsorted: b.unsorted, cleared: *b.cleared.Load()}
}

// FindRow returns the latest write of the first key of prefix at or above key, or nil.
// It ignores cleared spans.
func (v View) findRow(prefix rowcodec.HashedPrefix, key []byte) (found rowcodec.Row) {
	abbreviation := v.rows.abbreviateKey(key).abbreviation
	visitEntry := func(entry sortEntry) {
		if entry.abbreviation == abbreviation {
			if r := v.rows.getRow(entry.address); prefix.MatchesRow(r) && bytes.Compare(r.GetKey(), key) >= 0 {
				found = rowcodec.ChooseFirstRow(r, found)
			}
		}
	}
	for _, run := range v.runs {
		if index := v.rows.countEntriesBelow(run, key); index < len(run) {
			visitEntry(run[index])
		}
	}
	for _, entry := range v.unsorted {
		visitEntry(entry)
	}
	return found
}

// listRuns returns the rows within keys as non-empty runs, latest writes first.
func (v View) listRuns(keys rowcodec.Bounds) []sortedRun {
	lower, upper := v.rows.abbreviateKey(keys.Lower), v.rows.abbreviateKey(keys.Upper)
	var selected []sortEntry
	for _, entry := range v.unsorted {
		if entry.abbreviation-lower.abbreviation <= upper.abbreviation-lower.abbreviation &&
			!v.rows.isEntryBelow(entry, lower) && v.rows.isEntryBelow(entry, upper) {
			selected = append(selected, entry)
		}
	}
	runs := append(make([]sortedRun, 0, len(v.runs)+1), v.rows.sortEntries(selected))
	for _, run := range slices.Backward(v.runs) {
		runs = append(runs, v.rows.sliceRun(run, keys))
	}
	return slices.DeleteFunc(runs, func(run sortedRun) bool { return len(run) == 0 })
}

// OverlapsBounds reports whether the view has a row or a cleared key within keys.
func (v View) OverlapsBounds(keys rowcodec.Bounds) bool {
	return len(v.listRuns(keys)) > 0 || v.HasClearedKeys(keys)
}

// HasClearedKeys reports whether the view hides any key of the tables within keys.
func (v View) HasClearedKeys(keys rowcodec.Bounds) bool { return len(v.cleared.listParts(keys)) > 0 }

// EstimateBytes returns the approximate size of the rows within keys.
func (v View) EstimateBytes(keys rowcodec.Bounds) (byteCount uint64) {
	for _, run := range v.listRuns(keys) {
		byteCount += v.rows.estimateRunBytes(run)
	}
	return byteCount
}

// CopyViews returns the visible rows of views within spans, which are sorted, on Go's heap.
func CopyViews(views []View, spans []rowcodec.Bounds) View {
	copied := View{rows: newArena(nil, abbreviator{}), runs: make([]sortedRun, 1)}
	for _, keys := range spans {
		iterator := MakeIterator(views, keys)
		for valid := iterator.First(); valid; valid = iterator.Next() {
			copied.runs[0] = append(copied.runs[0], copied.rows.appendEntry(iterator.getBufferedRow().TrimRow()))
		}
	}
	for _, buffer := range views {
		var cleared []rowcodec.Bounds
		for _, span := range buffer.cleared {
			cleared = append(cleared, span.Bounds)
		}
		// Address 0 hides only Pebble's rows.
		copied.cleared = copied.cleared.addSpans(cleared, 0)
	}
	return copied
}
