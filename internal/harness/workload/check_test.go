package workload

import (
	"strconv"
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/client"
)

const (
	modelTransferCount = 5000
	creationTimestamp  = 1
)

// modelRun is a run against a serial in-memory store, with the true answers.
type modelRun struct {
	ledger    *ledger
	rows      map[keyID]client.Row
	responses responseLog
	clock     client.Timestamp
}

func newTestLedger(feeAccountCount int) *ledger {
	config := GetDefaultConfig()
	config.Seed, config.AccountCount, config.FeeAccountCount = 1, 1000, feeAccountCount
	return newLedger(&config)
}

func newModelRun(feeAccountCount int) *modelRun {
	m := &modelRun{ledger: newTestLedger(feeAccountCount), rows: map[keyID]client.Row{}, clock: creationTimestamp}
	for owner := range account(m.ledger.countBalances()) {
		m.addToBalance(owner, m.ledger.getInitialBalance(owner))
	}
	for range modelTransferCount {
		number, responses := m.responses.addTransfer()
		t := m.ledger.deriveTransfer(number)
		if number%50 == 49 {
			responses[0].outcome = outcomeFailed
			continue
		}
		responses[0] = m.submitTransfer(t)
		if t.isDuplicated {
			responses[1] = m.submitTransfer(t)
		}
		timestamp := m.rows[makeBalanceID(t.target)].CommitTimestamp
		m.responses.addRead(balanceRead{owner: t.target, balance: m.getBalance(t.target), timestamp: timestamp, acknowledged: timestamp})
		if number%1000 == 500 {
			snapshot := auditSnapshot{timestamp: m.clock}
			for owner := range account(m.ledger.countBalances()) {
				snapshot.summary.addAmount(owner, m.getBalance(owner))
			}
			m.responses.addSnapshot(snapshot)
		}
	}
	return m
}

func (m *modelRun) getBalance(owner account) int64 {
	balance, _ := strconv.ParseInt(string(m.rows[makeBalanceID(owner)].Value), 10, 64)
	return balance
}

func (m *modelRun) addToBalance(owner account, amount int64) {
	m.rows[makeBalanceID(owner)] = client.Row{Value: strconv.AppendInt(nil, m.getBalance(owner)+amount, 10), Exists: true, CommitTimestamp: m.clock}
}

func (m *modelRun) submitTransfer(t transfer) response {
	switch {
	case m.rows[makeRowID(t.number, rowIdempotency)].Exists:
		return response{m.clock, outcomeDuplicate}
	case m.getBalance(t.source) < t.getDebit():
		return response{m.clock, outcomeInsufficientFunds}
	}
	return m.applyTransfer(t)
}

func (m *modelRun) applyTransfer(t transfer) response {
	m.clock++
	m.addToBalance(t.source, -t.getDebit())
	m.addToBalance(t.target, t.amount)
	if m.ledger.feeAccountCount > 0 {
		m.addToBalance(t.feeAccount, t.fee)
	}
	for _, id := range m.ledger.appendRowIDs(nil, t.transferTerms) {
		m.rows[id] = client.Row{Value: m.ledger.appendRowValue(nil, id), Exists: true, CommitTimestamp: m.clock}
	}
	return response{m.clock, outcomeCommitted}
}

// findTransfer returns the last transfer with an audit row and the given answers.
func (m *modelRun) findTransfer(first, second outcome) (transfer, *transferResponses) {
	for number := transferNumber(modelTransferCount - 1); ; number-- {
		t, responses := m.ledger.deriveTransfer(number), m.responses.getResponses(number)
		if responses[0].outcome == first && responses[1].outcome == second && t.auditRowCount > 0 {
			return t, responses
		}
	}
}

func (m *modelRun) findCommitted() (transfer, *transferResponses) {
	return m.findTransfer(outcomeCommitted, outcomeNotSubmitted)
}

func (m *modelRun) updateRow(id keyID, update func(*client.Row)) {
	row := m.rows[id]
	update(&row)
	m.rows[id] = row
}

func (m *modelRun) listViolations() []string {
	var violations violationLog
	c := newChecker(m.ledger, &m.responses, &violations)
	c.checkResponses()
	ids := m.ledger.listKeysInOrder(m.responses.transferCount)
	rows := make([]client.Row, len(ids))
	for index, id := range ids {
		rows[index] = m.rows[id]
	}
	c.checkRows(ids, rows)
	return violations.messages
}

func TestCheckerAcceptsSerialExecution(t *testing.T) {
	for _, feeAccountCount := range []int{0, 3} {
		if violations := newModelRun(feeAccountCount).listViolations(); len(violations) > 0 {
			t.Errorf("fee_account_count=%d: violations %q, expected none", feeAccountCount, violations)
		}
	}
}

