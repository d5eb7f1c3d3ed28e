package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/cluster/placement"
	"github.com/lemonfield-pay/parakv/internal/cluster/upgrade"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// GetInitialVersion returns Config.InitialVersion.
func (c *Cluster) GetInitialVersion() clusterversion.Version { return c.config.InitialVersion }

// GetNextVersion returns the highest cluster version of a host with Host.HasNextRelease.
// After clusterversion.Latest, it is that of clusterversion.Rehearsal.
func (c *Cluster) GetNextVersion() clusterversion.Version { return c.config.InitialVersion + 1 }

func (h *Host) getSupportedVersions() clusterversion.Range {
	if h.HasNextRelease {
		return clusterversion.Range{Min: h.cluster.GetInitialVersion(), Max: h.cluster.GetNextVersion()}
	}
	return clusterversion.Range{Min: clusterversion.Earliest, Max: h.cluster.GetInitialVersion()}
}

// NeedsNextRelease reports whether the present release would exit on the host's disk.
func (h *Host) NeedsNextRelease() bool {
	return mvcc.CheckFormatMarker(mvcc.Options{Directory: storeDirectory, FS: h.disk.store, MaxClusterVersion: h.cluster.GetInitialVersion()}) != nil
}

// StartFinalization runs `parakv upgrade finalize` on a running host. It calls done unless the host crashes first.
func (h *Host) StartFinalization(done func(error)) {
	p := h.process
	p.execute(func() { p.node.FinalizeUpgrade(done) })
}

// FinalizeUpgrade runs the cluster until a finalization on the host has ended, and returns its result.
func (c *Cluster) FinalizeUpgrade(host *Host) error { return c.runCommand(host.StartFinalization) }

// GetUpgradeStatus runs the cluster until a running host has the reports of the others.
func (c *Cluster) GetUpgradeStatus(host *Host) (status *parakvv1.UpgradeStatus, err error) {
	host.GetNode().CollectLoadReport(func(reports *placement.LoadReport) { status = upgrade.DescribeStatus(reports) })
	err = c.RunUntil(inspectionTimeout, func() bool { return status != nil })
	return status, err
}

// upgradeFormerMember reports whether rejection is that of a node for which no finalization had to wait.
// An operator then installs the next release, with which the node learns that it has left.
func (h *Host) upgradeFormerMember(rejection error) bool {
	listed := h.cluster.GetLatestDirectory().FindNode(h.GetID())
	if !errors.Is(rejection, clusterversion.ErrUnsupported) || listed == nil || listed.HasAddress() {
		return false
	}
	h.Crash(CrashProcess)
	h.HasNextRelease, h.decommissionedAt = true, h.cluster.now
	h.Restart()
	return true
}

// sampleInitialVersion starts a third of the seeds as a cluster of the previous release.
func sampleInitialVersion(seed uint64) clusterversion.Version {
	return sampleElement(newRandom(seed, streamInitialVersion), clusterversion.Earliest, clusterversion.Latest, clusterversion.Latest)
}

// sampleUpgrade reports whether the run has an upgrade. One to clusterversion.Latest is more frequent than one to the rehearsal version.
func (r *run) sampleUpgrade() bool {
	chance := 0.3
	if r.cluster.GetInitialVersion() < clusterversion.Latest {
		chance = 0.6
	}
	hasUpgrade, path := r.operatorRandom.sampleChance(chance), "no_upgrade_from_version_"
	if hasUpgrade {
		path = "upgrade_from_version_"
	}
	r.injector.faultCounts[fmt.Sprint(path, r.cluster.GetInitialVersion())]++
	return hasUpgrade
}

// executeUpgradeRound runs an upgrade during a round of load and faults, and then completes it.
func (r *run) executeUpgradeRound() error {
	r.scheduleUpgrade()
	if err := r.executeRound(dataLossNone); err != nil {
		return err
	}
	return r.completeUpgrade()
}

