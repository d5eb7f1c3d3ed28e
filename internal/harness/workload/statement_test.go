package workload

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
)

var keyLayouts = []KeyLayout{KeyLayoutSpread, KeyLayoutSequential, KeyLayoutUnsharded, KeyLayoutText}

func withLayout(layout KeyLayout) func(*Config) { return func(c *Config) { c.KeyLayout = layout } }

// makeStatement orders the account's entries by their keys, as a reverse scan does.
func (m *modelRun) makeStatement(owner account) statement {
	s := statement{snapshotTimestamp: m.clock}
	s.owner, s.balance, s.timestamp = owner, m.getBalance(owner), m.rows[makeBalanceID(owner)].CommitTimestamp
	var ids []keyID
	for id := range m.rows {
		if id.getRow().getTable() == tableEntry && m.ledger.getEntryOwner(id) == owner {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(left, right keyID) int { return bytes.Compare(m.ledger.makeKey(right), m.ledger.makeKey(left)) })
	for index, id := range ids[:min(len(ids), statementEntryCount)] {
		s.entries[index] = uint32(id.getTransfer() + 1)
	}
	return s
}

func TestCheckerAcceptsMixedRequestsInEveryLayout(t *testing.T) {
	for _, layout := range keyLayouts {
		for _, foreignRowCount := range []int{0, 600} {
			m := newModelRun(0, withLayout(layout), (*Config).EnableMixedRequests)
			m.foreignRowCount = foreignRowCount
			if violations := m.listViolations(t, m.makeStore()); len(violations) > 0 {
				t.Errorf("layout=%s foreign_row_count=%d: violations %q, expected none", layout, foreignRowCount, violations)
			}
		}
	}
}

func TestCheckerDetectsWrongStatements(t *testing.T) {
	for _, test := range []struct {
		expected string
		corrupt  func(*modelRun, *statement)
	}{
		{"wrong entries", func(_ *modelRun, s *statement) { copy(s.entries[:], s.entries[1:]) }},
		{"wrong entries", func(_ *modelRun, s *statement) { s.entries[0], s.entries[1] = s.entries[1], s.entries[0] }},
		{"a statement found balance=", func(_ *modelRun, s *statement) { s.balance++ }},
		{"stale read", func(_ *modelRun, s *statement) { s.acknowledged = s.timestamp + 1 }},
		{"source entry of transfer", func(m *modelRun, _ *statement) {
			committed, _ := m.findCommitted()
			delete(m.rows, makeRowID(committed.number, rowSourceEntry))
		}},
	} {
		m := newModelRun(0, withLayout(KeyLayoutText), (*Config).EnableMixedRequests)
		test.corrupt(m, &m.chunks[5].statements[0])
		checkViolation(t, m, test.expected)
	}
}

func TestRecentEntriesKeepHighestTransferNumbers(t *testing.T) {
	var entries, expected recentEntries
	for index := range transferNumber(100) {
		entries.addTransfer(index * 37 % 100)
	}
	for index := range expected {
		expected[index] = uint32(100 - index)
	}
	if entries != expected {
		t.Errorf("entries=%d, expected %d", entries, expected)
	}
}

func TestSortPrefixesAndSpansFollowKeyOrder(t *testing.T) {
	for _, layout := range keyLayouts {
		l := newTestLedger(0, withLayout(layout), (*Config).EnableMixedRequests)
		ids := l.listKeysInOrder(l.countBalances(), 2000, includeEveryKey)
		slices.SortFunc(ids, func(left, right keyID) int { return bytes.Compare(l.makeKey(left), l.makeKey(right)) })
		if !slices.IsSortedFunc(ids, func(left, right keyID) int { return cmp.Compare(l.getSortPrefix(left), l.getSortPrefix(right)) }) {
			t.Errorf("layout=%s: sort prefixes are not in key order", layout)
		}
		for _, id := range ids {
			key, span := l.makeKey(id), l.getKeySpan(int(l.getSortPrefix(id)>>24))
			parsed, isOwn := l.parseKey(key)
			if !isOwn || parsed != id || bytes.Compare(key, span.Start) < 0 || len(span.End) > 0 && bytes.Compare(key, span.End) >= 0 {
				t.Fatalf("layout=%s: key=%q of %s has span=%q and is parsed as %s, is_own=%t", layout, key, id, span, parsed, isOwn)
			}
		}
	}
}
