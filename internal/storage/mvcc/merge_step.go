package mvcc

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

// mergeStep replaces all tables of one tier within a key range with one sorted run, in
// the same tier or one below it. It omits garbage.
type mergeStep struct {
	*Store
	// mergeBounds raises target to the first tier below source that has tables within the keys.
	source, target tier
	ingestion      *ingestionLock
	// pacer spaces the reads, at the rate of all merges divided by concurrentCount.
	pacer           *bytePacer
	concurrentCount int
	// tableBytes is below that of the Store on a nearly full disk.
	tableBytes int
	// marginBytes is the free space that the merge of a long history leaves.
	marginBytes int
	// These three are replaced whenever the step takes the ingestion lock.
	inputs         *tableSet
	inputSummaries tableSummaries
	filter         garbageFilter

	outputs []stagedTable
	// table is the unfinished output, or nil. Its input starts at tableStart.
	table      *tableWriter
	tableStart []byte
	// readBytes estimates the input in stored bytes, which are the unit of the merges' rates.
	readBytes, compressionRatio float64
	// unpacedBytes is the keys and values that were read since the last pause.
	unpacedBytes int
	// droppedCount is the garbage within the bounds of outputs.
	droppedCount uint64
	// deletionPlans are the plans under which a deletion was dropped.
	deletionPlans []*collectionPlan
}

func (s *Store) newMergeStep(source, target tier) *mergeStep {
	return &mergeStep{Store: s, source: source, target: target, tableBytes: s.limitTableBytes(), pacer: &s.merger.pacers[0], concurrentCount: 1}
}

// MergeBounds merges from the start of keys until it has written one table or a flush
// is waiting. It returns the prefix at which it ended.
func (m *mergeStep) mergeBounds(keys rowcodec.Bounds) (end []byte, err error) {
	if keys = m.excludeOversizedKeys(m.source, keys); keys.IsEmpty() {
		m.merger.hasSkippedKey.Store(true)
		return keys.Upper, nil
	}
	m.ingestion = m.ingestionLocks.selectLock(m.source, keys)
	m.ingestion.lock()
	defer m.ingestion.unlock()
	m.pinInputs()
	defer m.unpinInputs()
	m.target = m.inputs.layout.limitTarget(m.source, m.target, keys)
	if end, err = m.writeRows(keys, true); err == nil && rowcodec.SplitKey(end) < len(end) {
		end, err = m.mergeLongHistory(rowcodec.Bounds{Lower: keys.Lower, Upper: end})
	}
	if merged := (rowcodec.Bounds{Lower: keys.Lower, Upper: end}); err == nil && !merged.IsEmpty() {
		if err = m.installOutputs(merged); !errors.Is(err, errCanceled) {
			return end, err
		}
	}
	if errors.Is(err, errCanceled) {
		err = nil
	}
	return keys.Lower, errors.Join(err, m.discardOutputs())
}

func (m *mergeStep) pinInputs() {
	// No flush may be ingested in between, because the plan counts on the rows of all flushes before it.
	m.installMutex.Lock()
	defer m.installMutex.Unlock()
	m.inputs = m.pinTables()
	// The plan is checked after the pin, so no row of an import that revoked it is in inputs.
	m.filter = garbageFilter{plan: m.getCollectionPlan(), otherTiers: tableLookup{tables: m.inputs}}
	m.filter.otherTiers.isTierSkipped[m.source] = true
}

func (m *mergeStep) unpinInputs() { m.inputs.unpinTables() }

// writeRows adds the rows of keys to outputs, and returns the first key that it omitted.
// With mayStop that can be a prefix within keys, or a row of a prefix that fills a table.
func (m *mergeStep) writeRows(keys rowcodec.Bounds, mayStop bool) (end []byte, err error) {
	inputs, err := m.openInputs(keys)
	if err != nil {
		return nil, err
	}
	rows := new(writebuffer.MakeIterator(nil, keys))
	for _, input := range inputs {
		rows.AddTables(input)
	}
	m.tableStart, m.compressionRatio = keys.Lower, m.inputSummaries.estimateCompressionRatio(m.inputs.layout, m.source, keys)
	end, err = m.copyRows(rows, mayStop)
	if m.filter.hasDroppedDeletion {
		m.deletionPlans = append(m.deletionPlans, m.filter.plan)
		m.raiseHorizons(Horizons{Deletion: m.filter.plan.horizons.History})
	}
	for _, input := range inputs {
		err = cmp.Or(input.Close(), err)
	}
	if end == nil {
		end = keys.Upper
	}
	return end, m.finishOutput(end, err)
}

