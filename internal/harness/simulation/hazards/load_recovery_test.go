package hazards

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

// loadKind is one kind of request in a load at a fixed rate.
type loadKind struct {
	name          string
	ratePerSecond int
	// listSteps gets a number that ascends with the start of the request.
	listSteps func(random *rand.Rand, serial int) []loadStep
}

// loadRequest is retried as by a client, until its timeout.
type loadRequest struct {
	kind               *loadKind
	steps              []loadStep
	startedAt, endedAt time.Duration
	attempt            *transaction
	pending            call
	stepIndex          int
	priority           uint64
	retryAt            time.Duration
	hasFailed          bool
}

// openLoad starts its requests regardless of their latency, through the nodes without a replica.
type openLoad struct {
	*script
	kinds             []loadKind
	random            *rand.Rand
	rateFactor        int
	requests, running []*loadRequest
	// credits has the thousandths of a request that each kind may start.
	credits []int
}

func (s *script) newOpenLoad(kinds ...loadKind) *openLoad {
	return &openLoad{script: s, kinds: kinds, random: rand.New(rand.NewPCG(*seed, 0)), rateFactor: 1, credits: make([]int, len(kinds))}
}

// generateFor returns the requests that it has started.
func (l *openLoad) generateFor(duration time.Duration) []*loadRequest {
	firstIndex := len(l.requests)
	for range duration / time.Millisecond {
		for index := range l.kinds {
			kind := &l.kinds[index]
			for l.credits[index] += l.rateFactor * kind.ratePerSecond; l.credits[index] >= 1000; l.credits[index] -= 1000 {
				request := &loadRequest{kind: kind, steps: kind.listSteps(l.random, len(l.requests)), startedAt: l.cluster.Now()}
				l.requests, l.running = append(l.requests, request), append(l.running, request)
			}
		}
		l.running = slices.DeleteFunc(l.running, l.advanceRequest)
		l.runFor(time.Millisecond)
	}
	return l.requests[firstIndex:]
}

func (l *openLoad) finishRequests() {
	for l.rateFactor = 0; len(l.running) > 0; {
		l.generateFor(time.Millisecond)
	}
}

func (l *openLoad) advanceRequest(r *loadRequest) (hasEnded bool) {
	const overloadBackoff = 50 * time.Millisecond
	now := l.cluster.Now()
	remainingTime := r.startedAt + parakvv1.DefaultRequestTimeout - now
	switch {
	case r.attempt == nil && remainingTime <= 0:
		r.hasFailed = true
	case r.attempt == nil:
		if now >= r.retryAt {
			l.startAttempt(r, remainingTime)
		}
		return false
	case !r.pending.IsDone():
		return false
	case r.pending.Disconnected || r.pending.Response.GetError() != nil:
		failure := r.pending.Response.GetError()
		r.attempt, r.priority = nil, cmp.Or(failure.GetPriority(), r.priority)
		if failure.GetReason() != reasonConflict {
			r.retryAt = now + overloadBackoff
		}
		return false
	case r.stepIndex+1 < len(r.steps):
		r.stepIndex++
		r.pending = r.steps[r.stepIndex](r.attempt)
		return false
	}
	r.endedAt = now
	return true
}

func (l *openLoad) startAttempt(r *loadRequest, timeout time.Duration) {
	host := l.cluster.Hosts[6+l.random.IntN(3)]
	if host.GetNode() == nil || !host.GetNode().IsReady() {
		return
	}
	r.attempt, r.stepIndex = l.createTransaction(host, drawKey(l.random, "record", 1000), timeout), 0
	r.attempt.begin.Options = &parakvv1.TransactionOptions{Priority: r.priority}
	r.pending = r.steps[0](r.attempt)
}

// measureRequests returns the median latency and the failures of the requests of one kind.
func measureRequests(requests []*loadRequest, name string) (median time.Duration, failureCount int) {
	var latencies []time.Duration
	for _, request := range requests {
		if request.kind.name != name {
			continue
		}
		latencies = append(latencies, request.endedAt-request.startedAt)
		if request.hasFailed {
			failureCount++
		}
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2], failureCount
}

// drawKey returns one of keyCount keys, which are spread over all groups.
func drawKey(random *rand.Rand, name string, keyCount int) string {
	number := random.IntN(keyCount)
	return fmt.Sprint([]string{alice, audit, batch, bob, carol}[number%5], "/", name, "/", number)
}

const contendedKeyCount = 1000

func drawAccounts(random *rand.Rand, count int) (keys []string, puts operations) {
	for range count {
		key := drawKey(random, "account", contendedKeyCount)
		keys, puts = append(keys, key), append(puts, makePut(key, "1000000"))
	}
	return keys, puts
}

func makePutLoad(ratePerSecond int) loadKind {
	return loadKind{"puts", ratePerSecond, func(random *rand.Rand, _ int) []loadStep {
		_, puts := drawAccounts(random, 10)
		return []loadStep{makeCommitStep(puts...)}
	}}
}

func makeLockingLoad(ratePerSecond int) loadKind {
	return loadKind{"locking transactions", ratePerSecond, func(random *rand.Rand, _ int) []loadStep {
		keys, puts := drawAccounts(random, 10)
		return []loadStep{makeGetStep(true, keys...), makeCommitStep(puts...)}
	}}
}

