package hazards

import (
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

const burstKey = alice + "/large"

var burstValue = strings.Repeat("v", 2*smallPieceBytes)

// startScriptForReadBursts limits each link to about 250 results with burstValue per second.
func startScriptForReadBursts(t *testing.T) *script {
	s := startScriptWith(t, simulation.Config{PieceBytes: smallPieceBytes})
	s.commitBatch(makePut(burstKey, burstValue))
	s.cluster.Network.BytesPerSecond = 2 << 20
	return s
}

func (s *script) submitReadBurst(readCount int) (reads []call) {
	for range readCount {
		reads = append(reads, s.submitGet(burstKey))
	}
	return reads
}

// countServedReads requires that each read returns burstValue or OVERLOADED.
func (s *script) countServedReads(reads []call) (servedCount int) {
	s.Helper()
	for _, read := range reads {
		if rows := read.awaitResponse().GetGet().GetRows(); len(rows) == 1 && string(rows[0].Value) == burstValue {
			servedCount++
		} else {
			read.requireError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED)
		}
	}
	return servedCount
}

func TestSmallReadsPassABurstOfLargeOnesWhoseExcessIsShed(t *testing.T) {
	for name, injectFault := range map[string]func(*script){
		"no fault": func(*script) {},
		"failover": func(s *script) {
			crashHosts(s.awaitLeaseholder(alice).Host)
			s.awaitLeaseholder(alice)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScriptForReadBursts(t)
			reads := s.submitReadBurst(2000)
			s.runFor(quietPeriod)
			injectFault(s)
			for range 10 {
				small := s.submitGet(alice)
				small.awaitSuccess()
				requireBelow(s, "latency", small.Completed-small.Submitted, 500*time.Millisecond)
			}
			servedCount := s.countServedReads(reads)
			requireBelow(s, "min_served_count", 200, servedCount)
			requireBelow(s, "served_count", servedCount, len(reads))
		})
	}
}

func TestLargeReadsThatWaitForALockLeaveATurnToItsHolder(t *testing.T) {
	const lockedKey = alice + "/locked"
	s := startScriptForReadBursts(t)
	s.commitBatch(makePut(lockedKey, burstValue))
	holder := s.beginTransaction(s.observer, alice).submitWrites(makePut(lockedKey, burstValue))
	s.awaitLockCount(alice, 1)
	reads := s.submitReadBurst(100)
	var waiters []*transaction
	for range 32 {
		waiters = append(waiters, s.beginTransaction(s.observer, alice))
		waiters[len(waiters)-1].submitGet(lockedKey)
	}
	holder.submitGet(burstKey).awaitSuccess()
	holder.submitCommit().requireCommit()
	for _, waiter := range waiters {
		waiter.submitCommit().requireCommit()
	}
	requireEqual(s, "served_count", s.countServedReads(reads), len(reads))
	requireBelow(s, "read_count", uint64(len(reads)), s.countEvents("large_read_queued"))
}

func TestSmallReadPassesABurstOfLargeScans(t *testing.T) {
	s := startScriptForReadBursts(t)
	for range 2000 {
		s.submitScan(&parakvv1.ScanRequest{Span: makePrefixSpan(alice)})
	}
	s.runFor(quietPeriod)
	small := s.submitGet(alice)
	small.awaitSuccess()
	requireBelow(s, "latency", small.Completed-small.Submitted, time.Second)
	s.cluster.Network.BytesPerSecond = 0
}

func TestSmallReadPassesTheRefusalsOfABurstOfLargeGets(t *testing.T) {
	s := startScriptForReadBursts(t)
	s.submitReadBurst(8000)
	small := s.submitGet(alice)
	small.awaitSuccess()
	// Behind as many small gets, it takes about 300 ms.
	requireBelow(s, "latency", small.Completed-small.Submitted, 500*time.Millisecond)
	s.cluster.Network.BytesPerSecond = 0
}
