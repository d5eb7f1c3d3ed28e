package wire

import (
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func init() {
	register[LoadReportRequest]()
	register[NodeReport]()
}

// LoadReportRequest asks a node for a NodeReport.
type LoadReportRequest struct {
	LoadReportID uint64
	// MarkVersion, unless it is zero, makes the node first raise the marker of its store to that version.
	MarkVersion clusterversion.Version
}

func (*LoadReportRequest) GetKind() Kind { return KindLoadReportRequest }

func (m *LoadReportRequest) Code(c *codec.Codec) {
	codec.Fixed(c, &m.LoadReportID)
	codec.Uint(c, &m.MarkVersion)
}

// NodeReport describes a node to placement.
type NodeReport struct {
	LoadReportID uint64
	Incarnation  uint32
	IsDraining   bool
	// ReplicaCount includes replicas that the directory no longer lists.
	ReplicaCount uint32
	// IsCoordinating is set while the node has an unfinished request or transaction.
	IsCoordinating bool
	// StoragePressure includes PressureDiskFull for a log-only node, which takes no new replica either.
	StoragePressure StoragePressure
	// Groups has the groups whose lease the node holds.
	Groups []GroupReport
	// DirectoryVersion is the latest that the node has adopted, and AbandonedNodes are those that it rejects durably.
	DirectoryVersion uint64
	AbandonedNodes   []kv.NodeID
	Versions         VersionReport
}

func (*NodeReport) GetKind() Kind { return KindNodeReport }

func (m *NodeReport) Code(c *codec.Codec) {
	codec.Fixed(c, &m.LoadReportID)
	codec.Uint(c, &m.Incarnation)
	c.Bool(&m.IsDraining)
	codec.Uint(c, &m.ReplicaCount)
	c.Bool(&m.IsCoordinating)
	codec.Uint(c, &m.StoragePressure)
	codec.Slice(c, &m.Groups, (*GroupReport).Code)
	codec.Uint(c, &m.DirectoryVersion)
	codec.UintSlice(c, &m.AbandonedNodes)
	m.Versions.Code(c)
}

// GroupReport is a leaseholder's description of its group.
type GroupReport struct {
	Group kv.GroupID
	// Voters has both sets of a joint configuration.
	Voters []kv.ReplicaID
	// HealthyVoters are reachable and caught up.
	HealthyVoters []kv.ReplicaID
	// IsChanging is set while the group has a learner or a membership change.
	IsChanging bool
	// OwnsKeys is set if the group serves any key, whatever the directory routes to it.
	OwnsKeys bool
	// MembershipVersion is the directory version behind the latest membership change.
	MembershipVersion uint64
	// RangeCount, Bytes and Load sum the ranges that are measured.
	RangeCount  uint32
	Bytes, Load uint64
	// Ranges has the largest and the busiest of them.
	Ranges []RangeStatistics
	// MergeCandidates has all of them with IsMergeCandidate.
	MergeCandidates []MergeCandidate
}

func (m *GroupReport) Code(c *codec.Codec) {
	codec.Uint(c, &m.Group)
	codec.UintSlice(c, &m.Voters)
	codec.UintSlice(c, &m.HealthyVoters)
	c.Bool(&m.IsChanging)
	c.Bool(&m.OwnsKeys)
	codec.Uint(c, &m.MembershipVersion)
	codec.Uint(c, &m.RangeCount)
	codec.Uint(c, &m.Bytes)
	codec.Uint(c, &m.Load)
	codec.Slice(c, &m.Ranges, (*RangeStatistics).Code)
	codec.Slice(c, &m.MergeCandidates, (*MergeCandidate).Code)
}

// MergeCandidate is the part of RangeStatistics that decides a merge.
type MergeCandidate struct {
	Range                kv.RangeID
	Bytes, KeysPerSecond uint64
}

func (m *MergeCandidate) Code(c *codec.Codec) {
	codec.Uint(c, &m.Range)
	codec.Uint(c, &m.Bytes)
	codec.Uint(c, &m.KeysPerSecond)
}

// RangeStatistics are a leaseholder's estimates for one range.
type RangeStatistics struct {
	Range kv.RangeID
	Group kv.GroupID
	// Bytes is the stored size of all versions, unflushed ones included.
	Bytes uint64
	// KeysPerSecond counts the keys that requests read or write.
	KeysPerSecond uint64
	// SizeSplitKey halves Bytes. It is nil for a range that is not oversized or has one key.
	SizeSplitKey []byte
	// LoadSplitKey halves KeysPerSecond. It is nil if there are too few samples,
	// or if one key or an ascending sequence of keys makes a split useless.
	LoadSplitKey []byte
	// LoadQuantiles are sorted, and each starts an equal share of KeysPerSecond. A hot key is
	// repeated. Only a range with a LoadSplitKey and a large share of its node's load has them.
	LoadQuantiles [][]byte
	// IsMergeCandidate is set if the range is small and has a boundary that a merge may remove.
	IsMergeCandidate bool
}

func (m *RangeStatistics) Code(c *codec.Codec) {
	codec.Uint(c, &m.Range)
	codec.Uint(c, &m.Group)
	codec.Uint(c, &m.Bytes)
	codec.Uint(c, &m.KeysPerSecond)
	c.Bytes(&m.SizeSplitKey)
	c.Bytes(&m.LoadSplitKey)
	c.BytesSlice(&m.LoadQuantiles)
	c.Bool(&m.IsMergeCandidate)
}
