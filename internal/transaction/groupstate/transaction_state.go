package groupstate

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

// transactionState is what the group holds for one unfinished transaction. Commands stay
// encoded, each in its own buffer: decoding one again is cheaper than the cache
// misses of a decoded copy.
type transactionState struct {
	id kv.TransactionID
	// firstLock is the first replicated Lock, or nil once the locks are resolved.
	firstLock []byte
	// minLockTimestamp and lockCount summarize the locks, so that a sweep decodes none.
	minLockTimestamp hlc.Timestamp
	lockCount        int
	// soleCounter and soleDelta may be set if the only lock is one add, whose resolution
	// then needs no decoding and no lookup. A counter outlives its pending adds.
	soleCounter *counter
	soleDelta   int128.Int
	// solePut may be set if the only lock is one put.
	solePut solePut
	// extra is nil for the usual single Lock without a record.
	extra *extraTransactionState
}

type extraTransactionState struct {
	laterLocks [][]byte
	// laterPieceBytes is the size of laterLocks, until it exceeds a piece.
	laterPieceBytes int
	// recordCommand is the Lock or Decide that created the record, if there is one.
	recordCommand []byte
	status        RecordStatus
}

// RecordStatus is the mutable part of a transaction record.
type RecordStatus struct {
	IsCommitted bool
	// Timestamp is the commit timestamp, or the lock timestamp of a STAGING record.
	Timestamp hlc.Timestamp
}

// Transaction is the decoded transaction state of a transaction.
type Transaction struct {
	Meta command.Transaction
	// Locks are the replicated Prepares, in log order.
	Locks []*command.Lock
	// Record is set in the record's group.
	Record *command.Record
}

func (e *transactionState) getOrCreateExtra() *extraTransactionState {
	if e.extra == nil {
		e.extra = &extraTransactionState{}
	}
	return e.extra
}

// appendLock takes the ownership of encoded, which is the encoding of lock.
func (e *transactionState) appendLock(encoded []byte, lock *command.Lock) {
	e.soleCounter, e.solePut = nil, solePut{}
	e.lockCount += len(lock.Prepare.Writes) + len(lock.Prepare.ReadSpans)
	if e.firstLock == nil {
		e.firstLock, e.minLockTimestamp = encoded, lock.LockTimestamp
	} else {
		extra := e.getOrCreateExtra()
		extra.laterLocks, e.minLockTimestamp = append(extra.laterLocks, encoded), min(e.minLockTimestamp, lock.LockTimestamp)
	}
}

func (e *transactionState) appendEncodedLock(encoded []byte, decoder *command.Decoder) {
	e.appendLock(encoded, decodeStored(decoder, encoded).(*command.Lock))
}

func (w *Workspace) freeLocks(e *transactionState) {
	w.buffers.FreeBytes(e.firstLock)
	e.firstLock, e.soleCounter, e.solePut, e.lockCount = nil, nil, solePut{}, 0
	if e.extra != nil {
		for _, encoded := range e.extra.laterLocks {
			w.buffers.FreeBytes(encoded)
		}
		e.extra.laterLocks = nil
	}
}

// setRecordCommand copies encoded. If that is nil, it deletes the record.
func (w *Workspace) setRecordCommand(e *transactionState, encoded []byte) {
	if e.extra == nil {
		e.extra = w.freeExtras.Take()
	}
	w.buffers.FreeBytes(e.extra.recordCommand)
	e.extra.recordCommand = w.buffers.CopyBytes(encoded)
}

func (e *transactionState) hasRecord() bool { return e.extra != nil && e.extra.recordCommand != nil }

// getRecordKey requires hasRecord. The key is valid until the decoder's next use.
func (e *transactionState) getRecordKey(decoder *command.Decoder) []byte {
	decoded := decodeStored(decoder, e.extra.recordCommand)
	if lock, isLock := decoded.(*command.Lock); isLock {
		return lock.Prepare.Transaction.RecordKey
	}
	return decoded.(*command.Decide).RecordKey
}

func (e *transactionState) hasSeveralLocks() bool {
	return e.extra != nil && len(e.extra.laterLocks) > 0
}

// iterateLocks yields the locks in log order. Each is valid until the decoder's next use.
func (e *transactionState) iterateLocks(decoder *command.Decoder) iter.Seq[*command.Lock] {
	return func(yield func(*command.Lock) bool) {
		if e.firstLock == nil || !yield(decodeStored(decoder, e.firstLock).(*command.Lock)) || e.extra == nil {
			return
		}
		for _, encoded := range e.extra.laterLocks {
			if !yield(decodeStored(decoder, encoded).(*command.Lock)) {
				return
			}
		}
	}
}

// decodeStored decodes a command that was checked when it was stored.
func decodeStored(decoder *command.Decoder, encoded []byte) command.Command {
	decoded, _, err := decoder.DecodeCommand(encoded)
	if err != nil {
		panic(fmt.Errorf("stored command: %w", err))
	}
	return decoded
}

func (e *transactionState) listEncodedLocks() [][]byte {
	if e.firstLock == nil {
		return nil
	}
	if e.extra == nil {
		return [][]byte{e.firstLock}
	}
	return append([][]byte{e.firstLock}, e.extra.laterLocks...)
}

