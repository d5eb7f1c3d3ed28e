// Package directory describes the nodes, groups and ranges of a cluster and
// routes keys to groups. A Directory is immutable once published, so any
// goroutine may read it; a change makes a copy with a higher Version.
package directory

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/lemonfield-pay/parakv/internal/codec"
	"github.com/lemonfield-pay/parakv/internal/kv"
)

const formatVersion = 1

// Settings are the cluster-wide parameters.
type Settings struct {
	HistoryRetention time.Duration
	OutcomeRetention time.Duration
	// RepairDelay is how long a node is unreachable before its replicas are rebuilt.
	RepairDelay time.Duration
	// MaxRangeBytes is the size above which a range is split.
	MaxRangeBytes uint64
	// FixedGroupCount leaves out the system group. If it is zero, the group count
	// follows the node count.
	FixedGroupCount uint32
	// CopyBytesPerSecond limits each copy of a replica that is not a repair.
	CopyBytesPerSecond uint64
	// IsBalancingPaused stops automatic splits and moves, except those of repair
	// and decommissioning.
	IsBalancingPaused bool
}

// Node describes one data directory and the process that serves it.
type Node struct {
	ID kv.NodeID
	// StoreID is a random number that the node chose before it joined. It makes
	// a repeated join request idempotent.
	StoreID uint64
	Address string
	Zone    string
	// Retired is set when another node joined at this address, which means that
	// this node's data is lost, or when the node is decommissioned.
	Retired bool
	State   NodeState
	// DrainedIncarnation is the run of the node to which NodeDraining applies.
	DrainedIncarnation uint32
}

// Group describes one Raft group.
type Group struct {
	ID kv.GroupID
	// Replicas are the intended voters, one per zone. The first is the preferred
	// leaseholder. The group's own log is the authority on its membership. A
	// removed group has none, and its ID is not used again.
	Replicas []kv.ReplicaID
	// Founders are the first voters of a group that was added to a running cluster.
	Founders []kv.ReplicaID
	// Stripe never changes. A node runs a stripe's groups on one event loop, so
	// they share that loop's frames to the same two peers.
	Stripe uint32
	// Generation is the ID of the group's latest accepted handover, as source or target.
	Generation kv.HandoverID
}

// Range is the keys from Start to the Start of the next range.
type Range struct {
	// ID names one span: a split gives new IDs to all parts.
	ID    kv.RangeID
	Start []byte
	Group kv.GroupID
	// SplitVersion is the directory version that made Start a boundary, or zero.
	SplitVersion uint64
}

// Directory is one version of the cluster's layout.
type Directory struct {
	ClusterID uint64
	Version   uint64
	Settings  Settings
	// LastRangeID is the highest range ID in use.
	LastRangeID kv.RangeID
	// Handovers are pending. A group is in at most one.
	Handovers []Handover
	// Nodes[i].ID is i+1, and Groups[i].ID is i.
	Nodes  []Node
	Groups []Group
	// Ranges are sorted by Start, and the first Start is empty.
	Ranges []Range

	Maintenance Maintenance

	// routes has what a lookup needs of each range, compactly.
	routes []route
	// firstRoutes[i] is the first route whose prefix has at least i in its top radixBits.
	firstRoutes []uint32
	// rangeIndexes holds the indexes in Ranges of each group's ranges.
	rangeIndexes  [][]int32
	generationSum uint64
}

const radixBits = 11

type route struct {
	// prefix is the first 8 bytes of the range's Start.
	prefix uint64
	group  kv.GroupID
}

// Code implements codec.Value.
func (d *Directory) Code(c *codec.Codec) {
	d.codeFields(c)
	if c.IsDecoding() && c.Err() == nil {
		if problem := d.describeInconsistency(); problem != "" {
			c.Fail("directory version=%d: %s", d.Version, problem)
			return
		}
		d.buildIndexes()
	}
}

