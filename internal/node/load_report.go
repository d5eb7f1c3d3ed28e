package node

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/cluster/placement"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// loadReportTimeout is how long a load report waits for a node's report.
const loadReportTimeout = 500 * time.Millisecond

// loadReport collects a report from each node.
type loadReport struct {
	id       uint64
	deadline time.Duration
	// reports has a nil value for each node that has not responded.
	reports      map[kv.NodeID]*wire.NodeReport
	missingCount int
	done         func(*placement.LoadReport)
}

// CollectLoadReport asks every node for its report, and calls done on a loop.
func (n *Node) CollectLoadReport(done func(*placement.LoadReport)) {
	n.control.post(func() { n.control.startLoadReport(includeEveryNode, done) })
}

func includeEveryNode(*directory.Node) bool { return true }

func (c *control) startLoadReport(isIncluded func(*directory.Node) bool, done func(*placement.LoadReport)) {
	s := &loadReport{id: c.context.Random.Uint64(), deadline: c.context.Now + loadReportTimeout, reports: map[kv.NodeID]*wire.NodeReport{}, done: done}
	for _, node := range c.context.Directory.Nodes {
		if !node.Retired && isIncluded(&node) {
			s.reports[node.ID] = nil
			s.missingCount++
			c.send(node.ID, wire.Envelope{Body: &wire.LoadReportRequest{LoadReportID: s.id}})
		}
	}
	c.loadReports = append(c.loadReports, s)
}

func (c *control) respondToLoadReportRequest(from kv.NodeID, request *wire.LoadReportRequest) {
	report := &wire.NodeReport{LoadReportID: request.LoadReportID, Incarnation: c.node.run.Incarnation, IsDraining: c.node.IsDraining()}
	visitShards(c.node.shards, func(s *shard) {
		s.host.AddToReport(report)
		report.IsCoordinating = report.IsCoordinating || !s.coordinator.IsIdle()
	}, func() {
		c.post(func() {
			placement.AddStatistics(report, c.node.GetRangeStatistics())
			c.send(from, wire.Envelope{Body: report})
		})
	})
}

func (c *control) handleReport(from kv.NodeID, report *wire.NodeReport) {
	for _, s := range c.loadReports {
		if previous, isAsked := s.reports[from]; s.id == report.LoadReportID && isAsked && previous == nil {
			s.reports[from] = report
			s.missingCount--
		}
	}
	c.finishLoadReports()
}

func (c *control) finishLoadReports() {
	var finished []*loadReport
	c.loadReports = slices.DeleteFunc(c.loadReports, func(s *loadReport) bool {
		if s.missingCount > 0 && c.context.Now < s.deadline {
			return false
		}
		finished = append(finished, s)
		return true
	})
	for _, s := range finished {
		s.done(placement.NewLoadReport(c.context.Directory, s.reports))
	}
}