// decode returns a Transaction that the caller may keep.
func (e *transactionState) decode() *Transaction {
	transaction := &Transaction{}
	if e.hasRecord() {
		switch decoded := decodeStored(&command.Decoder{}, bytes.Clone(e.extra.recordCommand)).(type) {
		case *command.Lock:
			transaction.Meta, transaction.Record = decoded.Prepare.Transaction, decoded.Prepare.Staging
		case *command.Decide:
			transaction.Meta, transaction.Record = command.Transaction{ID: decoded.ID, RecordKey: decoded.RecordKey}, decoded.Record
		}
	}
	for _, encoded := range e.listEncodedLocks() {
		lock := decodeStored(&command.Decoder{}, bytes.Clone(encoded)).(*command.Lock)
		transaction.Meta, transaction.Locks = lock.Prepare.Transaction, append(transaction.Locks, lock)
	}
	return transaction
}

func (e *transactionState) code(c *codec.Codec) {
	e.id.Code(c)
	locks, extra := e.listEncodedLocks(), extraTransactionState{}
	if e.extra != nil {
		extra = *e.extra
	}
	c.BytesSlice(&locks)
	c.Bytes(&extra.recordCommand)
	c.Bool(&extra.status.IsCommitted)
	codec.Fixed(c, &extra.status.Timestamp)
	if !c.IsDecoding() {
		return
	}
	decoder := &command.Decoder{}
	isCommand := func(encoded []byte, kinds ...command.Kind) bool {
		decoded, _, err := decoder.DecodeCommand(encoded)
		return err == nil && slices.Contains(kinds, decoded.GetKind())
	}
	if slices.ContainsFunc(locks, func(encoded []byte) bool { return !isCommand(encoded, command.KindLock) }) ||
		(extra.recordCommand != nil && !isCommand(extra.recordCommand, command.KindLock, command.KindDecide)) {
		c.Fail("transaction %v has a malformed lock or record", e.id)
		return
	}
	extra.recordCommand = bytes.Clone(extra.recordCommand)
	e.extra = new(extra)
	for _, encoded := range locks {
		e.appendEncodedLock(bytes.Clone(encoded), decoder)
	}
}

func (s *State) findTransactionState(id kv.TransactionID) *transactionState {
	return s.transactions.Find(id.Hash(), func(e *transactionState) bool { return e.id == id })
}

func (s *State) getOrCreateTransactionState(id kv.TransactionID) *transactionState {
	if e := s.findTransactionState(id); e != nil {
		return e
	}
	e := s.freeTransactions.Take()
	e.id = id
	s.transactions.Insert(id.Hash(), e)
	return e
}

func (s *State) deleteTransactionState(deleted *transactionState) {
	if s.freeLocks(deleted); deleted.extra != nil {
		s.buffers.FreeBytes(deleted.extra.recordCommand)
		*deleted.extra = extraTransactionState{}
		s.freeExtras.Free(deleted.extra)
	}
	s.transactions.Delete(deleted.id.Hash(), deleted)
	*deleted = transactionState{}
	s.freeTransactions.Free(deleted)
}

func (s *State) listTransactionStates() []*transactionState {
	return slices.SortedFunc(s.transactions.IterateValues(), func(left, right *transactionState) int { return left.id.Compare(right.id) })
}

// HasTransaction reports whether the transaction has a lock or a record here.
func (s *State) HasTransaction(id kv.TransactionID) bool { return s.findTransactionState(id) != nil }

// FindRecordStatus reports whether the transaction has a record here, and its status.
func (s *State) FindRecordStatus(id kv.TransactionID) (RecordStatus, bool) {
	if e := s.findTransactionState(id); e != nil && e.hasRecord() {
		return e.extra.status, true
	}
	return RecordStatus{}, false
}

// FindTransaction returns the transaction's locks and record, or nil.
func (s *State) FindTransaction(id kv.TransactionID) *Transaction {
	if e := s.findTransactionState(id); e != nil {
		return e.decode()
	}
	return nil
}

// ListTransactions returns the unfinished transactions in ID order.
func (s *State) ListTransactions() []*Transaction {
	var transactions []*Transaction
	for _, e := range s.listTransactionStates() {
		transactions = append(transactions, e.decode())
	}
	return transactions
}

// CountLocksAndRecords returns the numbers of locks and records, and the coordinator of each STAGING record.
func (s *State) CountLocksAndRecords() (lockCount, recordCount int, stagingCoordinators []kv.NodeID) {
	for e := range s.transactions.IterateValues() {
		lockCount += e.lockCount
		if e.hasRecord() {
			recordCount++
			if !e.extra.status.IsCommitted {
				stagingCoordinators = append(stagingCoordinators, e.id.Coordinator())
			}
		}
	}
	return lockCount, recordCount, stagingCoordinators
}

// GetCompleteTimestamp returns a timestamp below which no later entry writes a
// version, or an outcome for a lower deadline.
func (s *State) GetCompleteTimestamp() hlc.Timestamp {
	complete := s.threshold
	if frozen := s.ownership.Frozen; frozen != nil {
		complete = min(complete, frozen.completeTimestamp)
	}
	for e := range s.transactions.IterateValues() {
		if e.firstLock != nil {
			complete = min(complete, e.minLockTimestamp)
		}
	}
	for _, k := range s.counters.backlogged.Values() {
		complete = min(complete, k.getCompleteTimestamp())
	}
	return complete
}
