package conformance

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/client"
)

var errCallback = errors.New("callback")

// goDriver runs requests on the Go client.
type goDriver struct {
	ctx context.Context
	db  *client.DB
}

func startGoDriver(t testing.TB, config driverConfig) driver {
	timeout := time.Duration(config.TimeoutMilliseconds) * time.Millisecond
	// A single endpoint is the gRPC proxy, which the client must not bypass.
	isProxied := len(config.Endpoints) == 1
	db, err := client.Connect(t.Context(), client.Config{
		Endpoints: config.Endpoints, TLSDirectory: config.TLSDirectory, RequestTimeout: timeout, TransactionTimeout: timeout,
		DisableDiscovery: isProxied || config.DisablesDiscovery, DisableDirectStream: isProxied,
	})
	if err != nil && config.MayFailToConnect {
		return func(request) response { return response{Error: encodeError(err)} }
	}
	checkNoError(t, err)
	t.Cleanup(func() { db.Close() })
	return func(sent request) response {
		result, err := goDriver{t.Context(), db}.runRequest(sent)
		if err != nil {
			return response{Error: encodeError(err)}
		}
		return result
	}
}

func (d goDriver) runRequest(sent request) (result response, err error) {
	var reader rowReader = d.db
	if sent.Timestamp != 0 {
		reader, err = d.db.OpenSnapshotAt(client.Timestamp(sent.Timestamp))
		if err != nil {
			return result, err
		}
	}
	switch sent.Call {
	case "batch":
		commit, err := d.db.CommitBatch(d.ctx, decodeOperations(sent.Operations)...)
		return encodeCommit(commit, nil), err
	case "transaction":
		var rows []row
		commit, err := d.db.RunTransaction(d.ctx, func(transaction *client.Transaction) (err error) {
			rows, err = d.runSteps(transaction, sent.Steps)
			return err
		})
		return encodeCommit(commit, rows), err
	case "get":
		rows, err := reader.GetMany(d.ctx, decodeKeys(sent.Keys)...)
		return response{Rows: encodeRows(rows...)}, err
	case "scan":
		result.Rows, err = d.scanRows(reader, sent)
	case "snapshot":
		snapshot, err := d.db.OpenSnapshot(d.ctx, nil)
		if err != nil {
			return result, err
		}
		result.Timestamp = uint64(snapshot.GetTimestamp())
	case "outcome":
		outcome, err := d.db.GetOutcome(d.ctx, client.TransactionID(sent.TransactionID))
		return response{Timestamp: uint64(outcome.CommitTimestamp)}, err
	case "changes":
		result.Transactions, err = d.collectChanges(sent)
	case "close":
		err = d.db.Close()
	case "burst":
		result.Errors = d.runBurst(decodeKeys(sent.Keys))
	case "load":
		result.LatencyMilliseconds, err = d.runLoad(sent)
	default:
		err = fmt.Errorf("unknown call=%s", sent.Call)
	}
	return result, err
}

type rowReader interface {
	GetMany(context.Context, ...[]byte) ([]client.Row, error)
	Scan(context.Context, client.Span, client.ScanOptions) iter.Seq2[client.Row, error]
}

func (d goDriver) scanRows(reader rowReader, sent request) (rows []row, _ error) {
	span := decodeSpan(sent)
	scan := reader.Scan(d.ctx, span, client.ScanOptions{Reverse: sent.Reverse, Limit: sent.Limit})
	if sent.OverwritesArguments {
		copy(span.Start, span.End)
	}
	for scanned, err := range scan {
		if err != nil {
			return nil, err
		}
		rows = append(rows, encodeRows(scanned)...)
	}
	return rows, nil
}

func (d goDriver) runSteps(transaction *client.Transaction, steps []request) (rows []row, _ error) {
	for _, step := range steps {
		stepRows, err := d.runStep(transaction, step)
		if err != nil {
			return nil, err
		}
		rows = append(rows, stepRows...)
	}
	return rows, nil
}

