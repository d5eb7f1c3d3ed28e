package replica

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lemonfield-pay/parakv/internal/directory"
	"github.com/lemonfield-pay/parakv/internal/groupstate"
	"github.com/lemonfield-pay/parakv/internal/kv"
	"github.com/lemonfield-pay/parakv/internal/metrics"
	"github.com/lemonfield-pay/parakv/internal/mvcc"
	"github.com/lemonfield-pay/parakv/internal/wire"
)

// Registry holds the groups that have a replica on any loop of a node. Their
// rows share one store, and a handover passes rows from one replica to another.
type Registry struct {
	getDirectory func() *directory.Directory
	// mutex also orders the clearing of spans before the rows of a new replica.
	mutex  sync.Mutex
	groups map[kv.GroupID]bool
	serial atomic.Uint64
}

// NewRegistry returns an empty Registry. getDirectory returns the node's latest directory.
func NewRegistry(getDirectory func() *directory.Directory) *Registry {
	return &Registry{getDirectory: getDirectory, groups: map[kv.GroupID]bool{}}
}

func (g *Registry) setHosted(group kv.GroupID, isHosted bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isHosted {
		g.groups[group] = true
	} else {
		delete(g.groups, group)
		g.serial.Add(1)
	}
}

// selectUnclaimed returns the parts of spans that no replica on the node needs.
// The caller holds the mutex. A replica's own spans are no guide: it may have
// missed a handover.
func (g *Registry) selectUnclaimed(spans []kv.Span) []kv.Span {
	d := g.getDirectory()
	// A replica may gain the spans of a pending handover at any time.
	var incoming, unclaimed []kv.Span
	for _, h := range d.Handovers {
		if g.groups[h.Target] {
			incoming = append(incoming, h.Spans...)
		}
	}
	for _, span := range spans {
		for group, part := range d.SplitSpan(span) {
			if !g.groups[group] {
				unclaimed = append(unclaimed, part)
			}
		}
	}
	_, unclaimed = kv.MakeSpanSet(incoming).Partition(kv.MergeSpans(unclaimed))
	return unclaimed
}

// ListUnclaimedSpans returns all spans that no replica on the node needs.
func (g *Registry) ListUnclaimedSpans() []kv.Span {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.selectUnclaimed([]kv.Span{{}})
}

// ClearUnclaimedSpans deletes the rows of spans that no replica on the node needs.
func (g *Registry) ClearUnclaimedSpans(session *mvcc.Session, spans []kv.Span) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	session.ClearSpans(g.selectUnclaimed(spans))
	session.Commit()
}

// GetSerial returns a number that changes when a replica gives up spans or is removed.
func (g *Registry) GetSerial() uint64 { return g.serial.Load() }

// isDirectoryCurrent reports whether the directory has at least requested the
// handover. Until then it cannot tell which replica needs the handover's rows.
func (h *Host) isDirectoryCurrent(id kv.HandoverID) bool {
	return h.context.Directory.Version >= uint64(id)
}

// hasMissedGain reports whether a snapshot was offered for keys that the replica has not gained.
func (r *Replica) hasMissedGain() bool { return r.receiver.gainID > r.state.GetOwnership().GainID }

// FoundGroups creates this loop's replicas of the groups that the directory has added.
func (h *Host) FoundGroups() {
	groups := h.context.Directory.Groups
	for index := range groups {
		if group := &groups[index]; len(group.Founders) > 0 && h.config.IsAssigned(group) {
			h.foundReplica(group)
		}
	}
}

// foundReplica reports whether the node is a founder of the group, and creates
// its replica once. The replica starts when its checkpoint is durable, because a
// restart ignores the votes and entries of a replica without one.
func (h *Host) foundReplica(group *directory.Group) bool {
	id := group.FindReplica(h.context.NodeID)
	if !slices.Contains(group.Founders, id) {
		return false
	}
	if h.byGroup[group.ID] != nil || h.founding[group.ID] {
		return true
	}
	r := h.newReplica(group.ID, id)
	r.restoreImage(makeInitialImage(group.Founders, groupstate.New(h.workspace)))
	r.term, r.commitIndex, h.founding[group.ID] = r.appliedTerm, r.appliedIndex, true
	r.writeCheckpoint()
	h.snapshots.flushWaiters = append(h.snapshots.flushWaiters, func() {
		delete(h.founding, r.group)
		h.context.Metrics.Count(metrics.ReplicaFounded)
		r.startRaft()
	})
	h.flushStore()
	return true
}

// makeInitialImage starts a log after index 1, so a replica that joins later needs a snapshot.
func makeInitialImage(voters []kv.ReplicaID, state *groupstate.State) image {
	return image{appliedIndex: 1, appliedTerm: 1, membership: membership{Voters: voters}, state: state}
}

// makeAbsentResponse answers a request to a group that has no replica here.
func (h *Host) makeAbsentResponse(group kv.GroupID) wire.Message {
	if listed := &h.context.Directory.Groups[group]; listed.IsRemoved() {
		return &wire.Moved{Generation: listed.Generation, IsGroupRemoved: true}
	}
	return &wire.Redirect{}
}