func (d *Directory) codeFields(c *codec.Codec) {
	c.Version("directory", formatVersion)
	codec.Fixed(c, &d.ClusterID)
	codec.Uint(c, &d.Version)
	codec.Int(c, &d.Settings.HistoryRetention)
	codec.Int(c, &d.Settings.OutcomeRetention)
	codec.Int(c, &d.Settings.RepairDelay)
	codec.Uint(c, &d.Settings.MaxRangeBytes)
	codec.Uint(c, &d.Settings.FixedGroupCount)
	codec.Uint(c, &d.Settings.CopyBytesPerSecond)
	c.Bool(&d.Settings.IsBalancingPaused)
	codec.Uint(c, &d.LastRangeID)
	codec.Slice(c, &d.Handovers, (*Handover).Code)
	d.Maintenance.Code(c)
	codec.Slice(c, &d.Nodes, (*Node).Code)
	codec.Slice(c, &d.Groups, (*Group).Code)
	codec.Slice(c, &d.Ranges, func(r *Range, c *codec.Codec) {
		codec.Uint(c, &r.ID)
		c.Bytes(&r.Start)
		codec.Uint(c, &r.Group)
		codec.Uint(c, &r.SplitVersion)
	})
}

// Code implements codec.Value.
func (n *Node) Code(c *codec.Codec) {
	codec.Uint(c, &n.ID)
	codec.Fixed(c, &n.StoreID)
	c.String(&n.Address)
	c.String(&n.Zone)
	c.Bool(&n.Retired)
	codec.Uint(c, &n.State)
	codec.Uint(c, &n.DrainedIncarnation)
}

// Code implements codec.Value.
func (g *Group) Code(c *codec.Codec) {
	codec.Uint(c, &g.ID)
	codec.UintSlice(c, &g.Replicas)
	codec.UintSlice(c, &g.Founders)
	codec.Uint(c, &g.Stripe)
	codec.Uint(c, &g.Generation)
}

func (d *Directory) describeInconsistency() string {
	for index, node := range d.Nodes {
		if int(node.ID) != index+1 || node.State > NodeDecommissioned {
			return "node IDs are not consecutive, or a node has an unknown state"
		}
	}
	for index, group := range d.Groups {
		if int(group.ID) != index || (group.ID == kv.SystemGroupID && group.IsRemoved()) {
			return "group IDs are not consecutive, or the system group has no replica"
		}
		if slices.ContainsFunc(group.Replicas, func(id kv.ReplicaID) bool { return d.FindNode(id.Node()) == nil }) {
			return "a replica is on an unknown node"
		}
	}
	if len(d.Ranges) == 0 || len(d.Ranges[0].Start) > 0 {
		return "no range starts at the empty key"
	}
	for index, r := range d.Ranges {
		if !d.isDataGroup(r.Group) {
			return "a range is in an unknown group"
		}
		if index > 0 && bytes.Compare(d.Ranges[index-1].Start, r.Start) >= 0 {
			return "ranges are not sorted"
		}
	}
	if slices.ContainsFunc(d.Handovers, func(h Handover) bool { return !d.isDataGroup(h.Source) || !d.isDataGroup(h.Target) }) {
		return "a handover has an unknown group"
	}
	return ""
}

func (d *Directory) buildIndexes() {
	d.routes, d.firstRoutes = make([]route, len(d.Ranges)), make([]uint32, 1<<radixBits+1)
	d.rangeIndexes, d.generationSum = make([][]int32, len(d.Groups)), 0
	rangeCounts, storage := make([]int, len(d.Groups)), make([]int32, len(d.Ranges))
	for index := range d.Ranges {
		rangeCounts[d.Ranges[index].Group]++
	}
	for group, rangeCount := range rangeCounts {
		d.rangeIndexes[group], storage = storage[:0:rangeCount], storage[rangeCount:]
		d.generationSum += uint64(d.Groups[group].Generation)
	}
	for index, r := range d.Ranges {
		d.routes[index] = route{prefix: readPrefix(r.Start), group: r.Group}
		d.firstRoutes[d.routes[index].prefix>>(64-radixBits)+1]++
		d.rangeIndexes[r.Group] = append(d.rangeIndexes[r.Group], int32(index))
	}
	for index := range d.firstRoutes[1:] {
		d.firstRoutes[index+1] += d.firstRoutes[index]
	}
}

func readPrefix(key []byte) uint64 {
	var padded [8]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}

