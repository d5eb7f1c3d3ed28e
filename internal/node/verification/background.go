package verification

import (
	"maps"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	// bytesPerSecond of rows cost a node 1 to 2% of a core. `parakv verify` has no such limit.
	bytesPerSecond = 2 << 20
	// overtakingFactor leaves half of the time for the pages themselves, at twice the writer's pace.
	overtakingFactor = 4
	// pauseResolution covers the interval of the ticks that end a pause.
	pauseResolution = 50 * time.Millisecond
	// roundPause precedes each round.
	roundPause = 10 * time.Second
	// Route checks have a longer interval in a large directory, since their cost grows with it.
	routeCheckInterval         = 10 * time.Second
	routeCheckIntervalPerRange = 50 * time.Microsecond
	// routeRecheckInterval follows a check that found a difference.
	routeRecheckInterval = time.Second
)

// background is the state of the continuous verification. A round runs one pass for
// each group that is assigned to the node, one after another.
type background struct {
	maxPause time.Duration
	// nextRoundAt is zero until the node is ready.
	nextRoundAt     time.Duration
	isInRound       bool
	remainingGroups []kv.GroupID
	// stalledPasses continue in the next round.
	stalledPasses map[kv.GroupID]*pass

	nextRouteCheckAt time.Duration
	isCheckingRoutes bool
}

func (v *Verifier) startRoundIfDue() {
	b := &v.background
	if b.nextRoundAt == 0 {
		b.nextRoundAt, b.stalledPasses = v.loop.Now+min(roundPause, b.maxPause), map[kv.GroupID]*pass{}
	}
	if b.isInRound || v.loop.Now < b.nextRoundAt {
		return
	}
	b.isInRound = true
	for _, group := range v.loop.Directory.Groups {
		if v.isAssigned(group.ID) {
			b.remainingGroups = append(b.remainingGroups, group.ID)
		}
	}
	maps.DeleteFunc(b.stalledPasses, func(group kv.GroupID, _ *pass) bool { return !v.isAssigned(group) })
	// In random order, a node that restarts often still covers all its groups.
	groups := b.remainingGroups
	v.loop.Random.Shuffle(len(groups), func(left, right int) { groups[left], groups[right] = groups[right], groups[left] })
	v.continueRound()
}

// isAssigned selects one node of each data group, whichever holds the lease.
func (v *Verifier) isAssigned(group kv.GroupID) bool {
	replicas := v.loop.Directory.Groups[group].Replicas
	if group == kv.SystemGroupID || len(replicas) == 0 {
		return false
	}
	return slices.Sorted(slices.Values(replicas))[int(group)%len(replicas)].Node() == v.loop.NodeID
}

func (v *Verifier) continueRound() {
	b := &v.background
	if len(b.remainingGroups) == 0 {
		b.isInRound, b.nextRoundAt = false, v.loop.Now+min(roundPause, b.maxPause)
		return
	}
	group := b.remainingGroups[0]
	b.remainingGroups = b.remainingGroups[1:]
	p := b.stalledPasses[group]
	delete(b.stalledPasses, group)
	if p == nil {
		p = v.newPass(group, passConfig{getPagePause: b.getPagePause, onEnd: func(ended *pass) {
			if ended.obstacle != "" {
				b.stalledPasses[group] = ended
			}
			v.continueRound()
		}})
	}
	p.resumePass()
}

// getPagePause gives a pass its share of the rate: the nodes of the other voters run passes too.
// There is no pause once a replica is known to lack rows, since it probably lacks more.
//
// Ascending keys that are written faster than that rate would stay ahead of the cursor forever. So among
// the keys from after its start, a pause is at most 1/overtakingFactor of the time in which the page was written.
func (b *background) getPagePause(p *pass, pageTimestamp hlc.Timestamp) time.Duration {
	if len(p.verdict.IncompleteReplicas) > 0 {
		return 0
	}
	pause := min(time.Duration(len(p.voters.ids))*digestPageBytes*time.Second/bytesPerSecond, b.maxPause)
	if older, newer := min(pageTimestamp, p.pageTimestamp), max(pageTimestamp, p.pageTimestamp); older > p.startedAt {
		writeDuration := time.Duration(newer.Microseconds()-older.Microseconds()) * time.Microsecond
		pause = min(pause, (writeDuration / overtakingFactor).Truncate(pauseResolution))
	}
	return pause
}

func (v *Verifier) startRouteCheckIfDue() {
	b := &v.background
	if !v.leadsSystemGroup() {
		v.hasRouteDifference.Store(false) // Another node reports it.
		return
	}
	if b.isCheckingRoutes || v.loop.Now < b.nextRouteCheckAt {
		return
	}
	b.isCheckingRoutes = true
	v.checkRoutes(nil, func(check *routeCheck) {
		interval := routeCheckInterval
		if check.hasDifference() {
			interval = routeRecheckInterval
		}
		interval += time.Duration(len(check.directory.Ranges)) * routeCheckIntervalPerRange
		b.isCheckingRoutes, b.nextRouteCheckAt = false, v.loop.Now+min(interval, b.maxPause)
	})
}