func (d goDriver) runStep(transaction *client.Transaction, step request) ([]row, error) {
	switch step.Call {
	case "batch":
		return nil, d.applyOperations(transaction, step)
	case "invalid_ignoring_error":
		_ = transaction.Apply(d.ctx, client.Operation{})
		return nil, nil
	case "get":
		rows, err := transaction.GetManyForUpdate(d.ctx, decodeKeys(step.Keys)...)
		return encodeRows(rows...), err
	case "get_ignoring_error":
		_, _ = transaction.GetMany(d.ctx, decodeKeys(step.Keys)...)
		return nil, nil
	case "scan":
		return d.scanRows(transaction, step)
	case "increment":
		counter, err := transaction.Get(d.ctx, []byte(step.Keys[0]))
		if err != nil {
			return nil, err
		}
		return nil, transaction.Put(d.ctx, counter.Key, strconv.AppendInt(nil, parseInteger("0"+string(counter.Value)).Int64()+1, 10))
	}
	return nil, errCallback
}

func (d goDriver) applyOperations(transaction *client.Transaction, step request) error {
	if !step.OverwritesArguments {
		return transaction.Apply(d.ctx, decodeOperations(step.Operations)...)
	}
	value := []byte(step.Operations[0].Value)
	defer clear(value)
	return transaction.Put(d.ctx, []byte(step.Operations[0].Key), value)
}

func (d goDriver) collectChanges(sent request) (transactions [][]row, _ error) {
	options := client.ChangeOptions{Spans: []client.Span{decodeSpan(sent)}, After: client.Timestamp(sent.Timestamp), Until: client.Timestamp(sent.Until)}
	feed := d.db.ReadChanges(d.ctx, options)
	if sent.OverwritesArguments {
		options.Spans[0].Start[0]--
		options.Spans[0].End[0]--
	}
	for event, err := range feed {
		if err != nil {
			return nil, err
		}
		var rows []row
		for _, change := range event.Changes {
			rows = append(rows, row{binary(change.Key), binary(change.Value), !change.IsDeleted, uint64(event.Timestamp)})
		}
		if len(rows) > 0 {
			transactions = append(transactions, rows)
		}
		if slices.ContainsFunc(rows, func(changed row) bool { return slices.Contains(sent.Keys, changed.Key) }) {
			break
		}
	}
	return transactions, nil
}

func (d goDriver) runBurst(keys [][]byte) []callError {
	failures := make([]callError, len(keys))
	var workers sync.WaitGroup
	for index, key := range keys {
		workers.Go(func() {
			if _, err := d.db.Put(d.ctx, key, nil); err != nil {
				failures[index] = encodeError(err)
			}
		})
	}
	workers.Wait()
	return failures
}

func (d goDriver) runLoad(sent request) ([]float64, error) {
	accounts := decodeKeys(sent.Keys)
	selectAccount := func() []byte { return accounts[int(math.Pow(rand.Float64(), 3)*float64(len(accounts)))] }
	endTime := time.Now().Add(time.Duration(sent.DurationMilliseconds) * time.Millisecond)
	latencies := make([][]float64, sent.WorkerCount)
	workerErrors := make([]error, sent.WorkerCount)
	var workers sync.WaitGroup
	for index := range sent.WorkerCount {
		workers.Go(func() {
			for startTime := time.Now(); startTime.Before(endTime) && workerErrors[index] == nil; startTime = time.Now() {
				id := strconv.FormatUint(rand.Uint64(), 36)
				_, workerErrors[index] = d.db.CommitBatch(d.ctx, client.PutIfAbsent([]byte("request/"+id), []byte("1")),
					client.Add(selectAccount(), -1), client.Add(selectAccount(), 1), client.Put([]byte("entry/"+id), []byte("1")))
				latencies[index] = append(latencies[index], time.Since(startTime).Seconds()*1000)
			}
		})
	}
	workers.Wait()
	return slices.Concat(latencies...), errors.Join(workerErrors...)
}

