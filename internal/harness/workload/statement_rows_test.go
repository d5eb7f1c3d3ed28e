package workload

import (
	"fmt"
	"testing"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestWrongStatementTellsAWrongKeyFromAWrongOrder(t *testing.T) {
	l := newTestLedger(0, (*Config).EnableMixedRequests)
	findEntry := func(number transferNumber) client.Row {
		for l.deriveTransfer(number).source != 0 {
			number++
		}
		id := makeRowID(number, rowSourceEntry)
		return client.Row{Key: l.makeKey(id), Value: l.appendRowValue(nil, id)}
	}
	span, older, newer := client.MakePrefixSpan(l.appendEntryPrefix(nil, 0)), findEntry(0), findEntry(100_000)
	testcheck.RequireNoError(t, l.parseEntries(span, []client.Row{newer, older}, &statement{}))
	for expected, rows := range map[string][]client.Row{
		"row 1 of account=0 is wrong, expected a lower key":       {older, newer},
		"row 0 of account=0 is wrong, expected a key of this run": {findEntry(1 << 46), newer},
	} {
		err := l.parseEntries(span, rows, &statement{})
		testcheck.CheckErrorText(t, err, expected)
		for _, row := range rows {
			testcheck.CheckErrorText(t, err, fmt.Sprintf("%x=%q", row.Key, row.Value))
		}
	}
}
