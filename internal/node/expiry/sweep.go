package expiry

import (
	"cmp"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/replication/replica"
)

// journal/operations/expiry.md derives and measures this schedule.
const (
	// A sweep visits each row about passesPerAge times before it expires.
	passesPerAge = 10
	// periodPerDeletedKey lengthens the period of a sweep that passes many deleted keys, which stay for the history retention.
	periodPerDeletedKey = 20 * time.Microsecond
	// The cutoffs are renewed renewalsPerAge times in the shortest age, within these bounds.
	renewalsPerAge     = 50
	minRenewalInterval = 20 * time.Millisecond
	maxRenewalInterval = 5 * time.Second
	// firstPassPause separates the pages of a pass whose length is unknown, and maxPagePause is the limit for later passes.
	firstPassPause = 10 * time.Millisecond
	maxPagePause   = time.Second
	// maxSweepCallCount limits the outstanding requests of all sweeps of a node.
	maxSweepCallCount = 4
)

// sweeper is the part of a Deleter that enforces the expiry rules.
type sweeper struct {
	sweeps          []*sweep
	sweepCallBudget int
	nextRenewalAt   time.Duration
	isRenewing      bool
}

// sweepID names a sweep. A change of the rule's age starts a new one.
type sweepID struct {
	rule  directory.ExpiryRule
	group kv.GroupID
}

// sweep enforces one rule in one group.
type sweep struct {
	sweepID
	pass pass
	// startedAt is the start of the latest pass, which should end by finishBy. The next one may start at nextPassAt.
	startedAt, finishBy, nextPassAt time.Duration
	// pageCount and deletedKeyCount are of the latest pass, and previousPageCount is zero during the first.
	pageCount, previousPageCount, deletedKeyCount int
}

// observeRules ends the sweeps that the new directory no longer permits. previous may be nil.
func (d *Deleter) observeRules(previous *directory.Directory) {
	current := d.loop.Directory
	if previous != nil && slices.Equal(previous.ExpiryRules, current.ExpiryRules) && previous.Maintenance.GetRestoreState() == current.Maintenance.GetRestoreState() {
		return
	}
	d.nextRenewalAt = 0
	d.removeSweeps(func(s *sweep) bool {
		return !slices.Contains(current.ExpiryRules, s.rule) || s.pass.request.RestoreState != current.Maintenance.GetRestoreState()
	})
}

func (d *Deleter) removeSweeps(isRemoved func(*sweep) bool) {
	d.sweeps = slices.DeleteFunc(d.sweeps, func(s *sweep) bool {
		if !isRemoved(s) {
			return false
		}
		s.pass.cancelPass()
		return true
	})
}

func (d *Deleter) tickSweeps() (nextDueAt time.Duration) {
	rules := d.loop.Directory.ExpiryRules
	if len(rules) == 0 || d.loop.Directory.Maintenance.RestoreID != 0 {
		return never
	}
	if !d.isRenewing && d.loop.Now >= d.nextRenewalAt {
		shortest := slices.MinFunc(rules, func(left, right directory.ExpiryRule) int { return cmp.Compare(left.Age, right.Age) })
		d.nextRenewalAt = d.loop.Now + min(max(shortest.Age/renewalsPerAge, minRenewalInterval), maxRenewalInterval)
		d.startRenewal()
	}
	nextDueAt = d.nextRenewalAt
	if d.isRenewing {
		nextDueAt = never
	}
	// A random start keeps a long pass from taking the whole budget.
	for index, first := 0, d.loop.Random.IntN(len(d.sweeps)+1); index < len(d.sweeps); index++ {
		nextDueAt = min(nextDueAt, d.sweeps[(first+index)%len(d.sweeps)].pass.startDueCalls())
	}
	return nextDueAt
}

// startRenewal lists the groups whose leases the node holds, and then renews their sweeps.
func (d *Deleter) startRenewal() {
	if !d.loop.IsReady() {
		return
	}
	d.isRenewing = true
	var groups []kv.GroupID
	pendingCount := d.loop.HostCount
	d.loop.PostToHosts(func(host *replica.Host) {
		served := host.ListServedGroups()
		d.loop.Post(func() {
			groups = append(groups, served...)
			pendingCount--
			if pendingCount == 0 {
				d.refreshAndRenewSweeps(groups)
			}
		})
	})
}

