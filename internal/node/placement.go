package node

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/cluster/placement"
)

const (
	// A round of placement starts this long after the previous one has ended.
	idlePlanInterval = 2 * time.Second
	busyPlanInterval = 200 * time.Millisecond
	// A large directory lengthens the interval, since a round's cost grows with it.
	planIntervalPerGroup = 100 * time.Microsecond
	planIntervalPerRange = 5 * time.Microsecond
)

// balancer runs placement on the system group's leaseholder.
type balancer struct {
	// planner is nil on other nodes.
	planner     *placement.Planner
	isPlanning  bool
	nextPlanAt  time.Duration
	loadReports []*loadReport
	// latestLoadReport is that of the last round.
	latestLoadReport *placement.LoadReport
}

// startPlanIfDue runs one round: it collects a load report, plans off the loop and proposes the result.
func (c *control) startPlanIfDue() {
	if c.planner == nil || c.isPlanning || c.context.Now < c.nextPlanAt {
		return
	}
	c.isPlanning = true
	planner := c.planner
	var lostNodes []kv.NodeID
	c.startLoadReport(func(node *directory.Node) bool {
		health := c.getHealth(node)
		if health == placement.HealthLost {
			lostNodes = append(lostNodes, node.ID)
		}
		return health == placement.HealthLive
	}, func(s *placement.LoadReport) {
		var next *directory.Directory
		var err error
		now := c.context.Now
		c.latestLoadReport = s
		c.runInBackground(func() { next, err = planner.Plan(s, lostNodes, now) }, func() {
			if err != nil {
				// Stopping would only pass the defect to the next leaseholder.
				c.context.Logger.Error("placement skips a round", "error", err)
			}
			interval := idlePlanInterval
			if next != nil || planner.IsBusy() {
				interval = busyPlanInterval
			}
			finishRound := func(bool) {
				interval += time.Duration(s.Directory.CountDataGroups())*planIntervalPerGroup + time.Duration(len(s.Directory.Ranges))*planIntervalPerRange
				c.isPlanning, c.nextPlanAt = false, c.context.Now+interval
			}
			if next == nil || c.context.Directory != s.Directory {
				finishRound(false)
				return
			}
			c.context.Logger.Info("placement changes the directory", "directory_version", next.Version,
				"range_count", len(next.Ranges), "group_count", next.CountDataGroups(), "handover_count", len(next.Handovers))
			c.updateDirectory(next, c.context.Now+directoryUpdateTimeout, finishRound)
		})
	})
}
