package hazards

import (
	"fmt"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// The value takes 250 ms on each link, which exceeds the resend interval of a relayed call.
func TestLargeRelayedCallIsNotResentWhileItIsInTransit(t *testing.T) {
	key, value := bob+"/large", testcheck.MakeRandomText(1, slowLinkBytesPerSecond/4)
	for kind, submit := range map[wire.Kind]func(*script) call{
		wire.KindRead: func(s *script) call { return s.submitGet(key) },
		wire.KindScan: func(s *script) call {
			return s.submitScan(&parakvv1.ScanRequest{Span: &parakvv1.Span{Start: []byte(bob), End: []byte(carol)}})
		},
		wire.KindPrepareBatch: func(s *script) call { return s.submitBatch(s.observer, makePut(key, value)).call },
	} {
		t.Run(fmt.Sprint("kind=", kind), func(t *testing.T) {
			s := startScript(t)
			s.commitBatch(makePut(key, value))
			s.partitionHost(s.observer, s.awaitLeaseholder(bob).Host)
			s.requireSuccess(s.checkRead(bob))
			s.cluster.Network.BytesPerSecond = slowLinkBytesPerSecond
			deliveries := s.recordMessages(messages{class: matchKinds(kind), key: bob, from: s.observer})
			submit(s).awaitSuccess()
			requireBelow(s, "delivery_count", deliveries.countMessages(), 3)
		})
	}
}

func TestRelayedReadIsResentAfterALossOrAFailover(t *testing.T) {
	for isFailover, maxLatency := range map[bool]time.Duration{false: 200 * time.Millisecond, true: time.Second} {
		t.Run(fmt.Sprint("is_failover=", isFailover), func(t *testing.T) {
			s := startScript(t)
			leaseholder := s.awaitLeaseholder(bob).Host
			s.partitionHost(s.observer, leaseholder)
			s.requireSuccess(s.checkRead(bob))
			lost := s.holdMessages(messages{class: reads, to: leaseholder})
			read := s.submitGet(bob)
			lost.awaitMessage()
			if lost.dropMessages(); isFailover {
				crashHosts(leaseholder)
			}
			read.requireRows("bob=100")
			requireBelow(s, "latency", read.Completed-read.Submitted, maxLatency)
		})
	}
}

// Together, the values take about 250 ms on each link.
func TestSmallRelayedWritesAreNotResentWhileTheyAreInTransit(t *testing.T) {
	const putCount = 16
	checkWithValues := func(t *testing.T, valueBytes int) error {
		s := startScript(t)
		s.partitionHost(s.observer, s.awaitLeaseholder(bob).Host)
		s.requireSuccess(s.checkRead(bob))
		s.cluster.Network.BytesPerSecond = slowLinkBytesPerSecond
		batches := s.recordMessages(messages{class: prepares, key: bob, from: s.observer})
		var puts []*transaction
		for index := range putCount {
			puts = append(puts, s.submitBatch(s.observer, makePut(fmt.Sprint(bob, "/", index), testcheck.MakeRandomText(1, valueBytes))))
		}
		for _, put := range puts {
			put.awaitResponse()
		}
		deliveryCount := 0
		for _, envelope := range batches.envelopes {
			deliveryCount += len(envelope.Body.(*wire.PrepareBatch).Items)
		}
		if deliveryCount > 3*putCount {
			return fmt.Errorf("delivery_count=%d for put_count=%d, expected at most three for each", deliveryCount, putCount)
		}
		return nil
	}
	for _, valueBytes := range []int{15_000, 17_000} {
		t.Run(fmt.Sprint(valueBytes, " bytes"), func(t *testing.T) { testcheck.RequireNoError(t, checkWithValues(t, valueBytes)) })
	}
}
