package simulation

import (
	"cmp"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/changefeed"
)

// FeedStream is one ReadChanges call. It drives a changefeed.Merger on a node, as the server does.
type FeedStream struct {
	// Feed receives the transactions and the position.
	Feed *history.Feed
	// Failure is the error with which the node has ended the stream, or nil.
	Failure *parakvv1.Error
	// StallCause is that of the latest response.
	StallCause string

	process  *process
	merger   *changefeed.Merger
	partial  []history.Change
	isClosed bool
}

// OpenFeedStream continues feed from feed.Through, on a running host. pieceBytes is as in changefeed.Options.
func (h *Host) OpenFeedStream(feed *history.Feed, pieceBytes int) *FeedStream {
	request := &parakvv1.ReadChangesRequest{AfterTimestamp: uint64(feed.Through)}
	for _, prefix := range feed.Prefixes {
		span := kv.MakePrefixSpan([]byte(prefix))
		request.Spans = append(request.Spans, &parakvv1.Span{Start: span.Start, End: span.End})
	}
	s := &FeedStream{Feed: feed, process: h.process}
	s.process.schedule(localDelay, func() {
		options, failure := changefeed.ParseRequest(request)
		options.PieceBytes = pieceBytes
		s.Failure = cmp.Or(failure, s.process.node.CheckChangeFeedStart(options.After))
		s.merger = changefeed.NewMerger(options, s.process.ReadMonotonic())
		s.pollUntilEnded()
	})
	return s
}

// Close cancels the call.
func (s *FeedStream) Close() { s.isClosed = true }

// HasEnded reports whether the stream has failed, was closed, or has lost its node.
func (s *FeedStream) HasEnded() bool {
	return s.isClosed || s.Failure != nil || s.process.host.process != s.process
}

func (s *FeedStream) pollUntilEnded() {
	if s.HasEnded() {
		return
	}
	s.advanceMerger()
	now := s.process.ReadMonotonic()
	s.process.schedule(s.merger.GetNextPollTime(now)-now+localDelay, s.pollUntilEnded)
}

func (s *FeedStream) advanceMerger() {
	p := s.process
	for hasResponses := !s.HasEnded(); hasResponses; {
		for _, read := range s.merger.StartReads(p.node.GetDirectory(), p.ReadMonotonic()) {
			p.node.SendChangeRead(read, func(response wire.Message) {
				p.schedule(0, func() {
					s.merger.HandleResult(read, response, p.ReadMonotonic())
					s.advanceMerger()
				})
			})
		}
		responses := s.merger.TakeResponses(p.ReadMonotonic())
		for _, response := range responses {
			s.recordResponse(response)
		}
		hasResponses, s.Failure = len(responses) > 0, s.merger.GetFailure()
	}
}

func (s *FeedStream) recordResponse(response *parakvv1.ReadChangesResponse) {
	for _, transaction := range response.Transactions {
		for _, change := range transaction.Changes {
			s.partial = append(s.partial, history.Change{Key: string(change.Key), Value: string(change.Value), IsDeleted: change.IsDeleted, DeletionCause: transaction.DeletionCause})
		}
		if !transaction.IsPartial {
			s.Feed.Transactions = append(s.Feed.Transactions, history.FeedTransaction{CommitTimestamp: history.Timestamp(transaction.CommitTimestamp), Changes: s.partial})
			s.partial = nil
		}
	}
	s.process.cluster.tracer.writeLine("%v feed %v", s.process.host, response)
	s.Feed.Through, s.StallCause = history.Timestamp(response.ResolvedTimestamp), response.StallCause
}
