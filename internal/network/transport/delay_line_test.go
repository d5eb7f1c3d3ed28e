package transport

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/poller"
)

func TestReceivingAllocatesNothingPerFrame(t *testing.T) {
	p, err := poller.New(poller.Options{})
	requireNoError(t, err)
	defer p.Close()
	for _, delay := range []time.Duration{0, time.Microsecond} {
		isReceived := false
		frames := &receiver{line: newDelayLine(p), receive: func(kv.NodeID, []byte, time.Duration) error { isReceived = true; return nil }}
		timing, decoder := encodeTiming(delay), newFrameDecoder(frames.handlePayload)
		stream := appendPayload(nil, make([]byte, 500), timing[:])
		allocationCount := testing.AllocsPerRun(100, func() {
			isReceived = false
			requireNoError(t, decoder.Consume(copy(decoder.GetFreeSpace(), stream)))
			for !isReceived {
				frames.line.releaseDueFrames()
			}
		})
		if allocationCount != 0 {
			t.Errorf("allocation_count=%v with delay=%v, expected 0", allocationCount, delay)
		}
	}
}

func TestReleaseHeapRemovesTheEarliest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var heap releaseHeap
		var model []time.Duration
		add := func(t *rapid.T) {
			due := time.Duration(rapid.IntRange(0, 50).Draw(t, "due"))
			heap.add(release{due: due})
			model = append(model, due)
		}
		t.Repeat(map[string]func(*rapid.T){"add": add, "add and remove": func(t *rapid.T) {
			add(t)
			slices.Sort(model)
			if actual := heap.removeEarliest().due; actual != model[0] {
				t.Fatalf("due=%d, expected %d", actual, model[0])
			}
			model = model[1:]
		}})
	})
}

func TestLateReadsOfAnIgnoredSocketAreNoClockDrift(t *testing.T) {
	const ignoredTime = 900 * time.Microsecond
	var frames receiver
	frames.convertSendTime(time.Second, time.Second, time.Second)
	for sentAt := time.Second; sentAt < time.Minute; sentAt += time.Second {
		if arrivedAt := frames.convertSendTime(sentAt, sentAt, sentAt+ignoredTime); arrivedAt != sentAt {
			t.Fatalf("arrived_at=%v, expected %v", arrivedAt, sentAt)
		}
	}
}
