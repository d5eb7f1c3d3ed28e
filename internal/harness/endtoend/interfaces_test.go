package endtoend

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"os/exec"
	"strconv"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/harness/steptest"
)

// write is a Put of value, or an Add of 1 that may create the key if value is nil.
type write struct{ key, value []byte }

type scanQuery struct {
	span      client.Span
	isReverse bool
	limit     int
	// isInTransaction scans earlierSpans, then span, and commits with finalWrites.
	isInTransaction bool
	earlierSpans    []client.Span
	finalWrites     []write
}

// forEachSpan calls scan with each span in order, up to the first error.
func (q scanQuery) forEachSpan(scan func(client.Span) error) error {
	for _, span := range q.earlierSpans {
		if err := scan(span); err != nil {
			return err
		}
	}
	return scan(q.span)
}

type rowVisitor func(key, value []byte)

// userInterface is one way to reach a cluster. A method returns
// errors.ErrUnsupported if the interface lacks the feature.
type userInterface interface {
	getRows(ctx context.Context, keys [][]byte, visit rowVisitor) error
	scanRows(ctx context.Context, query scanQuery, visit rowVisitor) error
	openSnapshot(ctx context.Context, spans []client.Span) error
	commitBatch(ctx context.Context, writes []write) error
	// commitInteractive passes each write in its own call or step.
	commitInteractive(ctx context.Context, writes []write) error
	isCommitted(ctx context.Context, id client.TransactionID) (bool, error)
}

func convertSlice[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, len(items))
	for index, item := range items {
		converted[index] = convert(item)
	}
	return converted
}

type clientInterface struct{ db *client.DB }

func (w write) toOperation() client.Operation {
	if w.value == nil {
		return client.Add(w.key, 1).CreateIfAbsent()
	}
	return client.Put(w.key, w.value)
}

func (c clientInterface) getRows(ctx context.Context, keys [][]byte, visit rowVisitor) error {
	rows, err := c.db.GetMany(ctx, keys...)
	for _, row := range rows {
		visit(row.Key, row.Value)
	}
	return err
}

func visitRows(rows iter.Seq2[client.Row, error], visit rowVisitor) error {
	for row, err := range rows {
		if err != nil {
			return err
		}
		visit(row.Key, row.Value)
	}
	return nil
}

func (c clientInterface) scanRows(ctx context.Context, query scanQuery, visit rowVisitor) error {
	options := client.ScanOptions{Reverse: query.isReverse, Limit: query.limit}
	if !query.isInTransaction {
		return visitRows(c.db.Scan(ctx, query.span, options), visit)
	}
	return c.commitAfter(ctx, query.finalWrites, func(txn *client.Transaction) error {
		return query.forEachSpan(func(span client.Span) error { return visitRows(txn.Scan(ctx, span, options), visit) })
	})
}

func (c clientInterface) commitAfter(ctx context.Context, writes []write, read func(*client.Transaction) error) error {
	txn, err := c.db.BeginTransaction(ctx)
	if err != nil {
		return err
	}
	defer txn.Rollback()
	err = read(txn)
	for index := 0; index < len(writes) && err == nil; index++ {
		err = txn.Apply(ctx, writes[index].toOperation())
	}
	if err == nil {
		_, err = txn.Commit(ctx)
	}
	return err
}

func (c clientInterface) openSnapshot(ctx context.Context, spans []client.Span) error {
	_, err := c.db.OpenSnapshot(ctx, spans)
	return err
}

func (c clientInterface) commitBatch(ctx context.Context, writes []write) error {
	_, err := c.db.CommitBatch(ctx, convertSlice(writes, write.toOperation)...)
	return err
}

func (c clientInterface) commitInteractive(ctx context.Context, writes []write) error {
	return c.commitAfter(ctx, writes, func(*client.Transaction) error { return nil })
}

func (c clientInterface) isCommitted(ctx context.Context, id client.TransactionID) (bool, error) {
	result, err := c.db.GetOutcome(ctx, id)
	return result.Outcome == client.OutcomeCommitted, err
}

