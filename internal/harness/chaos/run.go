package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

// run is the state that the stages of Run share.
type run struct {
	*recorder
	config    Config
	cluster   *localcluster.Cluster
	nodes     []localcluster.Node
	random    *rand.Rand
	report    *Report
	usage     adminclient.Usage
	placement *adminclient.Placement

	partitions  []partition
	systemGroup partition
	// clients use all nodes. openedClients also has those that use only some.
	clients       clientSet
	openedClients []*client.DB
	loads         []*load
	feedConsumer  *feedConsumer
	// killedNodes are down because of a fault. Any other node that is down has crashed.
	killedNodes []localcluster.Node
	// faultyNodes also has the nodes that are paused, partitioned or delayed.
	faultyNodes    []localcluster.Node
	excusedPeriods []interval
	// followsLayout makes each sample of the nodes update the range count, because ranges split and merge.
	followsLayout bool
}

// Run runs a scenario on a new cluster with the options of Config.AdjustOptions,
// heals the cluster and checks the history. An error means that a stage could not
// finish or that a fault did not take effect. The Report is nil only if no
// scenario started.
func Run(ctx context.Context, cluster *localcluster.Cluster, config Config) (*Report, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	r := &run{recorder: newRecorder(), config: config, cluster: cluster, nodes: cluster.ListNodes(), random: rand.New(rand.NewPCG(config.Seed, 0))}
	defer r.closeClients()
	if err := r.connectToCluster(ctx); err != nil {
		return nil, err
	}
	if err := r.startFeedConsumer(ctx); err != nil {
		return nil, err
	}
	defer r.feedConsumer.stop()
	restoreRuntime := r.tuneRuntime()
	err := scenarios[config.Scenario](r, ctx)
	restoreRuntime()
	if err != nil {
		err = fmt.Errorf("scenario=%s: %w", config.Scenario, err)
	}
	if ctx.Err() == nil {
		err = errors.Join(err, r.verifyRun(ctx))
	}
	r.completeReport()
	return r.report, err
}

func (r *run) connectToCluster(ctx context.Context) error {
	// Most scenarios aim their faults at the replicas of certain keys.
	r.placement = r.cluster.NewPlacement()
	if err := r.pauseBalancing(ctx, true); err != nil {
		return err
	}
	description, err := r.cluster.Describe(ctx)
	if err != nil {
		return err
	}
	r.report = &Report{
		Scenario: r.config.Scenario, Seed: r.config.Seed, DurationSeconds: r.config.Duration.Seconds(), Rate: r.config.Rate,
		NodeCount: len(r.nodes), RangeCount: int(description.RangeCount), GroupCount: int(description.GroupCount),
	}
	if err := r.locatePartitions(ctx); err != nil {
		return err
	}
	if _, err := r.waitUntilConverged(ctx); err != nil {
		return err
	}
	r.clients, err = r.connectClients(ctx, r.nodes)
	return err
}

func (r *run) completeReport() {
	var stalls stallSummary
	for _, l := range r.loads {
		stalls.addSummary(l.summarizeStalls(0, r.readClock()))
		r.report.TransferP99MS = max(r.report.TransferP99MS, l.computeTransferP99MS([]interval{{0, unboundedEnd}}))
	}
	r.report.MaxReadStallMS, r.report.MaxWriteStallMS = convertToMilliseconds(stalls.maxRead), convertToMilliseconds(stalls.maxWrite)
	r.report.FailedCount, r.report.UnsentCount = stalls.failedCount, stalls.unsentCount
	r.report.EventCounts = r.usage.EventCounts
	r.report.RecoveryCount = int(r.usage.EventCounts[metrics.RecoveryStarted.String()])
	r.report.ViolationCount, r.report.Violations = r.violationCount, r.violations
}

func (r *run) reportStage(stage string) {
	if r.config.ReportStage != nil {
		r.config.ReportStage(stage)
	}
}

// runSteps stops at the first step that fails.
func runSteps(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func sampleElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}
