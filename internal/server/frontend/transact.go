package frontend

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/server/access"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

// Transact submits a step only after the previous one succeeded. Otherwise the
// definite error of one step could end a stream whose later commit succeeds.
func (s *keyValueService) Transact(stream parakvv1.KeyValue_TransactServer) error {
	step, err := s.receiveStep(stream)
	if err != nil {
		return ignoreEOF(err)
	}
	b, err := s.frontend.GetBackend()
	if err != nil {
		return makeAmbiguous(err, step.TransactionId)
	}
	transactionID := step.TransactionId
	// generatedID is nil if the client knew the ID before the call.
	var generatedID []byte
	if len(transactionID) == 0 {
		var failure *parakvv1.Error
		generatedID, failure = b.node.CreateTransactionID(&parakvv1.CreateTransactionIdRequest{
			RecordKey: findFirstKey(step), TimeoutMicroseconds: GetTimeoutMicroseconds(stream.Context()),
		})
		failure = cmp.Or(failure, checkCommitID(step, generatedID))
		if failure != nil {
			return ConvertError(failure)
		}
		transactionID = generatedID
	}
	// The node reports a rejection of the first step, because only it knows whether
	// another delivery of the transaction ID may commit.
	var counter coordinator.StepCounter
	rejection := counter.CountStep(step)
	step.Begin = cmp.Or(step.Begin, &parakvv1.BeginTransaction{})
	step.Begin.SendsHeartbeats = false // Transact has no frames without a step.
	defer b.rollBackTransaction(transactionID)
	input := getUpload(stream.Context())
	defer context.AfterFunc(input.refusal, func() { b.abortTransaction(transactionID, input.limiter.newRefusal()) })()

	caller := access.GetCaller(stream.Context())
	initialGrant := caller.GetGrant()
	reader := s.startStepReader(stream, counter)
	for reportedID, stepCount := transactionID, 1; ; reportedID = nil {
		step.TransactionId = transactionID
		isFinal, submittedNumber := isFinalStep(step), step.StepNumber
		rejection = cmp.Or(rejection, caller.AuthorizeCommit(step, initialGrant))
		response, err := b.executeRequest(stream.Context(), &node.Submission{Request: &parakvv1.Request{Body: &parakvv1.Request_Step{Step: step}}, Rejection: rejection})
		// Like any pipelined write, a merged one is acknowledged even if it failed.
		// The last of the steps reports the failure.
		for range stepCount - 1 {
			if sendErr := stream.Send(&parakvv1.TransactionStepResponse{}); sendErr != nil {
				return sendErr
			}
		}
		if err != nil {
			return err
		}
		err = stream.Send(&parakvv1.TransactionStepResponse{TransactionId: reportedID, Result: response.GetStep().GetResult()})
		if err != nil || isFinal {
			return err
		}
		step, stepCount, err = reader.takeSteps()
		if refused, isRefused := errors.AsType[uploadRefusedError](err); isRefused {
			return ConvertError(refused.failure)
		} else if err != nil {
			return ignoreEOF(err)
		}
		if failure := checkCommitID(step, generatedID); failure != nil {
			return ConvertError(failure)
		}
		if submittedNumber != 0 {
			step.StepNumber = submittedNumber + 1
		}
	}
}

// checkCommitID requires that a commit step repeats generatedID, unless that is nil. The client
// then knew the ID before it committed, so it can resolve a lost response with GetOutcome.
func checkCommitID(step *parakvv1.TransactionStep, generatedID []byte) *parakvv1.Error {
	if step.GetCommit() == nil || generatedID == nil || bytes.Equal(step.TransactionId, generatedID) {
		return nil
	}
	failure := parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT,
		"the commit step must repeat the transaction_id of the first response, unless the first step has one from CreateTransactionId")
	// If a proxy has repeated the stream, the step has the ID of the first delivery, which may have committed.
	return coordinator.MakeAmbiguous(failure, step.TransactionId)
}

func (s *keyValueService) receiveStep(stream parakvv1.KeyValue_TransactServer) (*parakvv1.TransactionStep, error) {
	step := &parakvv1.TransactionStep{}
	if err := s.receiveWithinLimits(stream.Context(), stream.RecvMsg, step); err != nil {
		return nil, err
	}
	return step, nil
}

// findFirstKey returns the first key that step names, or nil.
func findFirstKey(step *parakvv1.TransactionStep) []byte {
	if len(step.Operations) > 0 {
		return step.Operations[0].GetKey()
	}
	if keys := step.GetGet().GetKeys(); len(keys) > 0 {
		return keys[0]
	}
	return parakvv1.ChooseScanRecordKey(step.GetScan())
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
