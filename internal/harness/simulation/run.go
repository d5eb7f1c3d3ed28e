package simulation

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/history"
)

const (
	startupTimeout     = 5 * time.Second
	convergenceTimeout = 60 * time.Second
	// clientTimeout bounds the time that clients need to finish on a healed cluster.
	clientTimeout = 60 * time.Second
	// failoverTimeout bounds the time until two zones commit on every range.
	failoverTimeout = 3 * time.Second
)

// Result describes one run.
type Result struct {
	// TraceHash is equal in every run of a seed.
	TraceHash uint64
	// Counts holds how often each metrics event, fault and client result occurred.
	Counts map[string]uint64
}

// run is the state of one seed's scenario.
type run struct {
	scenario *scenario
	cluster  *Cluster
	injector *injector
	changer  *layoutChanger
	workload *workload
	// operatorRandom selects the changes of settings and the steps of an upgrade.
	operatorRandom random
	// feeds has the current feed of each of feedConsumers, and those that a gap has ended.
	feedConsumers []*feedConsumer
	feeds         []*history.Feed
	// deletions is nil in a run without expiry rules and span deletions.
	deletions *deletionOperator
}

// Run executes the scenario of the seed and returns the first broken guarantee
// as an error. trace may be nil.
func Run(seed uint64, trace io.Writer) (Result, error) {
	return runScenario(seed, trace, (*run).executeAndCheck)
}

func (r *run) executeAndCheck() error {
	if err := r.executePhases(); err != nil {
		return err
	}
	return r.checkHistory()
}

// runScenario calls execute with the cluster, the faults and the layout changes of the seed.
func runScenario(seed uint64, trace io.Writer, execute func(*run) error) (Result, error) {
	return generateScenario(seed).runWith(trace, execute)
}

func (s *scenario) runWith(trace io.Writer, execute func(*run) error) (Result, error) {
	seed := s.config.Seed
	if trace != nil {
		fmt.Fprintf(trace, "scenario %+v\n", *s)
	}
	s.config.Trace = trace
	s.config.InitialVersion = sampleInitialVersion(seed)
	s.config.MaxVerificationPause = sampleVerificationPause(seed)
	cluster, err := NewCluster(s.config)
	if err != nil {
		return Result{}, err
	}
	defer cluster.Close()
	cluster.Network.ZoneDelay, cluster.Network.Jitter, cluster.Network.LossReportProbability = s.zoneDelay, s.jitter, s.lossReportProbability
	r := &run{scenario: s, cluster: cluster, operatorRandom: newRandom(seed, streamOperator)}
	r.injector = &injector{cluster: cluster, scenario: s, random: newRandom(seed, streamFaults), faultCounts: map[string]uint64{}}
	r.changer = &layoutChanger{injector: r.injector, random: newRandom(seed, streamLayoutChanges)}
	r.workload = &workload{cluster: cluster, scenario: s, injector: r.injector, random: newRandom(seed, streamWorkload), counts: map[string]uint64{}}
	err = execute(r)
	result := Result{TraceHash: cluster.GetTraceHash(), Counts: map[string]uint64{}}
	for prefix, counts := range map[string]map[string]uint64{"event.": cluster.GetEventCounts(), "fault.": r.injector.faultCounts, "client.": r.workload.counts} {
		for name, count := range counts {
			result.Counts[prefix+name] = count
		}
	}
	return result, err
}

func (r *run) executePhases() error {
	if err := r.cluster.WaitUntilConverged(startupTimeout); err != nil {
		return fmt.Errorf("start: %w", err)
	}
	r.startFeedConsumers()
	r.startDeletionOperator()
	if err := r.runClient(clientTimeout, (*client).openAccounts); err != nil {
		return fmt.Errorf("open accounts: %w", err)
	}
	if r.sampleUpgrade() {
		if err := r.executeUpgradeRound(); err != nil {
			return fmt.Errorf("upgrade: %w", err)
		}
	}
	for round, loss := range r.scenario.rounds {
		if err := r.executeRound(loss); err != nil {
			return fmt.Errorf("round=%d: %w", round, err)
		}
	}
	if err := r.executeRangeMergeRound(); err != nil {
		return fmt.Errorf("range merges: %w", err)
	}
	if r.scenario.diskFault != "" {
		if err := r.executeDiskFaultRound(); err != nil {
			return fmt.Errorf("disk_fault=%s: %w", r.scenario.diskFault, err)
		}
	}
	if r.scenario.movesDisks {
		if err := r.executeDiskMoveRound(); err != nil {
			return fmt.Errorf("disk move: %w", err)
		}
	}
	if r.scenario.checksZoneOutage {
		if err := r.checkZoneOutage(failoverTimeout); err != nil {
			return fmt.Errorf("zone outage: %w", err)
		}
	}
	if r.scenario.opensRowGaps {
		if err := r.executeRowGapRound(); err != nil {
			return fmt.Errorf("row gaps: %w", err)
		}
	}
	if err := r.deletions.finishDeletions(); err != nil {
		return fmt.Errorf("expiry: %w", err)
	}
	if err := r.runClient(clientTimeout, (*client).auditStore); err != nil {
		return fmt.Errorf("final audit: %w", err)
	}
	if err := r.finishFeedConsumers(); err != nil {
		return err
	}
	if err := r.cluster.WaitUntilConverged(convergenceTimeout); err != nil {
		return err
	}
	return r.executeVerificationRound()
}

