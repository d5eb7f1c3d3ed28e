package directory

import (
	"cmp"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// maxSmallZoneSize is the largest zone of a cluster in which every node can exchange
// frames with every other at a short interval (journal/network/few-busy-links.md).
const maxSmallZoneSize = 4

// IsLargeCluster reports whether a cluster uses only as many leaseholders and
// coordinators as its load needs. Its frames grow with the product of the two counts.
func IsLargeCluster(largestZoneSize int) bool { return largestZoneSize > maxSmallZoneSize }

// Triple has one node of each zone, in the order of the zone names.
type Triple [ReplicaCount]kv.NodeID

// CountCommonNodes returns the number of zones in which both triples have the same node.
func (t Triple) CountCommonNodes(other Triple) (count int) {
	for zone := range t {
		if t[zone] == other[zone] {
			count++
		}
	}
	return count
}

// OrderByPreference returns leaseholder and then its successors. Their order depends on
// stripe, so that the leases of a failed node go to both other nodes.
func (t Triple) OrderByPreference(leaseholder kv.NodeID, stripe uint32) []kv.NodeID {
	first := slices.Index(t[:], leaseholder)
	nodes := slices.Concat(t[first:], t[:first])
	if stripe%2 == 1 {
		slices.Reverse(nodes[1:])
	}
	return nodes
}

// RankCoordinators returns the position of each active node in its zone's order of
// coordinators, from 1: the nodes with the fewest leases are first. It returns nil for a
// small cluster, in which clients use all nodes.
func (d *Directory) RankCoordinators() map[kv.NodeID]uint32 {
	zones, isLarge := map[string][]kv.NodeID{}, false
	for _, node := range d.Nodes {
		if node.HasAddress() && node.State == NodeActive {
			zones[node.Zone] = append(zones[node.Zone], node.ID)
			isLarge = isLarge || IsLargeCluster(len(zones[node.Zone]))
		}
	}
	if !isLarge {
		return nil
	}
	leaseCounts, ranks := make([]int, len(d.Nodes)+1), map[kv.NodeID]uint32{}
	for index := range d.Groups {
		if d.isDataGroup(kv.GroupID(index)) {
			leaseCounts[d.Groups[index].Replicas[0].Node()]++
		}
	}
	for _, nodes := range zones {
		slices.SortStableFunc(nodes, func(left, right kv.NodeID) int { return cmp.Compare(leaseCounts[left], leaseCounts[right]) })
		for index, node := range nodes {
			ranks[node] = uint32(index + 1)
		}
	}
	return ranks
}
