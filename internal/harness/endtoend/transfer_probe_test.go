package endtoend

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/client"
)

// probeEndpointVariable makes the test binary run runTransferProbe against that endpoint.
const probeEndpointVariable = "PARAKV_TEST_PROBE_ENDPOINT"

// runTransferProbe commits one transfer after another until its input ends. For each input
// line, it finishes the current transfer and prints the highest latency since the previous line.
func runTransferProbe(endpoint string) error {
	ctx := context.Background()
	db, err := client.Connect(ctx, client.Config{Endpoints: []string{endpoint}})
	if err != nil {
		return err
	}
	defer db.Close()
	var isReportDue, hasInputEnded atomic.Bool
	go func() {
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			isReportDue.Store(true)
		}
		hasInputEnded.Store(true)
	}()
	pickAccount := func() []byte { return accountTable.makeKey(rand.IntN(accountTable.rowCount)) }
	for maxLatency := time.Duration(0); !hasInputEnded.Load(); {
		start := time.Now()
		if _, err := db.CommitBatch(ctx, client.Add(pickAccount(), -1).CreateIfAbsent().AllowNegative(), client.Add(pickAccount(), 1).CreateIfAbsent()); err != nil {
			return fmt.Errorf("transfer: %w", err)
		}
		if maxLatency = max(maxLatency, time.Since(start)); isReportDue.Swap(false) {
			fmt.Println(maxLatency.Nanoseconds())
			maxLatency = 0
		}
	}
	return nil
}

// transferProbe is a process that runs runTransferProbe, so that no pause of the benchmark counts as a stall.
type transferProbe struct {
	input  io.Writer
	output io.Reader
	stop   func() error
}

// startTransferProbe returns after the first transfer. The probe stops at the end of b at the latest.
func startTransferProbe(b *testing.B, endpoint string) *transferProbe {
	executable, err := os.Executable()
	checkNoError(b, err)
	command := exec.Command(executable)
	command.Env, command.Stderr = append(os.Environ(), probeEndpointVariable+"="+endpoint), os.Stderr
	input, err := command.StdinPipe()
	checkNoError(b, err)
	output, err := command.StdoutPipe()
	checkNoError(b, err)
	checkNoError(b, command.Start())
	probe := &transferProbe{input: input, output: output, stop: sync.OnceValue(func() error {
		input.Close()
		return command.Wait()
	})}
	b.Cleanup(func() { checkNoError(b, probe.stop()) })
	probe.takeMaxLatency(b)
	return probe
}

// takeMaxLatency returns the latency of the slowest transfer since the previous call.
func (p *transferProbe) takeMaxLatency(b *testing.B) (maxLatency time.Duration) {
	_, err := fmt.Fprintln(p.input)
	checkNoError(b, err)
	_, err = fmt.Fscanln(p.output, &maxLatency)
	checkNoError(b, err)
	return maxLatency
}

// measureIdleLatency returns the median of takeMaxLatency over windows as long as a short case.
func (p *transferProbe) measureIdleLatency(b *testing.B) time.Duration {
	const windowCount, windowDuration = 21, 100 * time.Millisecond
	latencies := generateSlice(windowCount, func(int) time.Duration {
		time.Sleep(windowDuration)
		return p.takeMaxLatency(b)
	})
	slices.Sort(latencies)
	return latencies[windowCount/2]
}
