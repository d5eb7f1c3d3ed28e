package workload

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/client"
)

// maxReorderTime bounds how far timestamps may contradict real time: a request must get
// a higher timestamp than any that a client received this long before the request began.
// It lets the replay follow the load at that distance. A commit that breaks it is a violation.
const maxReorderTime = 5 * time.Second

// checker compares the responses with each other and with the stored rows. It replays
// the committed transfers in timestamp order, which is the serial order, and checks every
// rejection, read and snapshot against the state at its own timestamp.
type checker struct {
	ledger     *ledger
	violations *violationLog

	// queue holds the chunks with events above replayedTimestamp, oldest first.
	queue             []queuedChunk
	replayedTimestamp client.Timestamp
	previousCommit    event
	// batch is a buffer of replayThrough.
	batch []event

	// The state of the replay. After finishReplay, it is the expected final state.
	balances []int64
	// versions holds the commit timestamp of each balance's last transfer, or 0.
	versions []client.Timestamp
	summary  balanceSummary
	// recentEntries has only the accounts with an entry, and is nil without statements.
	recentEntries map[account]recentEntries

	summaries                              []*chunkSummary
	isBalanceChecked                       []bool
	transferCount, keyCount, snapshotCount int
	// expiredRowCount counts the rows that may have expired, and that the final check has not found.
	expiredRowCount atomic.Int64
}

func newChecker(l *ledger, violations *violationLog) *checker {
	c := &checker{
		ledger: l, violations: violations, keyCount: l.countBalances(),
		balances:         make([]int64, l.countBalances()),
		versions:         make([]client.Timestamp, l.countBalances()),
		isBalanceChecked: make([]bool, l.countBalances()),
	}
	if l.hasEntries {
		c.recentEntries = map[account]recentEntries{}
	}
	for owner := range account(l.countBalances()) {
		c.addToBalance(owner, l.getInitialBalance(owner), 0)
	}
	return c
}

func (c *checker) addToBalance(owner account, amount int64, timestamp client.Timestamp) {
	c.balances[owner] += amount
	c.versions[owner] = timestamp
	c.summary.addAmount(owner, amount)
}

// event is a commit, or an assertion that is checked once the replay includes every
// commit up to its timestamp.
type event struct {
	timestamp client.Timestamp
	number    transferNumber
	// check is nil for a commit.
	check func()
}

func compareEvents(a, b event) int {
	switch {
	case a.timestamp != b.timestamp:
		return cmp.Compare(a.timestamp, b.timestamp)
	case (a.check == nil) == (b.check == nil):
		return 0
	case a.check == nil:
		return -1
	default:
		return 1
	}
}

type queuedChunk struct {
	// events are sorted and not yet replayed.
	events []event
	// receivedAt follows the last response of the chunk.
	receivedAt time.Time
}

// addChunk requires complete chunks in order. It replays the events that no request of a
// later chunk may precede.
func (c *checker) addChunk(chunk *responseChunk, now time.Time) {
	c.summarizeChunk(chunk)
	c.snapshotCount += len(chunk.snapshots)
	c.queue = append(c.queue, queuedChunk{c.listEvents(chunk), now})
	for len(c.queue) > 0 && chunk.closedAt.Sub(c.queue[0].receivedAt) >= maxReorderTime {
		c.replayOldestChunk()
	}
}

// finishReplay follows the last addChunk.
func (c *checker) finishReplay() {
	for len(c.queue) > 0 {
		c.replayOldestChunk()
	}
}

func (c *checker) replayOldestChunk() {
	if events := c.queue[0].events; len(events) > 0 {
		c.replayThrough(events[len(events)-1].timestamp)
	}
	c.queue[0] = queuedChunk{}
	c.queue = c.queue[1:]
}

// replayThrough replays the events up to limit. A read of a row that has not changed for
// long has a timestamp below replayedTimestamp; its row must then still be the current one.
func (c *checker) replayThrough(limit client.Timestamp) {
	c.batch = c.batch[:0]
	for index := range c.queue {
		events, count := c.queue[index].events, 0
		for count < len(events) && events[count].timestamp <= limit {
			count++
		}
		c.batch, c.queue[index].events = append(c.batch, events[:count]...), events[count:]
	}
	slices.SortFunc(c.batch, compareEvents)
	for _, e := range c.batch {
		if e.check == nil {
			c.replayCommit(e)
		} else {
			e.check()
		}
	}
	c.replayedTimestamp = max(c.replayedTimestamp, limit)
}

