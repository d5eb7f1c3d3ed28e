// Package steptest numbers the steps that tests send on a Transact stream.
package steptest

import (
	"sync"

	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

type numberedStream struct {
	parakvv1.KeyValue_TransactClient
	// stepCount and hasClientID belong to the sender, and responseCount to the receiver.
	stepCount, responseCount uint32
	hasClientID              bool
	receiveFirstResponse     func() (*parakvv1.TransactionStepResponse, error)
}

// NumberSteps returns a stream whose Send sets step_number. If the first step has no
// transaction_id, a later commit step waits for the first response and repeats its ID.
func NumberSteps(stream parakvv1.KeyValue_TransactClient) parakvv1.KeyValue_TransactClient {
	return &numberedStream{KeyValue_TransactClient: stream, receiveFirstResponse: sync.OnceValues(stream.Recv)}
}

func (s *numberedStream) Send(step *parakvv1.TransactionStep) error {
	s.stepCount++
	step.StepNumber = s.stepCount
	if s.stepCount == 1 {
		s.hasClientID = len(step.TransactionId) > 0
	} else if step.GetCommit() != nil && !s.hasClientID {
		first, err := s.receiveFirstResponse()
		if err != nil {
			return err
		}
		step = proto.CloneOf(step)
		step.TransactionId = first.TransactionId
	}
	return s.KeyValue_TransactClient.Send(step)
}

func (s *numberedStream) Recv() (*parakvv1.TransactionStepResponse, error) {
	s.responseCount++
	if s.responseCount == 1 {
		return s.receiveFirstResponse()
	}
	return s.KeyValue_TransactClient.Recv()
}
