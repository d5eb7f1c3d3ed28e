package simulation

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/node"
)

// ProposeSettings starts a change of the cluster's settings on a running host. It calls
// done with the result, unless the host crashes first.
func (h *Host) ProposeSettings(change func(*directory.Settings), done func(error)) {
	p := h.process
	p.execute(func() { p.node.ChangeSettings(change, node.Precondition{}, done) })
}

// ChangeSettings runs the cluster until the proposer has published the change. The other
// nodes learn of it within a few heartbeats.
func (c *Cluster) ChangeSettings(proposer *Host, change func(*directory.Settings)) error {
	return c.runCommand(func(done func(error)) { proposer.ProposeSettings(change, done) })
}

// runCommand runs the cluster until start has passed a result to done.
func (c *Cluster) runCommand(start func(done func(error))) error {
	var results []error
	start(func(err error) { results = append(results, err) })
	if err := c.RunUntil(clientTimeout, func() bool { return len(results) > 0 }); err != nil {
		return err
	}
	return results[0]
}

// scheduleSettingsChanges makes half of the rounds raise and lower the settings at random times within duration.
func (r *run) scheduleSettingsChanges(duration time.Duration) {
	for range sampleElement(r.operatorRandom, 0, 0, 2, 8) {
		r.cluster.Schedule(time.Duration(r.operatorRandom.Int64N(int64(duration))), r.proposeRandomSettings)
	}
}

// proposeRandomSettings keeps each retention at or above its initial value, from which the checks derive what may have expired.
func (r *run) proposeRandomSettings() {
	random, initial := r.operatorRandom, r.cluster.Directory.Settings
	host := sampleElement(random, r.cluster.Hosts...)
	if host.process == nil {
		return
	}
	sampleFactor := func() time.Duration { return sampleElement[time.Duration](random, 1, 1, 3, 1000) }
	host.ProposeSettings(func(settings *directory.Settings) {
		settings.HistoryRetention = initial.HistoryRetention * sampleFactor()
		settings.OutcomeRetention = initial.OutcomeRetention * sampleFactor()
		settings.ChangeRetention = initial.ChangeRetention * sampleFactor()
		if r.scenario.feedMode == feedToggled && random.sampleChance(0.4) {
			settings.ChangeRetention = 0
		}
		settings.RepairDelay = initial.RepairDelay * sampleElement[time.Duration](random, 1, 2)
		settings.MaxBlockingTime = initial.MaxBlockingTime / sampleElement[time.Duration](random, 1, 2, 8)
	}, func(err error) {
		if err == nil {
			r.injector.faultCounts["settings_change"]++
		}
	})
}
