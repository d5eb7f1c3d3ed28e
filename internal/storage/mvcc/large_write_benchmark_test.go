package mvcc

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// virtualTimeMerger runs the merges that the production rates allow between two flushes of a node.
type virtualTimeMerger struct {
	*Store
	scale                 float64
	credits, writtenBytes [sourceCount]float64
	// garbage and sweep are the latest results.
	garbage garbageEstimate
	sweep   sweepStep
}

func (m *virtualTimeMerger) getBytesPerFlush(b *testing.B, source int) float64 {
	scaledSeconds := float64(nodeTransfersPerFlush) / nodeTransferRate / m.scale
	if source == garbageSource {
		var err error
		m.garbage, err = m.estimateGarbage(m.getLayout(), m.getCollectionPlan())
		requireNoError(b, err)
		return m.garbage.getMergeRate(false) * scaledSeconds
	}
	if source == sweepSource {
		var err error
		m.sweep, err = m.selectSweepStep(m.getLayout(), m.getCollectionPlan())
		requireNoError(b, err)
		return m.sweep.getMergeRate(&tableLayout{byteCount: m.getLayout().byteCount * uint64(m.scale)}) * scaledSeconds
	}
	if byteCount := m.getMergeBytesPerFlush(m.getLayout(), source); byteCount > 0 {
		return max(byteCount, minMergeBytesPerSecond*scaledSeconds)
	}
	return 0
}

func (m *virtualTimeMerger) runStep(source int) (readBytes int, err error) {
	if source == garbageSource {
		return m.mergeGarbage(m.getLayout(), m.garbage)
	}
	if source == sweepSource {
		return m.runSweepStep(m.getLayout(), m.sweep)
	}
	return m.mergeSection(m.getLayout(), source)
}

func (m *virtualTimeMerger) flushAndMerge(b *testing.B) {
	requireNoError(b, m.Flush())
	if expired := m.findExpiredBounds(m.getLayout()); expired.Lower != nil {
		requireNoError(b, m.removeExpiredRows(expired))
	}
	for source := range sourceCount {
		m.credits[source] += m.getBytesPerFlush(b, source)
		for m.credits[source] > 0 {
			if m.getBytesPerFlush(b, source) == 0 {
				m.credits[source] = 0
				break
			}
			mergedBytes := m.counters.mergedBytes.Load()
			readBytes, err := m.runStep(source)
			requireNoError(b, err)
			m.credits[source] -= float64(readBytes) + ingestionCostBytes/m.scale
			m.writtenBytes[source] += float64(m.counters.mergedBytes.Load() - mergedBytes)
		}
	}
}

// measureMeanDepth samples evenly spaced keys.
func measureMeanDepth(layout *tableLayout, source tier) (meanDepth float64) {
	const sampleCount = 64
	for index := range sampleCount {
		key := rowcodec.AppendPrefix(nil, rowcodec.KeyspaceVersion, []byte{byte(index * 256 / sampleCount), 0x80})
		meanDepth += float64(layout.intervals[layout.findKeyInterval(key)].tiers[source].depth) / sampleCount
	}
	return meanDepth
}

// BenchmarkLargeStoreWrites grows a store with as many flushes as a full-size one, each divided by
// the scale. It reports the bytes written per flushed byte during the last third. Run it with -benchtime 1x.
func BenchmarkLargeStoreWrites(b *testing.B) {
	// Tables are larger than to scale, because each merge step takes time in proportion to their number.
	const tableCount = 400
	const flushesPerCollection = 15 * 60 * nodeTransferRate / nodeTransfersPerFlush
	for _, shape := range storeShapes {
		b.Run(shape.name, func(b *testing.B) {
			store := openStoreWithoutMerges(b, Options{Directory: "store", FS: vfs.NewMem(), MemtableBytes: uint64(memtableBytes / shape.writeScale)})
			store.tableBytes = shape.storedBytes / shape.writeScale / tableCount
			ledger, session := newScaledLedger(shape.writeScale), store.NewSession()
			merger := virtualTimeMerger{Store: store, scale: float64(shape.writeScale)}
			transfersPerFlush, accountCount := nodeTransfersPerFlush/shape.writeScale, len(ledger.balanceTimestamps)
			for start := 0; start < accountCount; start += 16 * transfersPerFlush {
				ledger.createAccounts(session, start, min(start+16*transfersPerFlush, accountCount))
				merger.flushAndMerge(b)
			}
			flushCount := shape.storedBytes / storedBytesPerTransfer / nodeTransfersPerFlush
			runCountSum, depthSums := 0, [tierCount]float64{}
			for flushIndex := range flushCount {
				if flushIndex == flushCount-flushCount/3 {
					store.counters.flushedBytes.Store(0)
					merger.writtenBytes, runCountSum, depthSums = [sourceCount]float64{}, 0, [tierCount]float64{}
				}
				ledger.writeTransfers(session, transfersPerFlush, true)
				if now := ledger.getTimestamp(); flushIndex%flushesPerCollection == 0 {
					requireNoError(b, store.StartCollection(now.Add(-time.Hour), now.Add(-24*time.Hour)).PublishSpans([]CompleteSpans{makeEqualSpans(tableCount / 4)}))
				}
				merger.flushAndMerge(b)
				runCountSum += store.GetStatistics().SortedRunCount
				for source := range tierCount {
					depthSums[source] += measureMeanDepth(store.getLayout(), source) / float64(flushCount/3)
				}
			}
			flushedBytes, amplification := float64(store.counters.flushedBytes.Load()), 1.0
			for _, byteCount := range merger.writtenBytes {
				amplification += byteCount / flushedBytes
			}
			b.ReportMetric(amplification, "write-amplification")
			b.ReportMetric((merger.writtenBytes[garbageSource]+merger.writtenBytes[sweepSource])/flushedBytes, "by-garbage")
			b.ReportMetric(merger.writtenBytes[upperSection]/flushedBytes, "by-upper-tier")
			var middleBytes float64
			for _, byteCount := range merger.writtenBytes[upperSection+1 : lowerSection] {
				middleBytes += byteCount
			}
			b.ReportMetric(middleBytes/flushedBytes, "by-middle-tiers")
			b.Logf("mean_runs_per_tier=%.1f table_count=%d", depthSums, len(store.getLayout().tables))
			b.ReportMetric(merger.writtenBytes[lowerSection]/flushedBytes, "by-lower-tier")
			b.ReportMetric(float64(runCountSum)/float64(flushCount/3), "max-runs")
			b.ReportMetric(float64(store.getLayout().byteCount)*merger.scale/1e9, "full-scale-GB")
			session.Close()
			requireNoError(b, store.Close())
		})
	}
}
