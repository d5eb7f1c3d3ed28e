package control

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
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

// CollectLoadReport asks every node for its report, and calls done on the loop. Any goroutine may call it.
func (p *Placer) CollectLoadReport(done func(*placement.LoadReport)) {
	p.loop.Post(func() { p.startLoadReport(includeEveryNode, done) })
}

func includeEveryNode(*directory.Node) bool { return true }

func (p *Placer) startLoadReport(isIncluded func(*directory.Node) bool, done func(*placement.LoadReport)) {
	p.requestReports(0, isIncluded, done)
}

// requestReports is startLoadReport with a value for wire.LoadReportRequest.MarkVersion.
func (p *Placer) requestReports(markVersion clusterversion.Version, isIncluded func(*directory.Node) bool, done func(*placement.LoadReport)) {
	s := &loadReport{id: p.loop.Random.Uint64(), deadline: p.loop.Now + loadReportTimeout, reports: map[kv.NodeID]*wire.NodeReport{}, done: done}
	for _, node := range p.loop.Directory.Nodes {
		if !node.Retired && isIncluded(&node) {
			s.reports[node.ID] = nil
			s.missingCount++
			p.loop.Send(node.ID, wire.Envelope{Body: &wire.LoadReportRequest{LoadReportID: s.id, MarkVersion: markVersion}})
		}
	}
	p.loadReports = append(p.loadReports, s)
}

// HandleReport takes a node's response to a wire.LoadReportRequest.
func (p *Placer) HandleReport(from kv.NodeID, report *wire.NodeReport) {
	for _, s := range p.loadReports {
		if previous, isAsked := s.reports[from]; s.id == report.LoadReportID && isAsked && previous == nil {
			s.reports[from] = report
			s.missingCount--
		}
	}
	p.finishLoadReports()
}

func (p *Placer) finishLoadReports() {
	var finished []*loadReport
	p.loadReports = slices.DeleteFunc(p.loadReports, func(s *loadReport) bool {
		if s.missingCount > 0 && p.loop.Now < s.deadline {
			return false
		}
		finished = append(finished, s)
		return true
	})
	for _, s := range finished {
		s.done(placement.NewLoadReport(p.loop.Directory, s.reports))
	}
}
