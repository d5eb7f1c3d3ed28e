package simulation

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const (
	failoverNodeCount, failoverRangeCount = 15, 120
	failoverAccountCount                  = 1000
	transferGap                           = time.Millisecond
	timelineInterval                      = 100 * time.Millisecond
	// clientSilenceTimeout is the Go client's default.
	clientSilenceTimeout = 400 * time.Millisecond
)

// transferLoad is an open loop of transfers between skewed accounts, some of which are nearly empty.
// Work takes no virtual time, so the latencies show only the waits of the protocol.
type transferLoad struct {
	*Cluster
	t            *testing.T
	random       *rand.Rand
	popularity   *rand.Zipf
	coordinators []*Host
	// clientDelay is how long the clients need to notice that a coordinator is down.
	clientDelay time.Duration
	transfers   []*timedTransfer
}

type timedTransfer struct {
	operations            []*parakvv1.Operation
	startedAt, finishedAt time.Duration
}

func makeSpreadKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64(nil, (number+1)*0x9e3779b97f4a7c15)
}

func startTransferLoad(t *testing.T) *transferLoad {
	config := Config{Seed: 1, NodeCount: failoverNodeCount, SegmentBytes: 1 << 20, OmitsSchedulingStalls: true}
	for index := range uint16(failoverRangeCount - 1) {
		config.SplitKeys = append(config.SplitKeys, string(binary.BigEndian.AppendUint16(nil, (index+1)*(1<<16/failoverRangeCount))))
	}
	c, err := NewCluster(config)
	testcheck.RequireNoError(t, err)
	t.Cleanup(c.Close)
	testcheck.RequireNoError(t, c.WaitUntilConverged(startupTimeout))
	l := &transferLoad{Cluster: c, t: t, random: rand.New(rand.NewPCG(1, 1))}
	l.popularity = rand.NewZipf(l.random, 1.01, 1, failoverAccountCount-1)
	for _, node := range c.Hosts[0].GetNode().DescribeCluster().Nodes {
		if node.CoordinatorRank <= 2 {
			l.coordinators = append(l.coordinators, c.Hosts[node.NodeId-1])
		}
	}
	opening := &timedTransfer{}
	for account := range uint64(failoverAccountCount) {
		balance := int64(1_000_000_000)
		if account%100 == 99 {
			balance = 100
		}
		opening.operations = append(opening.operations, makeAddOperation(account, balance))
	}
	l.submitTransfer(opening)
	l.runLoad(5 * timelineInterval)
	return l
}

func makeAddOperation(account uint64, delta int64) *parakvv1.Operation {
	return &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_ADD, Key: makeSpreadKey(account), Delta: delta, CreateIfAbsent: true}
}

func (l *transferLoad) pickCoordinator() *Host {
	for {
		if host := l.coordinators[l.random.IntN(len(l.coordinators))]; host.process != nil {
			return host
		}
	}
}

// submitTransfer repeats the transfer until it commits or a condition fails, as the Go client does.
func (l *transferLoad) submitTransfer(transfer *timedTransfer) {
	host := l.pickCoordinator()
	id, _ := host.process.node.CreateTransactionID(&parakvv1.CreateTransactionIdRequest{RecordKey: transfer.operations[0].Key})
	call := host.Submit(&parakvv1.Request{Body: &parakvv1.Request_CommitBatch{CommitBatch: &parakvv1.CommitBatchRequest{Operations: transfer.operations, TransactionId: id}}})
	finishOrRepeat := func(isFinished bool) {
		if isFinished {
			transfer.finishedAt = l.now
		} else {
			l.submitTransfer(transfer)
		}
	}
	call.onCompletion = func() {
		if !call.Disconnected {
			failure := call.Response.GetError()
			finishOrRepeat(failure == nil || failure.Reason == parakvv1.ErrorReason_ERROR_REASON_CONDITION_FAILED)
			return
		}
		l.Schedule(l.clientDelay, func() {
			query := l.pickCoordinator().Submit(&parakvv1.Request{Body: &parakvv1.Request_GetOutcome{GetOutcome: &parakvv1.GetOutcomeRequest{TransactionId: id}}})
			query.onCompletion = func() {
				outcome := query.Response.GetGetOutcome()
				if outcome == nil {
					l.t.Fatalf("response=%v, expected an outcome", query.Response)
				}
				finishOrRepeat(outcome.Outcome == parakvv1.Outcome_OUTCOME_COMMITTED)
			}
		})
	}
}