// executeRound runs clients under faults and heals the cluster. It then waits
// with no client running, so locks must be released without the help of a reader.
func (r *run) executeRound(loss dataLoss) error {
	c, duration := r.cluster, r.scenario.roundDuration
	if loss != dataLossNone {
		lossFault, margin := r.injector.prepareDataLoss(loss)
		if margin > 0 {
			if err := errors.Join(r.runClient(clientTimeout, (*client).writeEveryRange), c.RunFor(margin)); err != nil {
				return err
			}
		}
		c.Schedule(time.Duration(r.injector.random.Int64N(int64(duration))), func() {
			c.Schedule(r.injector.random.sampleDuration(10*time.Millisecond, duration), r.injector.startFault(string(loss), lossFault))
		})
	}
	loadEnd := c.now + duration + 300*time.Millisecond
	r.workload.startClient(func(generator *client) { generator.generateLoad(loadEnd) })
	r.injector.injectFaults(duration)
	r.changer.changeLayout(duration)
	r.scheduleSettingsChanges(duration)
	if err := c.RunFor(duration); err != nil {
		return err
	}
	return r.finishRound(loss)
}

func (r *run) finishRound(loss dataLoss) error {
	r.injector.healFaults()
	if loss != dataLossNone {
		// Until its replicas are rebuilt, a group has lost a member.
		defer r.injector.startFault("repair", fault{func(*injector) func() { return nil }, true})()
	}
	hasDeadNode := loss == dataLossDeath || loss == dataLossWipe || loss == dataLossRetiredReturn
	var endedWaits []deadNodeWait
	if hasDeadNode {
		var err error
		if endedWaits, err = r.abandonDeadNodes(); err != nil {
			return fmt.Errorf("abandon dead nodes: %w", err)
		}
	}
	if err := r.awaitClients(); err != nil {
		return fmt.Errorf("finish clients: %w", err)
	}
	if err := r.finishNodeChanges(); err != nil {
		return err
	}
	err := r.cluster.WaitUntilConverged(convergenceTimeout)
	if !hasDeadNode || !errors.Is(err, ErrTimeout) {
		return err
	}
	// A group that was created after the first call may also wait for the dead node.
	// A wait that has outlasted that call is a failure.
	waits, abandonErr := r.abandonDeadNodes()
	if len(waits) == 0 || slices.ContainsFunc(waits, func(wait deadNodeWait) bool { return slices.Contains(endedWaits, wait) }) {
		return errors.Join(err, abandonErr)
	}
	return r.cluster.WaitUntilConverged(convergenceTimeout)
}

// checkZoneOutage requires a commit on every range while one zone is unreachable.
func (r *run) checkZoneOutage(timeout time.Duration) error {
	zone := r.injector.sampleZone()
	r.injector.startFault("zone_outage", fault{func(i *injector) func() {
		if i.random.sampleChance(0.5) {
			return r.cluster.Network.Isolate(zone...)
		}
		for _, host := range zone {
			host.Crash(i.sampleCrashMode())
		}
		return nil
	}, true})
	err := r.runClient(timeout, func(c *client) {
		c.excludedHosts = zone
		c.writeEveryRange()
	})
	if err != nil {
		return err
	}
	r.injector.healFaults()
	return r.cluster.WaitUntilConverged(convergenceTimeout)
}

func (r *run) runClient(timeout time.Duration, body func(*client)) error {
	finished := false
	r.workload.startClient(func(c *client) {
		body(c)
		finished = true
	})
	if err := r.cluster.RunUntil(timeout, func() bool { return finished }); err != nil {
		return err
	}
	return r.awaitClients()
}

func (r *run) awaitClients() error {
	return r.cluster.RunUntil(clientTimeout, func() bool { return r.workload.clientCount == 0 })
}

func (r *run) checkHistory() error {
	recorded := history.History{Feeds: r.feeds}
	if !r.scenario.permitsExpiry() {
		recorded.OutcomeRetention = r.cluster.Directory.Settings.OutcomeRetention
	}
	for _, t := range r.workload.attempts {
		recorded.Transactions = append(recorded.Transactions, &t.Transaction)
	}
	r.deletions.addDeletions(&recorded)
	report := history.Check(recorded)
	r.workload.counts["commit_inferred_from_read"] = uint64(report.InferredCount)
	r.workload.counts["linearized_key"] = uint64(report.LinearizedKeyCount)
	if report.ViolationCount > 0 {
		for index, t := range recorded.Transactions {
			r.cluster.tracer.writeLine("transaction=%d %+v", index, *t)
		}
	}
	return report.JoinViolations()
}
