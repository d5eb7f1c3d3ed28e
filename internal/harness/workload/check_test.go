package workload

import (
	"bytes"
	"context"
	"iter"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

const (
	modelTransferCount = 5000
	creationTimestamp  = 1
)

// modelRun is a run against a serial in-memory store, with the true responses.
type modelRun struct {
	ledger    *ledger
	rows      map[keyID]client.Row
	responses responseLog
	chunks    []*responseChunk
	clock     client.Timestamp
	// foreignRowCount is the number of rows of another run in each span.
	foreignRowCount int
	// isIncremental spreads the chunks over time, so that most are replayed before the last is added.
	isIncremental bool
	// beforeFinalRead may be nil.
	beforeFinalRead func(*checker)
}

func newTestLedger(feeAccountCount int, options ...func(*Config)) *ledger {
	config := GetDefaultConfig()
	for _, option := range options {
		option(&config)
	}
	config.Seed, config.AccountCount, config.FeeAccountCount = 1, 1000, feeAccountCount
	return newLedger(&config)
}

func newModelRun(feeAccountCount int, options ...func(*Config)) *modelRun {
	m := &modelRun{ledger: newTestLedger(feeAccountCount, options...), rows: map[keyID]client.Row{}, clock: creationTimestamp}
	for owner := range account(m.ledger.countBalances()) {
		m.addToBalance(owner, m.ledger.getInitialBalance(owner))
	}
	for range modelTransferCount {
		number, responses, chunk := m.responses.beginTransfer()
		chunk.endRequest()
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
		chunk.addRead(balanceRead{owner: t.target, balance: m.getBalance(t.target), timestamp: timestamp, acknowledged: timestamp})
		if m.ledger.hasEntries && number%100 == 0 {
			chunk.addStatement(m.makeStatement(t.source))
		}
		if number%1000 == 500 {
			snapshot := auditSnapshot{timestamp: m.clock}
			for owner := range account(m.ledger.countBalances()) {
				snapshot.summary.addAmount(owner, m.getBalance(owner))
			}
			chunk.addSnapshot(snapshot)
		}
	}
	m.responses.closeLog()
	m.chunks = m.responses.closedChunks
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

// findTransfer returns the last transfer with an audit row and the given responses.
func (m *modelRun) findTransfer(first, second outcome) (transfer, *transferResponses) {
	for number := transferNumber(modelTransferCount - 1); ; number-- {
		t, responses := m.ledger.deriveTransfer(number), &m.chunks[number/chunkTransferCount].transfers[number%chunkTransferCount]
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

// modelStore is a rowSource over sorted rows. Every seventh scan fails after some rows.
type modelStore struct {
	rows                      []client.Row
	scanCount, pointReadCount atomic.Int64
}

func compareRowKey(row client.Row, key []byte) int { return bytes.Compare(row.Key, key) }

func (s *modelStore) GetMany(_ context.Context, keys ...[]byte) ([]client.Row, error) {
	s.pointReadCount.Add(int64(len(keys)))
	rows := make([]client.Row, len(keys))
	for index, key := range keys {
		if rowIndex, found := slices.BinarySearchFunc(s.rows, key, compareRowKey); found {
			rows[index] = s.rows[rowIndex]
		}
	}
	return rows, nil
}

func (s *modelStore) Scan(_ context.Context, span client.Span, options client.ScanOptions) iter.Seq2[client.Row, error] {
	return func(yield func(client.Row, error) bool) {
		isFailing := s.scanCount.Add(1)%7 == 0
		start, _ := slices.BinarySearchFunc(s.rows, span.Start, compareRowKey)
		for index, row := range s.rows[start:min(len(s.rows), start+options.Limit)] {
			if isFailing && index == 10 {
				yield(client.Row{}, client.ErrUnavailable)
				return
			}
			if (len(span.End) > 0 && compareRowKey(row, span.End) >= 0) || !yield(row, nil) {
				return
			}
		}
	}
}

func (m *modelRun) makeStore() *modelStore {
	store, foreignLedger := &modelStore{}, newTestLedger(0, withLayout(m.ledger.keyLayout))
	for id, row := range m.rows {
		row.Key = m.ledger.appendKey(nil, id)
		store.rows = append(store.rows, row)
	}
	for id := range keyID(m.foreignRowCount * keySpanCount) {
		store.rows = append(store.rows, client.Row{Key: foreignLedger.appendKey(nil, id), Exists: true})
	}
	slices.SortFunc(store.rows, func(a, b client.Row) int { return compareRowKey(a, b.Key) })
	return store
}

func (m *modelRun) listViolations(t *testing.T, store *modelStore) []string {
	var violations violationLog
	c, now := newChecker(m.ledger, &violations), time.Now()
	for _, chunk := range m.chunks {
		if m.isIncremental {
			now = now.Add(maxReorderTime / 2)
		}
		chunk.closedAt = now
		c.addChunk(chunk, now)
	}
	if m.isIncremental && len(c.queue) != 2 {
		t.Errorf("queued_chunk_count=%d, expected the 2 of the last max_reorder_time", len(c.queue))
	}
	c.finishReplay()
	if m.beforeFinalRead != nil {
		m.beforeFinalRead(c)
	}
	reader := finalReader{checker: c, getSource: func() rowSource { return store }, concurrency: 64, reportProgress: func(string, int, int) {}}
	testcheck.RequireNoError(t, reader.checkStoredRows(t.Context()))
	return violations.messages
}

// runInBothModes covers a single replay with scans, and an incremental one with point reads.
func runInBothModes(t *testing.T, feeAccountCount int, test func(*testing.T, *modelRun)) {
	for name, foreignRowCount := range map[string]int{"scans": 0, "incremental with point reads": 600} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newModelRun(feeAccountCount)
			m.foreignRowCount, m.isIncremental = foreignRowCount, foreignRowCount > 0
			test(t, m)
		})
	}
}

func TestCheckerAcceptsSerialExecution(t *testing.T) {
	for _, feeAccountCount := range []int{0, 3} {
		runInBothModes(t, feeAccountCount, func(t *testing.T, m *modelRun) {
			store := m.makeStore()
			if violations := m.listViolations(t, store); len(violations) > 0 {
				t.Errorf("fee_account_count=%d: violations %q, expected none", feeAccountCount, violations)
			}
			if count := store.pointReadCount.Load(); (count > 0) != (m.foreignRowCount > 0) {
				t.Errorf("point_read_count=%d with foreign_row_count=%d", count, m.foreignRowCount)
			}
		})
	}
}

func TestCheckerDetectsFaultsOfOneMode(t *testing.T) {
	for expected, corrupt := range map[string]func(*modelRun){
		"the run never wrote it": func(m *modelRun) { m.rows[makeRowID(modelTransferCount, rowIdempotency)] = client.Row{Exists: true} },
		`the response was "not submitted"`: func(m *modelRun) {
			_, responses := m.findCommitted()
			responses[0] = response{}
		},
		"more than 5s before it began": func(m *modelRun) {
			_, responses := m.findCommitted()
			m.isIncremental, responses[0].timestamp = true, 100
		},
		// The row was current at its timestamp, and no acknowledgement shows that it is stale.
		"a read under load found balance=": func(m *modelRun) {
			m.isIncremental = true
			m.chunks[len(m.chunks)-1].addRead(balanceRead{balance: initialBalance, timestamp: creationTimestamp})
		},
	} {
		m := newModelRun(0)
		corrupt(m)
		checkViolation(t, m, expected)
	}
}

func checkViolation(t *testing.T, m *modelRun, expected string) {
	t.Helper()
	if violations := strings.Join(m.listViolations(t, m.makeStore()), "\n"); !strings.Contains(violations, expected) {
		t.Errorf("violations:\n%s\nexpected one that contains %q", violations, expected)
	}
}

func TestChunkIsCompleteOnlyAfterItsLastResponse(t *testing.T) {
	var log responseLog
	first := log.beginSnapshot()
	for range 2*chunkTransferCount + 1 {
		_, _, chunk := log.beginTransfer()
		chunk.endRequest()
	}
	if log.takeCompleteChunk() != nil {
		t.Fatal("a chunk was complete while the first one had a pending snapshot")
	}
	first.endRequest()
	if log.takeCompleteChunk() != first || log.takeCompleteChunk() == nil || log.takeCompleteChunk() != nil {
		t.Fatal("expected the two closed chunks in order, and not the open one")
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
		{"transfer with another commit timestamp in all rows", 0, func(m *modelRun) {
			t, _ := m.findCommitted()
			for _, id := range m.ledger.appendRowIDs(nil, t.transferTerms) {
				m.updateRow(id, func(row *client.Row) { row.CommitTimestamp++ })
			}
		}, "differs from its acknowledged commit timestamp"},
		{"balance with another commit timestamp", 0, func(m *modelRun) {
			m.updateRow(makeBalanceID(0), func(row *client.Row) { row.CommitTimestamp++ })
		}, "the final check found commit_timestamp="},
		{"missing account", 0, func(m *modelRun) { delete(m.rows, makeBalanceID(7)) }, "account=7 has exists=false"},
		{"failed transfer that committed", 0, func(m *modelRun) {
			t, _ := m.findTransfer(outcomeFailed, outcomeNotSubmitted)
			m.applyTransfer(t)
		}, `but the response was "failed"`},
		{"row of a rejected transfer", 0, func(m *modelRun) {
			t, _ := m.findTransfer(outcomeInsufficientFunds, outcomeNotSubmitted)
			m.rows[makeRowID(t.number, rowFirstAudit)] = client.Row{Exists: true}
		}, `but the response was "insufficient funds"`},
		{"duplicate that also committed", 0, func(m *modelRun) {
			t, responses := m.findTransfer(outcomeCommitted, outcomeDuplicate)
			responses[1] = m.applyTransfer(t)
		}, "both committed"},
		{"duplicate that found another commit timestamp", 0, func(m *modelRun) {
			_, responses := m.findTransfer(outcomeCommitted, outcomeDuplicate)
			responses[1] = response{responses[0].timestamp + 1, outcomeFoundCommitted}
		}, "both committed"},
		{"overdraft", 0, func(m *modelRun) {
			_, responses := m.findTransfer(outcomeInsufficientFunds, outcomeNotSubmitted)
			responses[0].outcome = outcomeCommitted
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
		{"wrong read", 0, func(m *modelRun) { m.chunks[0].reads[100].balance++ }, "a read under load found balance="},
		{"stale read", 0, func(m *modelRun) {
			m.chunks[len(m.chunks)-1].addRead(balanceRead{balance: initialBalance, timestamp: creationTimestamp, acknowledged: m.clock})
		}, "stale read"},
		{"snapshot with half of a transfer", 0, func(m *modelRun) { m.chunks[2].snapshots[0].summary.addAmount(3, -5) }, "does not conserve money"},
		{"snapshot with money in the wrong account", 1, func(m *modelRun) {
			m.chunks[2].snapshots[0].summary.addAmount(3, -5)
			m.chunks[2].snapshots[0].summary.addAmount(4, 5)
		}, "wrong balances"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			runInBothModes(t, test.feeAccountCount, func(t *testing.T, m *modelRun) {
				test.corrupt(m)
				checkViolation(t, m, test.expected)
			})
		})
	}
}

// BenchmarkReplay measures the check's cost during a load of 50,000 transfers/s, and the
// memory that it holds at the end. Use -benchtime 45000000x for 15 minutes.
func BenchmarkReplay(b *testing.B) {
	config := GetDefaultConfig()
	var log responseLog
	c, now := newChecker(newLedger(&config), &violationLog{}), time.Now()
	for index := 0; b.Loop(); index++ {
		_, responses, chunk := log.beginTransfer()
		responses[0] = response{timestamp: client.Timestamp(index ^ 63 + 1), outcome: outcomeCommitted}
		chunk.endRequest()
		if chunk = log.takeCompleteChunk(); chunk != nil {
			now = now.Add(chunkTransferCount * time.Second / 50_000)
			chunk.closedAt = now
			c.addChunk(chunk, now)
		}
	}
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	b.ReportMetric(float64(statistics.HeapAlloc>>20), "live-MiB")
	runtime.KeepAlive(c)
}
