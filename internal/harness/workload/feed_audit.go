package workload

import (
	"bytes"
	"slices"
	"sync"

	"github.com/lemonfield-pay/parakv/client"
)

// FeedAudit checks the transactions of runs without Config.PreloadBytes in a change feed that another
// consumer reads, from before the first run until after the last. It is safe for concurrent use.
type FeedAudit struct {
	mutex      sync.Mutex
	runs       []*auditedRun
	violations violationLog
}

// auditedRun is the part of the feed that one run wrote: the creation of its accounts, and its transfers.
type auditedRun struct {
	*feedChecker
	isCreated []bool
	// expected is nil until the run has replayed its responses.
	expected *feedTotals
}

// addRun must precede the first commit of l. setExpected takes the totals of the acknowledged transfers. a may be nil.
func (a *FeedAudit) addRun(l *ledger) (setExpected func(feedTotals)) {
	if a == nil {
		return func(feedTotals) {}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	added := &auditedRun{feedChecker: newFeedChecker(l, &a.violations), isCreated: make([]bool, l.countBalances())}
	a.runs = append(a.runs, added)
	return func(expected feedTotals) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		added.expected = &expected
	}
}

// CheckEvent checks a transaction whose first key belongs to a run. It returns false for any other
// event, which the caller must check.
func (a *FeedAudit) CheckEvent(event client.ChangeEvent) (isAudited bool) {
	if len(event.Changes) == 0 {
		return false
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, r := range a.runs {
		if _, isOwn := r.ledger.parseKey(event.Changes[0].Key); isOwn {
			r.checkTransaction(event)
			return true
		}
	}
	return false
}

func (r *auditedRun) checkTransaction(event client.ChangeEvent) {
	if slices.ContainsFunc(event.Changes, func(change client.Change) bool { return !r.isNewAccount(change.Key) }) {
		r.checkEvent(event)
		return
	}
	for _, change := range event.Changes {
		id, _ := r.ledger.parseKey(change.Key)
		r.isCreated[id.getAccount()] = true
		if expected := r.ledger.makeInitialValue(id); change.IsDeleted || !bytes.Equal(change.Value, expected) {
			r.violations.addViolation("the feed creates the %s with value=%q, expected %q", id, change.Value, expected)
		}
	}
}

func (r *auditedRun) isNewAccount(key []byte) bool {
	id, isOwn := r.ledger.parseKey(key)
	return isOwn && id.getRow() == rowBalance && int(id.getAccount()) < len(r.isCreated) && !r.isCreated[id.getAccount()]
}

// FinishAudit follows the last CheckEvent. It returns the number of violations, and describes some of them.
func (a *FeedAudit) FinishAudit() (violationCount int, descriptions []string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, r := range a.runs {
		if r.expected == nil {
			continue // Run has returned an error.
		}
		if owner := slices.Index(r.isCreated, false); owner >= 0 {
			a.violations.addViolation("the feed lacks the creation of account=%d", owner)
		}
		r.compareTotals(*r.expected)
	}
	return a.violations.count, a.violations.messages
}
