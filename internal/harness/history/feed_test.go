package history

import (
	"slices"
	"testing"
)

func TestCheckRejectsEveryErrorInAFeed(t *testing.T) {
	for name, injectError := range map[string]func(f *Feed){
		"none":          func(*Feed) {},
		"missing first": func(f *Feed) { f.Transactions = f.Transactions[1:] },
		"missing last":  func(f *Feed) { f.Transactions = f.Transactions[:1] },
		"repeated":      func(f *Feed) { f.Transactions = append(f.Transactions, f.Transactions[1]) },
		"out of order":  func(f *Feed) { slices.Reverse(f.Transactions) },
		"torn":          func(f *Feed) { f.Transactions[1].Changes = f.Transactions[1].Changes[:1] },
		"wrong sum":     func(f *Feed) { f.Transactions[1].Changes[0].Value = "2" },
	} {
		feed := &Feed{After: 1, Through: 30, Transactions: []FeedTransaction{
			{10, []Change{{Key: "a", Value: "5"}}},
			{20, []Change{{Key: "a", Value: "7"}, {Key: "b", IsDeleted: true}}},
		}}
		injectError(feed)
		report := Check(History{Feeds: []*Feed{feed}, Transactions: []*Transaction{
			{Invoked: 1, Completed: 2, Result: ResultCommitted, CommitTimestamp: 10, Operations: []Operation{{Type: OperationPut, Key: "a", Value: "5"}}},
			{Invoked: 3, Completed: 4, Result: ResultCommitted, CommitTimestamp: 20, Operations: []Operation{{Type: OperationAdd, Key: "a", Delta: 2}, {Type: OperationDelete, Key: "b"}}},
		}})
		if isAccepted := report.ViolationCount == 0; isAccepted != (name == "none") {
			t.Errorf("injected_error=%q has violations=%v", name, report.Violations)
		}
	}
}
