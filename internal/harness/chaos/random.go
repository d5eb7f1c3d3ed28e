package chaos

import (
	"context"
	"fmt"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

const (
	maxHoldTime = 2 * time.Second
	maxDelay    = 800 * time.Millisecond
)

// randomFault injects one fault on the nodes.
type randomFault struct {
	inject func(*run, context.Context, []localcluster.Node) error
	// silencesNodes is set if the other nodes must notice the fault.
	silencesNodes bool
}

func makeFailureFault(failure Failure) randomFault {
	return randomFault{silencesNodes: true, inject: func(r *run, ctx context.Context, nodes []localcluster.Node) error {
		return r.failNodes(ctx, failure, nodes...)
	}}
}

func makeDelayFault(name string, selectField func(*localcluster.Faults) *time.Duration) randomFault {
	return randomFault{inject: func(r *run, ctx context.Context, nodes []localcluster.Node) error {
		delay := r.sampleDuration(maxDelay)
		r.markNodesFaulty(nodes...)
		return r.injectFaults(ctx, fmt.Sprintf("%s=%s", name, delay), nodes, func(faults *localcluster.Faults) { *selectField(faults) = delay })
	}}
}

// randomFaults may overlap each other.
var randomFaults = []randomFault{
	makeFailureFault(FailureKill),
	makeFailureFault(FailurePause),
	makeFailureFault(FailurePartition),
	{silencesNodes: true, inject: func(r *run, ctx context.Context, nodes []localcluster.Node) error {
		r.logFault("one-way partition nodes=%v", listNumbers(nodes))
		r.markNodesFaulty(nodes...)
		return r.cluster.Partition(ctx, nodes, true)
	}},
	makeDelayFault("send_delay", func(faults *localcluster.Faults) *time.Duration { return &faults.SendDelay }),
	makeDelayFault("sync_delay", func(faults *localcluster.Faults) *time.Duration { return &faults.SyncDelay }),
	{inject: func(r *run, ctx context.Context, nodes []localcluster.Node) error {
		offset := sampleElement(r.random, r.config.ClockOffsets) * sampleElement(r.random, []time.Duration{-1, 1})
		return r.injectFaults(ctx, fmt.Sprintf("clock_offset=%s", offset), nodes, func(faults *localcluster.Faults) { faults.ClockOffset = offset })
	}},
	{inject: func(r *run, ctx context.Context, nodes []localcluster.Node) error {
		r.beginExcusedPeriod() // The nodes drop writes of the load.
		return r.injectStranding(ctx, lostWriteFraction, nodes...)
	}},
}

// runRandom repeats rounds of faults and healing. Most rounds overlap two faults,
// which may cost groups their majority. Some wipe a node or kill all nodes.
func (r *run) runRandom(ctx context.Context) error {
	rounds := []func(context.Context) error{r.wipeRandomNode, r.killAllNodes}
	for _, fault := range randomFaults {
		rounds = append(rounds, func(ctx context.Context) error { return r.overlapFaults(ctx, fault) })
	}
	return r.runUnderMainLoad(ctx, func(*load) error {
		for index, end := 0, time.Now().Add(r.config.Duration); time.Now().Before(end); index = (index + 1) % len(rounds) {
			if index == 0 {
				r.random.Shuffle(len(rounds), func(left, right int) { rounds[left], rounds[right] = rounds[right], rounds[left] })
			}
			err := runSteps(
				func() error { r.moveLeases(ctx, r.partitions, leaseMoveCount); return rounds[index](ctx) },
				func() error { return timers.SleepFor(ctx, r.sampleDuration(maxHoldTime)) },
				func() error { return r.healCluster(ctx) },
				func() error { return r.locatePartitions(ctx) },
			)
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (r *run) overlapFaults(ctx context.Context, first randomFault) error {
	before, err := r.sampleNodes(ctx)
	if err == nil {
		err = first.inject(r, ctx, r.chooseNodes())
	}
	if err == nil && first.silencesNodes {
		err = r.waitForEvent(ctx, before, metrics.PromiseWithdrawn)
	}
	if err == nil {
		err = timers.SleepFor(ctx, r.sampleDuration(maxHoldTime/2))
	}
	if err != nil {
		return err
	}
	return sampleElement(r.random, randomFaults).inject(r, ctx, r.chooseNodes())
}

func (r *run) wipeRandomNode(ctx context.Context) error {
	node := sampleElement(r.random, r.nodes)
	if err := r.failNodes(ctx, FailureKill, node); err != nil {
		return err
	}
	r.logFault("wipe node=%d", node.Number)
	return r.cluster.Wipe(ctx, []localcluster.Node{node})
}

func (r *run) killAllNodes(ctx context.Context) error {
	return r.failNodes(ctx, FailureKill, r.nodes...)
}

// chooseNodes returns a node that holds replicas, or all nodes of its zone.
func (r *run) chooseNodes() []localcluster.Node {
	node := sampleElement(r.random, sampleElement(r.random, r.partitions).replicas).Node
	if r.random.IntN(3) == 0 {
		return r.listZoneNodes(node.Zone)
	}
	return []localcluster.Node{node}
}

// sampleDuration returns whole milliseconds, from 1 to limit.
func (r *run) sampleDuration(limit time.Duration) time.Duration {
	return time.Duration(1+r.random.Int64N(limit.Milliseconds())) * time.Millisecond
}
