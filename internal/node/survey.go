package node

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/cluster/placement"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// surveyTimeout is how long a survey waits for a node's report.
const surveyTimeout = 500 * time.Millisecond

// survey collects a report from each node.
type survey struct {
	id       uint64
	deadline time.Duration
	// reports has a nil value for each node that has not answered.
	reports      map[kv.NodeID]*wire.NodeReport
	missingCount int
	done         func(*placement.Survey)
}

// Survey asks every node for its report, and calls done on a loop.
func (n *Node) Survey(done func(*placement.Survey)) {
	n.control.post(func() { n.control.startSurvey(includeEveryNode, done) })
}

func includeEveryNode(*directory.Node) bool { return true }

func (c *control) startSurvey(isIncluded func(*directory.Node) bool, done func(*placement.Survey)) {
	s := &survey{id: c.context.Random.Uint64(), deadline: c.context.Now + surveyTimeout, reports: map[kv.NodeID]*wire.NodeReport{}, done: done}
	for _, node := range c.context.Directory.Nodes {
		if !node.Retired && isIncluded(&node) {
			s.reports[node.ID] = nil
			s.missingCount++
			c.send(node.ID, wire.Envelope{Body: &wire.SurveyRequest{SurveyID: s.id}})
		}
	}
	c.surveys = append(c.surveys, s)
}

func (c *control) answerSurvey(from kv.NodeID, request *wire.SurveyRequest) {
	report := &wire.NodeReport{SurveyID: request.SurveyID, Incarnation: c.node.run.Incarnation, IsDraining: c.node.IsDraining()}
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
	for _, s := range c.surveys {
		if previous, isAsked := s.reports[from]; s.id == report.SurveyID && isAsked && previous == nil {
			s.reports[from] = report
			s.missingCount--
		}
	}
	c.finishSurveys()
}

func (c *control) finishSurveys() {
	var finished []*survey
	c.surveys = slices.DeleteFunc(c.surveys, func(s *survey) bool {
		if s.missingCount > 0 && c.context.Now < s.deadline {
			return false
		}
		finished = append(finished, s)
		return true
	})
	for _, s := range finished {
		s.done(placement.NewSurvey(c.context.Directory, s.reports))
	}
}
