package conformance

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

const (
	benchmarkAccountCount   = 5000
	benchmarkInitialBalance = 1_000_000_000
	benchmarkPhaseDuration  = 8 * time.Second
)

// BenchmarkTransfers measures one process of each client in a closed loop. Run it with -benchtime 1x.
func BenchmarkTransfers(b *testing.B) {
	for _, subject := range implementations {
		b.Run(subject.name, func(b *testing.B) {
			cluster := startCluster(b, func(options *localcluster.Options) { options.ZoneDelay = time.Millisecond })
			measureTransfers(environment{TB: b, cluster: cluster, subject: subject}, b)
		})
	}
}

func measureTransfers(e environment, b *testing.B) {
	run := e.connectDirectly()
	var accounts []binary
	var puts []operation
	for index := range benchmarkAccountCount {
		accounts = append(accounts, binary(fmt.Sprintf("account/%d", index)))
		puts = append(puts, makePut(accounts[index], binary(strconv.Itoa(benchmarkInitialBalance))))
	}
	e.runRequest(run, makeBatch(puts...))
	runLoad := func(workerCount int, duration time.Duration) (rate float64, latencies []float64) {
		startTime := time.Now()
		load := request{Call: "load", Keys: accounts, WorkerCount: workerCount, DurationMilliseconds: duration.Milliseconds()}
		latencies = e.runRequest(run, load).LatencyMilliseconds
		rate = float64(len(latencies)) / time.Since(startTime).Seconds()
		slices.Sort(latencies)
		return rate, latencies
	}
	runLoad(32, 2*time.Second)
	_, latencies := runLoad(1, benchmarkPhaseDuration/2)
	b.ReportMetric(latencies[len(latencies)/2], "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100], "p99-ms")
	peakRate, _ := runLoad(256, benchmarkPhaseDuration/2)
	b.ReportMetric(peakRate, "at-256/s")
	healthyRate, _ := runLoad(32, benchmarkPhaseDuration/2)
	b.ReportMetric(healthyRate, "at-32/s")
	// The pause starts with the phase, so the rate includes the failover of the cluster and of the client.
	checkNoError(b, e.cluster.Pause(b.Context(), e.cluster.ListNodes()[:1]))
	pausedRate, latencies := runLoad(32, benchmarkPhaseDuration)
	b.ReportMetric(100*pausedRate/healthyRate, "paused-%")
	b.ReportMetric(latencies[len(latencies)-1], "paused-max-ms")
	b.ReportMetric(0, "ns/op")
	var total int64
	for _, account := range e.runRequest(run, makeGet(accounts...)).Rows {
		total += parseInteger(string(account.Value)).Int64()
	}
	e.checkEqual("the sum of all balances", total, int64(benchmarkAccountCount*benchmarkInitialBalance))
}
