package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// Without proof of continuity (continuity.go), a restarted replica cannot tell whether its
// disk has lost entries or votes. Each majority that it was part of includes another voter,
// so it asks those for their terms and the ends of their logs. A silent voter may be left
// out only if its data is lost, or if the other was the node's last contact and vouches for it.
//
//  1. Without the required reports, the replica processes no Raft message.
//  2. With them, it follows a leader of the highest reported term or a later one, and
//     votes only in a later term, for a log that reaches every reported end.
//  3. Once its own log does, it is confirmed and may campaign.

const (
	logQueryInterval = 100 * time.Millisecond
	// logReportLifetime is how long a voter that has responded is not queried again.
	// Its log may lose unsynced entries, and its configuration may change.
	logReportLifetime = time.Second
	// logQueryTimeout is how long a voter on a live node may ignore queries before it counts as silent.
	logQueryTimeout = time.Second
	// skipUnknownTerms skips a random number of terms within these bounds.
	minSkippedTermCount, maxSkippedTermCount = 1 << 10, 1 << 20
)

// logEnd identifies the last entry of a log.
type logEnd struct{ term, index uint64 }

func (e logEnd) isBefore(other logEnd) bool {
	return e.term < other.term || (e.term == other.term && e.index < other.index)
}

// logReport has the lowest values that a voter has reported. Each response covers
// all that was decided before the restart.
type logReport struct {
	term       uint64
	end        logEnd
	receivedAt time.Duration
	// isEmpty is set if the voter was never created, or has been removed.
	isEmpty                          bool
	hasLeader, isConfirmed, mayVouch bool
	loss                             wire.LogLoss
}

type confirmation struct {
	nextQueryAt time.Duration
	reports     map[kv.ReplicaID]logReport
	// queriedAt has the time of each reachable voter's oldest query without a response.
	queriedAt map[kv.ReplicaID]time.Duration
	// voters is the latest known configuration, which was applied at votersIndex.
	voters      []kv.ReplicaID
	votersIndex uint64
	// isCounted is set once the replica keeps its node from gaining contacts.
	isCounted       bool
	hasSkippedTerms bool
}

func (r *Replica) startConfirmation() {
	switch {
	case r.isContradicted:
	case r.isMarkedUnconfirmed:
		r.confirmation = &confirmation{
			reports: map[kv.ReplicaID]logReport{}, queriedAt: map[kv.ReplicaID]time.Duration{}, voters: r.listAllVoters(), votersIndex: r.appliedIndex,
		}
		r.countUnconfirmed()
	case r.context.Incarnation > 1 && r.isInitialized():
		r.startResynchronization()
	}
}

// countUnconfirmed skips a replica without a snapshot, for which no contact vouches.
func (r *Replica) countUnconfirmed() {
	if c := r.confirmation; c != nil && !c.isCounted && r.isInitialized() {
		c.isCounted = true
		r.context.Liveness.CountRestartingReplica(1)
	}
}

// endConfirmation is also for a replica that is removed or contradicted.
func (r *Replica) endConfirmation() {
	if r.confirmation != nil && r.confirmation.isCounted {
		r.context.Liveness.CountRestartingReplica(-1)
	}
	if r.isMarkedUnconfirmed {
		r.scheduleUnmarking()
	}
	r.endResynchronization()
	r.confirmation = nil
}

// observeSender gives a new replica a voter to ask for the configuration. The
// directory may list none that has it.
func (r *Replica) observeSender(sender kv.ReplicaID) {
	if c := r.confirmation; c != nil && c.votersIndex == 0 {
		c.voters = []kv.ReplicaID{sender}
	}
}

func (r *Replica) listAllVoters() []kv.ReplicaID {
	return mergeReplicaIDs(r.membership.Voters, r.membership.Outgoing)
}

func mergeReplicaIDs(first, second []kv.ReplicaID) []kv.ReplicaID {
	merged := slices.Concat(first, second)
	slices.Sort(merged)
	return slices.Compact(merged)
}

// listLatestVoters requires r.confirmation.
func (r *Replica) listLatestVoters() []kv.ReplicaID {
	c := r.confirmation
	if r.appliedIndex > c.votersIndex {
		c.voters, c.votersIndex = r.listAllVoters(), r.appliedIndex
	}
	return c.voters
}

// getEntryTerm returns zero for an index that the log does not have.
func (r *Replica) getEntryTerm(index uint64) uint64 {
	term, _ := (*raftStorage)(r).Term(index)
	return term
}

func (r *Replica) getLogEnd() logEnd {
	return logEnd{term: r.getEntryTerm(r.log.GetLastIndex()), index: r.log.GetLastIndex()}
}