func (c *checker) replayCommit(commit event) {
	if commit.timestamp == c.previousCommit.timestamp {
		c.violations.addViolation("transfer=%d and transfer=%d share commit_timestamp=%d", c.previousCommit.number, commit.number, commit.timestamp)
	} else if commit.timestamp <= c.replayedTimestamp {
		c.violations.addViolation("transfer=%d has commit_timestamp=%d, but a client received timestamp=%d more than %s before it began",
			commit.number, commit.timestamp, c.replayedTimestamp, maxReorderTime)
	}
	c.previousCommit = commit
	t := c.ledger.deriveTransfer(commit.number)
	c.addToBalance(t.source, -t.getDebit(), commit.timestamp)
	c.addToBalance(t.target, t.amount, commit.timestamp)
	if c.ledger.feeAccountCount > 0 {
		c.addToBalance(t.feeAccount, t.fee, commit.timestamp)
	}
	if c.ledger.hasEntries {
		for _, owner := range [...]account{t.source, t.target} {
			entries := c.recentEntries[owner]
			entries.addTransfer(t.number)
			c.recentEntries[owner] = entries
		}
	}
	if balance := c.balances[t.source]; balance < 0 {
		c.violations.addViolation("transfer=%d committed and left account=%d with negative balance=%d", t.number, t.source, balance)
	}
}

// listEvents returns the sorted events of chunk. They do not refer to chunk.
func (c *checker) listEvents(chunk *responseChunk) []event {
	events := make([]event, 0, len(chunk.transfers)+len(chunk.reads)+len(chunk.statements)+len(chunk.transfers)/duplicateInterval*4)
	for index := range chunk.transfers {
		number, responses := chunk.firstNumber+transferNumber(index), &chunk.transfers[index]
		timestamp, committed := responses.findCommit()
		if responses.hasTwoCommits() {
			c.violations.addViolation("transfer=%d and its duplicate both committed, at timestamps %d and %d", number, responses[0].timestamp, responses[1].timestamp)
		}
		if committed && timestamp == 0 {
			c.violations.addViolation("transfer=%d committed with commit_timestamp=0", number)
		} else if committed {
			events = append(events, event{timestamp: timestamp, number: number})
		}
		for _, rejection := range responses {
			if rejection.outcome == outcomeDuplicate || rejection.outcome == outcomeInsufficientFunds {
				isDuplicate := committed && timestamp <= rejection.timestamp
				events = append(events, event{timestamp: rejection.timestamp, check: func() { c.checkRejection(number, rejection, isDuplicate) }})
			}
		}
	}
	for _, read := range chunk.reads {
		events = append(events, event{timestamp: read.timestamp, check: func() { c.checkRead("a read under load", read) }})
	}
	for _, s := range chunk.statements {
		events = append(events, event{timestamp: s.snapshotTimestamp, check: func() { c.checkStatement(&s) }})
	}
	for _, snapshot := range chunk.snapshots {
		events = append(events, event{timestamp: snapshot.timestamp, check: func() { c.checkSnapshot(snapshot) }})
	}
	slices.SortFunc(events, compareEvents)
	return events
}

// checkRejection requires the first condition that was false at the rejection's
// timestamp to be the reported one.
func (c *checker) checkRejection(number transferNumber, rejection response, isDuplicate bool) {
	t := c.ledger.deriveTransfer(number)
	expected := outcomeCommitted
	if isDuplicate {
		expected = outcomeDuplicate
	} else if c.balances[t.source] < t.getDebit() {
		expected = outcomeInsufficientFunds
	}
	if rejection.outcome != expected {
		c.violations.addViolation("transfer=%d was rejected as %q at timestamp=%d, expected %q: debit=%d, account=%d had balance=%d",
			number, rejection.outcome, rejection.timestamp, expected, t.getDebit(), t.source, c.balances[t.source])
	}
}

func (c *checker) checkRead(reader string, read balanceRead) {
	if read.timestamp < read.acknowledged {
		c.violations.addViolation("stale read: account=%d had commit_timestamp=%d after the acknowledgement of commit_timestamp=%d",
			read.owner, read.timestamp, read.acknowledged)
	}
	c.checkBalance(reader, read.owner, read.balance, read.timestamp)
}

// checkBalance compares a row with the current state of the replay.
func (c *checker) checkBalance(reader string, owner account, balance int64, timestamp client.Timestamp) {
	if expected := c.balances[owner]; balance != expected {
		c.violations.addViolation("%s found balance=%d in account=%d at commit_timestamp=%d, expected %d", reader, balance, owner, timestamp, expected)
	} else if expected := c.versions[owner]; expected != 0 && timestamp != expected {
		c.violations.addViolation("%s found commit_timestamp=%d in account=%d, expected %d", reader, timestamp, owner, expected)
	}
}

func (c *checker) checkSnapshot(snapshot auditSnapshot) {
	if snapshot.summary.total != c.summary.total {
		c.violations.addViolation("the snapshot at timestamp=%d does not conserve money: total=%d, expected %d",
			snapshot.timestamp, snapshot.summary.total, c.summary.total)
	} else if snapshot.summary != c.summary {
		c.violations.addViolation("the snapshot at timestamp=%d has the right total but wrong balances", snapshot.timestamp)
	}
}
