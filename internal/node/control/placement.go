package control

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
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

// Placer admits nodes and collects load reports. On the system group's leaseholder, it
// also replaces lost replicas and runs placement.
type Placer struct {
	loop  *Loop
	cache *DirectoryCache
	repairState
	abandonmentState
	// planner is nil on other nodes.
	planner     *placement.Planner
	isPlanning  bool
	nextPlanAt  time.Duration
	loadReports []*loadReport
	// latestLoadReport is that of the last round.
	latestLoadReport *placement.LoadReport
}

// NewPlacer returns a Placer that proposes its changes through cache.
func NewPlacer(loop *Loop, cache *DirectoryCache) *Placer { return &Placer{loop: loop, cache: cache} }

// Tick starts the repairs and rounds that are due, and ends the load reports that have timed out.
func (p *Placer) Tick() {
	p.startRepairIfDue()
	p.finishLoadReports()
	p.startPlanIfDue()
}

// startPlanIfDue runs one round: it collects a load report, plans off the loop and proposes the result.
func (p *Placer) startPlanIfDue() {
	if p.planner == nil || p.isPlanning || p.loop.Now < p.nextPlanAt || len(p.loop.listUnrecordedAbandonments(p.loop.Directory)) > 0 {
		return
	}
	p.isPlanning = true
	planner := p.planner
	var lostNodes []kv.NodeID
	p.startLoadReport(func(node *directory.Node) bool {
		health := p.getHealth(node)
		if health == placement.HealthLost {
			lostNodes = append(lostNodes, node.ID)
		}
		return health == placement.HealthLive
	}, func(s *placement.LoadReport) {
		var next *directory.Directory
		var err error
		now := p.loop.Now
		p.latestLoadReport = s
		p.loop.RunInBackground(func() { next, err = planner.Plan(s, lostNodes, now) }, func() {
			if err != nil {
				// Stopping would only pass the defect to the next leaseholder.
				p.loop.Logger.Error("placement skips a round", "error", err)
			}
			interval := idlePlanInterval
			if next != nil || planner.IsBusy() {
				interval = busyPlanInterval
			}
			finishRound := func(bool) {
				interval += time.Duration(s.Directory.CountDataGroups())*planIntervalPerGroup + time.Duration(len(s.Directory.Ranges))*planIntervalPerRange
				p.isPlanning, p.nextPlanAt = false, p.loop.Now+interval
			}
			if next == nil || p.loop.Directory != s.Directory {
				if finishRound(false); next != nil {
					p.cache.deferHoldChanges(now, p.nextPlanAt+p.loop.Now-now)
				}
				return
			}
			p.loop.Logger.Info("placement changes the directory", "directory_version", next.Version,
				"range_count", len(next.Ranges), "group_count", next.CountDataGroups(), "handover_count", len(next.Handovers))
			p.cache.updateDirectory(next, p.loop.Now+directoryUpdateTimeout, func(hasResponse bool) {
				for _, key := range planner.ListRemovedBoundaries() {
					if p.loop.Directory.FindBoundary(key) == nil {
						p.loop.Metrics.Count(metrics.RangeMerged)
					}
				}
				finishRound(hasResponse)
			})
		})
	})
}