func parseInteger(text string) *big.Int {
	integer, _ := new(big.Int).SetString(text, 10)
	return integer
}

func decodeSpan(sent request) client.Span {
	return client.Span{Start: []byte(sent.Start), End: []byte(sent.End)}
}

func decodeKeys(keys []binary) (decoded [][]byte) {
	for _, key := range keys {
		decoded = append(decoded, []byte(key))
	}
	return decoded
}

func decodeOperations(operations []operation) (decoded []client.Operation) {
	for _, o := range operations {
		decoded = append(decoded, decodeOperation(o))
	}
	return decoded
}

func decodeOperation(o operation) client.Operation {
	key, value := []byte(o.Key), []byte(o.Value)
	switch o.Type {
	case "put":
		return client.Put(key, value)
	case "put_if_absent":
		return client.PutIfAbsent(key, value)
	case "delete":
		return client.Delete(key)
	case "check_value":
		return client.CheckValue(key, value)
	case "check_exists":
		return client.CheckExists(key)
	case "check_absent":
		return client.CheckAbsent(key)
	}
	var add client.Operation
	if o.IsWide {
		add = client.AddWide(key, parseInteger(o.Delta))
		if o.Minimum != "" {
			add = add.WithWideMinimum(parseInteger(o.Minimum))
		}
		if o.Maximum != "" {
			add = add.WithWideMaximum(parseInteger(o.Maximum))
		}
	} else {
		add = client.Add(key, parseInteger(o.Delta).Int64())
		if o.Minimum != "" {
			add = add.WithMinimum(parseInteger(o.Minimum).Int64())
		}
		if o.Maximum != "" {
			add = add.WithMaximum(parseInteger(o.Maximum).Int64())
		}
	}
	if o.AllowNegative {
		add = add.AllowNegative()
	}
	if o.CreateIfAbsent {
		add = add.CreateIfAbsent()
	}
	if o.WithResult {
		add = add.WithResult()
	}
	return add
}

func encodeRows(rows ...client.Row) (encoded []row) {
	for _, r := range rows {
		encoded = append(encoded, row{binary(r.Key), binary(r.Value), r.Exists, uint64(r.CommitTimestamp)})
	}
	return encoded
}

func encodeCommit(commit client.CommitResult, rows []row) response {
	result := response{Timestamp: uint64(commit.CommitTimestamp), Rows: rows}
	for _, balance := range commit.Balances {
		text := strconv.FormatInt(balance.Value, 10)
		if !balance.IsKnown {
			text = "unknown"
		} else if balance.WideValue != nil {
			text = balance.WideValue.String()
		}
		result.Balances = append(result.Balances, text)
	}
	return result
}

func encodeError(err error) callError {
	if ambiguous, ok := errors.AsType[*client.AmbiguousCommitError](err); ok {
		return callError{Kind: "ambiguous", TransactionID: binary(ambiguous.ID)}
	}
	if failed, ok := errors.AsType[*client.ConditionFailedError](err); ok {
		return makeConditionError(binary(failed.Key), failed.OperationIndex, failed.Failure, binary(failed.CurrentValue))
	}
	if exceeded, ok := errors.AsType[*client.LimitExceededError](err); ok {
		return callError{Kind: "limit_exceeded", LimitName: exceeded.Name}
	}
	for kind, sentinel := range map[string]error{
		"history_expired": client.ErrHistoryExpired, "unavailable": client.ErrUnavailable,
		"invalid_argument": client.ErrInvalidArgument, "permission_denied": client.ErrPermissionDenied,
	} {
		if errors.Is(err, sentinel) {
			return callError{Kind: kind}
		}
	}
	return callError{Kind: err.Error()}
}

func makeConditionError(key binary, operationIndex int, failure client.ConditionFailure, currentValue binary) callError {
	return callError{Kind: "condition_failed", Key: key, OperationIndex: operationIndex, Failure: int32(failure), CurrentValue: currentValue}
}