// FindNode returns the node with the ID, or nil.
func (d *Directory) FindNode(id kv.NodeID) *Node {
	if id == 0 || int(id) > len(d.Nodes) {
		return nil
	}
	return &d.Nodes[id-1]
}

// FindRangeIndex returns the index in Ranges of the range that contains key.
func (d *Directory) FindRangeIndex(key []byte) int {
	prefix := readPrefix(key)
	first, end := int(d.firstRoutes[prefix>>(64-radixBits)]), int(d.firstRoutes[prefix>>(64-radixBits)+1])
	return first + sort.Search(end-first, func(offset int) bool {
		if start := d.routes[first+offset].prefix; start != prefix {
			return start > prefix
		}
		return bytes.Compare(d.Ranges[first+offset].Start, key) > 0
	}) - 1
}

// FindGroup returns the group that stores key.
func (d *Directory) FindGroup(key []byte) kv.GroupID { return d.GetRangeGroup(d.FindRangeIndex(key)) }

// GetRangeGroup returns Ranges[index].Group.
func (d *Directory) GetRangeGroup(index int) kv.GroupID { return d.routes[index].group }

// GetRangeSpan returns the keys of Ranges[index].
func (d *Directory) GetRangeSpan(index int) kv.Span {
	span := kv.Span{Start: d.Ranges[index].Start}
	if index+1 < len(d.Ranges) {
		span.End = d.Ranges[index+1].Start
	}
	return span
}

// FindRangeIndexes returns the half-open interval of indexes in Ranges that
// overlap span.
func (d *Directory) FindRangeIndexes(span kv.Span) (first, end int) {
	if span.IsEmpty() {
		return 0, 0
	}
	first, end = d.FindRangeIndex(span.Start), len(d.Ranges)
	if len(span.End) > 0 {
		end = d.FindRangeIndex(span.End)
		if !bytes.Equal(d.Ranges[end].Start, span.End) {
			end++
		}
	}
	return first, end
}

// SplitSpan yields the part of span in each range, in key order, with its group.
func (d *Directory) SplitSpan(span kv.Span) iter.Seq2[kv.GroupID, kv.Span] {
	return func(yield func(kv.GroupID, kv.Span) bool) {
		first, end := d.FindRangeIndexes(span)
		for index := first; index < end; index++ {
			if !yield(d.Ranges[index].Group, d.GetRangeSpan(index).Intersect(span)) {
				return
			}
		}
	}
}

// GetGroupSpans returns the spans of a group's ranges, in key order.
func (d *Directory) GetGroupSpans(group kv.GroupID) []kv.Span {
	spans := make([]kv.Span, len(d.rangeIndexes[group]))
	for position, index := range d.rangeIndexes[group] {
		spans[position] = d.GetRangeSpan(int(index))
	}
	return spans
}

// IterateRangeIndexes yields the indexes in Ranges of a group's ranges, in key order.
func (d *Directory) IterateRangeIndexes(group kv.GroupID) iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, index := range d.rangeIndexes[group] {
			if !yield(int(index)) {
				return
			}
		}
	}
}

// CountRanges returns the number of ranges in a group.
func (d *Directory) CountRanges(group kv.GroupID) int { return len(d.rangeIndexes[group]) }

// FindReplica returns the group's intended replica on node, or zero.
func (g *Group) FindReplica(node kv.NodeID) kv.ReplicaID {
	for _, id := range g.Replicas {
		if id.Node() == node {
			return id
		}
	}
	return 0
}

// IsInitial reports whether the group has the replicas that it was founded with.
func (g *Group) IsInitial() bool {
	return !slices.ContainsFunc(g.Replicas, func(id kv.ReplicaID) bool { return id != kv.MakeReplicaID(id.Node(), initialVersion) })
}

// MakeSuccessor returns a copy with the next Version. The caller may change its
// Nodes, replace a group's Replicas, and call the methods of edit.go.
func (d *Directory) MakeSuccessor() *Directory {
	next := *d
	next.Version++
	next.Nodes, next.Groups = slices.Clone(d.Nodes), slices.Clone(d.Groups)
	return &next
}
