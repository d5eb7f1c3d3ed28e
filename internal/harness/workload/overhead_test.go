package workload

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

const fixedDelayVariable = "PARAKV_TEST_FIXED_DELAY_CLUSTER"

// saturatingRate exceeds what the generator sustains on a few cores, so transfers may fail.
const saturatingRate = 200_000

// BenchmarkOverhead measures the latency and CPU time that the generator and the client
// add, against nodes in another process that respond after fixedDelay.
func BenchmarkOverhead(b *testing.B) {
	if os.Getenv(fixedDelayVariable) != "" {
		fmt.Println(startFixedDelayCluster(b))
		_, _ = io.Copy(io.Discard, os.Stdin)
		return
	}
	for _, rate := range []float64{200, 50_000, saturatingRate} {
		b.Run(fmt.Sprintf("rate=%.0f", rate), func(b *testing.B) {
			config := GetDefaultConfig()
			config.Endpoints, config.Rate, config.Duration, config.LimitProcessors = []string{startFixedDelayProcess(b)}, rate, 2*time.Second, true
			config.Warmup = 300 * time.Millisecond
			measureOverhead(b, &config)
		})
	}
}

// startFixedDelayProcess returns an address of a process that exits when its input is closed.
func startFixedDelayProcess(b *testing.B) (address string) {
	command := exec.CommandContext(b.Context(), os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkOverhead$", "-test.benchtime=1x")
	command.Env = append(os.Environ(), fixedDelayVariable+"=1")
	_, err := command.StdinPipe()
	testcheck.RequireNoError(b, err)
	output, err := command.StdoutPipe()
	testcheck.RequireNoError(b, err)
	testcheck.RequireNoError(b, command.Start())
	b.Cleanup(func() { _ = command.Wait() })
	_, err = fmt.Fscanln(output, &address)
	testcheck.RequireNoError(b, err)
	return address
}

func measureOverhead(b *testing.B, config *Config) {
	r := &run{config: config, admin: &adminclient.Pool{}, ledger: newLedger(config)}
	defer r.admin.Close()
	_, err := r.connectToCluster(b.Context())
	testcheck.RequireNoError(b, err)
	defer r.clients.closeClients()
	defer r.prepareMemory()()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	recorder := newRecorder(r.config.Timeout)
	usage, err := r.runLoad(b.Context(), recorder)
	runtime.ReadMemStats(&after)
	testcheck.RequireNoError(b, err)
	failedCount := recorder.countResponses(outcomeFailed, outcomeAmbiguous)
	if (failedCount > 0 && config.Rate < saturatingRate) || r.violations.count > 0 {
		b.Errorf("failed_count=%d and violations=%q, expected none", failedCount, r.violations.messages)
	}
	b.ReportMetric(float64(failedCount), "failures")
	for _, percentile := range []float64{50, 99} {
		b.ReportMetric(recorder.latencies[latencyTransfer].getMilliseconds(percentile)-fixedDelay.Seconds()*1000, fmt.Sprintf("added-p%v-ms", percentile))
	}
	b.ReportMetric(recorder.startLag.getMilliseconds(99), "lag-p99-ms")
	b.ReportMetric(float64(usage.generatorCPUTime.Microseconds())/float64(usage.acknowledgedCount), "cpu-µs/transfer")
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/float64(r.responses.transferCount), "B/transfer")
	b.ReportMetric(0, "ns/op")
}