func (l *transferLoad) startTransfer() {
	source, amount := l.popularity.Uint64(), 1+l.random.Int64N(10_000)
	target := (source + 1 + l.popularity.Uint64()%(failoverAccountCount-1)) % failoverAccountCount
	transfer := &timedTransfer{startedAt: l.now}
	for range 2 + l.random.IntN(9) {
		transfer.operations = append(transfer.operations, &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_PUT_IF_ABSENT, Key: makeSpreadKey(l.random.Uint64())})
	}
	transfer.operations = append(transfer.operations, makeAddOperation(source, -amount), makeAddOperation(target, amount))
	l.transfers = append(l.transfers, transfer)
	l.submitTransfer(transfer)
}

func (l *transferLoad) runLoad(duration time.Duration) {
	for range duration / transferGap {
		l.startTransfer()
		testcheck.RequireNoError(l.t, l.RunFor(transferGap))
	}
}

// getLatency returns a percentile of the transfers that started in [start, end).
func (l *transferLoad) getLatency(start, end time.Duration, percentile int) time.Duration {
	var latencies []time.Duration
	for _, transfer := range l.transfers {
		if transfer.startedAt >= start && transfer.startedAt < end {
			latencies = append(latencies, transfer.finishedAt-transfer.startedAt)
		}
	}
	slices.Sort(latencies)
	return latencies[(len(latencies)-1)*percentile/100]
}

// finishLoad waits for all transfers, and logs their latencies by the time from faultAt to their start.
func (l *transferLoad) finishLoad(faultAt time.Duration) {
	end := l.now
	for _, transfer := range l.transfers {
		testcheck.RequireNoError(l.t, l.RunUntil(parakvv1.DefaultRequestTimeout, func() bool { return transfer.finishedAt != 0 }))
	}
	for _, percentile := range []int{50, 99, 100} {
		var row strings.Builder
		for start := faultAt - 2*timelineInterval; start < end; start += timelineInterval {
			fmt.Fprintf(&row, " %5.1f", l.getLatency(start, start+timelineInterval, percentile).Seconds()*1000)
		}
		l.t.Logf("p%-3d in ms, per %v from %v:%s", percentile, timelineInterval, -2*timelineInterval, &row)
	}
}

func (l *transferLoad) getLeaseholderHost() *Host {
	host, err := l.FindLeaseholder(l.Directory.FindGroup(makeSpreadKey(0)), startupTimeout)
	testcheck.RequireNoError(l.t, err)
	return host
}

func (l *transferLoad) crashZone(mode CrashMode) {
	zone := l.getLeaseholderHost().Zone
	for _, host := range l.Hosts {
		if host.Zone == zone {
			host.Crash(mode)
		}
	}
}

func dropSilenceReports(frame *Frame) FrameAction {
	_, envelopes := frame.Decode()
	if slices.ContainsFunc(envelopes, func(envelope wire.Envelope) bool { return envelope.Body.GetKind() == wire.KindSilenceReport }) {
		return FrameDrop
	}
	return FrameDeliver
}

