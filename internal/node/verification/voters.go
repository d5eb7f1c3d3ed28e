package verification

import (
	"fmt"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// voterSet is what a pass knows of its group's voters.
type voterSet struct {
	// ids are as replica.RowState.Voters. They start as the replicas that the directory lists.
	ids []kv.ReplicaID
	// members label the new disputes. With a voter beyond ids, only a later pass that has all of them ends those by agreement.
	members []kv.ReplicaID
	// responses has the latest response of each voter, or nil.
	responses []*response
	// lacksLeaseholder lets the window pass the locks, which nobody resolves, while the voters are at one index.
	lacksLeaseholder bool
}

func makeVoterSet(ids []kv.ReplicaID) voterSet {
	return voterSet{ids: ids, members: ids, responses: make([]*response, len(ids))}
}

func (s *voterSet) listNodes() []kv.NodeID {
	nodes := make([]kv.NodeID, len(s.ids))
	for index, id := range s.ids {
		nodes[index] = id.Node()
	}
	return nodes
}

// findLatestVoters returns the voters according to the replica that has applied the most, or nil.
func (s *voterSet) findLatestVoters() (ids []kv.ReplicaID) {
	var appliedIndex uint64
	for _, r := range s.responses {
		if r != nil && r.state.AppliedIndex > appliedIndex {
			appliedIndex, ids = r.state.AppliedIndex, r.state.Voters
		}
	}
	// That replica omits the learners until it has the verdict.
	for _, r := range s.responses {
		if r != nil && len(ids) > 0 && len(r.state.Voters) > len(ids) && slices.Equal(r.state.Voters[:len(ids)], ids) {
			ids = r.state.Voters
		}
	}
	return ids
}

// findSilentNode returns a node that did not respond to the last request, or zero.
func (s *voterSet) findSilentNode() kv.NodeID {
	if index := slices.Index(s.responses, nil); index >= 0 {
		return s.ids[index].Node()
	}
	return 0
}

// describeObstacle returns why the voters' rows cannot be compared now, or the empty string.
func (s *voterSet) describeObstacle() string {
	if node := s.findSilentNode(); node != 0 {
		return describeSilentNode(node)
	}
	window := s.makeWindow()
	for index, r := range s.responses {
		switch node := s.ids[index].Node(); {
		case r.state.ID != s.ids[index]:
			return fmt.Sprintf("node_id=%d lacks its replica", node)
		case r.state.Obstacle != "":
			return fmt.Sprintf("the replica on node_id=%d %s", node, r.state.Obstacle)
		case r.state.Generation != s.getGeneration():
			return "the group is in a handover"
		case getCollectionLimit(&r.state) > window.Floors.History:
			return "a replica lags, or a lock is unresolved, for longer than the history retention"
		}
	}
	return ""
}

func describeSilentNode(node kv.NodeID) string {
	return fmt.Sprintf("node_id=%d does not respond", node)
}

// getGeneration requires a response from every voter.
func (s *voterSet) getGeneration() kv.HandoverID { return s.responses[0].state.Generation }

// makeWindow returns the widest window that all voters can serve. It requires a response from each.
func (s *voterSet) makeWindow() mvcc.Window {
	window := mvcc.Window{Ceiling: hlc.MaxTimestamp}
	for _, r := range s.responses {
		window.Floors = window.Floors.Merge(r.state.Horizons)
		window.Ceiling = min(window.Ceiling, max(r.state.Complete, 1)-1)
	}
	for _, r := range s.responses {
		if s.lacksLeaseholder && !slices.ContainsFunc(s.responses, func(other *response) bool { return other.state.AppliedIndex != r.state.AppliedIndex }) {
			window.Ceiling = max(window.Ceiling, getCollectionLimit(&r.state))
		}
	}
	window.Floors.History = min(window.Floors.History, window.Ceiling)
	return window
}

// getPageTimestamp returns the mvcc.Page.FirstKeyTimestamp of the latest responses, which only this node reports.
func (s *voterSet) getPageTimestamp() (timestamp hlc.Timestamp) {
	for _, r := range s.responses {
		if r != nil && r.page != nil {
			timestamp = max(timestamp, r.page.FirstKeyTimestamp)
		}
	}
	return timestamp
}

func (s *voterSet) hasUnflushedRepair() bool {
	return slices.ContainsFunc(s.responses, func(r *response) bool { return r != nil && r.hasUnflushedRepair })
}
