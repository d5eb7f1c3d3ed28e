package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	millisecond = time.Millisecond
	// requestCost gives the modeled server a capacity of almost 20,000 requests/s.
	requestCost, batchCost = 50 * time.Microsecond, 300 * time.Microsecond
	capacity               = 20_000
)

// model is a Controller per loop in front of one server that works in batches and reports its delay.
type model struct {
	timeout, roundTrip time.Duration
	hidesRoundTrip     bool
	// foreignDelay is reported from the second second on, whatever the window.
	foreignDelay time.Duration
	// getRate is the first loop's, and otherRates has an item for each further loop.
	getRate    func(now time.Duration) int
	otherRates []func(now time.Duration) int
	// isStalled stops the server. isStuck holds one request in four, as a dead leaseholder does.
	isStalled, isStuck func(now time.Duration) bool
	// isSlow multiplies the server's costs by 2.5.
	isSlow func(now time.Duration) bool
}

type modelResult struct {
	// These have an item per second, by the time of arrival.
	commitCounts, rejectionCounts []int
	maxLatencies                  []time.Duration
	maxHealthyLatency             time.Duration
	// lastCommitCounts has an item per loop, for the last second.
	lastCommitCounts []int
}

type modelLoop struct {
	*Controller[modelRequest]
	getRate      func(now time.Duration) int
	arrivalCount int
	dueCount     float64
}

type modelRequest struct {
	loopIndex     int
	arrivedAt     time.Duration
	isAffected    bool
	reportedDelay time.Duration
}

func isBetween(start, end time.Duration) func(time.Duration) bool {
	return func(now time.Duration) bool { return now >= start && now < end }
}

func (m model) run(secondCount int) modelResult {
	const step = 100 * time.Microsecond
	result := modelResult{commitCounts: make([]int, secondCount), rejectionCounts: make([]int, secondCount), maxLatencies: make([]time.Duration, secondCount)}
	var loops []*modelLoop
	for _, getRate := range slices.Insert(slices.Clone(m.otherRates), 0, m.getRate) {
		loops, result.lastCommitCounts = append(loops, &modelLoop{Controller: NewController[modelRequest](16_384), getRate: getRate}), append(result.lastCommitCounts, 0)
	}
	reject := func(request modelRequest) { result.rejectionCounts[request.arrivedAt/time.Second]++ }
	var meter DelayMeter
	var inbox, stuck []modelRequest
	responses := map[time.Duration][]modelRequest{}
	var busyUntil time.Duration
	for now := step; now < time.Duration(secondCount+5)*time.Second; now += step {
		for _, response := range responses[now] {
			second, latency := response.arrivedAt/time.Second, now-response.arrivedAt
			result.commitCounts[second]++
			if result.maxLatencies[second] = max(result.maxLatencies[second], latency); !response.isAffected {
				result.maxHealthyLatency = max(result.maxHealthyLatency, latency)
			}
			if int(second) == secondCount-1 {
				result.lastCommitCounts[response.loopIndex]++
			}
			// The server stands for two equally loaded nodes.
			controller := loops[response.loopIndex]
			controller.ObserveDelay(1, response.reportedDelay)
			controller.ObserveDelay(2, response.reportedDelay)
			controller.Finish(false)
		}
		delete(responses, now)
		start := func(request modelRequest) {
			if request.isAffected && m.isStuck != nil && m.isStuck(now) {
				stuck = append(stuck, request)
			} else {
				inbox = append(inbox, request)
			}
		}
		for loopIndex, loop := range loops {
			if now < time.Duration(secondCount)*time.Second {
				loop.dueCount += float64(loop.getRate(now)) * step.Seconds()
			}
			for ; float64(loop.arrivalCount) < loop.dueCount; loop.arrivalCount++ {
				if request := (modelRequest{loopIndex: loopIndex, arrivedAt: now, isAffected: loop.arrivalCount%4 == 0}); loop.TryStart(now) {
					start(request)
				} else if !loop.Enqueue(now, request, now+m.timeout) {
					reject(request)
				}
			}
			// The loops tick at different instants.
			if (now+time.Duration(loopIndex)*millisecond)%(10*millisecond) == 0 {
				roundTime := m.roundTrip
				if m.hidesRoundTrip {
					roundTime = 0
				}
				loop.Tick(now, roundTime, reject)
			}
			for loop.CanStartNext() {
				start(loop.StartNext())
			}
		}
		if len(stuck) > 0 && !m.isStuck(now) {
			inbox, stuck = append(inbox, stuck...), nil
		}
		if len(inbox) > 0 && now >= busyUntil && (m.isStalled == nil || !m.isStalled(now)) {
			duration := batchCost + time.Duration(len(inbox))*requestCost
			if m.isSlow != nil && m.isSlow(now) {
				duration = duration * 5 / 2
			}
			busyUntil = now + duration
			meter.ObserveBatch(busyUntil, duration)
			for index, request := range inbox {
				// Paths differ, so a response takes from half of roundTrip to all of it.
				respondAt := (busyUntil + m.roundTrip - m.roundTrip/2*time.Duration(index%8)/8).Truncate(step)
				if request.reportedDelay = meter.GetDelay(); now > time.Second {
					request.reportedDelay += m.foreignDelay
				}
				responses[respondAt] = append(responses[respondAt], request)
			}
			inbox = inbox[:0]
		}
	}
	return result
}

