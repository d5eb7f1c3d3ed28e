package simulation

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// maxSimulatedGroupCount keeps the number of replicas, and so the run time, small.
const maxSimulatedGroupCount = 10

// rangeMergeTimeout exceeds the time for which a range must be cold, plus the interval between placement's searches.
const rangeMergeTimeout = 28 * time.Second

var errNoCandidate = errors.New("the directory has no candidate for the change")

// layoutChangesByName holds the random edits of the directory. None of them
// excuses a failed request.
var layoutChangesByName = map[string]func(*layoutChanger, *directory.Directory) error{
	"range_split":  (*layoutChanger).splitRange,
	"range_merge":  (*layoutChanger).mergeRanges,
	"handover":     (*layoutChanger).handOverRanges,
	"group_split":  (*layoutChanger).splitGroup,
	"group_merge":  (*layoutChanger).mergeGroups,
	"replica_move": (*layoutChanger).moveReplica,
}

var layoutChangeNames = slices.Sorted(maps.Keys(layoutChangesByName))

// layoutChanger changes the directory through random nodes, and aims faults at
// the handovers that result.
type layoutChanger struct {
	injector *injector
	random   random
}

// sampleLayoutChanges has its own stream, so it leaves the rest of a seed's scenario as it is.
func (s *scenario) sampleLayoutChanges(r random) {
	if r.sampleChance(0.25) {
		return
	}
	for _, name := range layoutChangeNames {
		s.layoutChangeNames = append(s.layoutChangeNames, slices.Repeat([]string{name}, sampleElement(r, 0, 1, 1, 3))...)
	}
	s.layoutChangeNames = append(s.layoutChangeNames, "range_split", "range_merge", "handover", "group_split")
	s.meanLayoutChangeGap = r.sampleDuration(15*time.Millisecond, 200*time.Millisecond)
	s.freezeFaultProbability = sampleElement(r, 0, 0.1, 0.5)
}

// changeLayout starts changes at random times within duration.
func (l *layoutChanger) changeLayout(duration time.Duration) {
	c, s := l.injector.cluster, l.injector.scenario
	if len(s.layoutChangeNames) == 0 {
		return
	}
	sampleGap := func() time.Duration { return time.Duration(l.random.ExpFloat64() * float64(s.meanLayoutChangeGap)) }
	for delay := sampleGap(); delay < duration; delay += sampleGap() {
		c.Schedule(delay, func() { l.startChange(sampleElement(l.random, s.layoutChangeNames...)) })
	}
	if len(s.faultNames) > 0 && s.freezeFaultProbability > 0 {
		l.watchFreezes(c.metrics.GetCount(metrics.HandoverFrozen), c.now+duration)
	}
}

// ScheduleLayoutChanges starts random splits, merges, handovers and moves within duration,
// for a test that has no scenario.
func (c *Cluster) ScheduleLayoutChanges(duration time.Duration) {
	s := &scenario{layoutChangeNames: layoutChangeNames, meanLayoutChangeGap: 100 * time.Millisecond, partitionCount: 1, keysPerKind: 1}
	changer := &layoutChanger{injector: &injector{cluster: c, scenario: s, faultCounts: map[string]uint64{}}, random: c.random}
	changer.changeLayout(duration)
}

func (l *layoutChanger) startChange(name string) {
	c := l.injector.cluster
	p := sampleElement(l.random, c.Hosts...).process
	if p == nil {
		return
	}
	p.execute(func() {
		p.node.EditDirectory(MakeEdit(func(next *directory.Directory) error { return layoutChangesByName[name](l, next) }), IgnoreCompetingChange, func(err error) {
			if err == nil {
				c.tracer.writeLine("%v proposed %s: %+v", p.host, name, p.node.GetDirectory().Handovers)
				l.injector.faultCounts[name]++
			}
		})
	})
}

// MakeEdit turns a change of a successor into an edit for node.Node.EditDirectory.
func MakeEdit(change func(next *directory.Directory) error) func(*directory.Directory) (*directory.Directory, error) {
	return func(current *directory.Directory) (*directory.Directory, error) {
		next := current.MakeSuccessor()
		return next, change(next)
	}
}

// IgnoreCompetingChange makes node.Node.EditDirectory propose only once.
func IgnoreCompetingChange(_, _ *directory.Directory) bool { return true }

// watchFreezes starts faults within the few round trips that a handover takes.
func (l *layoutChanger) watchFreezes(previousCount uint64, end time.Duration) {
	c, s := l.injector.cluster, l.injector.scenario
	count := c.metrics.GetCount(metrics.HandoverFrozen)
	if delay := time.Duration(l.random.Int64N(int64(12 * s.zoneDelay))); count > previousCount && c.now+delay < end && l.random.sampleChance(s.freezeFaultProbability) {
		c.Schedule(delay, func() {
			name := sampleElement(l.random, append([]string{"crash"}, s.faultNames...)...)
			c.Schedule(l.random.sampleDuration(s.minFaultDuration, s.maxFaultDuration), l.injector.startFault(name, faultsByName[name]))
		})
	}
	if c.now < end {
		c.Schedule(time.Millisecond, func() { l.watchFreezes(count, end) })
	}
}

func (l *layoutChanger) splitRange(d *directory.Directory) error {
	s := l.injector.scenario
	keys := make([][]byte, l.random.sampleInteger(1, 3))
	for index := range keys {
		kind := sampleElement(l.random, kindAccount, kindExtreme, kindList, kindRegister, kindUnique)
		keys[index] = []byte(formatKey(l.random.IntN(s.partitionCount), kind, l.random.IntN(s.keysPerKind)))
	}
	_, err := d.AddBoundaries(directory.BoundaryBySize, keys...)
	return err
}

