package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// generateLedger returns a valid history of overlapping transfers, list appends
// and scans, which ends with reads of all audit rows. Most keys in a scanned span are
// created only later.
func generateLedger(transactionCount int) []*Transaction {
	const accountCount, appendsPerList, maxAuditRowCount, finalReadRowCount = 1_000, 8, 10, 500
	random := rand.New(rand.NewPCG(1, 2))
	balances := make([]int64, accountCount)
	var transactions []*Transaction
	var list Row
	var auditRows []Row
	for index := range transactionCount {
		now, timestamp := time.Duration(index), Timestamp(2*index+2)
		source, target := random.IntN(accountCount), random.IntN(accountCount)
		balances[source]--
		balances[target]++
		debit, credit := makeAdd(fmt.Sprint("account/", source), -1), makeAdd(fmt.Sprint("account/", target), 1)
		debit.AllowNegative = true
		scan := Read{Timestamp: timestamp - 1, Scan: &Scan{Start: fmt.Sprintf("list/%08d", index/appendsPerList), End: "list0"}, Rows: []Row{list}}
		if index%appendsPerList == 0 {
			list, scan.Rows = Row{Key: scan.Scan.Start}, nil
		}
		extension := makeAppend(list.Key, list.Value, strconv.Itoa(index))
		list = makeRow(list.Key, extension.Value, timestamp)
		operations := []Operation{debit, credit, extension}
		for range 1 + random.IntN(maxAuditRowCount) {
			row := makeRow(fmt.Sprintf("%04x/audit/%d", random.IntN(1<<16), len(auditRows)), "row", timestamp)
			operations, auditRows = append(operations, makeInsert(row.Key, row.Value)), append(auditRows, row)
		}
		transactions = append(transactions, makeCommit(now, now+5, timestamp, operations...).addRead(scan))
		if index%10 == 0 {
			transactions = append(transactions, makeGet(now, now+1, timestamp, makeRow(credit.Key, strconv.FormatInt(balances[target], 10), timestamp), list))
		}
	}
	end := time.Duration(transactionCount + 10)
	slices.SortFunc(auditRows, func(a, b Row) int { return strings.Compare(a.Key, b.Key) })
	for rows := range slices.Chunk(auditRows, finalReadRowCount) {
		transactions = append(transactions, makeGet(end, end+1, Timestamp(2*end), rows...))
	}
	return transactions
}

func TestCheckAcceptsLargeHistoryAndFindsOneLostCommit(t *testing.T) {
	const transactionCount = 20_000
	transactions := generateLedger(transactionCount)
	report := Check(History{Transactions: transactions})
	if report.ViolationCount > 0 || report.CommittedCount != transactionCount || report.LinearizedKeyCount == 0 {
		t.Fatalf("report=%+v, expected committed_count=%d, linearized keys and no violation", report, transactionCount)
	}
	transactions[0].Result = ResultAborted
	report = Check(History{Transactions: transactions})
	if report.ViolationCount == 0 {
		t.Fatal("violation_count=0 after a committed transaction was reported as aborted")
	}
}

func BenchmarkCheck(b *testing.B) {
	for _, transactionCount := range []int{100_000, 1_000_000} {
		b.Run(fmt.Sprint("transaction_count=", transactionCount), func(b *testing.B) {
			transactions := generateLedger(transactionCount)
			for b.Loop() {
				if err := Check(History{Transactions: transactions}).JoinViolations(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