// scheduleUpgrade lets the hosts change between both releases during the next
// round, and finalizations meet crashes, missing nodes and downgrades.
func (r *run) scheduleUpgrade() {
	c, random := r.cluster, r.operatorRandom
	// schedule runs step at a random time between two fractions of the round.
	schedule := func(earliest, latest float64, step func()) {
		c.Schedule(time.Duration((earliest+random.Float64()*(latest-earliest))*float64(r.scenario.roundDuration)), step)
	}
	for _, host := range c.Hosts {
		schedule(0, 0.2, func() { r.changeRelease(host, true) })
		schedule(0.2, 0.3, func() { r.changeRelease(host, random.sampleChance(0.6)) })
		schedule(0.3, 0.45, func() { r.changeRelease(host, true) })
		schedule(0.7, 0.8, func() { r.changeRelease(host, true) })
	}
	for range random.sampleInteger(1, 5) {
		schedule(0.4, 0.9, r.disturbFinalization)
	}
}

// changeRelease restarts a running host that has the other release.
func (r *run) changeRelease(host *Host, isNext bool) {
	if host.HasNextRelease != isNext {
		r.restartWithRelease(host, isNext)
	}
}

func (r *run) restartWithRelease(host *Host, isNext bool) {
	if host.process == nil {
		return
	}
	end := r.injector.startFault("release_change", fault{func(i *injector) func() {
		i.stopHost(host)
		host.HasNextRelease = isNext || host.NeedsNextRelease()
		return host.Restart
	}, true})
	r.cluster.Schedule(r.operatorRandom.sampleDuration(time.Millisecond, 300*time.Millisecond), end)
}

// disturbFinalization starts a finalization, and may stop or downgrade a host in the middle of it.
func (r *run) disturbFinalization() {
	c, random := r.cluster, r.operatorRandom
	if host := sampleElement(random, c.Hosts...); host.process != nil {
		host.StartFinalization(func(err error) {
			c.tracer.writeLine("%v finalized error=%v", host, err)
			if err == nil {
				r.injector.faultCounts[fmt.Sprint("finalization_of_version_", c.GetNextVersion())]++
			} else {
				r.injector.faultCounts["finalization_refused"]++
			}
		})
	}
	if random.sampleChance(0.6) {
		c.Schedule(random.sampleDuration(time.Millisecond, 60*time.Millisecond), func() {
			r.restartWithRelease(sampleElement(random, c.Hosts...), random.sampleChance(0.5))
		})
	}
}

// completeUpgrade requires that a healed cluster finalizes, and that every store and replica takes the version.
func (r *run) completeUpgrade() error {
	c := r.cluster
	for _, host := range c.Hosts {
		r.changeRelease(host, true)
	}
	r.injector.healFaults()
	if err := c.WaitUntilConverged(convergenceTimeout); err != nil {
		return err
	}
	var operator *Host
	for _, host := range c.Hosts {
		if !host.destroyed {
			operator = host
		}
	}
	if err := errors.Join(c.FinalizeUpgrade(operator), c.WaitUntilConverged(convergenceTimeout)); err != nil {
		return err
	}
	return c.WaitUntilFinalized(operator)
}

// WaitUntilFinalized runs the cluster until every node is marked for GetNextVersion, and writes it in all its replicas.
func (c *Cluster) WaitUntilFinalized(observer *Host) error {
	isBehind := func(node *parakvv1.NodeVersions) bool {
		return min(node.MarkedVersion, node.WrittenVersion) < uint32(c.GetNextVersion())
	}
	for deadline := c.now + inspectionTimeout; ; {
		status, err := c.GetUpgradeStatus(observer)
		if err != nil || (!slices.ContainsFunc(status.Nodes, isBehind) && status.State != parakvv1.UpgradeState_UPGRADE_STATE_FINALIZING) {
			return err
		}
		if c.now >= deadline {
			return fmt.Errorf("%w: a node is below cluster_version=%d: %v", ErrTimeout, c.GetNextVersion(), status)
		}
		if err := c.RunFor(convergencePollInterval); err != nil {
			return err
		}
	}
}
