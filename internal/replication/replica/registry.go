package replica

import (
	"sync"
	"sync/atomic"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/transaction/groupstate"
)

// Registry holds the groups that have a replica on any loop of a node. Their
// rows share one store, and a handover passes rows from one replica to another.
type Registry struct {
	getDirectory func() *directory.Directory
	// mutex also orders the clearing of spans before the rows of a new replica.
	mutex  sync.Mutex
	groups map[kv.GroupID]*claim
	serial atomic.Uint64
}

// claim is the spans that a replica stores according to its own log.
type claim struct {
	generation kv.HandoverID
	spans      []kv.Span
}

// NewRegistry returns an empty Registry. getDirectory returns the node's latest directory.
func NewRegistry(getDirectory func() *directory.Directory) *Registry {
	return &Registry{getDirectory: getDirectory, groups: map[kv.GroupID]*claim{}}
}

func (g *Registry) setHosted(group kv.GroupID, isHosted bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isHosted {
		g.groups[group] = &claim{}
	} else {
		delete(g.groups, group)
		g.serial.Add(1)
	}
}

func (g *Registry) setOwnership(group kv.GroupID, ownership *groupstate.Ownership) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.groups[group] = &claim{generation: ownership.GetGeneration(), spans: ownership.ListStoredSpans()}
	g.serial.Add(1)
}

// HasReplicas reports whether any loop of the node has a replica.
func (g *Registry) HasReplicas() bool { return g.CountReplicas() > 0 }

// CountReplicas returns the number of replicas on all loops of the node.
func (g *Registry) CountReplicas() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.groups)
}

// selectUnclaimed returns the parts of spans that no replica on the node needs.
// The caller holds the mutex. A replica's own spans count unless it has missed
// a handover, so a wrong route in the directory deletes no rows.
func (g *Registry) selectUnclaimed(spans []kv.Span) []kv.Span {
	d := g.getDirectory()
	var claimed, unclaimed []kv.Span
	for group, c := range g.groups {
		if int(group) >= len(d.Groups) || c.generation >= d.Groups[group].Generation {
			claimed = append(claimed, c.spans...)
		}
	}
	// A replica may gain the spans of a pending handover at any time.
	for _, h := range d.Handovers {
		if g.groups[h.Target] != nil {
			claimed = append(claimed, h.Spans...)
		}
	}
	for _, span := range spans {
		for group, part := range d.SplitSpan(span) {
			if g.groups[group] == nil {
				unclaimed = append(unclaimed, part)
			}
		}
	}
	_, unclaimed = kv.MakeSpanSet(claimed).Partition(kv.MergeSpans(unclaimed))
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
