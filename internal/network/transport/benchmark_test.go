package transport

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/poller"
)

const benchmarkFrameBytes = 200

func readProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPacedFrames sends bursts of frames to peers in turn at a fixed rate.
// It reports the CPU time of sender and receivers together, and the time from
// Send to Receive above the configured delay.
func BenchmarkPacedFrames(b *testing.B) {
	for _, load := range []struct{ peerCount, burstFrames, framesPerSecond int }{{1, 1, 500}, {2, 10, 50_000}, {59, 5, 50_000}} {
		for _, delay := range []time.Duration{0, time.Millisecond} {
			b.Run(fmt.Sprintf("peers=%d/rate=%d/delay=%v", load.peerCount, load.framesPerSecond, delay), func(b *testing.B) {
				interval := time.Second * time.Duration(load.burstFrames) / time.Duration(load.framesPerSecond)
				measurePacedFrames(b, load.peerCount, load.burstFrames, interval, delay)
			})
		}
	}
}

func measurePacedFrames(b *testing.B, peerCount, burstFrames int, interval, delay time.Duration) {
	origin, overshoots := time.Now(), make([]time.Duration, b.N)
	var receivedCount atomic.Int64
	connected, finished := make(chan struct{}), make(chan struct{})
	receive := func(_ kv.NodeID, frame []byte, _ time.Duration) error {
		if len(frame) == 0 {
			connected <- struct{}{}
			return nil
		}
		sendTime := time.Duration(binary.LittleEndian.Uint64(frame))
		overshoots[binary.LittleEndian.Uint64(frame[8:])] = time.Since(origin) - sendTime - delay
		if receivedCount.Add(1) == int64(b.N) {
			close(finished)
		}
		return nil
	}
	network := &testNetwork{t: b}
	source := network.createNode(Config{NodeID: 1000, Zone: "other", ZoneDelay: delay})
	for id := range kv.NodeID(peerCount) {
		network.startNode(Config{NodeID: id + 1, Receive: receive})
		source.Send(id+1, bulkLane, nil)
		waitForValue(b, connected)
	}
	pacer, err := poller.New(poller.Options{})
	requireNoError(b, err)
	defer pacer.Close()

	b.ResetTimer()
	frame, sentCount := make([]byte, benchmarkFrameBytes), 0
	nextBurst, initialCPUTime := time.Now(), readProcessCPUTime(b)
	pacer.Run(func() time.Duration {
		for ; sentCount < b.N && !time.Now().Before(nextBurst); nextBurst = nextBurst.Add(interval) {
			for range min(burstFrames, b.N-sentCount) {
				binary.LittleEndian.PutUint64(frame, uint64(time.Since(origin)))
				binary.LittleEndian.PutUint64(frame[8:], uint64(sentCount))
				source.Send(kv.NodeID(sentCount%peerCount+1), bulkLane, frame)
				sentCount++
			}
		}
		if sentCount == b.N {
			pacer.Stop()
		}
		return time.Until(nextBurst)
	})
	waitForValue(b, finished)
	b.ReportMetric(float64(readProcessCPUTime(b)-initialCPUTime)/1e3/float64(b.N), "cpu-µs/frame")
	slices.Sort(overshoots)
	b.ReportMetric(float64(overshoots[b.N/2])/1e3, "p50-µs")
	b.ReportMetric(float64(overshoots[b.N*99/100])/1e3, "p99-µs")
}
