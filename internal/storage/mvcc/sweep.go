package mvcc

import (
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// The sweep bounds how long a deleted or overwritten value stays in any file, however sparse the garbage is.
// A value leaves in two steps, and the sweep always takes the step that has been due the longest:
//
//  1. A merge of all tiers within its key drops it.
//  2. Files that were only partly excised still have it: the input of that merge, or of one that moved
//     the value earlier. A merge of what remains of such a file removes the file.
//
// No key is merged twice while one step waits, so each takes at most one pass over the store (journal/storage/erasure-bound.md).
const (
	// maxSweepPassDuration raises the rate of a large store above minMergeBytesPerSecond.
	maxSweepPassDuration = 7 * 24 * time.Hour
	// busyUpperTierDelay leaves the tables of a busy upper tier to its cursor, which usually takes minutes.
	busyUpperTierDelay = time.Hour
)

// sweepState is the partly excised files that may have a dropped value.
type sweepState struct {
	// hasDroppedRows is set by each ingestion that drops rows.
	hasDroppedRows atomic.Bool
	// dueTimestamps has the history horizon from which each such file waits. It is nil until the first round
	// of merges, and then starts with all partly excised files. The merger's mutex guards it.
	dueTimestamps map[string]hlc.Timestamp
}

// sweepStep is the next merge of the sweep. The zero value means that there is none.
type sweepStep struct {
	table *layoutTable
	// removesFile selects the second step for table, and not the first.
	removesFile bool
	// smallTableKeys replaces table in a step that only lowers the number of tables (small_tables.go).
	smallTableKeys rowcodec.Bounds
	smallTableTier tier
}

func (s *sweepState) updateFiles(layout *tableLayout, horizon hlc.Timestamp) {
	hasDroppedRows := s.hasDroppedRows.Swap(false)
	updated := make(map[string]hlc.Timestamp, len(s.dueTimestamps))
	for _, table := range layout.tables {
		if dueAt, isKnown := s.dueTimestamps[table.fileName]; isKnown {
			updated[table.fileName] = dueAt
		} else if table.isVirtual && hasDroppedRows {
			updated[table.fileName] = horizon
		}
	}
	s.dueTimestamps = updated
}

// selectSweepStep requires the merger's mutex. A nearly full disk merges the densest garbage instead. plan may be nil.
func (s *Store) selectSweepStep(layout *tableLayout, plan *collectionPlan) (step sweepStep, err error) {
	if sweep := &s.merger.sweep; sweep.dueTimestamps == nil {
		// An earlier run may have dropped values from the files that it left partly excised, and frequent
		// restarts must not postpone those. hasDroppedRows covers the files that this run excises.
		sweep.hasDroppedRows.Store(true)
		sweep.updateFiles(layout, 0)
	}
	if plan == nil || s.isSpaceUrgent.Load() {
		return sweepStep{}, nil
	}
	summaries, err := s.loadSummaries(layout)
	if err != nil {
		return sweepStep{}, err
	}
	horizon, versions, isUpperTierBusy := plan.horizons.History, layout.sections[lowerSection], s.isUpperTierBusy(layout)
	s.merger.sweep.updateFiles(layout, horizon)
	if step = s.selectSmallTables(layout, summaries); step.smallTableKeys.Lower != nil {
		return step, nil
	}
	earliest, oversized := hlc.MaxTimestamp, s.merger.oversized.listKeys()
	for index := range layout.tables {
		table := &layout.tables[index]
		dueAt, removesFile := s.merger.sweep.dueTimestamps[table.fileName]
		garbage, hasVersions := summaries[table.fileName].garbage, table.end > versions.start && table.start < versions.end
		if hasVersions && garbage.estimateDueRowCount(horizon) > 0 && (!removesFile || garbage.oldest <= dueAt) {
			dueAt, removesFile = garbage.oldest, false
		} else if !removesFile {
			continue
		}
		isLeftToCursor := table.tier == upperTier && isUpperTierBusy && horizon.Sub(dueAt) < busyUpperTierDelay
		if dueAt < earliest && !isLeftToCursor && !layout.isWithinOversizedKey(oversized, table.start, table.end) {
			earliest, step = dueAt, sweepStep{table: table, removesFile: removesFile}
		}
	}
	return step, nil
}

func (step sweepStep) getMergeRate(layout *tableLayout) float64 {
	if step.table == nil && step.smallTableKeys.Lower == nil {
		return 0
	}
	return max(float64(layout.byteCount)/maxSweepPassDuration.Seconds(), minMergeBytesPerSecond)
}

// runSweepStep merges about one table from the first key of step.table on.
func (s *Store) runSweepStep(layout *tableLayout, step sweepStep) (readBytes int, err error) {
	table := step.table
	if table == nil {
		return s.mergeInPlace(step.smallTableTier, step.smallTableKeys)
	}
	if !step.removesFile {
		return s.mergeAllTiers(layout, max(table.start, layout.sections[lowerSection].start), min(table.tier, firstMiddleTier))
	}
	keys := rowcodec.Bounds{Lower: layout.intervals[table.start].lower.roundDown(), Upper: layout.getTableBounds(*table).Upper}
	// A table of an earlier release can have several keyspaces, and a merge takes one section.
	for index, measured := range layout.sections {
		if sections[index].tier == table.tier && table.start >= measured.start && table.start < measured.end {
			keys = keys.Intersect(sections[index].keys)
		}
	}
	if rowcodec.Keyspace(keys.Lower[0]) == rowcodec.KeyspaceVersion && table.tier == lowerTier {
		keys = keys.Intersect(s.findPartition(keys.Lower))
	}
	return s.mergeInPlace(table.tier, keys)
}

func (s *Store) mergeInPlace(source tier, keys rowcodec.Bounds) (readBytes int, err error) {
	merge := s.newMergeStep(source, source)
	_, err = merge.mergeBounds(keys)
	return int(merge.readBytes), err
}
