package workload

import parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"

// minCompactedShare is the compacted bytes per flushed byte from which a node merges all
// that it flushes. It is below 1, because an interval may end between a flush and its merge.
const minCompactedShare = 0.8

// StoreMeasurements describe the stores of all nodes during the measured time.
type StoreMeasurements struct {
	// IsCompactionSteady is set if every node flushed, compacted what it flushed, and had no
	// backlog at the end. Otherwise the run leaves out work that a longer one would have to do.
	IsCompactionSteady bool    `json:"compaction_is_steady"`
	WriteAmplification float64 `json:"write_amplification"`
	MaxStoreBacklog    float64 `json:"max_store_backlog"`
	WriteStallCount    uint64  `json:"write_stall_count"`
}

// storeMeter accumulates the stores' counters across restarts. The zero value is ready for use.
type storeMeter struct {
	nodes          map[int]*storeTotals
	maxBacklog     float64
	tableReadCount uint64
}

type storeTotals struct {
	flushedBytes, compactedBytes, writeStallCount uint64
	previous                                      *parakvv1.StoreStatus
}

func (m *storeMeter) addStoreStatus(index int, status *parakvv1.StoreStatus) {
	if status == nil {
		return
	}
	if m.nodes == nil {
		m.nodes = map[int]*storeTotals{}
	}
	if m.nodes[index] == nil {
		m.nodes[index] = &storeTotals{previous: status}
	}
	totals := m.nodes[index]
	previous := totals.previous
	if status.FlushedBytes < previous.FlushedBytes || status.CompactedBytes < previous.CompactedBytes || status.WriteStallCount < previous.WriteStallCount ||
		status.TableReadCount < previous.TableReadCount {
		previous = nil // The node has restarted.
	}
	totals.flushedBytes += status.FlushedBytes - previous.GetFlushedBytes()
	totals.compactedBytes += status.CompactedBytes - previous.GetCompactedBytes()
	totals.writeStallCount += status.WriteStallCount - previous.GetWriteStallCount()
	m.tableReadCount += status.TableReadCount - previous.GetTableReadCount()
	totals.previous, m.maxBacklog = status, max(m.maxBacklog, status.Backlog)
}

// getMeanStoredBytes returns the size of a node's tables at its latest sample.
func (m *storeMeter) getMeanStoredBytes() uint64 {
	var storedBytes uint64
	for _, node := range m.nodes {
		for _, levelBytes := range node.previous.LevelBytes {
			storedBytes += levelBytes
		}
	}
	return storedBytes / uint64(max(len(m.nodes), 1))
}

func (m *storeMeter) summarizeStores() StoreMeasurements {
	result := StoreMeasurements{IsCompactionSteady: len(m.nodes) > 0, MaxStoreBacklog: m.maxBacklog}
	var flushedBytes, compactedBytes uint64
	for _, node := range m.nodes {
		if node.flushedBytes == 0 || float64(node.compactedBytes) < minCompactedShare*float64(node.flushedBytes) || node.previous.Backlog > 0 {
			result.IsCompactionSteady = false
		}
		flushedBytes += node.flushedBytes
		compactedBytes += node.compactedBytes
		result.WriteStallCount += node.writeStallCount
	}
	if flushedBytes > 0 {
		result.WriteAmplification = 1 + float64(compactedBytes)/float64(flushedBytes)
	}
	return result
}
