package workload

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/lemonfield-pay/parakv/client"
)

// feedChecker checks that each transaction of the change feed is one whole transfer with the right
// balances, and at the end, that those are the committed transfers. Its memory does not grow with the run.
type feedChecker struct {
	ledger     *ledger
	violations *violationLog
	position   client.Timestamp
	balances   []int64
	// digest is the sum of hashRow over all rows but the balances.
	digest        uint64
	transferCount int
	// receivedIDs and expectedIDs are buffers of checkEvent.
	receivedIDs, expectedIDs []keyID
}

func newFeedChecker(l *ledger, violations *violationLog) *feedChecker {
	c := &feedChecker{ledger: l, violations: violations, balances: make([]int64, l.countBalances())}
	for owner := range c.balances {
		c.balances[owner] = l.getInitialBalance(account(owner))
	}
	return c
}

// checkEvent ignores the transactions of other clients.
func (c *feedChecker) checkEvent(event client.ChangeEvent) {
	if event.Timestamp < c.position || (event.Timestamp == c.position && len(event.Changes) > 0) {
		c.violations.addViolation("the feed has timestamp=%d after position=%d", event.Timestamp, c.position)
	}
	c.position, c.receivedIDs = event.Timestamp, c.receivedIDs[:0]
	for _, change := range event.Changes {
		if id, isOwn := c.ledger.parseKey(change.Key); isOwn {
			c.receivedIDs = append(c.receivedIDs, id)
		}
	}
	if len(c.receivedIDs) == 0 {
		return
	}
	if event.DeletionCause != 0 {
		c.checkExpiryBatch(event)
		return
	}
	c.expectedIDs = c.expectedIDs[:0]
	if index := slices.IndexFunc(c.receivedIDs, func(id keyID) bool { return id.getRow() == rowIdempotency }); index >= 0 {
		c.applyTransfer(c.ledger.deriveTransfer(c.receivedIDs[index].getTransfer()))
	}
	if len(event.Changes) != len(c.expectedIDs) || slices.ContainsFunc(c.expectedIDs, func(id keyID) bool { return !slices.Contains(c.receivedIDs, id) }) {
		c.violations.addViolation("the feed has keys=%v at commit_timestamp=%d, expected %v", c.receivedIDs, event.Timestamp, c.expectedIDs)
		return
	}
	for index, id := range c.receivedIDs {
		c.checkChange(id, event.Changes[index])
	}
}

// applyTransfer updates the balances, and lists the transfer's keys in expectedIDs.
func (c *feedChecker) applyTransfer(t transfer) {
	c.transferCount++
	c.expectedIDs = c.ledger.appendRowIDs(c.expectedIDs, t.transferTerms)
	addAmount := func(owner account, amount int64) {
		c.balances[owner] += amount
		c.expectedIDs = append(c.expectedIDs, makeBalanceID(owner))
	}
	addAmount(t.source, -t.getDebit())
	addAmount(t.target, t.amount)
	if c.ledger.feeAccountCount > 0 {
		addAmount(t.feeAccount, t.fee)
	}
}

func (c *feedChecker) checkChange(id keyID, change client.Change) {
	expected := make([]byte, 0, maxValueBytes)
	if id.getRow() == rowBalance {
		expected = strconv.AppendInt(expected, c.balances[id.getAccount()], 10)
	} else {
		expected = c.ledger.appendRowValue(expected, id)
		c.digest += hashRow(id, c.position)
	}
	if change.IsDeleted || !bytes.Equal(change.Value, expected) {
		c.violations.addViolation("the feed has value=%x for %s at commit_timestamp=%d, expected %x", change.Value, id, c.position, bytes.Clone(expected))
	}
}

// feedTotals summarize the committed transfers, as the fields of feedChecker do.
type feedTotals struct {
	digest   uint64
	balances []int64
}

// getFeedTotals must run between finishReplay and the first checkStoredRow.
func (c *checker) getFeedTotals() feedTotals {
	totals := feedTotals{balances: c.balances}
	for _, summary := range c.summaries {
		totals.digest += summary.digest.Load()
	}
	return totals
}

func (c *feedChecker) compareTotals(expected feedTotals) {
	if c.digest != expected.digest || !slices.Equal(c.balances, expected.balances) {
		c.violations.addViolation("the feed's transfer_count=%d transfers or their timestamps differ from the acknowledged commits", c.transferCount)
	}
}
