package frontend

import (
	"context"
	"errors"
	"io"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/server/access"
)

// Multiplex uses two goroutines: one submits requests, and the handler's own
// sends the responses that the loops queue.
func (s *keyValueService) Multiplex(stream parakvv1.KeyValue_MultiplexServer) error {
	b, err := s.frontend.GetBackend()
	if err != nil {
		return err
	}
	requests, senderWakeup := &requestStream{readingLoop: node.AnyLoop, account: getConnection(stream.Context()).account}, newWakeup()
	release, err := requests.open(s.frontend, b, access.GetCaller(stream.Context()), senderWakeup.notify)
	if err != nil {
		return err
	}
	defer release()
	defer context.AfterFunc(stream.Context(), func() { requests.fail(status.FromContextError(stream.Context().Err()).Err()) })()
	requests.client = identifyClient(stream.Context())
	getConnection(stream.Context()).watchInput(stream.Context(), requests.reportProgress)
	// Returning cancels the stream, which ends the receiver.
	go receiveFrames(stream, requests)
	for err == nil {
		<-senderWakeup
		requests.takeQueued()
		err = requests.sendTaken(func(frame encodedFrame) error { return stream.SendMsg(frame) })
	}
	requests.fail(err)
	return ignoreEOF(err)
}

// receiveFrames blocks while the stream is at a limit, so gRPC's flow control
// stops the client.
func receiveFrames(stream parakvv1.KeyValue_MultiplexServer, requests *requestStream) {
	defer requests.rollBackOpenTransactions()
	defer requests.discardUpload()
	var frame decodedFrame
	limited := limitedMessage{message: &frame}
	for {
		if err := stream.RecvMsg(&limited); errors.Is(err, io.EOF) {
			requests.closeAfterResponses(io.EOF)
			return
		} else if err != nil {
			requests.fail(err)
			return
		} else if limited.rejection != nil {
			// The code is not a definite one, because earlier commits may lack a response.
			requests.fail(status.Error(codes.ResourceExhausted, limited.rejection.Message))
			return
		}
		if err := submitFrameAndChunk(requests, &frame); err != nil {
			requests.fail(status.Error(codes.Internal, err.Error()))
			return
		}
	}
}

// submitFrameAndChunk also submits the frame that the chunk of frame completes.
func submitFrameAndChunk(requests *requestStream, frame *decodedFrame) (err error) {
	var completed *largeFrame
	if frame.chunk != nil {
		completed, err = requests.receiveChunk(frame.chunk)
	}
	requests.submitFrame(frame, true)
	if completed == nil {
		return err
	}
	assembled, err := completed.decodeRequests()
	if err == nil {
		requests.submitFrame(assembled, true)
	}
	return err
}

// wakeup is a signal that coalesces while nobody waits for it.
type wakeup chan struct{}

func newWakeup() wakeup { return make(wakeup, 1) }

func (w wakeup) notify() {
	select {
	case w <- struct{}{}:
	default:
	}
}
