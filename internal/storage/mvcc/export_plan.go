package mvcc

import (
	"slices"
	"sort"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

// maxBlockSpanFactor times ExportRequest.MaxBytes is the largest span whose blocks are sent, because a stream cannot end within those.
const maxBlockSpanFactor = 2

// exportStep is the source of one section.
type exportStep struct {
	streamSection
	// path is the table of a section with blocks.
	path string
	// followsBlocks is set for the other rows of a span whose lower tier was sent as blocks.
	followsBlocks bool
}

// planSteps selects the keys of the stream, and how each span is sent. It may read table indexes.
func (e *Exporter) planSteps() error {
	s, horizons, since := e.store, e.header.horizons, e.request.Since
	e.end = e.request.Keys.Upper
	e.addRowStep(rowcodec.Bounds{Lower: rowcodec.AppendOutcomePrefix(nil, s.getOutcomePeriod(max(since, horizons.Outcome)), nil), Upper: rowcodec.AllOutcomes.Upper})
	remainingBytes := uint64(max(e.request.MaxBytes, 1))
	for _, keys := range rowcodec.MakeVersionBounds(e.source.Spans) {
		if keys = keys.Intersect(e.request.Keys); keys.IsEmpty() {
			continue
		}
		limited, byteCount, err := e.limitSpan(keys, remainingBytes)
		if err == nil {
			err = e.addSpanSteps(limited, byteCount)
		}
		if err != nil {
			return err
		}
		if byteCount >= remainingBytes {
			e.end = limited.Upper
			return nil
		}
		remainingBytes -= byteCount
	}
	e.addRowStep(rowcodec.MakeChangeBounds(max(since, horizons.Change), hlc.MaxTimestamp))
	return nil
}

func (e *Exporter) addRowStep(keys rowcodec.Bounds) {
	if keys = keys.Intersect(e.request.Keys); !keys.IsEmpty() {
		e.steps = append(e.steps, exportStep{streamSection: streamSection{keys: keys}})
	}
}

// limitSpan returns the start of keys up to the first bound of a table at which it has maxBytes, and its estimated size.
// That is zero if only exportRows ends the stream.
func (e *Exporter) limitSpan(keys rowcodec.Bounds, maxBytes uint64) (limited rowcodec.Bounds, byteCount uint64, err error) {
	layout := e.view.tables.layout
	// A small store can have thousands of spans, and the size of a span says nothing about its recent rows.
	isSparse := e.request.Since > 0 && (!e.request.ListsKeys || !e.mayLackDeletions())
	if isSparse || layout.byteCount < min(maxBytes, uint64(e.request.MinTableBytes)) {
		return keys, 0, nil
	}
	limited = keys
	byteCount, err = e.store.sampleVersionBytes(keys)
	start, end := layout.findIntervals(keys)
	for err == nil && byteCount > maxBytes && start+1 < end {
		middle := (start + end) / 2
		candidate := keys.Intersect(rowcodec.Bounds{Lower: keys.Lower, Upper: layout.intervals[middle].lower.roundUp()})
		var candidateBytes uint64
		candidateBytes, err = e.store.sampleVersionBytes(candidate)
		if candidateBytes >= maxBytes {
			limited, byteCount, end = candidate, candidateBytes, middle
		} else {
			start = middle
		}
	}
	return limited, byteCount, err
}

// addSpanSteps sends the lower tier as blocks if its runs are large enough to be tables. The other tiers
// have other stored keys, and many small runs.
func (e *Exporter) addSpanSteps(keys rowcodec.Bounds, byteCount uint64) error {
	rest := exportStep{streamSection: streamSection{keys: keys}}
	if e.request.Since == 0 && byteCount > uint64(e.request.MinTableBytes) && byteCount <= maxBlockSpanFactor*uint64(e.request.MaxBytes) {
		steps, runCount, err := e.listBlockSteps(keys)
		if err != nil {
			return err
		}
		if runCount > 0 && byteCount >= uint64(runCount*e.request.MinTableBytes) {
			e.steps, rest.followsBlocks = append(e.steps, steps...), true
		}
	}
	e.steps = append(e.steps, rest)
	return nil
}

// listBlockSteps returns the tables of the lower tier within keys, the oldest run first. It returns
// none if a tombstone may hide one of their rows, or if one has the blocks of an earlier release.
func (e *Exporter) listBlockSteps(keys rowcodec.Bounds) (steps []exportStep, runCount int, err error) {
	if slices.ContainsFunc(e.view.buffers, func(buffer writebuffer.View) bool { return buffer.HasClearedKeys(keys) }) {
		return nil, 0, nil
	}
	layout := e.view.tables.layout
	summaries, err := e.store.loadSummaries(layout)
	if err != nil {
		return nil, 0, err
	}
	// runs is the fewest in which each table follows all earlier ones that it overlaps.
	var runs [][]exportStep
	start, end := layout.findIntervals(keys)
	for _, table := range layout.tables {
		if table.tier != lowerTier || table.end <= start || table.start >= end {
			continue
		}
		part, summary := keys.Intersect(layout.getTableBounds(table)), summaries[table.fileName]
		if part.IsEmpty() || summary.hasOnlyDeletionsOutside(part) {
			continue
		} else if !summary.hasPortableBlocks {
			return nil, 0, nil
		}
		path := e.store.options.FS.PathJoin(e.store.options.Directory, table.fileName)
		runs = addToLowestRun(runs, exportStep{streamSection: streamSection{keys: part, hasBlocks: true}, path: path})
	}
	for _, run := range runs {
		for index, step := range run {
			step.continuesRun = index > 0
			steps = append(steps, step)
		}
	}
	return steps, len(runs), nil
}

// addToLowestRun keeps each run sorted.
func addToLowestRun(runs [][]exportStep, added exportStep) [][]exportStep {
	runIndex := len(runs)
	for runIndex > 0 && !slices.ContainsFunc(runs[runIndex-1], func(step exportStep) bool { return step.keys.Overlaps(added.keys) }) {
		runIndex--
	}
	if runIndex == len(runs) {
		runs = append(runs, nil)
	}
	run := runs[runIndex]
	index := sort.Search(len(run), func(index int) bool { return rowcodec.CompareKeys(run[index].keys.Lower, added.keys.Lower) > 0 })
	runs[runIndex] = slices.Insert(run, index, added)
	return runs
}

// hasOnlyDeletionsOutside reports whether the table has no rows, and hides none within keys.
func (s *tableSummary) hasOnlyDeletionsOutside(keys rowcodec.Bounds) bool {
	return s.rowCount == uint64(len(s.rangeDeletions)) && !slices.ContainsFunc(s.rangeDeletions, keys.Overlaps)
}
