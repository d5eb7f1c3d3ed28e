package verification

import (
	"maps"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/replication/replica"
)

// firstPasses compares the groups whose replicas are uncompared at the node's start, one at a time and without pauses (V12).
type firstPasses struct {
	// isBusy is set during a listing or a pass, and for good once no replica is uncompared.
	isBusy        bool
	nextListingAt time.Duration
	// voters has those of each uncompared group, as of the latest listing.
	voters map[kv.GroupID][]kv.ReplicaID
	// stalledPasses continue when their group is selected again.
	stalledPasses map[firstPassKey]*pass
	// isFinished has the passes with a silent node that have covered all keys.
	isFinished map[firstPassKey]bool
}

type firstPassKey struct {
	group      kv.GroupID
	silentNode kv.NodeID
}

// selectFirstPass leaves out a suspected voter once, because the leaseholder may lack a row that the other voter has (V15).
// isBlocked is set if the selected pass includes a suspected node.
func (v *Verifier) selectFirstPass(group kv.GroupID) (key firstPassKey, isBlocked bool) {
	// During a move, the directory lists the destination instead of a voter. A pass includes that learner after a difference (V6).
	suspectedNodes := v.listSuspectedNodes(v.firstPasses.voters[group])
	if len(suspectedNodes) == 0 {
		suspectedNodes = v.listSuspectedNodes(v.loop.Directory.Groups[group].Replicas)
	}
	if len(suspectedNodes) == 1 && !v.firstPasses.isFinished[firstPassKey{group, suspectedNodes[0]}] {
		return firstPassKey{group, suspectedNodes[0]}, false
	}
	return firstPassKey{group: group}, len(suspectedNodes) > 0
}

func (v *Verifier) listSuspectedNodes(ids []kv.ReplicaID) (nodes []kv.NodeID) {
	for _, id := range ids {
		if id.Node() != v.loop.NodeID && v.loop.Liveness.IsSuspected(id.Node()) {
			nodes = append(nodes, id.Node())
		}
	}
	return nodes
}

func (v *Verifier) isSuspectedLearner(group kv.GroupID, id kv.ReplicaID) bool {
	return !slices.Contains(v.firstPasses.voters[group], id) && id.Node() != v.loop.NodeID && v.loop.Liveness.IsSuspected(id.Node())
}

// startFirstPassIfDue lists the groups before each pass, because the pass of any other node serves this one too.
func (v *Verifier) startFirstPassIfDue() {
	f := &v.firstPasses
	if f.isBusy || v.loop.Now < f.nextListingAt {
		return
	}
	f.isBusy = true
	f.voters = map[kv.GroupID][]kv.ReplicaID{}
	pendingHostCount, hasLearners := v.loop.HostCount, false
	v.loop.PostToHosts(func(host *replica.Host) {
		hostGroups, hostHasLearners := host.ListUncomparedGroups()
		v.loop.Post(func() {
			maps.Copy(f.voters, hostGroups)
			hasLearners = hasLearners || hostHasLearners
			pendingHostCount--
			switch {
			case pendingHostCount > 0:
			case len(f.voters) > 0:
				v.runFirstPass(slices.Sorted(maps.Keys(f.voters)))
			case hasLearners:
				f.isBusy, f.nextListingAt = false, v.loop.Now+roundPause
			}
		})
	})
}

// runFirstPass selects one of groups. In random order, the nodes of a group share the work.
func (v *Verifier) runFirstPass(groups []kv.GroupID) {
	f := &v.firstPasses
	groups = slices.DeleteFunc(groups, func(group kv.GroupID) bool { return int(group) >= len(v.loop.Directory.Groups) })
	if len(groups) == 0 {
		f.isBusy, f.nextListingAt = false, v.loop.Now+retryInterval
		return
	}
	// The blocked groups follow, because a listed replica may be no voter yet.
	unblocked := slices.DeleteFunc(slices.Clone(groups), func(group kv.GroupID) bool {
		_, isBlocked := v.selectFirstPass(group)
		return isBlocked
	})
	if len(unblocked) > 0 {
		groups = unblocked
	}
	key, _ := v.selectFirstPass(groups[v.loop.Random.IntN(len(groups))])
	p := f.stalledPasses[key]
	delete(f.stalledPasses, key)
	if p == nil {
		p = v.newPass(key.group, passConfig{
			silentNode: key.silentNode, isFirstPass: true,
			isCancelled: func() bool {
				selected, _ := v.selectFirstPass(key.group)
				return selected != key
			},
			onEnd: func(ended *pass) {
				if key.silentNode != 0 && ended.obstacle == describeSilentNode(key.silentNode) {
					f.isFinished[key] = true
				} else if ended.obstacle != "" {
					f.stalledPasses[key] = ended
				}
				f.isBusy, f.nextListingAt = false, v.loop.Now+retryInterval
			},
		})
	}
	p.resumePass()
}
