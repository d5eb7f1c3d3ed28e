package directory

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	// ReplicaCount is the number of voters in a group, and of zones in a cluster.
	ReplicaCount = 3
	// MaxRangeCount limits the ranges of a cluster.
	MaxRangeCount = 1_000_000
	// DefaultGroupsPerNode is the default number of groups, divided by that of nodes.
	DefaultGroupsPerNode = 2
	// MaxGroupsPerNode limits a fixed number of groups, divided by that of nodes. Each replica takes memory and timers outside every budget.
	MaxGroupsPerNode = 2500
	// initialVersion is the Version of a new cluster's directory.
	initialVersion = 1
)

// Layout is the input for a new cluster's directory.
type Layout struct {
	ClusterID uint64
	// Nodes get IDs 1, 2, ... in this order.
	Nodes []Node
	// Either RangeCount or SplitKeys defines the ranges; neither makes one range.
	RangeCount int
	SplitKeys  [][]byte
	// GroupCount leaves out the system group. Zero selects the default.
	GroupCount int
	// Zero fields of Settings select the defaults.
	Settings Settings
	// ActiveVersion zero selects clusterversion.Latest.
	ActiveVersion clusterversion.Version
}

// Build returns the first directory of a cluster. Adjacent ranges go to
// different groups, so load on a key prefix spreads over the nodes.
func Build(layout Layout) (*Directory, error) {
	starts, err := makeRangeStarts(layout)
	if err != nil {
		return nil, err
	}
	if len(layout.Nodes) > hlc.MaxNodeID {
		return nil, fmt.Errorf("node_count=%d exceeds max_node_count=%d", len(layout.Nodes), hlc.MaxNodeID)
	}
	groupCount := cmp.Or(layout.GroupCount, min(len(starts), DefaultGroupsPerNode*len(layout.Nodes)))
	if groupCount < 0 || groupCount > len(starts) {
		return nil, fmt.Errorf("group_count=%d must be between 1 and range_count=%d", groupCount, len(starts))
	}
	if err := CheckGroupCount(groupCount, len(layout.Nodes)); err != nil {
		return nil, err
	}
	d := &Directory{
		ClusterID:     layout.ClusterID,
		Version:       initialVersion,
		ActiveVersion: cmp.Or(layout.ActiveVersion, clusterversion.Latest),
		Nodes:         slices.Clone(layout.Nodes),
		Settings: Settings{
			HistoryRetention: cmp.Or(layout.Settings.HistoryRetention, time.Hour),
			OutcomeRetention: cmp.Or(layout.Settings.OutcomeRetention, 24*time.Hour),
			ChangeRetention:  layout.Settings.ChangeRetention,
			MaxBlockingTime:  cmp.Or(layout.Settings.MaxBlockingTime, DefaultMaxBlockingTime),
			RepairDelay:      cmp.Or(layout.Settings.RepairDelay, 5*time.Minute),

			MaxRangeBytes:      cmp.Or(layout.Settings.MaxRangeBytes, 100<<20),
			FixedGroupCount:    uint32(layout.GroupCount),
			CopyBytesPerSecond: cmp.Or(layout.Settings.CopyBytesPerSecond, defaultCopyBytesPerSecond),
			IsBalancingPaused:  layout.Settings.IsBalancingPaused,
		},
	}
	nodesByZone := map[string][]kv.NodeID{}
	for index := range d.Nodes {
		node := &d.Nodes[index]
		node.ID = kv.NodeID(index + 1)
		nodesByZone[node.Zone] = append(nodesByZone[node.Zone], node.ID)
	}
	zoneNames := slices.Sorted(maps.Keys(nodesByZone))
	if len(zoneNames) != ReplicaCount {
		return nil, fmt.Errorf("the nodes are in %d zones %q, expected %d zones", len(zoneNames), zoneNames, ReplicaCount)
	}
	var zones [ReplicaCount][]kv.NodeID
	for index, name := range zoneNames {
		zones[index] = nodesByZone[name]
	}
	d.LastRangeID = kv.RangeID(len(starts))
	d.Groups = []Group{placeGroup(zones, 0, groupCount)}
	d.Groups[0].ID = kv.SystemGroupID
	for index := range groupCount {
		d.Groups = append(d.Groups, placeGroup(zones, index, groupCount))
	}
	for index, start := range starts {
		d.Ranges = append(d.Ranges, Range{ID: kv.RangeID(index + 1), Start: start, Group: kv.GroupID(index%groupCount + 1)})
	}
	d.buildIndexes()
	return d, nil
}

// CheckGroupCount fails if groupCount exceeds MaxGroupsPerNode for each of nodeCount nodes.
func CheckGroupCount(groupCount, nodeCount int) error {
	if maximum := MaxGroupsPerNode * nodeCount; groupCount > maximum {
		return fmt.Errorf("group_count=%d exceeds max_group_count=%d, which is %d for each of node_count=%d", groupCount, maximum, MaxGroupsPerNode, nodeCount)
	}
	return nil
}

// placeGroup returns the data group with the index. Equal zones form disjoint triples, and
// a smaller zone's nodes span several. Consecutive groups have different leaseholders.
func placeGroup(zones [ReplicaCount][]kv.NodeID, index, groupCount int) Group {
	tripleCount := max(len(zones[0]), len(zones[1]), len(zones[2]))
	leaseholdersPerTriple := ReplicaCount
	if IsLargeCluster(tripleCount) {
		leaseholdersPerTriple = 1
	}
	leaseholderCount := tripleCount * leaseholdersPerTriple
	leaseholderIndex := index % leaseholderCount
	tripleIndex := leaseholderIndex / leaseholdersPerTriple
	indexInTriple := index/leaseholderCount*leaseholdersPerTriple + index%leaseholdersPerTriple
	groupsPerTriple := (groupCount + leaseholderCount - 1) / leaseholderCount * leaseholdersPerTriple
	var nodes Triple
	for zone, members := range zones {
		nodes[zone] = members[(tripleIndex*groupsPerTriple+indexInTriple)*len(members)/(tripleCount*groupsPerTriple)]
	}
	group := Group{ID: kv.GroupID(index + 1), Stripe: uint32(indexInTriple / ReplicaCount)}
	for _, node := range nodes.OrderByPreference(nodes[leaseholderIndex%ReplicaCount], group.Stripe) {
		group.Replicas = append(group.Replicas, kv.MakeReplicaID(node, initialVersion))
	}
	return group
}

func makeRangeStarts(layout Layout) ([][]byte, error) {
	if layout.RangeCount != 0 && len(layout.SplitKeys) > 0 {
		return nil, errors.New("range_count and split_keys are both set")
	}
	rangeCount := cmp.Or(layout.RangeCount, len(layout.SplitKeys)+1)
	if rangeCount < 1 || rangeCount > MaxRangeCount {
		return nil, fmt.Errorf("range_count=%d must be between 1 and max_range_count=%d", rangeCount, MaxRangeCount)
	}
	starts := [][]byte{nil}
	for index := 1; index < layout.RangeCount; index++ {
		starts = append(starts, binary.BigEndian.AppendUint32(nil, uint32(uint64(index)<<32/uint64(rangeCount))))
	}
	for index, key := range layout.SplitKeys {
		if failure := parakvv1.ValidateKey(key); failure != nil {
			return nil, fmt.Errorf("split key %d: %s", index+1, failure.Message)
		}
		starts = append(starts, key)
	}
	slices.SortFunc(starts, bytes.Compare)
	return slices.CompactFunc(starts, bytes.Equal), nil
}
