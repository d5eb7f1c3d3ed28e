package server

import (
	"context"
	"errors"
	"io"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// Multiplex uses two goroutines: one submits requests, and the handler's own
// sends the responses that the loops queue.
func (s *keyValueService) Multiplex(stream parakvv1.KeyValue_MultiplexServer) error {
	d, err := s.server.getDriver()
	if err != nil {
		return err
	}
	m, senderWakeup := &requestStream{}, newWakeup()
	release, err := m.open(s.server, d, getCallerRole(stream.Context()), senderWakeup.notify)
	if err != nil {
		return err
	}
	defer release()
	defer context.AfterFunc(stream.Context(), func() { m.fail(status.FromContextError(stream.Context().Err()).Err()) })()
	// Returning cancels the stream, which ends the receiver.
	go receiveFrames(stream, m)
	for err == nil {
		<-senderWakeup
		err = m.sendQueued(stream.Send)
	}
	m.fail(err)
	return ignoreEOF(err)
}

// receiveFrames blocks while the stream is at a limit, so gRPC's flow control
// stops the client.
func receiveFrames(stream parakvv1.KeyValue_MultiplexServer, m *requestStream) {
	defer m.rollBackOpenTransactions()
	var frame parakvv1.RequestFrame
	limited := limitedMessage{message: &frame}
	for {
		if err := stream.RecvMsg(&limited); errors.Is(err, io.EOF) {
			m.closeAfterResponses(io.EOF)
			return
		} else if err != nil {
			m.fail(err)
			return
		} else if limited.refusal != nil {
			// The code is not a definite one, because earlier commits may be unanswered.
			m.fail(status.Error(codes.ResourceExhausted, limited.refusal.Message))
			return
		}
		m.submitFrame(&frame, true)
	}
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
