package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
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
	options.Spans = slices.Clone(options.Spans)
	for index, span := range options.Spans {
		options.Spans[index] = span.clone()
	}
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
			err = f.readStream(ctx, &db.config, connection)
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

func (f *changeFeed) readStream(ctx context.Context, config *Config, connection *connection) error {
	ctx, cancel := context.WithCancelCause(connection.attachClusterID(ctx))
	defer cancel(nil)
	defer context.AfterFunc(connection.ctx, func() { cancel(context.Cause(connection.ctx)) })()
	// The stream has a socket of its own. Behind an HTTP/2 proxy, unread responses would block those of other calls.
	channel, err := createChannel(config, connection.node.address, func(dialCtx context.Context, address string) (net.Conn, error) {
		socket, err := connection.openSocket(dialCtx, address)
		if err == nil {
			// Closing the channel alone would wait to flush to a silent node.
			context.AfterFunc(ctx, func() { socket.Close() })
		}
		return socket, err
	})
	if err != nil {
		return wrapUnavailable(err)
	}
	context.AfterFunc(ctx, func() { channel.Close() })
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
	stream, err := parakvv1.NewChangeFeedClient(channel).ReadChanges(ctx, request, grpc.ForceCodecV2(changeFeedCodec{}))
	if err != nil {
		return convertStreamError(ctx, err)
	}
	var batch changeBatch
	for {
		err := stream.RecvMsg(&batch)
		if errors.Is(err, io.EOF) && f.options.After == f.options.Until {
			return nil
		} else if err != nil {
			return convertStreamError(ctx, err)
		}
		if batch.progress.ResolvedTimestamp == 0 {
			return errMalformedResponse
		}
		silenceTimer.Stop() // The caller may take any time.
		if !f.yieldBatch(&batch) {
			return nil
		}
		silenceTimer.Reset(silenceTimeout)
	}
}

// yieldBatch and yieldEvent report whether the caller continues.
func (f *changeFeed) yieldBatch(batch *changeBatch) bool {
	for _, part := range batch.parts {
		if f.partial != nil {
			part.Changes, f.partial = append(f.partial, part.Changes...), nil
		}
		if part.isPartial {
			f.partial = part.Changes
		} else if !f.yieldEvent(part.ChangeEvent) {
			return false
		}
	}
	return f.yieldEvent(ChangeEvent{Timestamp: Timestamp(batch.progress.ResolvedTimestamp), StallCause: batch.progress.StallCause})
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
