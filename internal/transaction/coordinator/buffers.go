package coordinator

import (
	"fmt"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/invariants"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/commitstate"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

// bufferedKeyCount is the size of a transaction that needs no memory beside its
// buffers. A transfer has at most 13 keys.
const bufferedKeyCount = 16

// A transaction is reused, with its buffers and its requests, once it has ended, its locks
// are released and its calls are cancelled. Nothing can call it after that.

// transactionBuffers hold a transaction and back its slices until its locks are resolved.
type transactionBuffers struct {
	transaction transaction
	// The handlers are bound to transaction once, because a method value allocates.
	handlePrepareResult, handleRecordOutcome router.Handler
	handleAddResult                          router.Handler
	handleWaiting, stageCommit               func()
	releaseResponse                          func()

	batchStep    step
	steps        [1]*step
	lockedGroups [bufferedKeyCount]kv.GroupID
	addStamps    [bufferedKeyCount]addStamp
	written      [bufferedKeyCount]int
	operations   [bufferedKeyCount]*parakvv1.Operation
	calls        [bufferedKeyCount]*router.Call
	keys         [bufferedKeyCount]keyEntry
}

// prepareBuffers back the Prepares of a commit until they are replicated.
type prepareBuffers struct {
	record   command.Record
	inFlight [bufferedKeyCount]command.InFlightWrite
	lockKeys [bufferedKeyCount][]byte
	prepares [bufferedKeyCount]prepareCall
	writes   [bufferedKeyCount]kv.Write
}

func (c *Coordinator) allocateTransaction() *transaction {
	b := c.freeTransactionBuffers.Take()
	t := &b.transaction
	if b.handleWaiting == nil {
		b.handlePrepareResult, b.handleRecordOutcome, b.handleWaiting = t.handlePrepareResult, t.handleRecordOutcome, t.handleWaiting
		b.handleAddResult, b.stageCommit = t.handleAddResult, t.stageCommit
		b.releaseResponse = t.releaseResponse
	}
	*t = transaction{
		Coordinator: c, buffers: b, steps: b.steps[:0], calls: router.MakeCallSet(b.calls[:0]),
		written: b.written[:0], operations: b.operations[:0], keys: b.keys[:0],
	}
	t.lockedGroups, t.addStamps = b.lockedGroups[:0], b.addStamps[:0]
	return t
}

func (t *transaction) copyStep(s *step) *step {
	if !s.isBatch {
		return new(*s)
	}
	t.buffers.batchStep, t.batchCaller = *s, s.caller
	return &t.buffers.batchStep
}

// RecycleTransactions must follow each batch of events. By then no method of a
// finished transaction is running.
func (c *Coordinator) RecycleTransactions() {
	for _, t := range c.finished {
		if !t.getState().HasEnded() {
			panic(fmt.Sprintf("transaction %v is recycled in state=%v", t.meta.ID, t.getState()))
		}
		t.freePrepares()
		if t.batchCaller != nil {
			t.batchCaller.Release()
		}
		c.freeTransactionBuffers.Free(t.buffers)
		if invariants.Enabled {
			*t = transaction{}
		}
	}
	c.finished = c.finished[:0]
}

// allocatePrepares returns slices whose items the caller must overwrite.
func (t *transaction) allocatePrepares(prepareCount, writeCount int) ([]prepareCall, []kv.Write) {
	if t.getState() != commitstate.Committing || max(prepareCount, writeCount) > bufferedKeyCount || t.isLarge() {
		return make([]prepareCall, prepareCount), make([]kv.Write, writeCount)
	}
	t.prepareBuffers = t.freePrepareBuffers.Take()
	return t.prepareBuffers.prepares[:prepareCount], t.prepareBuffers.writes[:writeCount]
}

// allocateRecord returns an empty record.
func (t *transaction) allocateRecord() *command.Record {
	b := t.prepareBuffers
	if b == nil {
		return new(command.Record)
	}
	b.record = command.Record{InFlight: b.inFlight[:0], LockKeys: b.lockKeys[:0]}
	return &b.record
}

// freePrepares requires that no Prepare will be sent again.
func (t *transaction) freePrepares() {
	t.calls.Cancel(t.router)
	if b := t.prepareBuffers; b != nil {
		if t.prepareBuffers = nil; invariants.Enabled {
			*b = prepareBuffers{}
		}
		t.freePrepareBuffers.Free(b)
	}
}

// commitResponses are the reused responses to a commit.
type commitResponses struct {
	commit    parakvv1.CommitResponse
	batchBody parakvv1.Response_CommitBatch
	response  parakvv1.Response
}

func (r *commitResponses) respondCommitted(s *step, commitTimestamp hlc.Timestamp, balances []*parakvv1.ReturnedBalance) {
	r.commit.CommitTimestamp, r.commit.Balances = uint64(commitTimestamp), balances
	if !s.isBatch {
		s.succeed(&parakvv1.TransactionStepResponse{Result: &parakvv1.TransactionStepResponse_Commit{Commit: &r.commit}})
		return
	}
	r.batchBody.CommitBatch, r.response.Body = &r.commit, &r.batchBody
	s.caller.Respond(&r.response)
}