// openInputs leaves tombstones to Pebble's iterator.
func (m *mergeStep) openInputs(keys rowcodec.Bounds) (inputs []writebuffer.TableCursor, err error) {
	m.inputSummaries, err = m.loadSummaries(m.inputs.layout)
	if err != nil {
		return nil, err
	} else if !m.inputSummaries.hasOnlyPlainTables(m.inputs.layout, m.source, keys) {
		iterator, err := m.inputs.newIterator(m.source, keys)
		return []writebuffer.TableCursor{iterator}, err
	}
	for _, reader := range m.makeRunReaders(m.inputs.layout, m.source, keys) {
		inputs = append(inputs, reader)
	}
	return inputs, nil
}

// copyRows returns nil if it reached the end of rows.
func (m *mergeStep) copyRows(rows *writebuffer.Iterator, mayStop bool) (end []byte, err error) {
	var prefix []byte
	prefixBytes := 0
	for isValid := rows.First(); isValid; {
		key := rows.Key()
		if !bytes.Equal(rowcodec.GetPrefix(key), prefix) {
			if mayStop && prefix != nil && (m.table != nil && m.table.rowBytes >= m.tableBytes || m.ingestion.isFlushWaiting()) {
				return copyBytes(rowcodec.GetPrefix(key)), nil
			}
			prefix, prefixBytes = append(prefix[:0], rowcodec.GetPrefix(key)...), 0
			m.filter.startPrefix()
		}
		value, err := rows.ValueAndErr()
		if err == nil {
			err = m.countReadBytes(len(key) + len(value))
		}
		isGarbage := false
		if err == nil && rowcodec.Keyspace(key[0]) == rowcodec.KeyspaceVersion {
			isGarbage, err = m.filter.isGarbage(key, value)
		}
		switch {
		case err != nil:
			return nil, err
		case isGarbage:
			m.droppedCount++
			if m.filter.hasLongGarbage() {
				isValid = rows.NextPrefix()
				continue
			}
		case mayStop && prefixBytes >= m.tableBytes:
			return copyBytes(key), nil
		default:
			if err := m.writeRow(key, value); err != nil {
				return nil, err
			}
			prefixBytes += len(key) + len(value)
		}
		isValid = rows.Next()
	}
	return nil, rows.Error()
}

func (m *mergeStep) countReadBytes(byteCount int) error {
	m.readBytes += float64(byteCount) / m.compressionRatio
	if m.unpacedBytes += byteCount; m.unpacedBytes < tablefs.PieceBytes {
		return nil
	}
	if m.isSpaceUrgent.Load() {
		if m.tableBytes = m.limitTableBytes(); m.lacksSpaceForOutput(m.unpacedBytes + m.marginBytes) {
			m.merger.isOutOfSpace.Store(true)
			return errCanceled
		}
	}
	m.waitForRead(int(float64(m.unpacedBytes) / m.compressionRatio))
	if m.unpacedBytes = 0; m.latch.GetContext().Err() != nil {
		return errCanceled
	}
	return nil
}

// waitForRead paces the merges by their input, so that garbage is not read at full speed.
func (m *mergeStep) waitForRead(byteCount int) {
	m.waitForMergeRead(m.pacer, m.ingestion, m.filter.plan, byteCount*m.concurrentCount)
}

