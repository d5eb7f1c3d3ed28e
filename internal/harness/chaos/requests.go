package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

const (
	// duplicateInterval is the number of transfers per duplicate.
	duplicateInterval = 50
	// Lists are in listSetCount spans for each listSetRate requests per second, which bounds the
	// conflicts of their transactions. In each span, activeListCount lists get appends, and a new
	// one replaces the oldest after requestsPerList requests per listSetCount spans.
	listSetCount, listSetRate = 64, 500
	activeListCount           = 4
	requestsPerList           = 2000
	// New spans replace all others after listsPerSet lists. Otherwise each scan would
	// return more rows than the last, and the history would grow quadratically.
	listsPerSet               = 32
	retryDelay, maxRetryShift = 5 * time.Millisecond, 4
	// overloadDelayFactor keeps the retries of rejected transactions from multiplying the load.
	overloadDelayFactor = 8
)

type requestKind struct {
	send  func(*request, context.Context) error
	class requestClass
}

// requestMix has one element for each 5% of the requests.
var requestMix = slices.Concat(
	slices.Repeat([]requestKind{{(*request).sendTransfer, classTransfer}}, 13),
	slices.Repeat([]requestKind{{(*request).appendToLists, classInteractive}}, 2),
	slices.Repeat([]requestKind{{(*request).readBalances, classRead}}, 4),
	[]requestKind{{(*request).readSnapshot, classRead}},
)

// request is one arrival of a load.
type request struct {
	*load
	db       *client.DB
	sequence int
	random   *rand.Rand
}

func (r *request) sendTransfer(ctx context.Context) error {
	transferNumber := r.sequence
	if r.random.IntN(duplicateInterval) == 0 {
		// The previous request is in another zone, and is often still running.
		transferNumber--
	}
	_, err := r.commitBatch(ctx, r.db, r.ledger.generateTransfer(r.random, r.sequence, transferNumber))
	return err
}

func (r *request) readBalances(ctx context.Context) error {
	return r.readKeys(ctx, r.db, []string{r.ledger.sampleAccountKey(r.random), r.ledger.sampleAccountKey(r.random), r.sampleListKey()})
}

func (l *load) countListSets() int {
	return cmp.Or(l.listSpanCount, listSetCount*int(math.Ceil(l.rate/listSetRate)))
}

// getFirstActiveList returns the number of the oldest list that still gets appends.
func (r *request) getFirstActiveList() int {
	return r.sequence * listSetCount / (requestsPerList * r.countListSets())
}

func (r *request) sampleListSetPrefix() string {
	setCount := r.countListSets()
	return r.ledger.formatKey("lists/%d/", r.getFirstActiveList()/listsPerSet*setCount+r.random.IntN(setCount))
}

func (r *request) sampleListKey() string {
	return r.sampleListSetPrefix() + strconv.Itoa(r.getFirstActiveList()+r.random.IntN(activeListCount))
}

// appendToLists repeats an interactive transaction until it ends without a
// transient error. It scans some lists and appends to others, which would
// expose write skew and phantoms.
func (r *request) appendToLists(ctx context.Context) error {
	keys, span := slices.Compact([]string{r.sampleListKey(), r.sampleListKey()}), client.MakePrefixSpan([]byte(r.sampleListSetPrefix()))
	isLocking := r.random.IntN(2) == 0
	for attemptNumber := 0; ; attemptNumber++ {
		element := fmt.Sprintf("%d.%d", r.sequence, attemptNumber)
		_, err := r.runTransaction(ctx, r.db, func(a *attempt, txn *client.Transaction) error {
			get := txn.GetMany
			if isLocking {
				get = txn.GetManyForUpdate
			}
			if err := r.recordGet(ctx, a, history.Read{Invoked: a.Invoked}, get, keys); err != nil {
				return err
			}
			if err := r.recordScan(a, history.Read{Invoked: r.readClock()}, span, txn.Scan(ctx, span, client.ScanOptions{})); err != nil {
				return err
			}
			operations := []history.Operation{{Type: history.OperationPut, Key: r.ledger.formatKey("marker/%s", element), Value: element}}
			for _, row := range a.Reads[0].Rows {
				operations = append(operations, history.Operation{Type: history.OperationAppend, Key: row.Key, Value: history.AppendElement(row.Value, element)})
			}
			return applyOperations(ctx, a, txn, operations...)
		})
		delay := retryDelay << min(attemptNumber, maxRetryShift)
		if errors.Is(err, client.ErrOverloaded) && r.listSpanCount == 0 {
			delay *= overloadDelayFactor
		}
		if !workload.IsTransient(err) || timers.SleepFor(ctx, delay) != nil {
			return err
		}
	}
}

// readSnapshot scans two sets of lists at one timestamp.
func (r *request) readSnapshot(ctx context.Context) (err error) {
	spans := []client.Span{client.MakePrefixSpan([]byte(r.sampleListSetPrefix())), client.MakePrefixSpan([]byte(r.sampleListSetPrefix()))}
	a := r.beginAttempt()
	defer func() { r.endAttempt(a, client.CommitResult{}, err) }()
	snapshot, err := r.db.OpenSnapshot(ctx, spans)
	if err != nil {
		return err
	}
	read := history.Read{Invoked: a.Invoked, Timestamp: history.Timestamp(snapshot.GetTimestamp())}
	for _, span := range spans {
		if err := r.recordScan(a, read, span, snapshot.Scan(ctx, span, client.ScanOptions{})); err != nil {
			return err
		}
	}
	return nil
}

func (r *request) recordScan(a *attempt, read history.Read, span client.Span, scan iter.Seq2[client.Row, error]) error {
	read.Scan = &history.Scan{Start: string(span.Start), End: string(span.End)}
	return r.recordRead(a, read, func() (rows []client.Row, _ error) {
		for row, err := range scan {
			if err != nil {
				return nil, err
			}
			rows = append(rows, row)
		}
		return rows, nil
	})
}
