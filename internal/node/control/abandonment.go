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

// An abandonment may resume the system group without directory changes on which other nodes have
// acted. Their versions, and the IDs that those issued, must not get a second meaning.
//
//  1. A node logs or flushes a change before it acts on it, so its cache remembers the change.
//  2. A replica drops the messages of a peer that knows more abandonments. No
//     leader is therefore unaware of one on which its election relied.
//  3. The leaseholder accepts only a change that records all abandonments that its node knows.
//  4. If one of them may precede its election, it first adopts the latest version of every remaining
//     node. After its report, a node accepts changes only from those nodes.
//  5. That leaves a node whose own join was lost. Its directory lacks the record, so its frames
//     are dropped, and the leaseholder rejects it.

// abandonmentState is the Placer's state for recording abandonments in the directory.
type abandonmentState struct {
	// servingTerm is the latest term in which this node held the system group's lease.
	// inheritedAbandonments are those that it knew when it first observed that.
	servingTerm           uint64
	inheritedAbandonments []kv.NodeID
	isRecording           bool
	// awaitedNodes were silent, not ready or unaware of an abandonment at the latest request for their directory versions.
	awaitedNodes []kv.NodeID
	comparedAt   time.Duration
}

// ListAwaitedNodes returns the nodes without which the system group accepts no change.
// Only its leaseholder knows them, and the previous one until a successor has had time to ask.
func (p *Placer) ListAwaitedNodes() []kv.NodeID {
	if p.loop.Now-p.comparedAt > livenessTimeout || len(p.loop.listUnrecordedAbandonments(p.loop.Directory)) == 0 {
		return nil
	}
	return p.awaitedNodes
}

// listUnrecordedAbandonments returns the abandoned nodes that this node knows and d lacks.
func (l *Loop) listUnrecordedAbandonments(d *directory.Directory) []kv.NodeID {
	recorded := d.ListAbandonedNodes()
	return slices.DeleteFunc(slices.Clone(l.Liveness.ListAbandonedNodes()), func(id kv.NodeID) bool { return slices.Contains(recorded, id) })
}

// recordAbandonments runs on the system group's leaseholder of term, and reports
// whether the directory has all abandonments.
func (p *Placer) recordAbandonments(term uint64) bool {
	if term != p.servingTerm {
		p.servingTerm, p.inheritedAbandonments = term, p.loop.Liveness.ListAbandonedNodes()
	}
	unrecorded := p.loop.listUnrecordedAbandonments(p.loop.Directory)
	if len(unrecorded) == 0 || p.isRecording {
		return len(unrecorded) == 0
	}
	p.isRecording = true
	proposeRecord := func() {
		historyID := directory.MakeHistoryID(p.loop.Liveness.GetAbandonmentHorizon(), p.loop.Random.Uint64())
		next := p.loop.Directory.RecordAbandonment(unrecorded, historyID)
		next.EndEarlierTimestamps()
		p.cache.updateDirectory(next, p.loop.Now+repairInterval, func(bool) { p.isRecording, p.nextRepairAt = false, p.loop.Now })
	}
	if !slices.ContainsFunc(unrecorded, func(id kv.NodeID) bool { return slices.Contains(p.inheritedAbandonments, id) }) {
		proposeRecord()
		return false
	}
	p.startLoadReport(p.mayHoldLostChange, func(s *placement.LoadReport) {
		if p.isRecording = p.compareDirectoryVersions(s, unrecorded); p.isRecording {
			proposeRecord()
		}
	})
	return false
}

// dateAbandonments stores a time for the records of v0.1.1. It runs on every node, because the system group's replicas may run an earlier release.
//
// Once no node can run it, the time follows the moment at which each responding node has stopped its feeds, so no feed has passed it.
func (p *Placer) dateAbandonments() {
	switch d := p.loop.Directory; {
	case !d.HasUndatedAbandonment():
	case !d.ActiveVersion.HasGate(clusterversion.HistoryTimes):
		p.proposeAbandonmentTime()
	default:
		p.startLoadReport((*directory.Node).HasAddress, func(s *placement.LoadReport) {
			if !slices.ContainsFunc(d.Nodes, func(node directory.Node) bool {
				report := s.GetNodeReport(node.ID)
				return report != nil && report.DirectoryVersion < d.Version
			}) {
				p.proposeAbandonmentTime()
			}
		})
	}
}

func (p *Placer) proposeAbandonmentTime() {
	if next := p.loop.Directory.DateAbandonments(p.loop.Clock.Peek()); next != nil && p.loop.IsReady() {
		p.loop.Logger.Warn("an earlier release recorded an abandonment without its time, so all earlier feed positions and snapshots end", "directory_version", next.Version)
		p.cache.updateDirectory(next, p.loop.Now+repairInterval, func(bool) {})
	}
}

func (p *Placer) mayHoldLostChange(node *directory.Node) bool {
	return !node.Retired && !node.IsQuarantined && !p.loop.Liveness.IsAbandoned(node.ID, p.loop.Now)
}

// compareDirectoryVersions reports whether every remaining node rejects abandoned, and has no later
// version than s.Directory. It requests any later version, and updates awaitedNodes.
func (p *Placer) compareDirectoryVersions(s *placement.LoadReport, abandoned []kv.NodeID) bool {
	isLatest := true
	var awaited []kv.NodeID
	for _, node := range s.Directory.Nodes {
		switch report := s.GetNodeReport(node.ID); {
		case !p.mayHoldLostChange(&node):
		case report == nil:
			awaited = append(awaited, node.ID)
		case report.DirectoryVersion > s.Directory.Version:
			isLatest = false
			p.cache.ObserveVersion(node.ID, report.DirectoryVersion)
		case slices.ContainsFunc(abandoned, func(id kv.NodeID) bool { return !slices.Contains(report.AbandonedNodes, id) }):
			awaited = append(awaited, node.ID)
			p.loop.Liveness.Watch(node.ID, p.loop.Now) // A heartbeat carries the abandonments.
		}
	}
	if len(awaited) > 0 && !slices.Equal(awaited, p.awaitedNodes) {
		p.loop.Logger.Warn("directory changes wait for nodes that may hold changes which an abandonment lost; `parakv status` shows what to do", "node_ids", awaited)
	}
	p.awaitedNodes, p.comparedAt = awaited, p.loop.Now
	return isLatest && len(awaited) == 0
}

// AddToReport adds the node's directory version and its durable abandonments. A node that is not
// ready omits those, because its replica of the system group may still replay changes.
func (c *DirectoryCache) AddToReport(report *wire.NodeReport) {
	report.DirectoryVersion = c.committed.Version
	for _, id := range c.loop.Liveness.ListAbandonedNodes() {
		if c.loop.IsReady() && c.loop.Liveness.IsAbandoned(id, c.loop.Now) {
			report.AbandonedNodes = append(report.AbandonedNodes, id)
		}
	}
}

// RejectLostHistory responds to a peer whose directory, with version and historyID, diverges from this
// node's. Only the system group's leaseholder does, and only if that directory has no abandonment of its own.
func (p *Placer) RejectLostHistory(peer kv.NodeID, version, historyID uint64) {
	if p.planner != nil && p.loop.Directory.HasHistoryID(historyID) {
		p.loop.Send(peer, wire.Envelope{Body: &wire.DirectoryOffer{LostVersion: version, LostHistoryID: historyID}})
	}
}
