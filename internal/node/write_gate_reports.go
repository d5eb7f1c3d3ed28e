package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

// writeGateReporter tells all nodes of the gates of a shard's leaders: at each change, and periodically while any is not open.
type writeGateReporter struct {
	// reported has the gates of the latest report that were not open, ordered by group.
	reported     []wire.GroupWriteGate
	nextReportAt time.Duration
}

func (s *shard) reportWriteGates() {
	reporter := &s.writeGateReporter
	gates := s.host.ListWriteGates()
	if slices.Equal(gates, reporter.reported) && (len(gates) == 0 || s.context.Now < reporter.nextReportAt) {
		return
	}
	report := &wire.WriteGateReport{Leader: s.node.id, Gates: slices.Clone(gates)}
	for _, previous := range reporter.reported {
		_, isListed := slices.BinarySearchFunc(gates, previous.Group, func(gate wire.GroupWriteGate, group kv.GroupID) int { return cmp.Compare(gate.Group, group) })
		if !isListed {
			report.Gates = append(report.Gates, wire.GroupWriteGate{Group: previous.Group})
		}
	}
	reporter.reported, reporter.nextReportAt = gates, s.context.Now+coordinator.WriteGateReportInterval
	s.sendToAllNodes(report)
}

// sendToAllNodes includes this node.
func (l *loop) sendToAllNodes(message wire.Message) {
	for index := range l.context.Directory.Nodes {
		if peer := &l.context.Directory.Nodes[index]; peer.HasAddress() {
			l.send(peer.ID, wire.Envelope{Body: message})
		}
	}
}

// handleWriteGateReport also forwards the report of a full log in one of this node's groups. A coordinator that
// reaches the leader only through this follower would otherwise stage a commit that nobody can abort.
func (c *controlLoop) handleWriteGateReport(from kv.NodeID, report *wire.WriteGateReport) {
	for _, s := range c.node.shards {
		s.post(func() { s.coordinator.HandleWriteGateReport(report) })
	}
	groups := c.context.Directory.Groups
	isOwnFullLog := func(gate wire.GroupWriteGate) bool {
		return gate.Cause == wire.CauseFullLog && int(gate.Group) < len(groups) && groups[gate.Group].FindReplica(c.node.id) != 0
	}
	if from == report.Leader && from != c.node.id && slices.ContainsFunc(report.Gates, isOwnFullLog) {
		c.sendToAllNodes(report)
	}
}
