package workload

import (
	"slices"
	"strconv"
	"testing"

	"github.com/lemonfield-pay/parakv/client"
)

// makeModelFeed returns the creation of l's accounts in two events, and then one event per transfer.
func makeModelFeed(l *ledger, transferCount int) (events []client.ChangeEvent, totals feedTotals) {
	addEvent := func(ids []keyID) {
		event := client.ChangeEvent{Timestamp: client.Timestamp(10 * (len(events) + 1))}
		for _, id := range ids {
			change := client.Change{Key: l.makeKey(id)}
			if id.getRow() == rowBalance {
				change.Value = strconv.AppendInt(nil, totals.balances[id.getAccount()], 10)
			} else {
				change.Value = l.appendRowValue(nil, id)
				totals.digest += hashRow(id, event.Timestamp)
			}
			event.Changes = append(event.Changes, change)
		}
		events = append(events, event)
	}
	var balanceIDs []keyID
	for owner := range account(l.countBalances()) {
		totals.balances, balanceIDs = append(totals.balances, l.getInitialBalance(owner)), append(balanceIDs, makeBalanceID(owner))
	}
	addEvent(balanceIDs[:10])
	addEvent(balanceIDs[10:])
	for number := range transferNumber(transferCount) {
		t := l.deriveTransfer(number)
		totals.balances[t.source] -= t.getDebit()
		totals.balances[t.target] += t.amount
		addEvent(l.appendRowIDs([]keyID{makeBalanceID(t.source), makeBalanceID(t.target)}, t.transferTerms))
	}
	return events, totals
}

func TestFeedAuditRejectsEveryErrorInTheTransactionsOfARun(t *testing.T) {
	type feed = []client.ChangeEvent
	foreign := client.Change{Key: []byte("foreign"), Value: []byte("1")}
	for name, injectError := range map[string]func(f feed) feed{
		"none":              func(f feed) feed { return f },
		"missing creation":  func(f feed) feed { return f[1:] },
		"repeated creation": func(f feed) feed { return slices.Insert(f, 1, f[0]) },
		"wrong creation":    func(f feed) feed { f[0].Changes[3].Value = []byte("1"); return f },
		"missing transfer":  func(f feed) feed { return f[:len(f)-1] },
		"repeated transfer": func(f feed) feed { return append(f, f[len(f)-1]) },
		"out of order":      func(f feed) feed { f[4], f[5] = f[5], f[4]; return f },
		"wrong timestamp":   func(f feed) feed { f[4].Timestamp++; return f },
		"torn":              func(f feed) feed { f[4].Changes = f[4].Changes[1:]; return f },
		"wrong sum":         func(f feed) feed { f[4].Changes[0].Value = []byte("1"); return f },
		"foreign key":       func(f feed) feed { f[4].Changes = append(f[4].Changes, foreign); return f },
	} {
		var audit FeedAudit
		l := newTestLedger(0)
		events, totals := makeModelFeed(l, 20)
		audit.addRun(l)(totals)
		for _, event := range injectError(events) {
			if !audit.CheckEvent(event) {
				t.Fatalf("injected_error=%q: the audit skips timestamp=%d", name, event.Timestamp)
			}
		}
		if audit.CheckEvent(client.ChangeEvent{Timestamp: 1000, Changes: []client.Change{foreign}}) {
			t.Errorf("injected_error=%q: the audit accepts the transaction of another client", name)
		}
		if violationCount, descriptions := audit.FinishAudit(); (violationCount == 0) != (name == "none") {
			t.Errorf("injected_error=%q has violations=%q", name, descriptions)
		}
	}
}
