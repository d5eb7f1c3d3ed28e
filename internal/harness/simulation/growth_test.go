package simulation

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// BenchmarkGrowthInVirtualTime doubles 9 nodes under a load of 8-key batches. Work
// takes no virtual time, so the latencies show only the waits of the protocol.
func BenchmarkGrowthInVirtualTime(b *testing.B) {
	const rangeCount, keyCount, arrivalGap, steadyPeriod = 720, 8, 2 * time.Millisecond, 10 * time.Second
	config := Config{Seed: 1, NodeCount: 9, SegmentBytes: 1 << 20}
	for index := range uint16(rangeCount - 1) {
		config.SplitKeys = append(config.SplitKeys, string(binary.BigEndian.AppendUint16(nil, (index+1)*(1<<16/rangeCount))))
	}
	c, err := NewCluster(config)
	if err != nil {
		b.Fatal(err)
	}
	defer c.Close()
	random := rand.New(rand.NewPCG(1, 1))
	runSecond := func() (calls []*Call) {
		for range time.Second / arrivalGap {
			batch := &parakvv1.CommitBatchRequest{}
			for range keyCount {
				batch.Operations = append(batch.Operations, &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_PUT, Key: binary.BigEndian.AppendUint64(nil, random.Uint64())})
			}
			calls = append(calls, c.Hosts[random.IntN(config.NodeCount)].Submit(&parakvv1.Request{Body: &parakvv1.Request_CommitBatch{CommitBatch: batch}}))
			if err := c.RunFor(arrivalGap); err != nil {
				b.Fatal(err)
			}
		}
		return calls
	}
	computeP99 := func(seconds [][]*Call) float64 {
		var latencies []time.Duration
		for _, call := range slices.Concat(seconds...) {
			if call.Response.GetCommitBatch() == nil {
				b.Fatalf("the batch of time=%v got response=%v", call.Submitted, call.Response)
			}
			latencies = append(latencies, call.Completed-call.Submitted)
		}
		slices.Sort(latencies)
		return float64(latencies[len(latencies)*99/100].Microseconds()) / 1000
	}
	if err := c.WaitUntilConverged(startupTimeout); err != nil {
		b.Fatal(err)
	}
	var steady, growing [][]*Call
	for range steadyPeriod / time.Second {
		steady = append(steady, runSecond())
	}
	for index := range config.NodeCount {
		c.AddHost(zoneNames[index%len(zoneNames)])
	}
	changingCount := 0
	for len(growing) < changingCount+int(steadyPeriod/time.Second) {
		version := c.GetLatestDirectory().Version
		if growing = append(growing, runSecond()); c.GetLatestDirectory().Version != version {
			changingCount = len(growing)
		}
	}
	if groupCount := c.GetLatestDirectory().CountDataGroups(); groupCount != 4*config.NodeCount {
		b.Fatalf("group_count=%d, expected %d", groupCount, 4*config.NodeCount)
	}
	var bySecond []float64
	worst := 0.0
	for index := range changingCount {
		bySecond, worst = append(bySecond, computeP99(growing[index:index+1])), max(worst, computeP99(growing[index:min(index+10, len(growing)-1)]))
	}
	b.Logf("p99 of each second, in ms: %.0f", bySecond)
	if worst > 2*computeP99(steady) {
		b.Errorf("worst_10s_p99_ms=%.1f exceeds twice steady_p99_ms=%.1f", worst, computeP99(steady))
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(changingCount), "change-s")
	b.ReportMetric(computeP99(steady), "steady-p99-ms")
	b.ReportMetric(computeP99(growing[:changingCount]), "change-p99-ms")
	b.ReportMetric(worst, "worst-10s-p99-ms")
}