// listVotersInOtherZones leaves out the replica's own zone, because a configuration has
// one voter per zone, so no majority with this replica depends on another one there.
func (r *Replica) listVotersInOtherZones() []kv.ReplicaID {
	d := r.context.Directory
	return slices.DeleteFunc(slices.Clone(r.listLatestVoters()), func(id kv.ReplicaID) bool {
		node := d.FindNode(id.Node())
		return node != nil && (node.Retired || node.Zone == d.FindNode(r.id.Node()).Zone)
	})
}

func (r *Replica) listRequiredVoters() []kv.ReplicaID {
	voters := r.listVotersInOtherZones()
	hasVoucher := r.isInitialized() && slices.ContainsFunc(voters, func(id kv.ReplicaID) bool {
		return r.confirmation.reports[id].mayVouch && !r.isSilent(id) && r.wasLastContact(id.Node())
	})
	return slices.DeleteFunc(voters, func(id kv.ReplicaID) bool { return r.isSilent(id) && (hasVoucher || r.isNodeLost(id.Node())) })
}

// isNodeLost reports whether the replica may treat the log on node id as lost. It requires r.confirmation.
func (r *Replica) isNodeLost(id kv.NodeID) bool {
	if r.isInitialized() && slices.Contains(r.listLatestVoters(), r.id) && (r.context.Liveness.RequestAcceptance(id) || r.getUnacceptedLoss() != wire.LogLossNone) {
		return false
	}
	node := r.context.Directory.FindNode(id)
	return r.context.Liveness.IsAbandoned(id, r.context.Now) || (node != nil && node.IsQuarantined)
}

// isSilent also holds for a voter whose shard is stalled, although its node responds to heartbeats.
func (r *Replica) isSilent(voter kv.ReplicaID) bool {
	queriedAt, isQueried := r.confirmation.queriedAt[voter]
	return r.context.Liveness.IsSuspected(voter.Node()) || (isQueried && r.context.Now-queriedAt >= logQueryTimeout)
}

func (r *Replica) wasLastContact(node kv.NodeID) bool {
	return r.context.Liveness.WasLastContact(node, r.listAllVoters())
}

// mayVouchFor reports whether the group can have committed entries only while this replica
// was running, or in contact with restarted, or before a log that this replica has reached.
func (r *Replica) mayVouchFor(restarted kv.NodeID) bool {
	return (r.confirmation == nil && r.resynchronization == nil) || r.wasLastContact(restarted)
}

// listBlockingNodes returns the nodes of the required voters that have not reported,
// or whose logs reach further than end.
func (r *Replica) listBlockingNodes(end logEnd) (nodes []kv.NodeID) {
	if r.confirmation == nil {
		return nil
	}
	for _, id := range r.listRequiredVoters() {
		if report, isReported := r.findValidReport(id); !isReported || end.isBefore(report.end) {
			nodes = append(nodes, id.Node())
		}
	}
	return nodes
}

// listAwaitedNodes omits the nodes for which a new replica waits, since no majority needs that.
func (r *Replica) listAwaitedNodes() []kv.NodeID {
	if !r.isInitialized() {
		return nil
	}
	return r.listBlockingNodes(r.getLogEnd())
}

// updateConfirmation reports whether the replica has all required reports.
func (r *Replica) updateConfirmation() bool {
	voters := r.listRequiredVoters()
	if !slices.ContainsFunc(voters, func(id kv.ReplicaID) bool { return !r.confirmation.reports[id].isEmpty }) {
		return false // The group has other voters by now, or no majority.
	}
	for _, id := range voters {
		report, isReported := r.findValidReport(id)
		if !isReported {
			return false
		}
		r.lastUncertainTerm = max(r.lastUncertainTerm, report.term)
	}
	r.skipUnknownTerms(voters)
	switch {
	case r.term < r.lastUncertainTerm:
		r.advanceTerm(r.lastUncertainTerm)
	case !r.receiver.isInstalling && len(r.listBlockingNodes(r.getLogEnd())) == 0:
		r.flush() // scheduleUnmarking needs the log position of the current term.
		r.endConfirmation()
	}
	return true
}

// skipUnknownTerms keeps the next election from reusing a term that only a voter without
// a report knows. If the disk has lost that term, two different entries would have the
// same index and term, and that voter could not detect the contradiction.
func (r *Replica) skipUnknownTerms(reporters []kv.ReplicaID) {
	c := r.confirmation
	if c.hasSkippedTerms {
		return
	}
	c.hasSkippedTerms = true
	lacksReport := slices.ContainsFunc(r.listVotersInOtherZones(), func(id kv.ReplicaID) bool { return c.reports[id].receivedAt == 0 })
	if lacksReport && r.isInitialized() && !slices.ContainsFunc(reporters, func(id kv.ReplicaID) bool { return c.reports[id].hasLeader }) {
		r.lastUncertainTerm = max(r.lastUncertainTerm, r.term) + minSkippedTermCount + r.context.Random.Uint64N(maxSkippedTermCount-minSkippedTermCount)
	}
}

