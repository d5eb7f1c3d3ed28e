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
	stalledPasses map[kv.GroupID]*pass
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
				// In random order, the nodes of a group share the work.
				slices.Sort(groups)
				v.runFirstPass(groups[v.loop.Random.IntN(len(groups))])
			case hasLearners:
				f.isBusy, f.nextListingAt = false, v.loop.Now+roundPause
			}
		})
	})
}

func (v *Verifier) runFirstPass(group kv.GroupID) {
	f := &v.firstPasses
	if int(group) >= len(v.loop.Directory.Groups) {
		f.isBusy, f.nextListingAt = false, v.loop.Now+retryInterval
		return
	}
	p := f.stalledPasses[group]
	delete(f.stalledPasses, group)
	if p == nil {
		p = v.newPass(group, passConfig{onEnd: func(ended *pass) {
			if ended.obstacle != "" {
				f.stalledPasses[group] = ended
			}
			f.isBusy, f.nextListingAt = false, v.loop.Now+retryInterval
		}})
	}
	p.resumePass()
}