func makeConstantRate(rate int) func(time.Duration) int {
	return func(time.Duration) int { return rate }
}

func TestOverloadKeepsThroughputAndEndsWithTheLoad(t *testing.T) {
	for _, timeout := range []time.Duration{time.Second, 5 * time.Second} {
		for _, roundTrip := range []time.Duration{3 * millisecond, 30 * millisecond} {
			for _, factor := range []int{2, 3, 10} {
				result := model{timeout: timeout, roundTrip: roundTrip, getRate: func(now time.Duration) int {
					if isBetween(2*time.Second, 10*time.Second)(now) {
						return factor * capacity
					}
					return capacity / 2
				}}.run(12)
				// With one server and a long round trip, requests travel in convoys, between which it idles.
				minPercent := map[time.Duration]int{3 * millisecond: 90, 30 * millisecond: 85}[roundTrip]
				if slices.Min(result.commitCounts[7:10]) < capacity*minPercent/100 || slices.Max(result.maxLatencies[7:10]) > 200*millisecond ||
					result.rejectionCounts[11] > 0 || result.maxLatencies[11] > roundTrip+5*millisecond {
					t.Errorf("timeout=%v round_trip=%v factor=%d: result=%+v", timeout, roundTrip, factor, result)
				}
			}
		}
	}
}

func TestMildOverloadIsDetectedByAnExpiredRequest(t *testing.T) {
	result := model{timeout: time.Second, roundTrip: 3 * millisecond, getRate: makeConstantRate(capacity * 12 / 10)}.run(8)
	if result.commitCounts[7] < capacity*9/10 || result.maxLatencies[7] > 200*millisecond {
		t.Errorf("result=%+v", result)
	}
}

func TestBacklogOfAStallDrainsWithoutARejection(t *testing.T) {
	for _, loadPercent := range []int{5, 50, 75} {
		for _, stallTime := range []time.Duration{60 * millisecond, 300 * millisecond, time.Second, 2 * time.Second} {
			result := model{
				timeout: 5 * time.Second, roundTrip: 3 * millisecond, getRate: makeConstantRate(capacity * loadPercent / 100),
				isStalled: isBetween(2*time.Second, 2*time.Second+stallTime),
			}.run(12)
			if slices.Max(result.rejectionCounts) > 0 || slices.Max(result.maxLatencies) > stallTime*5/4+100*millisecond {
				t.Errorf("load_percent=%d stall_time=%v: result=%+v", loadPercent, stallTime, result)
			}
		}
	}
}

func TestStallWithinAShortTimeoutCausesNoRejection(t *testing.T) {
	for _, loadPercent := range []int{5, 50, 75} {
		for _, stallTime := range []time.Duration{60 * millisecond, 200 * millisecond, 600 * millisecond} {
			result := model{
				timeout: time.Second, roundTrip: 3 * millisecond, getRate: makeConstantRate(capacity * loadPercent / 100),
				isStalled: isBetween(2*time.Second, 2*time.Second+stallTime),
			}.run(8)
			if slices.Max(result.rejectionCounts) > 0 {
				t.Errorf("load_percent=%d stall_time=%v: result=%+v", loadPercent, stallTime, result)
			}
		}
	}
}

// A node's first seconds of load are slow, because it then takes its page faults.
func TestSlowdownAtTheStartOfALoadCausesNoRejection(t *testing.T) {
	result := model{
		timeout: 5 * time.Second, roundTrip: 3 * millisecond, getRate: makeConstantRate(capacity * 8 / 10), isSlow: isBetween(time.Second, 3200*millisecond),
	}.run(14)
	if slices.Max(result.rejectionCounts) > 0 {
		t.Errorf("result=%+v", result)
	}
}