func makeOptimisticLoad(ratePerSecond int) loadKind {
	return loadKind{"optimistic transactions", ratePerSecond, func(random *rand.Rand, _ int) []loadStep {
		keys, puts := drawAccounts(random, 6)
		return []loadStep{makeGetStep(false, keys...), makeCommitStep(puts...)}
	}}
}

// makeTransferLoad appends an entry for one busy account.
func makeTransferLoad(ratePerSecond int) loadKind {
	return loadKind{"transfers", ratePerSecond, func(random *rand.Rand, serial int) []loadStep {
		keys, _ := drawAccounts(random, 2)
		return []loadStep{makeCommitStep(makeAdd(keys[0], -1), makeAdd(keys[1], 1), makePut(fmt.Sprintf("%s/entry/%08d", carol, serial), "1"))}
	}}
}

func makeLatestEntriesRequest() *parakvv1.ScanRequest {
	return &parakvv1.ScanRequest{Span: makePrefixSpan(carol + "/entry"), Reverse: true, Limit: 5, IsLimitFinal: true}
}

func makeScanLoad(ratePerSecond int) loadKind {
	return loadKind{"scans", ratePerSecond, func(*rand.Rand, int) []loadStep {
		return []loadStep{func(t *transaction) call {
			return t.script.submitRequest(t.host, &parakvv1.Request{Body: &parakvv1.Request_Scan{Scan: makeLatestEntriesRequest()}})
		}}
	}}
}

// startLoadScript has slow disks, so that a low rate, which is cheap to simulate, holds many locks.
func startLoadScript(t *testing.T) *script {
	s := startScriptWith(t, simulation.Config{PieceKeyCount: 16, SegmentBytes: 1 << 20, OmitsSchedulingStalls: true})
	var puts operations
	for number := range contendedKeyCount {
		puts = append(puts, makePut(fmt.Sprint([]string{alice, audit, batch, bob, carol}[number%5], "/account/", number), "1000000"))
	}
	s.commitBatch(puts...)
	for _, host := range s.cluster.Hosts {
		host.FixedSyncDelay = 10 * time.Millisecond
	}
	return s
}

var loadFaults = map[string]func(l *openLoad){
	"pause": func(l *openLoad) {
		for _, host := range l.cluster.Hosts {
			host.Pause()
		}
		l.generateFor(3 * time.Second)
		for _, host := range l.cluster.Hosts {
			host.Resume()
		}
	},
	"zone kill": func(l *openLoad) {
		zone := []*simulation.Host{l.cluster.Hosts[0], l.cluster.Hosts[3], l.cluster.Hosts[6]}
		crashHosts(zone...)
		l.generateFor(2 * time.Second)
		for _, host := range zone {
			host.Restart()
		}
	},
	"slow disks": func(l *openLoad) {
		for _, host := range l.cluster.Hosts {
			host.FixedSyncDelay *= 20
		}
		l.generateFor(2 * time.Second)
		for _, host := range l.cluster.Hosts {
			host.FixedSyncDelay /= 20
		}
	},
	"burst": func(l *openLoad) {
		l.rateFactor = 3
		l.generateFor(2 * time.Second)
		l.rateFactor = 1
	},
}

var hasAllLoadFaults = flag.Bool("all-load-faults", false, "apply every fault to every load of TestLoadRecoversAfterAFault")

// The contended loads have about 70% of their highest rate of commits. The simulation counts no CPU time, so scans have no such rate.
func TestLoadRecoversAfterAFault(t *testing.T) {
	for loadName, test := range map[string]struct {
		kinds      []loadKind
		faultNames []string
	}{
		"puts":                {[]loadKind{makePutLoad(160)}, []string{"pause", "burst"}},
		"optimistic":          {[]loadKind{makeOptimisticLoad(420)}, []string{"slow disks"}},
		"transfers and locks": {[]loadKind{makeTransferLoad(360), makeLockingLoad(90)}, []string{"pause", "slow disks"}},
		"transfers and scans": {[]loadKind{makeTransferLoad(200), makeScanLoad(100)}, []string{"zone kill"}},
	} {
		for faultName, applyFault := range loadFaults {
			if *hasAllLoadFaults || slices.Contains(test.faultNames, faultName) {
				t.Run(loadName+"/"+faultName, func(t *testing.T) { startLoadScript(t).newOpenLoad(test.kinds...).requireRecovery(applyFault) })
			}
		}
	}
}

// requireRecovery measures the load before applyFault, and again once its backlog has drained or maxRecoveryTime has passed.
func (l *openLoad) requireRecovery(applyFault func(*openLoad)) {
	const maxRecoveryTime, measuredTime = 15 * time.Second, 2 * time.Second
	before := l.generateFor(measuredTime)
	applyFault(l)
	faultEnd := l.cluster.Now()
	l.generateFor(time.Second)
	for l.cluster.Now()-faultEnd < maxRecoveryTime && len(l.running) > 0 && l.cluster.Now()-l.running[0].startedAt > quietPeriod {
		l.generateFor(100 * time.Millisecond)
	}
	l.Logf("recovery_time=%v", l.cluster.Now()-faultEnd)
	after := l.generateFor(measuredTime)
	l.finishRequests()
	for _, kind := range l.kinds {
		earlierMedian, _ := measureRequests(before, kind.name)
		if median, failureCount := measureRequests(after, kind.name); failureCount > 0 || median > 2*earlierMedian {
			l.Errorf("kind=%q has failure_count=%d and median=%v, expected no failure and at most twice earlier_median=%v", kind.name, failureCount, median, earlierMedian)
		}
	}
}
