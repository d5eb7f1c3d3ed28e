package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// triplesPerNode is the number of triples that a node of the largest zone is in.
// The groups of a triple share their frames, so fewer triples batch better.
const triplesPerNode = 2

// triple has one node of each zone, in the order of the zone names.
type triple [directory.ReplicaCount]kv.NodeID

func (t triple) countCommonNodes(other triple) (count int) {
	for zone := range t {
		if t[zone] == other[zone] {
			count++
		}
	}
	return count
}

// site is where a group's replicas and lease are.
type site struct {
	nodes       triple
	leaseholder kv.NodeID
}

// listNodes starts with the leaseholder and continues in zone order, so that the
// successors of different leaseholders differ too.
func (s site) listNodes() []kv.NodeID {
	first := slices.Index(s.nodes[:], s.leaseholder)
	return slices.Concat(s.nodes[first:], s.nodes[:first])
}

// topology has the nodes that may hold replicas, by zone.
type topology struct {
	zoneNames []string
	members   [directory.ReplicaCount][]kv.NodeID
}

func newTopology(d *directory.Directory, isMember func(*directory.Node) bool) topology {
	zones := map[string]bool{}
	for _, node := range d.Nodes {
		zones[node.Zone] = true
	}
	t := topology{zoneNames: slices.Sorted(maps.Keys(zones))}
	for index := range d.Nodes {
		if node := &d.Nodes[index]; isMember(node) {
			zone := slices.Index(t.zoneNames, node.Zone)
			t.members[zone] = append(t.members[zone], node.ID)
		}
	}
	return t
}

func (t *topology) listMembers() []kv.NodeID { return slices.Concat(t.members[:]...) }

func (t *topology) findSite(d *directory.Directory, replicas []kv.ReplicaID) site {
	s := site{leaseholder: replicas[0].Node()}
	for _, id := range replicas {
		s.nodes[slices.Index(t.zoneNames, d.FindNode(id.Node()).Zone)] = id.Node()
	}
	return s
}

// assignSites returns an even site for each of the current ones. It returns
// sites that are already even unchanged, so it cannot oscillate.
func (t *topology) assignSites(current []site) []site {
	assigned := slices.Clone(current)
	if quotas, isEven := t.computeQuotas(current); !isEven {
		t.assignTriples(assigned, quotas)
	}
	t.assignLeases(assigned)
	return assigned
}

// computeQuotas returns an even number of replicas for each member. isEven is
// set if the members of each zone already have all replicas, to within one or 10%.
func (t *topology) computeQuotas(sites []site) (quotas map[kv.NodeID]int, isEven bool) {
	counts, quotas, isEven := map[kv.NodeID]int{}, map[kv.NodeID]int{}, true
	for _, s := range sites {
		for _, node := range s.nodes {
			counts[node]++
		}
	}
	for _, members := range t.members {
		members = slices.SortedStableFunc(slices.Values(members), func(left, right kv.NodeID) int { return counts[right] - counts[left] })
		share, heldCount := len(sites)/len(members), 0
		for rank, node := range members {
			heldCount += counts[node]
			if quotas[node] = share; rank < len(sites)%len(members) {
				quotas[node]++
			}
		}
		isEven = isEven && heldCount == len(sites) && counts[members[0]]-counts[members[len(members)-1]] <= max(1, share/10)
	}
	return quotas, isEven
}

