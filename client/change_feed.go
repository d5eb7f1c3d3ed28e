package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// changeFeedSilenceTimeout is three times the interval at which a node promises a response.
const changeFeedSilenceTimeout = 3 * time.Second

// ChangeOptions select the transactions of DB.ReadChanges.
type ChangeOptions struct {
	// Spans are the keys to report. None means all keys.
	Spans []Span
	// After is required. The feed has the commits above it. Pass the Timestamp of the
	// last processed ChangeEvent, or to start from a Snapshot, its timestamp.
	After Timestamp
	// Until, if not zero, ends the feed after the commits up to and including it.
	Until Timestamp
}

// Change is the state in which a transaction left a key. After an Add, Value is the sum.
type Change struct {
	Key, Value []byte
	IsDeleted  bool
}

// ChangeEvent is one whole transaction or, without Changes, a report of progress. The caller may keep it.
type ChangeEvent struct {
	// Timestamp is the commit timestamp, or that through which the feed is complete.
	// In both cases it is the ChangeOptions.After that resumes after this event.
	Timestamp Timestamp
	// Changes has each key within the spans that the transaction wrote, in key order.
	Changes []Change
	// DeletionCause is not zero if the cluster itself has committed the transaction, which then has only deletions.
	DeletionCause DeletionCause
	// StallCause is set in the events of a feed that cannot advance. It is text for an operator.
	StallCause string
}

// ReadChanges yields committed transactions in commit order, each exactly once, and an event without
// changes after each batch of them and while there are none. It needs the cluster setting change-retention.
//
// It resumes on another node after any failure of a node, and waits out outages until ctx ends. An error ends
// the iteration. ErrHistoryExpired means that the cluster lacks changes above the position, so it never skips any.
func (db *DB) ReadChanges(ctx context.Context, options ChangeOptions) iter.Seq2[ChangeEvent, error] {
	return func(yield func(ChangeEvent, error) bool) {
		feed := &changeFeed{options: options, yield: yield}
		if err := feed.readWithFailover(ctx, db); err != nil {
			yield(ChangeEvent{}, err)
		}
	}
}

// changeFeed is one iteration of ReadChanges. options.After follows the yielded events.
type changeFeed struct {
	options ChangeOptions
	yield   func(ChangeEvent, error) bool
	// partial has the changes of a transaction whose rest is in the stream's next response.
	partial []Change
	// failureCount counts the attempts since the position last advanced.
	failureCount int
}

// readWithFailover returns nil at ChangeOptions.Until, and if the caller has ended the iteration.
func (f *changeFeed) readWithFailover(ctx context.Context, db *DB) error {
	if failure := parakvv1.CheckLimit("span_count", len(f.options.Spans), parakvv1.MaxChangeSpanCount); failure != nil {
		return convertError(failure)
	}
	var avoided *node
	for {
		pickCtx, cancel := context.WithTimeout(ctx, changeFeedSilenceTimeout)
		connection, err := db.pool.pickConnection(pickCtx, avoided)
		cancel()
		if err == nil {
			avoided = connection.node
			err = f.readStream(ctx, connection)
		}
		switch {
		case !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrOverloaded):
			return err
		case sleepFor(ctx, reconnectBackoff.computeDelay(f.failureCount)) != nil || ctx.Err() != nil:
			return wrapUnavailable(fmt.Errorf("the change feed ended at position=%d: %w", f.options.After, ctx.Err()))
		case f.failureCount > 0 && !f.yieldEvent(ChangeEvent{Timestamp: f.options.After, StallCause: err.Error()}):
			return nil
		}
		f.failureCount++
	}
}

func (f *changeFeed) readStream(ctx context.Context, connection *connection) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// The timeout grows, so that a large response eventually arrives over a slow link.
	const maxTimeoutFactor = 10
	silenceTimeout := changeFeedSilenceTimeout * time.Duration(min(f.failureCount+1, maxTimeoutFactor))
	silenceTimer := time.AfterFunc(silenceTimeout, func() {
		cancel(fmt.Errorf("address=%s sent no response within %v", connection.node.address, silenceTimeout))
	})
	defer silenceTimer.Stop()

	request := &parakvv1.ReadChangesRequest{AfterTimestamp: uint64(f.options.After), UntilTimestamp: uint64(f.options.Until)}
	for _, span := range f.options.Spans {
		request.Spans = append(request.Spans, span.toMessage())
	}
	f.partial = nil
	stream, err := parakvv1.NewChangeFeedClient(connection.channel).ReadChanges(ctx, request, grpc.ForceCodecV2(changeFeedCodec{}))
	if err != nil {
		return convertStreamError(ctx, err)
	}
	for {
		response, err := stream.Recv()
		if errors.Is(err, io.EOF) && f.options.After == f.options.Until {
			return nil
		} else if err != nil {
			return convertStreamError(ctx, err)
		}
		silenceTimer.Stop() // The caller may take any time.
		if !f.yieldResponse(response) {
			return nil
		}
		silenceTimer.Reset(silenceTimeout)
	}
}

// yieldResponse and yieldEvent report whether the caller continues.
func (f *changeFeed) yieldResponse(response *parakvv1.ReadChangesResponse) bool {
	for _, transaction := range response.Transactions {
		changes := slices.Grow(f.partial, len(transaction.Changes))
		for _, change := range transaction.Changes {
			changes = append(changes, Change{Key: change.Key, Value: change.Value, IsDeleted: change.IsDeleted})
		}
		if transaction.IsPartial {
			f.partial = changes
			continue
		}
		f.partial = nil
		if !f.yieldEvent(ChangeEvent{Timestamp: Timestamp(transaction.CommitTimestamp), Changes: changes, DeletionCause: DeletionCause(transaction.DeletionCause)}) {
			return false
		}
	}
	return f.yieldEvent(ChangeEvent{Timestamp: Timestamp(response.ResolvedTimestamp), StallCause: response.StallCause})
}

func (f *changeFeed) yieldEvent(event ChangeEvent) bool {
	if event.Timestamp > f.options.After {
		f.options.After, f.failureCount = event.Timestamp, 0
	}
	return f.yield(event, nil)
}

// convertStreamError takes any failure that no node has explained for a lost connection.
func convertStreamError(ctx context.Context, err error) error {
	callStatus := status.Convert(err)
	for _, detail := range callStatus.Details() {
		if failure, isFailure := detail.(*parakvv1.Error); isFailure {
			return convertError(failure)
		}
	}
	if code := callStatus.Code(); code == codes.Unimplemented || code == codes.ResourceExhausted {
		return fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	return wrapUnavailable(cmp.Or(context.Cause(ctx), err))
}

// changeFeedCodec uses vtprotobuf for the messages of ReadChanges.
type changeFeedCodec struct{}

func (changeFeedCodec) Name() string { return "proto" }

func (changeFeedCodec) Marshal(message any) (mem.BufferSlice, error) {
	encoded, err := message.(*parakvv1.ReadChangesRequest).MarshalVT()
	return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
}

func (changeFeedCodec) Unmarshal(data mem.BufferSlice, message any) error {
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	return message.(*parakvv1.ReadChangesResponse).UnmarshalVT(buffer.ReadOnlyData())
}
