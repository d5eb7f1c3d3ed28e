package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

const (
	convergencePollInterval = 100 * time.Millisecond
	inspectionTimeout       = 5 * time.Second
)

// Replica is the state of one replica and its host.
type Replica struct {
	node.ReplicaState
	Host *Host
}

// InspectReplicas runs the cluster until every running node has described its
// replicas, and returns them indexed by group.
func (c *Cluster) InspectReplicas() ([][]Replica, error) {
	groups := make([][]Replica, len(c.GetLatestDirectory().Groups))
	var pending []*process
	for _, host := range c.Hosts {
		if host.GetNode() == nil {
			continue
		}
		p := host.process
		pending = append(pending, p)
		p.execute(func() {
			p.node.InspectReplicas(func(states []node.ReplicaState) {
				pending = slices.DeleteFunc(pending, func(other *process) bool { return other == p })
				for _, state := range states {
					groups = append(groups, make([][]Replica, max(0, int(state.Group)+1-len(groups)))...)
					groups[state.Group] = append(groups[state.Group], Replica{state, host})
				}
			})
		})
	}
	err := c.RunUntil(inspectionTimeout, func() bool {
		return !slices.ContainsFunc(pending, func(p *process) bool { return !p.stopped })
	})
	return groups, err
}

// FindLeaseholder runs the cluster until a running node holds the group's lease.
func (c *Cluster) FindLeaseholder(group kv.GroupID, timeout time.Duration) (leaseholder *Host, err error) {
	err = c.pollReplicas(timeout, func(groups [][]Replica) string {
		index := slices.IndexFunc(groups[group], hasLease)
		if index < 0 {
			return fmt.Sprintf("group=%d has no leaseholder: %+v", group, groups[group])
		}
		leaseholder = groups[group][index].Host
		return ""
	})
	return leaseholder, err
}

// WaitUntilConverged runs the cluster until every host that was not destroyed is
// ready, and every group has a leaseholder, one voter per zone, no other replica,
// no lock, no record and the spans that the directory lists. It then requires the
// replicas to hold equal data, and the nodes to hold no other.
func (c *Cluster) WaitUntilConverged(timeout time.Duration) error {
	return c.pollReplicas(timeout, func(groups [][]Replica) string {
		for _, host := range c.Hosts {
			if !host.destroyed && (host.GetNode() == nil || !host.GetNode().IsReady() || host.damage == damageCertain) {
				return fmt.Sprintf("%v at address=%s is not ready, or has not noticed its data loss", host, host.address)
			}
		}
		d := c.GetLatestDirectory()
		if problem := c.describeUnsettledLayout(d, groups); problem != "" {
			return problem
		}
		for group, replicas := range groups {
			if problem := describeUnsettledGroup(replicas); problem != "" && !d.Groups[group].IsRemoved() {
				return fmt.Sprintf("group=%d %s: %+v", group, problem, replicas)
			}
		}
		for _, replicas := range groups {
			c.compareData(replicas)
		}
		c.checkVerificationEvents()
		return c.describeOrphanedRow(d)
	})
}

// pollReplicas waits until describeProblem returns the empty string.
func (c *Cluster) pollReplicas(timeout time.Duration, describeProblem func(groups [][]Replica) string) error {
	for deadline := c.now + timeout; ; {
		groups, err := c.InspectReplicas()
		if err != nil {
			return fmt.Errorf("inspect replicas: %w", err)
		}
		problem := describeProblem(groups)
		if problem == "" {
			return c.failure
		}
		if c.now >= deadline {
			return fmt.Errorf("%w: at time=%v after timeout=%v: %s", ErrTimeout, c.now, timeout, problem)
		}
		if err := c.RunFor(convergencePollInterval); err != nil {
			return err
		}
	}
}

func hasLease(replica Replica) bool { return replica.HasLease }

