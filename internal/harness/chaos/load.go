package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

const (
	// requestTimeout bounds one request with its retries.
	requestTimeout = 5 * time.Second
	// warmupTime is the load before the first fault and after the last.
	warmupTime = time.Second
)

var errNotSent = errors.New("the request was not sent, because earlier ones filled the generator or it lacks CPU time")

// load is an open-loop stream of recorded requests, on keys of its own.
type load struct {
	*recorder
	stallLog
	ledger  ledger
	clients clientSet
	rate    float64
	seed    uint64
	// listSpanCount is Config.ListSpanCount.
	listSpanCount int
	// lastSequence numbers the requests.
	lastSequence atomic.Int64
	// hasServiceViolation keeps overlapping checks from counting a failure twice.
	hasServiceViolation bool
}

// newLoad opens the accounts of a load. It does not start the load.
func (r *run) newLoad(ctx context.Context, keys keySpace, clients clientSet, rate float64) (*load, error) {
	l := &load{recorder: r.recorder, ledger: ledger{keySpace: keys, accountCount: loadAccountCount, returnsBalances: r.config.Scenario == ScenarioRandom}, clients: clients, rate: rate, seed: r.random.Uint64()}
	l.listSpanCount = r.config.ListSpanCount
	r.loads = append(r.loads, l)
	return l, r.openAccounts(ctx, l.ledger)
}

// newMainLoad returns a load on all ranges at the configured rate.
func (r *run) newMainLoad(ctx context.Context, clients clientSet) (*load, error) {
	return r.newLoad(ctx, keySpace{namespace: "main", partitions: r.partitions}, clients, r.config.Rate)
}

// runUnderMainLoad runs body while the main load uses all nodes.
func (r *run) runUnderMainLoad(ctx context.Context, body func(*load) error) error {
	l, err := r.newMainLoad(ctx, r.clients)
	if err != nil {
		return err
	}
	return runUnderLoad(ctx, func() error { return body(l) }, l)
}

// runUnderLoad starts the loads before body, and stops them after it. It returns
// when every request has ended.
func runUnderLoad(ctx context.Context, body func() error, loads ...*load) error {
	var isOver atomic.Bool
	var group errgroup.Group
	for _, l := range loads {
		group.Go(func() error { return l.generateRequests(ctx, &isOver) })
	}
	warmUp := func() error { return timers.SleepFor(ctx, warmupTime) }
	err := runSteps(warmUp, body, warmUp)
	isOver.Store(true)
	return errors.Join(err, group.Wait())
}

func (l *load) generateRequests(ctx context.Context, isOver *atomic.Bool) error {
	firstSequence := int(l.lastSequence.Load()) + 1
	// prepareRequest is called once per arrival.
	prepareRequest := func(arrival workload.Arrival) (*request, requestKind) {
		l.lastSequence.Add(1)
		sequence := firstSequence + arrival.Index
		random := rand.New(rand.NewPCG(l.seed, uint64(sequence)))
		return &request{load: l, db: l.clients.getClient(sequence), sequence: sequence, random: random}, sampleElement(random, requestMix)
	}
	return workload.OpenLoop{
		Rate: l.rate, Seed: l.seed + uint64(firstSequence-1), Origin: l.origin, Timeout: requestTimeout, ZoneCount: len(l.clients),
		IsOver: func(time.Duration) bool { return isOver.Load() },
		Send: func(arrival workload.Arrival) error {
			r, kind := prepareRequest(arrival)
			return l.measureRequest(ctx, arrival.IntendedStart, kind.class, func(ctx context.Context) error { return kind.send(r, ctx) })
		},
		Shed: func(arrival workload.Arrival) {
			_, kind := prepareRequest(arrival)
			l.addStall(stall{interval: interval{arrival.IntendedStart, l.readClock()}, class: kind.class, failure: errNotSent})
		},
	}.Run(ctx)
}

// measureRequest runs send with the request timeout, logs its stall and returns its failure.
func (l *load) measureRequest(ctx context.Context, intendedStart time.Duration, class requestClass, send func(context.Context) error) error {
	ctx, cancel := context.WithDeadline(ctx, l.origin.Add(intendedStart+requestTimeout))
	defer cancel()
	err := send(ctx)
	if errors.Is(err, client.ErrConditionFailed) {
		err = nil
	}
	l.addStall(stall{interval: interval{intendedStart, l.readClock()}, class: class, failure: err})
	return err
}

// requireService adds a violation if a request of the period was not served, unless it ran in an excused period.
func (l *load) requireService(period interval, excused ...interval) stallSummary {
	summary := l.summarizeStalls(period.start, period.end, excused...)
	if summary.failedCount > 0 && !l.hasServiceViolation {
		l.hasServiceViolation = true
		l.addViolations(summary.failedCount, fmt.Sprintf("failed_count=%d requests to ranges with a live majority got no response within timeout=%s, from %v to %v; the first ran from %v to %v: %v",
			summary.failedCount, requestTimeout, period.start, period.end, summary.firstFailed.start, summary.firstFailed.end, summary.firstFailed.failure))
	}
	return summary
}