func TestCheckerDetectsWrongResults(t *testing.T) {
	for _, test := range []struct {
		name            string
		feeAccountCount int
		corrupt         func(*modelRun)
		expected        string
	}{
		{"partial transfer without an audit row", 0, func(m *modelRun) {
			t, _ := m.findCommitted()
			delete(m.rows, makeRowID(t.number, rowFirstAudit))
		}, "is missing"},
		{"partial transfer without the credit", 0, func(m *modelRun) {
			t, _ := m.findCommitted()
			m.addToBalance(t.target, -t.amount)
		}, "the final check found balance="},
		{"lost acknowledged transfer", 0, func(m *modelRun) {
			_, responses := m.findTransfer(outcomeFailed, outcomeNotSubmitted)
			responses[0] = response{m.clock + 1, outcomeCommitted}
		}, "is missing"},
		{"balances applied twice", 0, func(m *modelRun) {
			t, _ := m.findCommitted()
			m.addToBalance(t.source, -t.getDebit())
			m.addToBalance(t.target, t.amount)
		}, "the final check found balance="},
		{"fee credited twice", 1, func(m *modelRun) {
			t, _ := m.findCommitted()
			m.addToBalance(t.feeAccount, t.fee)
		}, "in account=1000"},
		{"wrong fee row", 0, func(m *modelRun) {
			t, _ := m.findCommitted()
			m.updateRow(makeRowID(t.number, rowFee), func(row *client.Row) { row.Value = []byte("0") })
		}, "fee row of transfer"},
		{"row with another commit timestamp", 0, func(m *modelRun) {
			t, _ := m.findCommitted()
			m.updateRow(makeRowID(t.number, rowIdempotency), func(row *client.Row) { row.CommitTimestamp++ })
		}, "has commit_timestamp="},
		{"balance with another commit timestamp", 0, func(m *modelRun) {
			m.updateRow(makeBalanceID(0), func(row *client.Row) { row.CommitTimestamp++ })
		}, "the final check found commit_timestamp="},
		{"missing account", 0, func(m *modelRun) { delete(m.rows, makeBalanceID(7)) }, "account=7 has exists=false"},
		{"failed transfer that committed", 0, func(m *modelRun) {
			t, _ := m.findTransfer(outcomeFailed, outcomeNotSubmitted)
			m.applyTransfer(t)
		}, `but the answer was "failed"`},
		{"row of a rejected transfer", 0, func(m *modelRun) {
			t, _ := m.findTransfer(outcomeInsufficientFunds, outcomeNotSubmitted)
			m.rows[makeRowID(t.number, rowFirstAudit)] = client.Row{Exists: true}
		}, `but the answer was "insufficient funds"`},
		{"duplicate that also committed", 0, func(m *modelRun) {
			t, responses := m.findTransfer(outcomeCommitted, outcomeDuplicate)
			responses[1] = m.applyTransfer(t)
		}, "both committed"},
		{"overdraft", 0, func(m *modelRun) {
			_, responses := m.findTransfer(outcomeInsufficientFunds, outcomeNotSubmitted)
			responses[0] = response{creationTimestamp, outcomeCommitted}
		}, "negative balance"},
		{"untrue insufficient funds", 0, func(m *modelRun) {
			_, responses := m.findTransfer(outcomeFailed, outcomeNotSubmitted)
			responses[0] = response{m.clock, outcomeInsufficientFunds}
		}, `rejected as "insufficient funds"`},
		{"duplicate of a transfer that never committed", 0, func(m *modelRun) {
			_, responses := m.findTransfer(outcomeFailed, outcomeNotSubmitted)
			responses[1] = response{m.clock, outcomeDuplicate}
		}, `rejected as "duplicate"`},
		{"duplicate rejected before the original committed", 0, func(m *modelRun) {
			_, responses := m.findTransfer(outcomeCommitted, outcomeDuplicate)
			responses[1].timestamp--
		}, `rejected as "duplicate"`},
		{"duplicate reported as insufficient funds", 0, func(m *modelRun) {
			_, responses := m.findTransfer(outcomeCommitted, outcomeDuplicate)
			responses[1].outcome = outcomeInsufficientFunds
		}, `expected "duplicate"`},
		{"shared commit timestamp", 0, func(m *modelRun) {
			_, responses := m.findCommitted()
			responses[0].timestamp--
		}, "share commit_timestamp"},
		{"commit without a timestamp", 0, func(m *modelRun) {
			_, responses := m.findCommitted()
			responses[0].timestamp = 0
		}, "commit_timestamp=0"},
		{"wrong read", 0, func(m *modelRun) { m.responses.readChunks[0][100].balance++ }, "a read under load found balance="},
		{"stale read", 0, func(m *modelRun) {
			m.responses.addRead(balanceRead{balance: initialBalance, timestamp: creationTimestamp, acknowledged: m.clock})
		}, "stale read"},
		{"snapshot with half of a transfer", 0, func(m *modelRun) { m.responses.snapshots[1].summary.addAmount(3, -5) }, "does not conserve money"},
		{"snapshot with money in the wrong account", 1, func(m *modelRun) {
			m.responses.snapshots[1].summary.addAmount(3, -5)
			m.responses.snapshots[1].summary.addAmount(4, 5)
		}, "wrong balances"},
	} {
		t.Run(test.name, func(t *testing.T) {
			m := newModelRun(test.feeAccountCount)
			test.corrupt(m)
			if violations := strings.Join(m.listViolations(), "\n"); !strings.Contains(violations, test.expected) {
				t.Errorf("violations:\n%s\nexpected one that contains %q", violations, test.expected)
			}
		})
	}
}

// BenchmarkCheckPreparation measures the part of the final check that precedes
// the reads, for one million transfers.
func BenchmarkCheckPreparation(b *testing.B) {
	config := GetDefaultConfig()
	l := newLedger(&config)
	var responses responseLog
	for index := range 1_000_000 {
		_, stored := responses.addTransfer()
		stored[0] = response{client.Timestamp(index ^ 63 + 1), outcomeCommitted}
	}
	b.Run("replay", func(b *testing.B) {
		for b.Loop() {
			newChecker(l, &responses, &violationLog{}).checkResponses()
		}
	})
	b.Run("sort keys", func(b *testing.B) {
		for b.Loop() {
			l.listKeysInOrder(responses.transferCount)
		}
	})
}
