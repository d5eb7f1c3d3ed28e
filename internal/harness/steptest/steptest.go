// Package steptest numbers the steps that tests send on a Transact stream.
package steptest

import parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"

type numberedStream struct {
	parakvv1.KeyValue_TransactClient
	stepCount uint32
}

// NumberSteps returns a stream whose Send sets step_number.
func NumberSteps(stream parakvv1.KeyValue_TransactClient) parakvv1.KeyValue_TransactClient {
	return &numberedStream{KeyValue_TransactClient: stream}
}

func (s *numberedStream) Send(step *parakvv1.TransactionStep) error {
	s.stepCount++
	step.StepNumber = s.stepCount
	return s.KeyValue_TransactClient.Send(step)
}
