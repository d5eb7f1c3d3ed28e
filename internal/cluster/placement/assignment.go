package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// excessTripleDivisor tolerates a quarter more triples than necessary, as after a repair.
const excessTripleDivisor = 4

type triple = directory.Triple

// site is where a group's replicas and lease are.
type site struct {
	nodes       triple
	leaseholder kv.NodeID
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

// countTriples returns the fewest triples that can cover the members.
func (t *topology) countTriples() int {
	return max(len(t.members[0]), len(t.members[1]), len(t.members[2]))
}

func (t *topology) isLarge() bool { return directory.IsLargeCluster(t.countTriples()) }

// assignNodes returns sites with an even number of replicas on each member, and with
// the current leaseholders. It changes even sites only to reduce the triples of a large
// cluster, whose groups share frames per triple. It therefore cannot oscillate.
func (t *topology) assignNodes(current []site) []site {
	quotas, isEven := t.computeQuotas(current)
	currentCount := len(groupByTriple(current))
	isExcessive := func(neededCount int) bool { return currentCount > neededCount+neededCount/excessTripleDivisor }
	if isEven && (!t.isLarge() || !isExcessive(t.countTriples())) {
		return slices.Clone(current)
	}
	assigned := slices.Clone(current)
	if t.assignTriples(assigned, quotas); isEven && !isExcessive(len(groupByTriple(assigned))) {
		return slices.Clone(current)
	}
	return assigned
}

// groupByTriple returns the sites of each triple, in the order of their first site.
func groupByTriple(sites []site) (batches [][]*site) {
	indexes := map[triple]int{}
	for index := range sites {
		s := &sites[index]
		if _, isKnown := indexes[s.nodes]; !isKnown {
			indexes[s.nodes], batches = len(batches), append(batches, nil)
		}
		batches[indexes[s.nodes]] = append(batches[indexes[s.nodes]], s)
	}
	return batches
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
	tripleCount := t.countTriples()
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
			return cmp.Or(right.nodes.CountCommonNodes(next)-left.nodes.CountCommonNodes(next), right.nodes.CountCommonNodes(seed)-left.nodes.CountCommonNodes(seed))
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