// assignTriples fills one triple after another with a batch of groups. Each is
// built around the groups that can keep the most replicas where they are.
func (t *topology) assignTriples(sites []site, quotas map[kv.NodeID]int) {
	tripleCount := triplesPerNode * max(len(t.members[0]), len(t.members[1]), len(t.members[2]))
	batchSize := max(directory.ReplicaCount, (len(sites)+tripleCount-1)/tripleCount)
	sharesGroup := map[[2]kv.NodeID]bool{}
	unassigned := make([]*site, len(sites))
	for index := range sites {
		unassigned[index] = &sites[index]
	}
	for len(unassigned) > 0 {
		seed := findBestSeed(unassigned, quotas, batchSize)
		next, size := seed, batchSize
		for zone := range next {
			if quotas[next[zone]] == 0 {
				next[zone] = slices.MaxFunc(t.members[zone], func(left, right kv.NodeID) int {
					return cmp.Or(quotas[left]-quotas[right], countPeers(sharesGroup, next, right)-countPeers(sharesGroup, next, left))
				})
			}
			size = min(size, quotas[next[zone]])
		}
		closest := slices.SortedStableFunc(slices.Values(unassigned), func(left, right *site) int {
			return cmp.Or(right.nodes.countCommonNodes(next)-left.nodes.countCommonNodes(next), right.nodes.countCommonNodes(seed)-left.nodes.countCommonNodes(seed))
		})
		isAssigned := map[*site]bool{}
		for _, s := range closest[:size] {
			s.nodes, isAssigned[s] = next, true
		}
		unassigned = slices.DeleteFunc(unassigned, func(s *site) bool { return isAssigned[s] })
		for _, node := range next {
			quotas[node] -= size
			for _, other := range next {
				sharesGroup[[2]kv.NodeID{node, other}] = true
			}
		}
	}
}

// findBestSeed returns the triple on which a batch keeps the most replicas.
func findBestSeed(unassigned []*site, quotas map[kv.NodeID]int, batchSize int) (best triple) {
	counts := map[triple]int{}
	for _, s := range unassigned {
		counts[s.nodes]++
	}
	bestKeptCount := -1
	for _, s := range unassigned {
		keptCount := 0
		for _, node := range s.nodes {
			keptCount += min(counts[s.nodes], batchSize, quotas[node])
		}
		if keptCount > bestKeptCount {
			best, bestKeptCount = s.nodes, keptCount
		}
	}
	return best
}

func countPeers(sharesGroup map[[2]kv.NodeID]bool, nodes triple, candidate kv.NodeID) (count int) {
	for _, node := range nodes {
		if sharesGroup[[2]kv.NodeID{node, candidate}] {
			count++
		}
	}
	return count
}

// assignLeases moves leases until no node can pass one, directly or along a chain
// of groups, to a node that has at least two fewer.
func (t *topology) assignLeases(sites []site) {
	leases := map[kv.NodeID][]*site{}
	compareLeaseCounts := func(left, right kv.NodeID) int { return len(leases[left]) - len(leases[right]) }
	for _, isKept := range []bool{true, false} {
		for index := range sites {
			if s := &sites[index]; slices.Contains(s.nodes[:], s.leaseholder) == isKept {
				if !isKept {
					s.leaseholder = slices.MinFunc(s.nodes[:], compareLeaseCounts)
				}
				leases[s.leaseholder] = append(leases[s.leaseholder], s)
			}
		}
	}
	members := t.listMembers()
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, node := range members {
			for len(leases[node]) > len(leases[slices.MinFunc(members, compareLeaseCounts)])+1 && shiftLeases(leases, node) {
				hasChanged = true
			}
		}
	}
}

// shiftLeases searches breadth-first for a chain from source and shifts the leases along it.
func shiftLeases(leases map[kv.NodeID][]*site, source kv.NodeID) bool {
	reachedThrough := map[kv.NodeID]*site{source: nil}
	for queue := []kv.NodeID{source}; len(queue) > 0; queue = queue[1:] {
		for _, s := range slices.Backward(leases[queue[0]]) {
			for _, node := range s.nodes {
				if _, isReached := reachedThrough[node]; isReached {
					continue
				}
				reachedThrough[node], queue = s, append(queue, node)
				if len(leases[node])+1 >= len(leases[source]) {
					continue
				}
				for node != source {
					passed := reachedThrough[node]
					previous := passed.leaseholder
					leases[previous] = slices.DeleteFunc(leases[previous], func(other *site) bool { return other == passed })
					leases[node], passed.leaseholder = append(leases[node], passed), node
					node = previous
				}
				return true
			}
		}
	}
	return false
}