// grpcInterface uses the generated stubs alone: unary calls and Transact.
type grpcInterface struct{ stub parakvv1.KeyValueClient }

func (w write) toMessage() *parakvv1.Operation {
	if w.value == nil {
		return &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_ADD, Key: w.key, Delta: 1, CreateIfAbsent: true}
	}
	return &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_PUT, Key: w.key, Value: w.value}
}

func convertSpan(span client.Span) *parakvv1.Span {
	return &parakvv1.Span{Start: span.Start, End: span.End}
}

func (g grpcInterface) getRows(ctx context.Context, keys [][]byte, visit rowVisitor) error {
	response, err := g.stub.Get(ctx, &parakvv1.GetRequest{Keys: keys}, grpc.MaxCallRecvMsgSize(parakvv1.MaxMessageBytes))
	for _, row := range response.GetRows() {
		visit(row.Key, row.Value)
	}
	return err
}

func visitPages(query scanQuery, visit rowVisitor, fetchPage func(*parakvv1.ScanRequest) (*parakvv1.ScanResponse, error)) error {
	return query.forEachSpan(func(span client.Span) error {
		request := &parakvv1.ScanRequest{Span: convertSpan(span), Reverse: query.isReverse, Limit: uint32(query.limit), IsLimitFinal: query.limit > 0}
		for {
			page, err := fetchPage(request)
			for _, row := range page.GetRows() {
				visit(row.Key, row.Value)
			}
			if request.PageToken = page.GetNextPageToken(); len(request.PageToken) == 0 || query.limit > 0 {
				return err
			}
		}
	})
}

func (g grpcInterface) scanRows(ctx context.Context, query scanQuery, visit rowVisitor) error {
	if !query.isInTransaction {
		return visitPages(query, visit, func(request *parakvv1.ScanRequest) (*parakvv1.ScanResponse, error) {
			return g.stub.Scan(ctx, request)
		})
	}
	return g.commitAfter(ctx, query.finalWrites, func(stream parakvv1.KeyValue_TransactClient) error {
		return visitPages(query, visit, func(request *parakvv1.ScanRequest) (*parakvv1.ScanResponse, error) {
			// After a failed Send, Recv returns the status of the stream.
			_ = stream.Send(&parakvv1.TransactionStep{Action: &parakvv1.TransactionStep_Scan{Scan: request}})
			response, err := stream.Recv()
			return response.GetScan(), err
		})
	})
}

func (g grpcInterface) commitAfter(ctx context.Context, writes []write, read func(parakvv1.KeyValue_TransactClient) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := g.stub.Transact(ctx)
	if err == nil {
		stream = steptest.NumberSteps(stream)
		err = read(stream)
	}
	if err != nil {
		return err
	}
	go func() {
		for _, w := range writes {
			_ = stream.Send(&parakvv1.TransactionStep{Operations: []*parakvv1.Operation{w.toMessage()}})
		}
		_ = stream.Send(&parakvv1.TransactionStep{Action: &parakvv1.TransactionStep_Commit{Commit: &parakvv1.CommitTransaction{}}})
	}()
	for {
		if response, err := stream.Recv(); err != nil || response.GetCommit() != nil {
			return err
		}
	}
}

func (g grpcInterface) openSnapshot(ctx context.Context, spans []client.Span) error {
	_, err := g.stub.OpenSnapshot(ctx, &parakvv1.OpenSnapshotRequest{Spans: convertSlice(spans, convertSpan)})
	return err
}

func (g grpcInterface) commitBatch(ctx context.Context, writes []write) error {
	operations := convertSlice(writes, write.toMessage)
	created, err := g.stub.CreateTransactionId(ctx, &parakvv1.CreateTransactionIdRequest{RecordKey: operations[0].Key})
	if err != nil {
		return err
	}
	_, err = g.stub.CommitBatch(ctx, &parakvv1.CommitBatchRequest{TransactionId: created.TransactionId, Operations: operations})
	return err
}

