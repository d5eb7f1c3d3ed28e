package chaos

import (
	"context"
	"fmt"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

// leaseMoveCount is the number of leases that one fault moves.
const leaseMoveCount = 10

// ClockSkewMetrics describe the wrong wall clocks and their effect.
type ClockSkewMetrics struct {
	MaxClockOffsetSeconds float64 `json:"max_clock_offset_seconds"`
	// MaxClusterTimeErrorMS is the largest distance of a commit timestamp from real time.
	MaxClusterTimeErrorMS float64 `json:"max_cluster_time_error_ms"`
}

// runClockSkew sets the wall clocks of one zone off by each offset, and that of
// a node in another zone the opposite way, and moves leases between them.
// Outcomes and history from before must not expire.
func (r *run) runClockSkew(ctx context.Context) error {
	scenarioMetrics := &ClockSkewMetrics{}
	r.report.ClockSkewMetrics = scenarioMetrics
	return r.runUnderMainLoad(ctx, func(main *load) error {
		keys := keySpace{namespace: "clock", partitions: r.partitions}
		first, err := r.commitProbe(ctx, keys, scenarioMetrics)
		if err != nil {
			return err
		}
		stepTime := r.config.Duration / time.Duration(2*len(r.config.ClockOffsets))
		for _, magnitude := range r.config.ClockOffsets {
			zoneNodes := r.listZoneNodes(sampleElement(r.random, listZones(r.nodes)))
			other := sampleElement(r.random, r.listOtherNodes(zoneNodes...))
			for _, offset := range []time.Duration{magnitude, -magnitude} {
				err := runSteps(
					func() error { return r.offsetClocks(ctx, offset, zoneNodes...) },
					func() error { return r.offsetClocks(ctx, -offset, other) },
					func() error { r.moveLeases(ctx, r.partitions, leaseMoveCount); return timers.SleepFor(ctx, stepTime) },
					func() error { _, err := r.commitProbe(ctx, keys, scenarioMetrics); return err },
					func() error { return r.queryPast(ctx, first) },
				)
				if err != nil {
					return err
				}
			}
			scenarioMetrics.MaxClockOffsetSeconds = max(scenarioMetrics.MaxClockOffsetSeconds, magnitude.Seconds())
			if err := r.cluster.Heal(ctx); err != nil {
				return err
			}
		}
		main.requireService(interval{0, unboundedEnd})
		return nil
	})
}

// offsetClocks also checks that each node reports the wrong time.
func (r *run) offsetClocks(ctx context.Context, offset time.Duration, nodes ...localcluster.Node) error {
	err := r.injectFaults(ctx, fmt.Sprintf("clock_offset=%s", offset), nodes, func(faults *localcluster.Faults) { faults.ClockOffset = offset })
	if err != nil {
		return err
	}
	earliest := time.Now().Add(offset).UnixMicro()
	totals, err := r.waitForNodes(ctx, "a status from every node", func(t nodeTotals) bool { return t.runningCount == len(r.nodes) })
	if err != nil {
		return err
	}
	latest := time.Now().Add(offset).UnixMicro()
	for _, node := range nodes {
		if reported := totals.statuses[node.Number-1].Report.WallClockMicroseconds; reported < earliest || reported > latest {
			return fmt.Errorf("node=%d has wall_clock_microseconds=%d, expected %d to %d", node.Number, reported, earliest, latest)
		}
	}
	return nil
}

// commitProbe compares a commit timestamp with real time.
func (r *run) commitProbe(ctx context.Context, keys keySpace, scenarioMetrics *ClockSkewMetrics) (*attempt, error) {
	value := r.readClock().String()
	a, err := r.commitBatch(ctx, sampleElement(r.random, r.clients), []history.Operation{{Type: history.OperationPut, Key: keys.formatKey("probe"), Value: value}})
	if err != nil {
		return nil, fmt.Errorf("commit with skewed clocks: %w", err)
	}
	scenarioMetrics.MaxClusterTimeErrorMS = max(scenarioMetrics.MaxClusterTimeErrorMS, convertToMilliseconds(time.Since(client.Timestamp(a.CommitTimestamp).ToTime()).Abs()))
	return a, nil
}

// queryPast asks each zone for the outcome of an early commit, and for its keys
// as of its timestamp.
func (r *run) queryPast(ctx context.Context, committed *attempt) error {
	for _, db := range r.clients {
		snapshot, err := db.OpenSnapshotAt(client.Timestamp(committed.CommitTimestamp))
		if err == nil {
			_, err = r.queryOutcome(ctx, db, committed)
		}
		if err != nil {
			return err
		}
		a := r.beginAttempt()
		read := history.Read{Invoked: a.Invoked, Timestamp: committed.CommitTimestamp, Historical: true}
		r.endAttempt(a, client.CommitResult{}, r.recordGet(ctx, a, read, snapshot.GetMany, listKeys(committed.Operations)))
	}
	return nil
}
