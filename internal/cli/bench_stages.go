package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

// printLatencyStages prints the stages by their share of the slowest transfers, and then their sum.
func printLatencyStages(table io.Writer, stages []workload.LatencyStage) {
	if len(stages) == 0 {
		return
	}
	rows := slices.SortedStableFunc(slices.Values(stages), func(left, right workload.LatencyStage) int {
		return cmp.Compare(right.SlowestPercentMS, left.SlowestPercentMS)
	})
	total := workload.LatencyStage{Stage: "total"}
	for _, stage := range stages {
		total.P50MS += stage.P50MS
		total.P99MS += stage.P99MS
		total.SlowestPercentMS += stage.SlowestPercentMS
	}
	printRows(table, "MEAN ms IN STAGE	NEAR p50	NEAR p99	SLOWEST 1%", append(rows, total), func(stage workload.LatencyStage) string {
		return fmt.Sprintf("%s	%8.2f	%8.2f	%10.2f", stage.Stage, stage.P50MS, stage.P99MS, stage.SlowestPercentMS)
	})
}