// mergeRanges removes some boundaries, or else hands a range to the group of its predecessor.
func (l *layoutChanger) mergeRanges(d *directory.Directory) error {
	var keys [][]byte
	for index := range d.Ranges {
		if d.CheckMerge(index) == nil && l.random.sampleChance(0.7) {
			keys = append(keys, d.Ranges[index].Start)
		}
	}
	if len(keys) > 0 {
		l.injector.faultCounts["boundary_removal"]++
		return d.RemoveBoundaries(keys...)
	}
	for _, index := range l.random.Perm(len(d.Ranges)) {
		if d.Ranges[index].Origin != directory.BoundaryFixed && d.RequestHandover(d.Ranges[index].Group, d.Ranges[index-1].Group, []int{index}) == nil {
			return nil
		}
	}
	return errNoCandidate
}

// isLost reports whether a node is gone permanently, or leaving. A replica on it would turn the
// next round's data loss into a second one.
func (l *layoutChanger) isLost(node *directory.Node) bool {
	host := l.injector.cluster.FindHost(node.ID)
	return host == nil || host.destroyed || !node.IsMember()
}

// sampleGroup returns a data group for which accept holds, or nil.
func (l *layoutChanger) sampleGroup(d *directory.Directory, accept func(*directory.Group) bool) *directory.Group {
	for _, index := range l.random.Perm(len(d.Groups) - 1) {
		if group := &d.Groups[index+1]; !group.IsRemoved() && accept(group) {
			return group
		}
	}
	return nil
}

func (l *layoutChanger) sampleSource(d *directory.Directory) *directory.Group {
	return l.sampleGroup(d, func(group *directory.Group) bool {
		return d.CountRanges(group.ID) > 0 && d.FindHandover(group.ID) == nil
	})
}

func (l *layoutChanger) sampleRanges(d *directory.Directory, group kv.GroupID) []int {
	indexes := slices.Collect(d.IterateRangeIndexes(group))
	l.random.Shuffle(len(indexes), func(left, right int) { indexes[left], indexes[right] = indexes[right], indexes[left] })
	return indexes[:l.random.sampleInteger(1, len(indexes))]
}

// requestHandover passes the ranges that listRanges selects to a co-located group.
func (l *layoutChanger) requestHandover(d *directory.Directory, listRanges func(*directory.Directory, kv.GroupID) []int) error {
	source := l.sampleSource(d)
	if source == nil {
		return errNoCandidate
	}
	target := l.sampleGroup(d, func(group *directory.Group) bool {
		return group != source && group.IsColocated(source) && d.FindHandover(group.ID) == nil
	})
	if target == nil {
		return errNoCandidate
	}
	if err := d.RequestHandover(source.ID, target.ID, listRanges(d, source.ID)); err != nil {
		return err
	}
	d.FindHandover(source.ID).IsUrgent = l.random.sampleChance(0.5)
	return nil
}

func (l *layoutChanger) handOverRanges(d *directory.Directory) error {
	return l.requestHandover(d, l.sampleRanges)
}

func (l *layoutChanger) splitGroup(d *directory.Directory) error {
	source := l.sampleSource(d)
	if source == nil || d.CountDataGroups() >= maxSimulatedGroupCount {
		return errNoCandidate
	}
	var nodes []kv.NodeID
	for _, position := range l.random.Perm(len(source.Replicas)) {
		nodes = append(nodes, source.Replicas[position].Node())
	}
	if slices.ContainsFunc(nodes, func(id kv.NodeID) bool { return l.isLost(d.FindNode(id)) }) {
		return errNoCandidate
	}
	target, err := d.AddGroup(nodes, l.random.Uint32N(4))
	if err != nil {
		return err
	}
	return d.RequestHandover(source.ID, target, l.sampleRanges(d, source.ID))
}

// mergeGroups removes an empty group, however recently it was emptied, or else empties one.
func (l *layoutChanger) mergeGroups(d *directory.Directory) error {
	if empty := l.sampleGroup(d, func(group *directory.Group) bool {
		return d.CountRanges(group.ID) == 0 && d.FindHandover(group.ID) == nil
	}); empty != nil {
		return d.RemoveGroup(empty.ID)
	}
	return l.requestHandover(d, func(d *directory.Directory, group kv.GroupID) []int {
		return slices.Collect(d.IterateRangeIndexes(group))
	})
}

// moveReplica reassigns one replica within its zone, also during a handover.
func (l *layoutChanger) moveReplica(d *directory.Directory) error {
	group := l.sampleGroup(d, func(group *directory.Group) bool { return d.CountRanges(group.ID) > 0 })
	target := sampleElement(l.random, d.Nodes...)
	if l.isLost(&target) || group.FindReplica(target.ID) != 0 {
		return errNoCandidate
	}
	position := slices.IndexFunc(group.Replicas, func(id kv.ReplicaID) bool { return d.FindNode(id.Node()).Zone == target.Zone })
	group.Replicas = slices.Clone(group.Replicas)
	group.Replicas[position] = kv.MakeReplicaID(target.ID, d.Version)
	return nil
}

// executeRangeMergeRound waits until placement starts to merge ranges, and then runs a round.
func (r *run) executeRangeMergeRound() error {
	if r.scenario.config.Settings.IsBalancingPaused || r.scenario.roundDuration > 10*time.Second || !r.changer.random.sampleChance(0.3) {
		return nil
	}
	mergedCount := r.cluster.metrics.GetCount(metrics.RangeMerged)
	err := r.cluster.RunUntil(rangeMergeTimeout, func() bool { return r.cluster.metrics.GetCount(metrics.RangeMerged) > mergedCount })
	if errors.Is(err, ErrTimeout) {
		return nil // No adjacent ranges are small enough.
	} else if err != nil {
		return err
	}
	return r.executeRound(dataLossNone)
}