func TestStuckRequestsDoNotBlockTheOthers(t *testing.T) {
	result := model{
		timeout: 5 * time.Second, roundTrip: 3 * millisecond, getRate: makeConstantRate(capacity / 2), isStuck: isBetween(time.Second, 4*time.Second),
	}.run(3)
	if slices.Max(result.rejectionCounts) > 0 || result.maxHealthyLatency > 20*millisecond {
		t.Errorf("result=%+v", result)
	}
}

func TestWindowOpensForDistantZones(t *testing.T) {
	const roundTrip = 300 * millisecond
	result := model{timeout: 5 * time.Second, roundTrip: roundTrip, getRate: makeConstantRate(capacity / 2)}.run(8)
	if slices.Max(result.rejectionCounts) > 0 || result.maxLatencies[7] > roundTrip+20*millisecond {
		t.Errorf("result=%+v", result)
	}
}

func TestShortTimeoutExpiresBehindLongOnes(t *testing.T) {
	controller := NewController[string](1)
	controller.ForceStart()
	controller.Enqueue(0, "long", time.Minute)
	controller.Enqueue(0, "short", 100*millisecond)
	var rejected []string
	for _, now := range []time.Duration{49 * millisecond, 50 * millisecond} {
		controller.Tick(now, 0, func(request string) { rejected = append(rejected, request+"@"+now.String()) })
	}
	if controller.Finish(false); !slices.Equal(rejected, []string{"short@50ms"}) || controller.StartNext() != "long" {
		t.Errorf("rejected=%v, expected short@50ms", rejected)
	}
}

func TestOneLaggingPeerShrinksTheWindowOnlyFarAboveTheTarget(t *testing.T) {
	for name, test := range map[string]struct {
		delays    []time.Duration
		isReduced bool
	}{
		"one peer":            {[]time.Duration{millisecond, 3 * TargetDelay, millisecond}, false},
		"one peer far behind": {[]time.Duration{millisecond, (outlierFactor + 1) * TargetDelay, millisecond}, true},
		"two peers":           {[]time.Duration{2 * TargetDelay, 3 * TargetDelay, millisecond}, true},
	} {
		controller := NewController[int](16_384)
		for index, delay := range slices.Repeat(test.delays, 2) {
			controller.ObserveDelay(kv.NodeID(index%len(test.delays)+1), delay)
		}
		if controller.Tick(reportInterval, 0, nil); (controller.GetState().Window < idleWindow) != test.isReduced {
			t.Errorf("%s: state=%+v, expected is_reduced=%t", name, controller.GetState(), test.isReduced)
		}
	}
}

func TestDelayThatTheWindowDoesNotCauseCostsNoThroughput(t *testing.T) {
	const roundTrip = 25 * millisecond
	result := model{timeout: 5 * time.Second, roundTrip: roundTrip, foreignDelay: 5 * TargetDelay, getRate: makeConstantRate(capacity / 2)}.run(10)
	if slices.Max(result.rejectionCounts) > 0 || slices.Max(result.maxLatencies) > roundTrip+5*millisecond {
		t.Errorf("result=%+v", result)
	}
}

func TestBurstThatDrainsInTimeCausesNoRejection(t *testing.T) {
	result := model{timeout: 5 * time.Second, roundTrip: 3 * millisecond, getRate: func(now time.Duration) int {
		if isBetween(time.Second, 1900*millisecond)(now) {
			return 2 * capacity
		}
		return capacity / 2
	}}.run(5)
	if slices.Max(result.rejectionCounts) > 0 {
		t.Errorf("result=%+v", result)
	}
}

func TestOverloadWithShortTimeoutsKeepsThroughput(t *testing.T) {
	result := model{timeout: 300 * millisecond, roundTrip: 3 * millisecond, getRate: makeConstantRate(3 * capacity)}.run(5)
	if result.commitCounts[4] < capacity*85/100 || result.maxLatencies[4] > 100*millisecond {
		t.Errorf("result=%+v", result)
	}
}

func TestOverloadStartsNoRequestWithLittleTimeLeft(t *testing.T) {
	controller := NewController[int](16_384)
	controller.overload.extendOverload(0)
	isAdmitted := func(timeout time.Duration) bool { return controller.TryStart(0) || controller.Enqueue(0, 0, timeout) }
	controller.overload.lastRate = capacity
	if !isAdmitted(800*millisecond) || isAdmitted(300*millisecond) {
		t.Errorf("state=%+v, expected only the request with 800ms", controller.GetState())
	}
}

