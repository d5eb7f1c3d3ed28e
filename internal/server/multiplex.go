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

// validatedFrame is a RequestFrame that is decoded only if it is within its limit.
type validatedFrame struct {
	parakvv1.RequestFrame
	// refusal is the status of the stream after a frame past the limit. Its code is
	// not a definite one, because earlier commits may be unanswered.
	refusal error
}

// UnmarshalVT returns only the error of a malformed frame, because gRPC reports
// every error of a codec as INTERNAL.
func (f *validatedFrame) UnmarshalVT(data []byte) error {
	switch failure := parakvv1.ValidateRequestFrame(data); {
	case failure == nil:
		return f.RequestFrame.UnmarshalVT(data)
	case failure.Limit == nil:
		return errors.New(failure.Message)
	default:
		f.refusal = status.Error(codes.ResourceExhausted, failure.Message)
		return nil
	}
}

// receiveFrames blocks while the stream is at a limit, so gRPC's flow control
// stops the client.
func receiveFrames(stream parakvv1.KeyValue_MultiplexServer, m *requestStream) {
	defer m.rollBackOpenTransactions()
	var frame validatedFrame
	for {
		if err := stream.RecvMsg(&frame); errors.Is(err, io.EOF) {
			m.closeAfterResponses(io.EOF)
			return
		} else if err != nil {
			m.fail(err)
			return
		} else if frame.refusal != nil {
			m.fail(frame.refusal)
			return
		}
		m.submitFrame(&frame.RequestFrame, true)
	}
}
