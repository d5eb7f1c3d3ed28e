package frontend

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/changefeed"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

// changeFeedService drives one changefeed.Merger per stream, on the goroutine of the call.
type changeFeedService struct {
	parakvv1.UnimplementedChangeFeedServer
	frontend    *Frontend
	streamCount atomic.Int64
}

func (s *changeFeedService) ReadChanges(request *parakvv1.ReadChangesRequest, stream parakvv1.ChangeFeed_ReadChangesServer) error {
	b, err := s.frontend.GetBackend()
	if err != nil {
		return err
	}
	options, failure := changefeed.ParseRequest(request)
	if failure != nil {
		return ConvertError(failure)
	}
	streamCount := s.streamCount.Add(1)
	defer s.streamCount.Add(-1)
	if streamCount > parakvv1.MaxChangeFeedCount {
		return ConvertError(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED, "the node already serves max_change_feed_count=%d feeds", parakvv1.MaxChangeFeedCount))
	}
	options.CountFeeds = func() int { return int(s.streamCount.Load()) }
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	defer context.AfterFunc(s.frontend.Draining, func() { cancel(errNodeStopped) })()

	s.frontend.Metrics.Count(metrics.ChangeFeedOpened)
	err = b.checkChangeFeedStart(ctx, options.After)
	if err == nil {
		err = b.runChangeFeed(ctx, options, func(response *parakvv1.ReadChangesResponse) error {
			s.countResponse(response)
			return stream.Send(response)
		})
	}
	if status.Code(err) == codes.OutOfRange {
		s.frontend.Metrics.Count(metrics.ChangeFeedExpired)
	}
	return err
}

func (s *changeFeedService) countResponse(response *parakvv1.ReadChangesResponse) {
	changeCount := 0
	for _, transaction := range response.Transactions {
		changeCount += len(transaction.Changes)
	}
	s.frontend.Metrics.Add(metrics.ChangeDelivered, uint64(changeCount))
	if response.StallCause != "" {
		s.frontend.Metrics.Count(metrics.ChangeFeedStalled)
	}
}

// checkChangeFeedStart refreshes the directory before it reports a gap, because the node may have missed a new retention.
func (b *Backend) checkChangeFeedStart(ctx context.Context, after hlc.Timestamp) error {
	failure := b.node.CheckChangeFeedStart(after)
	if failure.GetReason() == parakvv1.ErrorReason_ERROR_REASON_HISTORY_EXPIRED {
		if err := b.refreshChangeRetention(ctx); err != nil {
			return err
		}
		failure = b.node.CheckChangeFeedStart(after)
	}
	if failure != nil {
		return ConvertError(failure)
	}
	return nil
}

func (b *Backend) refreshChangeRetention(ctx context.Context) error {
	refreshErr, err := WaitForCallback(ctx, b, b.node.RefreshDirectory)
	if refreshErr != nil {
		return ConvertError(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "read change_retention: %v", refreshErr))
	}
	return err
}

// WaitForChangeRecording returns once every group records its changes, or at once if the feed is off.
// A feed can then start at any later timestamp, which in a closed cluster includes that of its opening.
func (b *Backend) WaitForChangeRecording(ctx context.Context) error {
	for b.node.GetDirectory().Settings.ChangeRetention != 0 {
		now := b.node.ReadClusterTime()
		options := changefeed.Options{Spans: kv.MakeSpanSet([]kv.Span{{}}), After: now, Until: now + 1, PieceBytes: eventloop.DefaultPieceBytes, AllowsClosedCluster: true}
		err := b.runChangeFeed(ctx, options, func(*parakvv1.ReadChangesResponse) error { return nil })
		if status.Code(err) != codes.OutOfRange {
			return err
		}
	}
	return nil
}

type changeReadResult struct {
	read     *changefeed.Read
	response wire.Message
}

// changeReadQueue passes results from the event loops to a feed, without ever blocking a loop.
type changeReadQueue struct {
	mutex   sync.Mutex
	results []changeReadResult
	wakeup  chan struct{}
}

func (q *changeReadQueue) addResult(result changeReadResult) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.results = append(q.results, result)
	select {
	case q.wakeup <- struct{}{}:
	default:
	}
}

func (q *changeReadQueue) takeResults() (results []changeReadResult) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	results, q.results = q.results, nil
	return results
}

// runChangeFeed returns nil once it has sent everything through options.Until.
func (b *Backend) runChangeFeed(ctx context.Context, options changefeed.Options, send func(*parakvv1.ReadChangesResponse) error) error {
	origin, merger := time.Now(), changefeed.NewMerger(options, 0)
	queue := &changeReadQueue{wakeup: make(chan struct{}, 1)}
	for !merger.IsFinished() {
		// The directory is read second, so it has every abandonment that the groups knew when they responded.
		results := queue.takeResults()
		// The node may learn only now of a command that preceded the one which turned the feed on.
		routes := b.node.GetDirectory()
		if routes.Settings.ChangeRetention == 0 {
			if err := b.refreshChangeRetention(ctx); err != nil {
				return err
			}
			routes = b.node.GetDirectory()
		}
		now := time.Since(origin)
		for _, result := range results {
			merger.HandleResult(result.read, result.response, now)
		}
		for _, read := range merger.StartReads(routes, now) {
			b.node.SendChangeRead(read, func(response wire.Message) { queue.addResult(changeReadResult{read, response}) })
		}
		responses := merger.TakeResponses(now)
		for _, response := range responses {
			if err := send(response); err != nil {
				return err
			}
		}
		if len(responses) > 0 || merger.IsFinished() {
			continue
		}
		select {
		case <-queue.wakeup:
		case <-time.After(merger.GetNextPollTime(now) - now):
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-b.ctx.Done():
			return errNodeStopped
		}
	}
	if failure := merger.GetFailure(); failure != nil {
		return ConvertError(failure)
	}
	return nil
}
