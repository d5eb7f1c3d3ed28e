// Package groupstate is the replicated state machine of one group: the intents,
// transaction records and receipts, and the versions that they resolve to.
//
// Versions and outcomes go to the store as they are applied. Everything else
// lives in memory and reaches the store only in a checkpoint, from which the log
// is replayed. Replay is idempotent, because every stored row is a final fact.
//
// A State belongs to one event loop.
package groupstate

import (
	"fmt"
	"maps"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/codec"
	"github.com/lemonfield-pay/parakv/internal/hlc"
	"github.com/lemonfield-pay/parakv/internal/kv"
	"github.com/lemonfield-pay/parakv/internal/metrics"
	"github.com/lemonfield-pay/parakv/internal/mvcc"
	"github.com/lemonfield-pay/parakv/internal/wire"
)

// Transaction is what the group holds for one unfinished transaction.
type Transaction struct {
	Meta wire.Transaction
	// Locks are the landed Prepares, in log order.
	Locks []*wire.Lock
	// Record is set in the record's group. RecordTimestamp is the commit
	// timestamp if Committed, and otherwise the stamp of the STAGING record.
	Record          *wire.Record
	RecordTimestamp hlc.Timestamp
	Committed       bool
}

// State is the applied state of one replica.
type State struct {
	session *mvcc.Session
	metrics *metrics.Set

	// threshold is at or above every timestamp in the applied entries.
	threshold    hlc.Timestamp
	transactions map[kv.TransactionID]*Transaction
	// receipts holds the transactions that were resolved or fenced here, until
	// the threshold passes their deadline. None of them can lock again.
	receipts kv.TransactionSet
	counters map[string]*counter

	// Only the system group has a directory, and only after its first change.
	directoryVersion uint64
	directory        []byte
}

// New returns the state of a new group.
func New(session *mvcc.Session, metricSet *metrics.Set) *State {
	return &State{
		session: session, metrics: metricSet, directoryVersion: 1,
		transactions: map[kv.TransactionID]*Transaction{}, counters: map[string]*counter{},
	}
}

// Apply applies one entry.
func (s *State) Apply(entry *wire.Entry) {
	for _, command := range entry.Commands {
		switch command := command.(type) {
		case *wire.Lock:
			s.applyLock(command)
		case *wire.Decide:
			s.applyDecide(command)
		case *wire.Resolve:
			s.resolve(command.ID, command.CommitTimestamp)
		case *wire.Fence:
			s.receipts.Add(command.ID)
		case *wire.Cleanup:
			if transaction := s.transactions[command.ID]; transaction != nil && transaction.Committed {
				delete(s.transactions, command.ID)
			}
		case *wire.UpdateDirectory:
			if command.Version == s.directoryVersion+1 {
				s.directoryVersion, s.directory = command.Version, command.Directory
			}
		default:
			panic(fmt.Sprintf("log entry has a message of kind=%d, which is not a command", command.GetKind()))
		}
	}
	s.threshold = max(s.threshold, entry.Threshold)
	s.receipts.Expire(s.threshold)
}

func (s *State) getTransaction(meta *wire.Transaction) *Transaction {
	transaction := s.transactions[meta.ID]
	if transaction == nil {
		transaction = &Transaction{Meta: *meta}
		s.transactions[meta.ID] = transaction
	}
	return transaction
}

func (s *State) applyLock(lock *wire.Lock) {
	prepare := &lock.Prepare
	transaction := s.getTransaction(&prepare.Transaction)
	transaction.Locks = append(transaction.Locks, lock)
	s.addPending(lock)
	if prepare.Staging != nil {
		transaction.Record, transaction.RecordTimestamp = prepare.Staging, lock.Stamp
	}
	if prepare.OneEntry {
		s.session.PutOutcome(prepare.Transaction.RecordKey, prepare.Transaction.ID, lock.Stamp)
		s.resolve(prepare.Transaction.ID, lock.Stamp)
	}
}

// applyDecide is the compare-and-set on the record. An aborted transaction
// keeps no record: a receipt or a passed deadline, without an outcome, means aborted.
func (s *State) applyDecide(decide *wire.Decide) {
	if decide.Record != nil {
		s.getTransaction(&wire.Transaction{ID: decide.ID, RecordKey: decide.RecordKey}).Record = decide.Record
	}
	transaction := s.transactions[decide.ID]
	hasRecord := transaction != nil && transaction.Record != nil
	switch {
	case hasRecord && transaction.Committed:
	case hasRecord && decide.CommitTimestamp != 0:
		transaction.Committed, transaction.RecordTimestamp = true, decide.CommitTimestamp
		s.session.PutOutcome(decide.RecordKey, decide.ID, decide.CommitTimestamp)
		s.resolve(decide.ID, decide.CommitTimestamp)
	default:
		if hasRecord {
			transaction.Record = nil
		}
		s.resolve(decide.ID, 0)
	}
}

