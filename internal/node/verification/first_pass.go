package verification

import (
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
	var suspectedNodes []kv.NodeID
	for _, id := range v.loop.Directory.Groups[group].Replicas {
		if id.Node() != v.loop.NodeID && v.loop.Liveness.IsSuspected(id.Node()) {
			suspectedNodes = append(suspectedNodes, id.Node())
		}
	}
	if len(suspectedNodes) == 1 && !v.firstPasses.isFinished[firstPassKey{group, suspectedNodes[0]}] {
		return firstPassKey{group, suspectedNodes[0]}, false
	}
	return firstPassKey{group: group}, len(suspectedNodes) > 0
}

// startFirstPassIfDue lists the groups before each pass, because the pass of any other node serves this one too.
func (v *Verifier) startFirstPassIfDue() {
	f := &v.firstPasses
	if f.isBusy || v.loop.Now < f.nextListingAt {
		return
	}
	f.isBusy = true
	var groups []kv.GroupID
	pendingHostCount, hasLearners := v.loop.HostCount, false
	v.loop.PostToHosts(func(host *replica.Host) {
		hostGroups, hostHasLearners := host.ListUncomparedGroups()
		v.loop.Post(func() {
			groups, hasLearners = append(groups, hostGroups...), hasLearners || hostHasLearners
			pendingHostCount--
			switch {
			case pendingHostCount > 0:
			case len(groups) > 0:
				v.runFirstPass(groups)
			case hasLearners:
				f.isBusy, f.nextListingAt = false, v.loop.Now+roundPause
			}
		})
	})
}

// runFirstPass selects one of groups. In random order, the nodes of a group share the work.
func (v *Verifier) runFirstPass(groups []kv.GroupID) {
	f := &v.firstPasses
	slices.Sort(groups)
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
