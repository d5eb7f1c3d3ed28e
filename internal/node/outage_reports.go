package node

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// A coordinator cannot see that a live leader has lost its majority. Its next commit would take locks in
// healthy groups, and could not be decided. So the remaining replicas report the outage to all nodes.

const (
	// A group is reported if it has no leaseholder in two consecutive checks.
	outageCheckInterval = 400 * time.Millisecond
	// outageWatchDuration exceeds the time from a change of liveness to the end of the affected leases.
	outageWatchDuration = 2 * time.Second
)

// outageReporter is the state of a shard's checks. An idle shard runs none after watchedUntil.
type outageReporter struct {
	groups                    []kv.GroupID
	nextCheckAt, watchedUntil time.Duration
}

func (o *outageReporter) extendWatch(now time.Duration) { o.watchedUntil = now + outageWatchDuration }

// getWakeTime returns when an idle shard must tick.
func (o *outageReporter) getWakeTime(now time.Duration) time.Duration {
	if now < o.watchedUntil {
		return o.nextCheckAt
	}
	return now + idleSleep
}

func (s *shard) reportOutages() {
	o, now := &s.outageReporter, s.context.Now
	if now < o.nextCheckAt {
		return
	}
	previous := o.groups
	if o.groups, o.nextCheckAt = s.host.ListGroupsWithoutLease(), now+outageCheckInterval; len(o.groups) == 0 {
		return
	}
	o.extendWatch(now)
	report := &wire.OutageReport{Groups: slices.DeleteFunc(previous, func(group kv.GroupID) bool {
		_, isListed := slices.BinarySearch(o.groups, group)
		return !isListed
	})}
	if len(report.Groups) > 0 {
		s.sendToAllNodes(report)
	}
}

func (n *Node) handleOutageReport(report *wire.OutageReport) {
	for _, s := range n.shards {
		s.post(func() {
			for _, group := range report.Groups {
				s.router.ReportOutage(group)
			}
		})
	}
}