// resolve turns the transaction's intents into versions, or discards them if
// commitTimestamp is zero.
func (s *State) resolve(id kv.TransactionID, commitTimestamp hlc.Timestamp) {
	s.receipts.Add(id)
	transaction := s.transactions[id]
	if transaction == nil {
		return
	}
	if commitTimestamp != 0 {
		transaction.visitLatestWrites(func(write *kv.Write) {
			switch write.Effect {
			case kv.EffectAdd:
				s.counters[string(write.Key)].insertDelta(commitTimestamp, write.Delta, s.metrics)
			case kv.EffectPut, kv.EffectDelete:
				s.session.Put(write.Key, kv.Version{Timestamp: commitTimestamp, Exists: write.Effect == kv.EffectPut, Value: write.Value})
			case kv.EffectNone:
			}
		})
	}
	for _, lock := range transaction.Locks {
		s.removePending(lock)
	}
	transaction.Locks = nil
	if transaction.Record == nil {
		delete(s.transactions, id)
	}
}

// visitLatestWrites visits the write with the highest sequence of each key.
func (t *Transaction) visitLatestWrites(visit func(*kv.Write)) {
	var latest map[string]wire.Sequence
	if len(t.Locks) > 1 {
		latest = map[string]wire.Sequence{}
		for _, lock := range t.Locks {
			for _, write := range lock.Prepare.Writes {
				latest[string(write.Key)] = max(latest[string(write.Key)], lock.Prepare.Sequence)
			}
		}
	}
	for _, lock := range t.Locks {
		for index := range lock.Prepare.Writes {
			if write := &lock.Prepare.Writes[index]; latest == nil || latest[string(write.Key)] == lock.Prepare.Sequence {
				visit(write)
			}
		}
	}
}

// GetThreshold returns a timestamp at or above all that the state contains.
func (s *State) GetThreshold() hlc.Timestamp { return s.threshold }

// FindTransaction returns the group's state of a transaction, or nil.
func (s *State) FindTransaction(id kv.TransactionID) *Transaction { return s.transactions[id] }

// HasReceipt reports whether a transaction whose deadline has not passed was
// resolved or fenced here.
func (s *State) HasReceipt(id kv.TransactionID) bool { return s.receipts.Contains(id) }

// ListTransactions returns the unfinished transactions in ID order.
func (s *State) ListTransactions() []*Transaction {
	return slices.SortedFunc(maps.Values(s.transactions), func(left, right *Transaction) int {
		return left.Meta.ID.Compare(right.Meta.ID)
	})
}

// CountEvidence returns the numbers of locks, records and STAGING records.
func (s *State) CountEvidence() (lockCount, recordCount, stagingCount int) {
	for _, transaction := range s.transactions {
		for _, lock := range transaction.Locks {
			lockCount += len(lock.Prepare.Writes) + len(lock.Prepare.ReadSpans)
		}
		if transaction.Record != nil {
			recordCount++
			if !transaction.Committed {
				stagingCount++
			}
		}
	}
	return lockCount, recordCount, stagingCount
}

// GetCompleteTimestamp returns a timestamp below which no later entry writes a
// version, or an outcome for a lower deadline.
func (s *State) GetCompleteTimestamp() hlc.Timestamp {
	complete := s.threshold
	for _, transaction := range s.transactions {
		for _, lock := range transaction.Locks {
			complete = min(complete, lock.Stamp)
		}
	}
	return complete
}

// GetDirectory returns the encoded directory, or nil before its first change.
func (s *State) GetDirectory() (version uint64, encoded []byte) {
	return s.directoryVersion, s.directory
}

// Code implements codec.Value. Decoding needs a State from New.
func (s *State) Code(c *codec.Codec) {
	codec.Fixed(c, &s.threshold)
	s.receipts.Code(c)
	codec.Uint(c, &s.directoryVersion)
	c.Bytes(&s.directory)
	transactions := s.ListTransactions()
	codec.Slice(c, &transactions, func(transaction **Transaction, c *codec.Codec) {
		if c.IsDecoding() {
			*transaction = &Transaction{}
		}
		(*transaction).code(c)
		s.transactions[(*transaction).Meta.ID] = *transaction
	})
	keys := slices.Sorted(maps.Keys(s.counters))
	codec.Slice(c, &keys, func(key *string, c *codec.Codec) {
		c.String(key)
		if c.IsDecoding() {
			s.counters[*key] = &counter{}
		}
		s.counters[*key].code(c)
	})
}

func (t *Transaction) code(c *codec.Codec) {
	t.Meta.Code(c)
	codec.Slice(c, &t.Locks, func(lock **wire.Lock, c *codec.Codec) {
		if c.IsDecoding() {
			*lock = &wire.Lock{}
		}
		(*lock).Code(c)
	})
	codec.Optional(c, &t.Record, (*wire.Record).Code)
	codec.Fixed(c, &t.RecordTimestamp)
	c.Bool(&t.Committed)
}
