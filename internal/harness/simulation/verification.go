package simulation

import (
	"fmt"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/node/verification"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

const verificationTimeout = 2 * time.Minute

// AllKeys selects every key for Host.RunVerification.
var AllKeys = kv.Span{}

// RunVerification runs the cluster until the host has verified the routes and the groups of span.
func (h *Host) RunVerification(span kv.Span, choice verification.Choice) (report verification.Report, err error) {
	isDone := false
	h.process.execute(func() {
		h.GetNode().StartVerification(kv.MakeSpanSet([]kv.Span{span}), choice, func(final verification.Report) { report, isDone = final, true })
	})
	err = h.cluster.RunUntil(verificationTimeout, func() bool { return isDone })
	return report, err
}

// EditStore durably changes the running node's store without the knowledge of its replicas.
func (h *Host) EditStore(edit func(*mvcc.Session)) {
	h.cluster.HasInjectedDifference = true
	session := h.process.store.NewSession()
	defer session.Close()
	edit(session)
	session.Commit()
	h.FlushStore()
}

// ScanMetadata reads the running node's store.
func (h *Host) ScanMetadata(prefix []byte, visit func(key, value []byte) error) error {
	return h.process.store.ScanMetadata(prefix, visit)
}

// GetHorizons returns those of the running node's store.
func (h *Host) GetHorizons() mvcc.Horizons { return h.process.store.GetHorizons() }

// checkVerificationEvents fails for a difference that no test has injected. That is
// a false alarm, or a defect whose repair would hide it from compareData.
func (c *Cluster) checkVerificationEvents() {
	counts := c.GetEventCounts()
	for _, name := range []string{metrics.DigestDiffered.String(), metrics.RouteDiffered.String()} {
		if counts[name] > 0 && !c.HasInjectedDifference {
			c.recordFailure("verification has found a difference: event=%s has count=%d", name, counts[name])
		}
	}
}

// sampleVerificationPause makes the background verification overlap the faults and handovers of a seed.
func sampleVerificationPause(seed uint64) time.Duration {
	return newRandom(seed, streamVerification).sampleDuration(20*time.Millisecond, 2*time.Second)
}

// executeVerificationRound requires a verification of the converged cluster to cover everything
// and to find nothing. Some seeds then remove rows, and require it to restore them.
func (r *run) executeVerificationRound() error {
	random := newRandom(r.cluster.config.Seed+1, streamVerification)
	if err := r.verifyCluster(random, verification.KeepNeither); err != nil || random.sampleChance(0.7) {
		return err
	}
	d := r.cluster.GetLatestDirectory()
	rangeIndex := random.IntN(len(d.Ranges))
	replicas := d.Groups[d.GetRangeGroup(rangeIndex)].Replicas
	for _, index := range random.Perm(len(replicas))[:random.sampleInteger(1, 2)] {
		r.cluster.FindHost(replicas[index].Node()).ClearRows(d.GetRangeSpan(rangeIndex))
		r.injector.faultCounts["cleared_rows"]++
	}
	if err := r.verifyCluster(random, verification.KeepRows); err != nil {
		return fmt.Errorf("after clearing range_index=%d: %w", rangeIndex, err)
	}
	return r.runClient(clientTimeout, (*client).auditStore)
}

func (r *run) verifyCluster(random random, choice verification.Choice) error {
	var hosts []*Host
	for _, host := range r.cluster.Hosts {
		if !host.destroyed {
			hosts = append(hosts, host)
		}
	}
	report, err := sampleElement(random, hosts...).RunVerification(AllKeys, choice)
	if err != nil {
		return fmt.Errorf("verification: %w", err)
	}
	if len(report.Obstacles) > 0 || report.UnresolvedRowCount > 0 {
		return fmt.Errorf("verification has report=%+v, expected no obstacle and no unresolved row", report)
	}
	return r.cluster.WaitUntilConverged(convergenceTimeout)
}