func (m *mergeStep) writeRow(key, value []byte) (err error) {
	// See writeMetadataTables.
	startsMetadata := rowcodec.Keyspace(key[0]) == rowcodec.KeyspaceMetadata && rowcodec.CompareKeys(m.tableStart, metadataKeyspace.Lower) < 0
	if m.table != nil && (m.table.rowBytes >= 2*m.tableBytes || startsMetadata) {
		if err := m.finishOutput(copyBytes(key), nil); err != nil {
			return err
		}
	}
	if m.table == nil {
		if m.table, err = m.createTable(m.target, nil); err != nil {
			return err
		}
	}
	if rowcodec.Keyspace(key[0]) == rowcodec.KeyspaceVersion {
		m.filter.summarizeRetainedRow(&m.table.garbage, key, value)
	}
	return m.table.putRow(key, value)
}

// finishOutput ends the present table, if any, whose input ends at end. cause may be nil.
func (m *mergeStep) finishOutput(end []byte, cause error) error {
	if m.table == nil {
		return cause
	}
	if cause == nil && m.source != lowerTier {
		cause = m.inheritGarbage(&m.table.garbage, rowcodec.Bounds{Lower: m.tableStart, Upper: end})
	}
	output, err := m.table.finishTable(cause)
	m.outputs, m.table, m.tableStart = append(m.outputs, output), nil, end
	return err
}

func (m *mergeStep) discardOutputs() (err error) {
	for _, output := range m.outputs {
		err = errors.Join(err, m.pebbleOptions.FS.Remove(output.path))
	}
	m.outputs, m.droppedCount = nil, 0
	return err
}

// checkExcisedTables fails unless the step has read every table from which Pebble would excise merged.
func (m *mergeStep) checkExcisedTables(merged rowcodec.Bounds) error {
	layout, isInput := m.inputs.layout, map[string]bool{}
	for _, table := range layout.tables {
		if layout.overlapsTable(table, m.source, merged) {
			isInput[table.fileName] = true
		}
	}
	stored := m.source.makeStoredBounds(merged)
	levels, err := m.db.SSTables(pebble.WithKeyRangeFilter(stored.Lower, stored.Upper))
	for _, table := range slices.Concat(levels...) {
		if !isInput[formatFileName(table)] {
			return fmt.Errorf("a merge with lower=%x and upper=%x would excise table=%s, which it has not read", stored.Lower, stored.Upper, formatFileName(table))
		}
	}
	return err
}

func (m *mergeStep) installOutputs(merged rowcodec.Bounds) (err error) {
	m.installMutex.Lock()
	defer m.installMutex.Unlock()
	if err := m.checkExcisedTables(merged); err != nil {
		return err
	}
	if len(m.deletionPlans) > 0 {
		// An import that saw the deletion may rely on it to hide the versions that it adds.
		m.merger.deletionMutex.Lock()
		defer m.merger.deletionMutex.Unlock()
		if slices.ContainsFunc(m.deletionPlans, func(plan *collectionPlan) bool { return plan.isRevokedWithin(merged) }) {
			return errCanceled
		}
	}
	if m.droppedCount > 0 {
		if m.outputs, err = m.appendHorizonsTable(m.outputs); err != nil {
			return err
		}
	}
	m.counters.mergedBytes.Add(sumFileBytes(m.outputs))
	if err := m.ingestTables(m.outputs, m.source.makeStoredBounds(merged)); err != nil {
		return err
	}
	m.counters.collectedCount.Add(m.droppedCount)
	if m.droppedCount > 0 || !m.inputSummaries.hasOnlyPlainTables(m.inputs.layout, m.source, merged) {
		m.merger.sweep.hasDroppedRows.Store(true)
	}
	return nil
}

// waitForRevokedMerge follows a revocation of the plan. No deletion is dropped under that plan afterwards.
func (s *Store) waitForRevokedMerge() {
	s.merger.deletionMutex.Lock()
	defer s.merger.deletionMutex.Unlock()
}

// appendHorizonsTable makes the horizons durable with the ingestion that removes rows below them. It requires installMutex.
func (s *Store) appendHorizonsTable(tables []stagedTable) ([]stagedTable, error) {
	horizons := s.GetHorizons()
	if horizons == s.merger.durableHorizons {
		return tables, nil
	}
	table, err := s.writeRowTable(mergedHorizonsKey, codec.Append(nil, &horizons))
	s.merger.durableHorizons = horizons
	return append(tables, table), err
}
