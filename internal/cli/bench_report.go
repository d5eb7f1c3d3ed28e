package cli

import (
	"fmt"
	"io"
)

func printBenchResult(output io.Writer, result benchResult) error {
	table := newAlignedWriter(output)
	fmt.Fprintf(table, "Cluster\t%d nodes, %d ranges, %d groups", result.NodeCount, result.RangeCount, result.GroupCount)
	if result.Local {
		fmt.Fprintf(table, ", %g ms one-way zone delay, ready after %.1f s", result.ZoneDelayMS, result.ClusterStartSeconds)
		if !result.IsDurable {
			fmt.Fprint(table, "\nDurability\tNONE: the data was in memory, so no latency includes a sync to a disk")
		}
	}
	fmt.Fprintf(table, "\nWorkload\t%s API, %s commit, %d accounts, skew %g, seed %d\n",
		result.API, result.CommitProtocol, result.AccountCount, result.Skew, result.Seed)
	loop := "open loop"
	if result.ClientCount > 0 {
		loop = fmt.Sprintf("closed loop of %d clients", result.ClientCount)
	}
	fmt.Fprintf(table, "Throughput\t%.0f committed/s of %.0f offered/s, %s, %.1f s after a %g s warm-up\n",
		result.CommittedPerSecond, result.OfferedPerSecond, loop, result.MeasuredSeconds, result.WarmupSeconds)
	fmt.Fprintf(table, "Round trip R\t%.2f ms, one consensus round on the idle cluster\n", result.ConsensusRoundTripMS)
	fmt.Fprintf(table, "Commit\tp50 %.2f ms (R%+.2f), p99 %.2f ms (R%+.2f)\n",
		result.CommitP50MS, result.CommitP50MS-result.ConsensusRoundTripMS, result.CommitP99MS, result.CommitP99MS-result.ConsensusRoundTripMS)
	fmt.Fprintf(table, "Transfer\tp50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms, slowest %.0f ms, p99 of the worst 10 s %.2f ms\n",
		result.TransferP50MS, result.TransferP99MS, result.TransferP999MS, result.TransferMaxMS, result.Worst10sTransferP99MS)
	fmt.Fprintf(table, "Rejection\tp50 %.2f ms, p99 %.2f ms; p99 of declines %.2f ms, of concurrent duplicates %.2f ms\n",
		result.RejectionP50MS, result.RejectionP99MS, result.DeclineP99MS, result.DuplicateP99MS)
	if result.RepeatsPerTransfer > 0 {
		fmt.Fprintf(table, "Repeat\tp50 %.2f ms, p99 %.2f ms\n", result.RepeatP50MS, result.RepeatP99MS)
	}
	fmt.Fprintf(table, "Read\tp50 %.2f ms, p99 %.2f ms, %d reads, %d failed; the hottest key p50 %.2f ms, p99 %.2f ms\n",
		result.ReadP50MS, result.ReadP99MS, result.ReadCount, result.FailedReadCount, result.HottestReadP50MS, result.HottestReadP99MS)
	if result.StatementsPerTransfer > 0 {
		fmt.Fprintf(table, "Statement\tp50 %.2f ms, p99 %.2f ms, %d statements, %d failed\n",
			result.StatementP50MS, result.StatementP99MS, result.StatementCount, result.FailedStatementCount)
	}
	if result.Feed {
		fmt.Fprintf(table, "Feed lag\tp50 %.0f ms, p99 %.0f ms, over %d transfers\n", result.FeedLagP50MS, result.FeedLagP99MS, result.FeedTransferCount)
	}
	if result.FeedCatchUpPerSecond > 0 {
		fmt.Fprintf(table, "Feed catch-up\t%.0f transfers/s\n", result.FeedCatchUpPerSecond)
	}
	if result.ExpireAfterSeconds > 0 {
		fmt.Fprintf(table, "Expired\t%d rows\n", result.ExpiredRowCount)
	}
	if result.ReturnBalances {
		fmt.Fprintf(table, "Returned balances\t%d checked, %d unknown\n", result.ReturnedBalanceCount, result.UnknownBalanceCount)
	}
	if result.ScanCount > 0 {
		fmt.Fprintf(table, "Full scans\t%.0f rows/s\n", result.ScannedRowsPerSecond)
	}
	if result.Audit {
		fmt.Fprintf(table, "Audit\tp50 %.0f ms, p99 %.0f ms; opening its snapshot p50 %.2f ms, p99 %.2f ms\n",
			result.AuditP50MS, result.AuditP99MS, result.AuditOpenP50MS, result.AuditOpenP99MS)
	}
	fmt.Fprintf(table, "Answers\t%d committed, %d rejected, %d failed (%d not sent), %d ambiguous, %d retries\n",
		result.CommittedCount, result.RejectedCount, result.FailedCount, result.GeneratorShedCount, result.AmbiguousCount, result.RetryCount)
	fmt.Fprintf(table, "Nodes\t%.0f µs of CPU per transfer (%.1f cores), peak %d MiB per node, %d locks at the end\n",
		result.CPUMicrosecondsPerTransfer, result.NodeCPUCores, result.PeakNodeMemoryBytes>>20, result.UnresolvedLockCount)
	compaction := "not in a steady state"
	if result.IsCompactionSteady {
		compaction = "in a steady state"
	}
	fmt.Fprintf(table, "Compaction\t%s, write amplification %.1f, highest backlog %.2f, %d write stalls\n",
		compaction, result.WriteAmplification, result.MaxStoreBacklog, result.WriteStallCount)
	fmt.Fprintf(table, "Tables\t%d MiB per node, %.2f reads per transfer\n", result.StoredBytesPerNode>>20, result.DiskReadsPerTransfer)
	fmt.Fprintf(table, "Generator\t%.0f µs of CPU per transfer, peak %d MiB, start lag p50 %.2f ms, p99 %.2f ms\n",
		result.GeneratorCPUMicrosecondsPerTransfer, result.PeakGeneratorMemoryBytes>>20, result.GeneratorLagP50MS, result.GeneratorLagP99MS)
	checkResult := "verified"
	if result.ViolationCount > 0 {
		checkResult = "WRONG"
	}
	fmt.Fprintf(table, "Ledger\t%s: %d violations in %d transfers, %d keys and %d snapshots, checked in %.1f s\n",
		checkResult, result.ViolationCount, result.CheckedTransferCount, result.CheckedKeyCount, result.SnapshotCount, result.CheckSeconds)
	for _, violation := range result.Violations {
		fmt.Fprintf(table, "\t%s\n", violation)
	}
	printLatencyStages(table, result.LatencyStages)
	return table.Flush()
}
