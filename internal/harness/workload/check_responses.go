package workload

import (
	"cmp"
	"slices"

	"github.com/lemonfield-pay/parakv/client"
)

// checker compares the responses with each other and with the stored rows.
type checker struct {
	ledger     *ledger
	responses  *responseLog
	violations *violationLog

	// The state of the replay. After checkResponses, it is the expected final state.
	balances []int64
	// versions holds the commit timestamp of each balance's last transfer, or 0.
	versions []client.Timestamp
	summary  balanceSummary
}

func newChecker(l *ledger, responses *responseLog, violations *violationLog) *checker {
	c := &checker{
		ledger: l, responses: responses, violations: violations,
		balances: make([]int64, l.countBalances()),
		versions: make([]client.Timestamp, l.countBalances()),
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

// committedTransfer is a transfer in the replay, in 40 bytes.
type committedTransfer struct {
	timestamp                  client.Timestamp
	number                     transferNumber
	source, target, feeAccount account
	amount, fee                int32
}

// assertion is checked once the replay includes every commit up to its timestamp.
type assertion struct {
	timestamp client.Timestamp
	check     func()
}

// checkResponses replays the committed transfers in timestamp order, which is the
// serial order, and checks every rejection, read and snapshot against the state
// at its own timestamp.
func (c *checker) checkResponses() {
	assertions := c.listAssertions()
	var previous committedTransfer
	for _, commit := range c.listCommits() {
		for ; len(assertions) > 0 && assertions[0].timestamp < commit.timestamp; assertions = assertions[1:] {
			assertions[0].check()
		}
		if commit.timestamp == previous.timestamp {
			c.violations.addViolation("transfer=%d and transfer=%d share commit_timestamp=%d", previous.number, commit.number, commit.timestamp)
		}
		previous = commit
		c.addToBalance(commit.source, -int64(commit.amount+commit.fee), commit.timestamp)
		c.addToBalance(commit.target, int64(commit.amount), commit.timestamp)
		if c.ledger.feeAccountCount > 0 {
			c.addToBalance(commit.feeAccount, int64(commit.fee), commit.timestamp)
		}
		if balance := c.balances[commit.source]; balance < 0 {
			c.violations.addViolation("transfer=%d committed and left account=%d with negative balance=%d", commit.number, commit.source, balance)
		}
	}
	for _, assertion := range assertions {
		assertion.check()
	}
}

func (c *checker) listCommits() []committedTransfer {
	commits := make([]committedTransfer, c.responses.transferCount)
	computeInParallel(len(commits), func(index int) {
		number := transferNumber(index)
		responses := c.responses.getResponses(number)
		timestamp, committed := responses.findCommit()
		if !committed {
			return
		}
		if responses[0].outcome == responses[1].outcome {
			c.violations.addViolation("transfer=%d and its duplicate both committed, at timestamps %d and %d", number, responses[0].timestamp, responses[1].timestamp)
		}
		if timestamp == 0 {
			c.violations.addViolation("transfer=%d committed with commit_timestamp=0", number)
		}
		t := c.ledger.deriveTransfer(number)
		commits[index] = committedTransfer{
			timestamp: timestamp, number: number, source: t.source, target: t.target, feeAccount: t.feeAccount,
			amount: int32(t.amount), fee: int32(t.fee),
		}
	})
	commits = slices.DeleteFunc(commits, func(commit committedTransfer) bool { return commit.timestamp == 0 })
	slices.SortFunc(commits, func(a, b committedTransfer) int { return cmp.Compare(a.timestamp, b.timestamp) })
	return commits
}

func (c *checker) listAssertions() []assertion {
	var assertions []assertion
	for number := range transferNumber(c.responses.transferCount) {
		for _, response := range c.responses.getResponses(number) {
			if response.outcome == outcomeDuplicate || response.outcome == outcomeInsufficientFunds {
				assertions = append(assertions, assertion{response.timestamp, func() { c.checkRejection(number, response) }})
			}
		}
	}
	for _, read := range slices.Concat(c.responses.readChunks...) {
		assertions = append(assertions, assertion{read.timestamp, func() { c.checkRead(read) }})
	}
	for _, snapshot := range c.responses.snapshots {
		assertions = append(assertions, assertion{snapshot.timestamp, func() { c.checkSnapshot(snapshot) }})
	}
	slices.SortFunc(assertions, func(a, b assertion) int { return cmp.Compare(a.timestamp, b.timestamp) })
	return assertions
}

// checkRejection requires the first condition that was false at the rejection's
// timestamp to be the reported one.
func (c *checker) checkRejection(number transferNumber, rejection response) {
	t := c.ledger.deriveTransfer(number)
	expected := outcomeCommitted
	if timestamp, committed := c.responses.getResponses(number).findCommit(); committed && timestamp <= rejection.timestamp {
		expected = outcomeDuplicate
	} else if c.balances[t.source] < t.getDebit() {
		expected = outcomeInsufficientFunds
	}
	if rejection.outcome != expected {
		c.violations.addViolation("transfer=%d was rejected as %q at timestamp=%d, expected %q: debit=%d, account=%d had balance=%d",
			number, rejection.outcome, rejection.timestamp, expected, t.getDebit(), t.source, c.balances[t.source])
	}
}

func (c *checker) checkRead(read balanceRead) {
	if read.timestamp < read.acknowledged {
		c.violations.addViolation("stale read: account=%d had commit_timestamp=%d after the acknowledgement of commit_timestamp=%d",
			read.owner, read.timestamp, read.acknowledged)
	}
	c.checkBalance("a read under load", read.owner, read.balance, read.timestamp)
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