// deposeLeaderAfterRollback ends the term of a leader whose node has seen a part of the log that
// this node has lost. Raft never sends an entry again in a term in which it was acknowledged.
func (r *Replica) deposeLeaderAfterRollback(message *wire.Raft) {
	isFromLeader := message.Term >= r.term && (message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgHeartbeat)
	if node := message.From.Node(); isFromLeader && r.context.Liveness.HasProvenRollback(node) && !slices.Contains(r.deposedNodes, node) {
		r.deposedNodes = append(r.deposedNodes, node)
		r.advanceTerm(message.Term + 1)
	}
}

func (r *Replica) advanceTerm(term uint64) {
	// Any message of a later term makes Raft a follower in it, and this one does nothing else.
	r.step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: new(term)})
}

// tickConfirmation reports whether the replica is still unconfirmed. It also queries
// the listed replicas, which know a later configuration if its voters have left.
func (r *Replica) tickConfirmation() bool {
	c, now := r.confirmation, r.context.Now
	if now < c.nextQueryAt {
		return true
	}
	if r.updateConfirmation(); r.confirmation == nil {
		return false
	}
	c.nextQueryAt = now + logQueryInterval
	for _, id := range mergeReplicaIDs(c.voters, r.context.Directory.Groups[r.group].Replicas) {
		r.context.Liveness.Watch(id.Node(), now)
		if report, isReported := c.reports[id]; !r.isReachablePeer(id) {
			delete(c.queriedAt, id)
		} else if !isReported || now-report.receivedAt >= logReportLifetime {
			c.queriedAt[id] = cmp.Or(c.queriedAt[id], now)
			r.sendLogQuery(id)
		}
	}
	return true
}

func (r *Replica) sendLogQuery(to kv.ReplicaID) {
	r.send(to, &wire.LogQuery{Replica: to, RunID: r.context.Liveness.GetRunID()})
}

// handleLogQuery responds only once the sender's previous run is superseded. A delayed append
// and DirectAck of that run could otherwise commit an entry that the report lacks.
func (h *Host) handleLogQuery(from kv.NodeID, group kv.GroupID, query *wire.LogQuery) {
	if !h.context.Liveness.IsRunDurable(from, query.RunID) {
		return
	}
	if r := h.byGroup[group]; r != nil && r.id == query.Replica {
		r.sendLogReport(from, query)
		if r.isSupporting() && r.support.leader.Node() == from {
			// An append that waited on this loop during the restart is credited to the new run.
			r.queryLeader()
		}
	} else if isDelisted(h.context.Directory, group, query.Replica) {
		h.context.Send(from, wire.Envelope{Group: group, Body: &wire.LogReport{LogQuery: *query}})
	}
}

func (r *Replica) sendLogReport(to kv.NodeID, query *wire.LogQuery) {
	r.flush() // Raft may hold entries that r.log lacks.
	end := r.getLogEnd()
	r.context.Send(to, wire.Envelope{Group: r.group, Body: &wire.LogReport{
		LogQuery: *query, Term: r.term, LastTerm: end.term, LastIndex: end.index, AppliedIndex: r.appliedIndex, Voters: r.listAllVoters(),
		HasLeader:   r.hasQuorumSupport(0) || r.getLiveLeader() != 0,
		IsConfirmed: r.isInitialized() && r.confirmation == nil, MayVouch: r.isInitialized() && r.mayVouchFor(to), Loss: r.getReportedLoss(query.RunID),
	}})
}

func (r *Replica) handleLogReport(from kv.NodeID, response *wire.LogReport) {
	if response.RunID != r.context.Liveness.GetRunID() || response.Replica.Node() != from {
		return
	}
	report := logReport{
		term: response.Term, end: logEnd{term: response.LastTerm, index: response.LastIndex}, receivedAt: r.context.Now,
		isEmpty: len(response.Voters) == 0, hasLeader: response.HasLeader, isConfirmed: response.IsConfirmed, mayVouch: response.MayVouch, loss: response.Loss,
	}
	if r.resynchronization != nil {
		r.resynchronization.observeReport(report)
	}
	c := r.confirmation
	if c == nil {
		return
	}
	delete(c.queriedAt, response.Replica)
	if previous, isReported := c.reports[response.Replica]; isReported {
		if report.term = min(report.term, previous.term); previous.end.isBefore(report.end) {
			report.end = previous.end
		}
	}
	c.reports[response.Replica] = report
	if response.AppliedIndex > c.votersIndex {
		c.voters, c.votersIndex = response.Voters, response.AppliedIndex
	}
	r.updateConfirmation()
}

func (r *Replica) mayVoteAfterRestart(request *wire.Raft) bool {
	// Raft rejects a request of an earlier term, which tells the candidate the current one.
	isTermUncertain := request.GetType() == raftpb.MsgVote && request.Term == r.lastUncertainTerm
	return !isTermUncertain && len(r.listBlockingNodes(logEnd{term: request.LogTerm, index: request.Index})) == 0
}