func TestOverloadedLoopKeepsItsShareAtADelayThatOthersCause(t *testing.T) {
	// The round trip exceeds the allowance of the least window, and the controller is told of none.
	result := model{timeout: time.Second, roundTrip: 80 * millisecond, hidesRoundTrip: true, foreignDelay: 2 * TargetDelay, getRate: makeConstantRate(2 * capacity)}.run(20)
	if result.commitCounts[19] < capacity*4/10 {
		t.Errorf("result=%+v", result)
	}
}

func TestWindowClosesWhenItsRequestsTimeOut(t *testing.T) {
	const maxWindow, roundTime = 16384, 2 * time.Second
	controller := NewController[string](maxWindow)
	now := time.Duration(0)
	runRounds := func(isTimedOut bool) int {
		for range 100 {
			now += maxBacklogTime
			for controller.TryStart(now) {
			}
			for range controller.GetState().ActiveCount {
				controller.Finish(isTimedOut)
			}
			controller.Tick(now, roundTime, func(string) {})
		}
		return controller.GetState().Window
	}
	if served, timedOut := runRounds(false), runRounds(true); served != maxWindow || timedOut != idleWindow {
		t.Errorf("window=%d with responses and %d with timeouts, expected %d and %d", served, timedOut, maxWindow, idleWindow)
	}
}

func makeRateStep(before, after int, stepAt time.Duration) func(time.Duration) int {
	return func(now time.Duration) int {
		if now < stepAt {
			return before
		}
		return after
	}
}

func TestOverloadedLoopsConvergeToEqualShares(t *testing.T) {
	for _, roundTrip := range []time.Duration{3 * millisecond, 30 * millisecond, 80 * millisecond} {
		for _, foreignDelay := range []time.Duration{0, 2 * TargetDelay} {
			// The first loop has the whole capacity when the others start.
			result := model{
				timeout: time.Second, roundTrip: roundTrip, hidesRoundTrip: true, foreignDelay: foreignDelay, getRate: makeConstantRate(2 * capacity),
				otherRates: slices.Repeat([]func(time.Duration) int{makeRateStep(0, capacity/2, 4*time.Second)}, 5),
			}.run(14)
			if counts := result.lastCommitCounts; slices.Min(counts) < capacity/len(counts)*8/10 {
				t.Errorf("round_trip=%v foreign_delay=%v: commit_counts=%v, expected 80%% of an equal share each", roundTrip, foreignDelay, counts)
			}
		}
	}
}

func TestLoopLeavesOverloadOnceTheClusterHasCapacity(t *testing.T) {
	const loopCount, steadyRate = 6, capacity / 6 * 93 / 100
	for _, roundTrip := range []time.Duration{3 * millisecond, 30 * millisecond, 80 * millisecond} {
		for _, foreignDelay := range []time.Duration{0, 2 * TargetDelay} {
			result := model{
				timeout: time.Second, roundTrip: roundTrip, hidesRoundTrip: true, foreignDelay: foreignDelay, getRate: makeRateStep(capacity, steadyRate, 4*time.Second),
				otherRates: append(slices.Repeat([]func(time.Duration) int{makeConstantRate(steadyRate)}, loopCount-2), makeRateStep(capacity, steadyRate, 4*time.Second)),
			}.run(10)
			if slices.Max(result.rejectionCounts[5:]) > 0 {
				t.Errorf("round_trip=%v foreign_delay=%v: result=%+v", roundTrip, foreignDelay, result)
			}
		}
	}
}

func TestTimeoutsAtAStandingDelayLowerTheLeastWindowForAWhile(t *testing.T) {
	const requestsPerInterval = 300
	controller := NewController[int](16_384)
	now := time.Duration(0)
	runIntervals := func(timedOutCount int) int {
		for range 2 * timeoutMemory / reportInterval {
			now += reportInterval
			for range requestsPerInterval + timedOutCount {
				controller.ForceStart()
			}
			for index := range requestsPerInterval + timedOutCount {
				controller.Finish(index < timedOutCount)
			}
			controller.ObserveDelay(1, 2*TargetDelay)
			controller.ObserveDelay(2, 2*TargetDelay)
			controller.Tick(now, 0, nil)
		}
		return controller.GetState().Window
	}
	if before, during, after := runIntervals(0), runIntervals(6), runIntervals(0); during > before/2 || after < before {
		t.Errorf("window=%d before, %d during and %d after timeouts, expected at most half during them", before, during, after)
	}
}
