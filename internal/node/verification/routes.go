package verification

import (
	"bytes"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// routeCheck is one comparison of this node's directory with the other copies and with the groups.
type routeCheck struct {
	directory *directory.Directory
	// comparedGroups had a leaseholder and were not changing their keys. misrouted are those of them that disagree with directory.
	comparedGroups     map[kv.GroupID]bool
	misrouted          []directory.OwnedSpans
	hasDivergentCopies bool
	// silentNodes did not respond, so their copies were not compared.
	silentNodes []kv.NodeID
	// ignoredNodes did not respond either, but have no replicas.
	ignoredNodes []kv.NodeID
}

func (c *routeCheck) hasDifference() bool { return len(c.misrouted) > 0 || c.hasDivergentCopies }

func (c *routeCheck) listMisroutedGroups() (groups []kv.GroupID) {
	for _, owner := range c.misrouted {
		groups = append(groups, owner.Group)
	}
	return groups
}

// checkRoutes compares the routes, attempts to repair them, and passes what it found before the repair to done.
// It does not call omittedNodes.
func (v *Verifier) checkRoutes(omittedNodes []kv.NodeID, done func(*routeCheck)) {
	v.compareRoutes(omittedNodes, nil, func(check *routeCheck) {
		v.hasRouteDifference.Store(check.hasDifference())
		if !check.hasDifference() {
			done(check)
			return
		}
		groups := check.listMisroutedGroups()
		v.loop.Metrics.Count(metrics.RouteDiffered)
		v.loop.Logger.Error("the directory disagrees with the groups or with its copies; see 'parakv verify'",
			"groups", groups, "has_divergent_copies", check.hasDivergentCopies)
		v.compareRoutes(slices.Concat(omittedNodes, check.ignoredNodes), groups, func(detailed *routeCheck) {
			detailed.misrouted = slices.DeleteFunc(detailed.misrouted, func(owner directory.OwnedSpans) bool { return !slices.Contains(groups, owner.Group) })
			v.repairRoutes(detailed, func() { done(check) })
		})
	})
}

// compareRoutes gets the spans of listedGroups, and only the digests of the others.
func (v *Verifier) compareRoutes(omittedNodes []kv.NodeID, listedGroups []kv.GroupID, done func(*routeCheck)) {
	nodes := []kv.NodeID{v.loop.NodeID}
	for _, node := range v.loop.Directory.Nodes {
		if node.IsMember() && node.ID != v.loop.NodeID && !slices.Contains(omittedNodes, node.ID) {
			nodes = append(nodes, node.ID)
		}
	}
	v.callNodes(nodes, func(int) request { return request{routes: &routeRequest{listedGroups: listedGroups}} }, func(responses []*response) {
		check := &routeCheck{directory: v.cache.GetCommitted(), comparedGroups: map[kv.GroupID]bool{}}
		v.loop.RunInBackground(func() { check.addResponses(nodes, responses) }, func() { done(check) })
	})
}

func (c *routeCheck) addResponses(nodes []kv.NodeID, responses []*response) {
	digestsByVersion := map[uint64][]byte{}
	for index, r := range responses {
		if r == nil || r.routes == nil {
			c.addSilentNode(nodes[index])
			continue
		}
		if other, isKnown := digestsByVersion[r.routes.directoryVersion]; isKnown && !bytes.Equal(other, r.routes.directoryDigest) {
			c.hasDivergentCopies = true
		}
		digestsByVersion[r.routes.directoryVersion] = r.routes.directoryDigest
		for _, owner := range r.routes.owners {
			c.addOwner(owner)
		}
	}
}

// addSilentNode ignores a node without replicas, such as a dead one after its repair.
// If it returns, the next check compares its copy.
func (c *routeCheck) addSilentNode(node kv.NodeID) {
	if slices.ContainsFunc(c.directory.Groups, func(group directory.Group) bool { return group.FindReplica(node) != 0 }) {
		c.silentNodes = append(c.silentNodes, node)
	} else {
		c.ignoredNodes = append(c.ignoredNodes, node)
	}
}

func (c *routeCheck) addOwner(owner ownerReport) {
	d := c.directory
	if !d.IsComparableWith(&owner.OwnedSpans) || c.comparedGroups[owner.Group] {
		return
	}
	c.comparedGroups[owner.Group] = true
	if d.Groups[owner.Group].Generation != owner.Generation || !bytes.Equal(computeSpanDigest(d.GetGroupSpans(owner.Group)), owner.spanDigest) {
		c.misrouted = append(c.misrouted, owner.OwnedSpans)
	}
}

// repairRoutes replaces all copies of the directory with this node's, after correcting it. A copy
// without a correction replaces the others only if all groups have confirmed it, because it may be the wrong one.
func (v *Verifier) repairRoutes(check *routeCheck, done func()) {
	next := check.directory.MakeSuccessor()
	isCorrected := next.RepairRoutes(check.misrouted)
	isConfirmed := len(check.misrouted) == 0 && len(check.comparedGroups) == check.directory.CountDataGroups()
	if !isCorrected && (!check.hasDivergentCopies || !isConfirmed) {
		done()
		return
	}
	v.cache.ReplaceDirectory(next, func(isAccepted bool) {
		if isAccepted {
			v.loop.Metrics.Count(metrics.RouteRepaired)
			v.loop.Logger.Warn("repaired the directory", "directory_version", next.Version)
		}
		done()
	})
}