func describeUnsettledGroup(replicas []Replica) string {
	index := slices.IndexFunc(replicas, hasLease)
	if index < 0 {
		return "has no leaseholder"
	}
	leaseholder := replicas[index]
	if len(replicas) != directory.ReplicaCount || len(leaseholder.Voters) != directory.ReplicaCount || len(leaseholder.Learners)+len(leaseholder.Outgoing) > 0 {
		return "does not have exactly three replicas, all voters"
	}
	zones := map[string]bool{}
	for _, replica := range replicas {
		switch {
		case zones[replica.Host.Zone] || !slices.Contains(leaseholder.Voters, replica.ID):
			return "does not have one voter per zone"
		case replica.Term != leaseholder.Term || replica.LastIndex != leaseholder.LastIndex || replica.AppliedIndex != leaseholder.LastIndex:
			return "has a replica that is behind"
		case replica.HasRowGaps:
			return "has a replica that lacks rows"
		case replica.LockCount > 0 || replica.RecordCount > 0:
			return "has locks or records"
		}
		zones[replica.Host.Zone] = true
	}
	return ""
}

func (c *Cluster) compareData(replicas []Replica) {
	var firstDigest []byte
	var horizons mvcc.Horizons
	for _, replica := range replicas {
		horizons = horizons.Merge(replica.Host.process.store.GetHorizons())
	}
	for _, replica := range replicas {
		p := replica.Host.process
		digest, err := p.store.ComputeDigest(p.node.GetDirectory().GetGroupSpans(replica.Group), horizons)
		if firstDigest == nil {
			firstDigest = digest
		}
		if err != nil {
			c.recordFailure("export group=%d from %v: %w", replica.Group, replica.Host, err)
		} else if !slices.Equal(digest, firstDigest) {
			c.recordFailure("group=%d at applied_index=%d has different data on %v and %v", replica.Group, replica.AppliedIndex, replicas[0].Host, replica.Host)
		}
	}
}

// describeUnsettledLayout requires all nodes and replicas to agree with d.
func (c *Cluster) describeUnsettledLayout(d *directory.Directory, groups [][]Replica) string {
	if len(d.Handovers) > 0 || len(groups) != len(d.Groups) {
		return fmt.Sprintf("handovers=%+v are pending, or the groups are changing", d.Handovers)
	}
	encoded := d.EncodeFullChange()
	for _, host := range c.Hosts {
		if host.destroyed {
			continue
		}
		if cached := host.GetNode().GetDirectory(); cached.Version != d.Version {
			return fmt.Sprintf("%v lacks directory version=%d", host, d.Version)
		} else if !slices.Equal(cached.EncodeFullChange(), encoded) {
			c.recordFailure("directory version=%d differs between %v and another node", d.Version, host)
		}
	}
	for group, replicas := range groups {
		expected := fmt.Sprintf("%q", kv.MergeSpans(d.GetGroupSpans(kv.GroupID(group))))
		for _, replica := range replicas {
			if !slices.Contains(d.Groups[group].Replicas, replica.ID) || replica.IsFrozen || fmt.Sprintf("%q", replica.Spans) != expected {
				return fmt.Sprintf("group=%d is listed with replicas=%v and spans=%s, but has %+v", group, d.Groups[group].Replicas, expected, replica)
			}
		}
	}
	return ""
}

// describeOrphanedRow returns a row that a node stores although none of its replicas serves it.
func (c *Cluster) describeOrphanedRow(d *directory.Directory) string {
	for _, host := range c.Hosts {
		if host.destroyed {
			continue
		}
		var foreign []kv.Span
		for index, r := range d.Ranges {
			if d.Groups[r.Group].FindReplica(host.GetID()) == 0 {
				foreign = append(foreign, d.GetRangeSpan(index))
			}
		}
		if occupied, err := host.process.store.ListOccupiedSpans(foreign); err != nil || len(occupied) > 0 {
			return fmt.Sprintf("%v stores rows in spans=%q outside its replicas, error=%v", host, occupied, err)
		}
	}
	return ""
}
