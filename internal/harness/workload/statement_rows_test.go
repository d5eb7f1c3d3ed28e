package workload

import (
	"fmt"
	"testing"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// findEntry returns the first source entry of account 0 from number on.
func findEntry(l *ledger, number transferNumber) client.Row {
	for l.deriveTransfer(number).source != 0 {
		number++
	}
	id := makeRowID(number, rowSourceEntry)
	return client.Row{Key: l.makeKey(id), Value: l.appendRowValue(nil, id)}
}

func TestWrongStatementTellsAWrongKeyFromAWrongOrder(t *testing.T) {
	l := newTestLedger(0, (*Config).EnableMixedRequests)
	span, older, newer := client.MakePrefixSpan(l.appendEntryPrefix(nil, 0)), findEntry(l, 0), findEntry(l, 100_000)
	testcheck.RequireNoError(t, l.parseEntries(span, []client.Row{newer, older}, &statement{}))
	for expected, rows := range map[string][]client.Row{
		"row 1 of account=0 is wrong, expected a lower key":       {older, newer},
		"row 0 of account=0 is wrong, expected a key of this run": {findEntry(l, 1<<46), newer},
	} {
		err := l.parseEntries(span, rows, &statement{})
		testcheck.CheckErrorText(t, err, expected)
		for _, row := range rows {
			testcheck.CheckErrorText(t, err, fmt.Sprintf("%x=%q", row.Key, row.Value))
		}
	}
}

func TestTransientScanErrorHidesNoWrongRow(t *testing.T) {
	l := newTestLedger(0, (*Config).EnableMixedRequests)
	span, older, newer := client.MakePrefixSpan(l.appendEntryPrefix(nil, 0)), findEntry(l, 0), findEntry(l, 100_000)
	readUntilError := func(first, second client.Row) error {
		return l.readEntries(span, func(yield func(client.Row, error) bool) {
			_ = yield(first, nil) && yield(second, nil) && yield(client.Row{}, client.ErrUnavailable)
		}, &statement{})
	}
	if err := readUntilError(newer, older); !IsTransient(err) {
		t.Errorf("correct rows: err=%v, expected the transient error of the scan", err)
	}
	err := readUntilError(older, newer)
	testcheck.CheckErrorText(t, err, "row 1 of account=0 is wrong")
	if IsTransient(err) {
		t.Errorf("wrong rows: err=%v is transient, expected a violation", err)
	}
}