func TestTransferLatencyAfterAFault(t *testing.T) {
	const ms = time.Millisecond
	// A failover takes at most the rest of a promise of 400 ms, and an election.
	const failoverTime, settlingTime, loadTime = 460 * ms, 1000 * ms, 1500 * ms
	// A refused dial ends that promise after 25 ms, and reported silence after 100 to 150 ms.
	const killedFailoverTime, silentFailoverTime = 70 * ms, 180 * ms
	for name, fault := range map[string]struct {
		inject func(*transferLoad)
		// maxP90Increase applies from settlingTime. Longer latencies are waits for locks.
		maxLatency, maxP90Increase time.Duration
	}{
		"leaseholder killed":      {func(l *transferLoad) { l.getLeaseholderHost().Crash(CrashProcess) }, killedFailoverTime, 3 * ms / 2},
		"leaseholder powered off": {func(l *transferLoad) { l.getLeaseholderHost().Crash(CrashPowerLoss) }, silentFailoverTime, 3 * ms / 2},
		"leaseholder powered off, without silence reports": {func(l *transferLoad) {
			l.Network.Interceptor = dropSilenceReports
			l.getLeaseholderHost().Crash(CrashPowerLoss)
		}, failoverTime, 3 * ms / 2},
		"coordinator powered off": {func(l *transferLoad) { l.coordinators[0].Crash(CrashPowerLoss) }, silentFailoverTime, 3 * ms / 2},
		"zone killed":             {func(l *transferLoad) { l.crashZone(CrashProcess) }, killedFailoverTime, ms},
		"coordinator killed":      {func(l *transferLoad) { l.coordinators[0].Crash(CrashProcess) }, killedFailoverTime, 3 * ms / 2},
		"leaseholder shut down":   {func(l *transferLoad) { l.getLeaseholderHost().ShutDown(time.Second) }, 20 * ms, 3 * ms / 2},
		"zone powered off":        {func(l *transferLoad) { l.crashZone(CrashPowerLoss) }, silentFailoverTime, ms},
		"zone powered off, with clients that wait for their own timeout": {func(l *transferLoad) {
			l.clientDelay = clientSilenceTimeout
			l.crashZone(CrashPowerLoss)
		}, failoverTime, ms},
		"leaseholder runs 5 of 205 ms": {func(l *transferLoad) {
			host := l.getLeaseholderHost()
			for offset := time.Duration(0); offset < loadTime; offset += 205 * ms {
				l.Schedule(offset, host.Pause)
				l.Schedule(offset+200*ms, host.Resume)
			}
		}, failoverTime, 3 * ms / 2},
		"leaseholder syncs in 200 ms": {func(l *transferLoad) { l.getLeaseholderHost().SyncDelay = 200 * ms }, failoverTime, 3 * ms / 2},
		"leaseholder syncs in 10 ms":  {func(l *transferLoad) { l.getLeaseholderHost().SyncDelay = 10 * ms }, 50 * ms, 3 * ms / 2},
		"follower syncs in 10 ms":     {func(l *transferLoad) { l.coordinators[0].SyncDelay = 10 * ms }, 20 * ms, 3 * ms / 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := startTransferLoad(t)
			fault.inject(l)
			faultAt := l.now
			l.runLoad(loadTime)
			l.finishLoad(faultAt)
			if slowest := l.getLatency(faultAt-timelineInterval, l.now, 100); slowest > fault.maxLatency {
				t.Errorf("slowest_transfer=%v exceeds max_latency=%v", slowest, fault.maxLatency)
			}
			steady, settled := l.getLatency(0, faultAt-timelineInterval, 90), l.getLatency(faultAt+settlingTime, l.now, 90)
			if settled > steady+fault.maxP90Increase {
				t.Errorf("settled_p90=%v exceeds steady_p90=%v by more than %v", settled, steady, fault.maxP90Increase)
			}
		})
	}
}

func TestBacklogOfAKilledZoneIsPacedAndEndsSoon(t *testing.T) {
	const burstCount, maxLatency = 1500, 500 * time.Millisecond
	l := startTransferLoad(t)
	l.Network.OmitsRefusals, l.Network.Interceptor = true, dropSilenceReports // The backlog needs a whole promise to build up.
	l.crashZone(CrashProcess)
	l.coordinators = []*Host{l.pickCoordinator()}
	faultAt := l.now
	l.runLoad(timelineInterval / 5)
	for range burstCount {
		l.startTransfer()
	}
	l.runLoad(5*timelineInterval - timelineInterval/5)
	l.finishLoad(faultAt)
	pacedCount, slowest := l.metrics.GetCount(metrics.BacklogPaced), l.getLatency(faultAt, l.now, 100)
	if pacedCount == 0 || slowest > maxLatency {
		t.Errorf("paced_count=%d and slowest_transfer=%v, expected above 0 and at most %v", pacedCount, slowest, maxLatency)
	}
}