func (g grpcInterface) commitInteractive(ctx context.Context, writes []write) error {
	return g.commitAfter(ctx, writes, func(parakvv1.KeyValue_TransactClient) error { return nil })
}

func (g grpcInterface) isCommitted(ctx context.Context, id client.TransactionID) (bool, error) {
	response, err := g.stub.GetOutcome(ctx, &parakvv1.GetOutcomeRequest{TransactionId: id})
	return response.GetOutcome() == parakvv1.Outcome_OUTCOME_COMMITTED, err
}

// commandInterface starts one process per call.
type commandInterface struct{ endpoint string }

// runCommand passes each line of the output to handleLine, which may be nil.
func (c commandInterface) runCommand(ctx context.Context, input io.Reader, handleLine func([]byte) error, arguments ...string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, executable, append(arguments, "--endpoints="+c.endpoint, "--encoding=hex")...)
	var stderr bytes.Buffer
	command.Stdin, command.Stderr = input, &stderr
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return err
	}
	lines := bufio.NewScanner(output)
	lines.Buffer(make([]byte, 64<<10), parakvv1.MaxMessageBytes)
	for lines.Scan() {
		if handleLine != nil && err == nil {
			err = handleLine(lines.Bytes())
		}
	}
	if err := cmp.Or(command.Wait(), lines.Err(), err); err != nil {
		return fmt.Errorf("parakv %s: %w: %s", arguments[0], err, &stderr)
	}
	return nil
}

// newRowParser decodes lines of key, tab and value. A line without a tab is the value of onlyKey.
func newRowParser(onlyKey []byte, visit rowVisitor) func([]byte) error {
	return func(line []byte) (err error) {
		key := onlyKey
		if encodedKey, encodedValue, hasKey := bytes.Cut(line, []byte{'\t'}); hasKey {
			key, err = hex.AppendDecode(nil, encodedKey)
			line = encodedValue
		}
		value, valueErr := hex.AppendDecode(nil, line)
		visit(key, value)
		return cmp.Or(err, valueErr)
	}
}

func (c commandInterface) getRows(ctx context.Context, keys [][]byte, visit rowVisitor) error {
	return c.runCommand(ctx, nil, newRowParser(keys[0], visit), append([]string{"get"}, convertSlice(keys, hex.EncodeToString)...)...)
}

func (c commandInterface) scanRows(ctx context.Context, query scanQuery, visit rowVisitor) error {
	if query.isInTransaction {
		return errors.ErrUnsupported
	}
	return c.runCommand(ctx, nil, newRowParser(nil, visit), "scan", "--start="+hex.EncodeToString(query.span.Start),
		"--end="+hex.EncodeToString(query.span.End), "--reverse="+strconv.FormatBool(query.isReverse), "--limit="+strconv.Itoa(query.limit))
}

func (commandInterface) openSnapshot(context.Context, []client.Span) error {
	return errors.ErrUnsupported
}

func (c commandInterface) commitBatch(ctx context.Context, writes []write) error {
	var input bytes.Buffer
	for _, w := range writes {
		if w.value == nil {
			fmt.Fprintf(&input, `{"type":"add","key":"%x","delta":1,"create_if_absent":true}`+"\n", w.key)
		} else {
			fmt.Fprintf(&input, `{"type":"put","key":"%x","value":"%s"}`+"\n", w.key, hex.EncodeToString(w.value))
		}
	}
	return c.runCommand(ctx, &input, nil, "batch")
}

func (commandInterface) commitInteractive(context.Context, []write) error {
	return errors.ErrUnsupported
}

func (c commandInterface) isCommitted(ctx context.Context, id client.TransactionID) (bool, error) {
	// Any other outcome has a non-zero exit code.
	err := c.runCommand(ctx, nil, nil, "outcome", id.String())
	return err == nil, err
}