// refreshAndRenewSweeps keeps invariants E2 and E3.
func (d *Deleter) refreshAndRenewSweeps(groups []kv.GroupID) {
	slices.Sort(groups)
	d.removeSweeps(func(s *sweep) bool {
		_, isServed := slices.BinarySearch(groups, s.group)
		return !isServed
	})
	if len(groups) == 0 {
		d.isRenewing, d.nextTickAt = false, 0
		return
	}
	now := d.loop.Clock.Peek()
	d.cache.RefreshDirectory(func(err error) {
		d.isRenewing, d.nextTickAt = false, 0
		if err == nil && d.loop.Directory.Maintenance.RestoreID == 0 {
			d.renewSweeps(groups, now)
		}
	})
}

// renewSweeps raises the cutoffs, and starts the passes that are due.
func (d *Deleter) renewSweeps(groups []kv.GroupID, now hlc.Timestamp) {
	existing := make(map[sweepID]*sweep, len(d.sweeps))
	for _, s := range d.sweeps {
		existing[s.sweepID] = s
	}
	for _, rule := range d.loop.Directory.ExpiryRules {
		cutoff := d.getCutoff(rule, now)
		for _, group := range groups {
			s := existing[sweepID{rule, group}]
			if s == nil {
				s = d.addSweep(sweepID{rule, group})
			}
			s.pass.request.Before = cutoff
			if d.loop.Now >= s.nextPassAt && !s.pass.hasUnvisitedKeys() {
				s.startPass()
			}
		}
	}
}

func (d *Deleter) addSweep(id sweepID) *sweep {
	s := &sweep{sweepID: id}
	request := wire.DeleteRows{Cause: kv.DeletedByExpiry, RestoreState: d.loop.Directory.Maintenance.GetRestoreState()}
	s.pass = pass{deleter: d, request: request, callBudget: &d.sweepCallBudget, onPage: s.observePage}
	d.sweeps = append(d.sweeps, s)
	return s
}

// startPass replaces the previous pass, which at most waits for locked keys.
func (s *sweep) startPass() {
	loop, period := s.pass.deleter.loop, s.computePeriod()
	s.pass.cancelPass()
	s.previousPageCount, s.pageCount, s.deletedKeyCount = s.pageCount, 0, 0
	s.startedAt, s.finishBy, s.nextPassAt = loop.Now, loop.Now+period*3/4, loop.Now+s.computePeriod()
	if int(s.group) < len(loop.Directory.Groups) {
		s.pass.addSpans(loop.Directory.ListGroupParts(s.group, kv.MakePrefixSpan([]byte(s.rule.Prefix))))
	}
}

// computePeriod returns the time between the starts of two passes. Whatever the age, a key is
// visited at most about passesPerAge times while it is stored, or the visits take little CPU.
func (s *sweep) computePeriod() time.Duration {
	storedTime := s.rule.Age + s.pass.deleter.loop.Directory.Settings.HistoryRetention
	return min(max(s.rule.Age/passesPerAge, time.Duration(s.deletedKeyCount)*periodPerDeletedKey), storedTime/passesPerAge)
}

// observePage spreads the pages of a pass evenly until finishBy, so that the deletions are no burst.
func (s *sweep) observePage(result *wire.DeleteRowsResult, elapsed time.Duration) (pause time.Duration) {
	loop := s.pass.deleter.loop
	loop.Metrics.Count(metrics.ExpiryPageRead)
	loop.Metrics.Add(metrics.RowExpired, uint64(result.RowCount))
	s.pageCount++
	s.deletedKeyCount += int(result.DeletedKeyCount)
	s.nextPassAt = s.startedAt + s.computePeriod()
	remainingTime := max(s.finishBy-loop.Now, 0)
	switch {
	case s.previousPageCount == 0:
		return min(firstPassPause, remainingTime)
	case s.pageCount >= s.previousPageCount:
		return 0
	default:
		return min(max(remainingTime/time.Duration(s.previousPageCount-s.pageCount)-elapsed, 0), maxPagePause)
	}
}
