package groupstate

import (
	"bytes"

	"github.com/lemonfield-pay/parakv/internal/base/bufferpool"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hashtable"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/prefetch"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// windowCommandCount commands are decoded before the first is applied, so that their cache misses overlap.
const windowCommandCount = 16

type decodedCommand struct {
	command command.Command
	encoded []byte
	// resolvedID is set if the command ends a transaction's locks or its record.
	resolvedID *kv.TransactionID
	// prefetched is nil, or probably the state of that transaction.
	prefetched *transactionState
	decoder    command.Decoder
}

// Workspace is what the states of one event loop share.
type Workspace struct {
	session      *mvcc.Session
	metrics      *metrics.Set
	pieceBytes   int
	entryDecoder command.EntryDecoder
	// window holds the commands that are being applied, and storedDecoder an earlier one.
	window           [windowCommandCount]decodedCommand
	storedDecoder    command.Decoder
	freeTransactions hashtable.FreeList[transactionState]
	freeCounters     hashtable.FreeList[counter]
	freeExtras       hashtable.FreeList[extraTransactionState]
	// buffers holds the encoded locks and records.
	buffers       bufferpool.Pool
	integerBuffer [int128.MaxTextBytes]byte
}

// NewWorkspace returns a Workspace that writes to session. pieceBytes is as in eventloop.Context.
func NewWorkspace(session *mvcc.Session, metricSet *metrics.Set, pieceBytes int) *Workspace {
	return &Workspace{session: session, metrics: metricSet, pieceBytes: pieceBytes}
}

// State is the applied state of one replica.
type State struct {
	*Workspace

	// version is the result of GetVersion, or zero.
	version clusterversion.Version
	// threshold is at or above every timestamp in the applied entries.
	threshold    hlc.Timestamp
	transactions hashtable.Table[transactionState]
	// resolutionMarkers holds the transactions that were resolved or fenced here, until
	// the threshold passes their deadline. None of them can lock again.
	resolutionMarkers kv.TransactionSet
	// fences are the resolution markers that recovery made. The coordinator may not know of
	// them and send a Prepare to a later owner of the keys, so a handover copies them.
	fences   kv.TransactionSet
	counters counterSet
	// sumBudget is the number of sums that the current entry may store, and storedSumCount how many it has.
	sumBudget, storedSumCount int
	largeCommits
	deleted deletedSpans
	// missingRows is set while the store may lack rows of applied entries.
	missingRows *missingRows

	ownership     Ownership
	handoverEvent *HandoverEvent
	// directoryChanges is empty except in the system group.
	directoryChanges directory.ChangeLog
}

// New returns the state of a new group.
func New(workspace *Workspace) *State {
	return &State{Workspace: workspace}
}

// Apply applies the data of one entry, and copies what it keeps. The state is unusable after an error.
func (s *State) Apply(entry []byte) error {
	threshold, commands, err := s.entryDecoder.DecodeEntry(entry)
	if err != nil {
		return err
	}
	s.version = max(s.version, command.GetEntryVersion(entry))
	s.resetSumBudget(entry, len(commands) > 0)
	for len(commands) > 0 {
		var window []decodedCommand
		if window, commands, err = s.decodeWindow(commands); err != nil {
			return err
		}
		s.prefetchResolutions(window)
		for index := range window {
			if err := s.applyCommand(window[index].command, window[index].encoded); err != nil {
				return err
			}
		}
	}
	s.spendSumBudget()
	s.threshold, s.commits, s.isEntryInspected = max(s.threshold, threshold), nil, false
	s.resolutionMarkers.Expire(s.threshold)
	s.fences.Expire(s.threshold)
	return nil
}

// decodeWindow decodes the first commands, and prefetches their transactions' slots.
func (s *State) decodeWindow(commands []byte) (window []decodedCommand, remaining []byte, err error) {
	count := 0
	for ; count < len(s.window) && len(commands) > 0; count++ {
		next, byteCount := &s.window[count], 0
		if next.command, byteCount, err = next.decoder.DecodeCommand(commands); err != nil {
			return nil, nil, err
		}
		next.encoded, next.resolvedID, commands = commands[:byteCount], nil, commands[byteCount:]
		switch decoded := next.command.(type) {
		case *command.Lock:
			s.transactions.PrefetchSlot(decoded.Prepare.Transaction.ID.Hash())
		case *command.Decide:
			next.resolvedID = &decoded.ID
		case *command.Resolve:
			next.resolvedID = &decoded.ID
		case *command.Cleanup:
			next.resolvedID = &decoded.ID
		}
		if next.resolvedID != nil {
			s.transactions.PrefetchSlot(next.resolvedID.Hash())
		}
	}
	return s.window[:count], commands, nil
}

// prefetchResolutions loads what the window's resolutions read. The second pass needs the results
// of the first, but the cache misses within a pass overlap.
func (s *State) prefetchResolutions(window []decodedCommand) {
	for index := range window {
		next := &window[index]
		next.prefetched = nil
		if next.resolvedID != nil {
			next.prefetched = s.transactions.PeekValue(next.resolvedID.Hash())
		}
		if next.prefetched != nil {
			prefetch.LoadObject(next.prefetched)
		}
	}
	for index := range window {
		if e := window[index].prefetched; e != nil {
			e.prefetchLock()
		}
	}
}

func (e *transactionState) prefetchLock() {
	if e.soleCounter != nil {
		prefetch.LoadObject(e.soleCounter)
	} else {
		prefetch.LoadBytes(e.firstLock[e.solePut.keyStart:])
	}
	if e.extra != nil {
		prefetch.LoadLine(e.extra)
	}
}

func (s *State) applyCommand(decoded command.Command, encoded []byte) error {
	switch decoded := decoded.(type) {
	case *command.Lock:
		s.applyLock(decoded, encoded)
	case *command.Decide:
		if s.applyDecide(decoded, encoded); decoded.IsRecovery {
			s.addFence(decoded.ID)
		}
	case *command.Resolve:
		if s.resolve(decoded.ID, decoded.CommitTimestamp); decoded.IsRecovery {
			s.addFence(decoded.ID)
		}
	case *command.Fence:
		s.addFence(decoded.ID)
	case *command.RaiseAdds:
		s.raisePendingAdds(decoded)
	case *command.Cleanup:
		if e := s.findTransactionState(decoded.ID); e != nil && e.hasRecord() && e.extra.status.IsCommitted {
			s.deleteTransactionState(e)
		}
	case *command.UpdateDirectory:
		if decoded.Version == s.directoryChanges.GetVersion()+1 {
			s.directoryChanges.AppendChange(bytes.Clone(decoded.Change))
		}
	case *command.SetChangeRecording:
		s.applyChangeRecording(decoded)
	case *command.Freeze:
		s.applyFreeze(decoded)
	case *command.Adopt:
		return s.applyAdopt(decoded)
	case *command.Unfreeze:
		return s.applyUnfreeze(decoded)
	}
	return nil
}

func (s *State) applyLock(lock *command.Lock, encoded []byte) {
	prepare := &lock.Prepare
	e := s.getOrCreateTransactionState(prepare.Transaction.ID)
	if e.appendLock(s.buffers.CopyBytes(encoded), lock); e.hasSeveralLocks() {
		s.observeLaterLock(e, lock)
	}
	s.storeOverwrittenSums(lock)
	if k := s.addPending(lock); len(prepare.Writes) == 1 {
		e.soleCounter, e.soleDelta, e.solePut = k, prepare.Writes[0].Delta, findSolePut(encoded, &prepare.Writes[0])
	}
	if prepare.Staging != nil {
		s.setRecordCommand(e, encoded)
		e.extra.status = RecordStatus{Timestamp: lock.LockTimestamp}
	}
	if prepare.OneEntry {
		s.session.PutOutcome(prepare.Transaction.RecordKey, prepare.Transaction.ID, lock.LockTimestamp)
		s.resolve(prepare.Transaction.ID, lock.LockTimestamp)
	}
}

// applyDecide is the compare-and-set on the record. An aborted transaction
// keeps no record: a resolution marker or a passed deadline, without an outcome, means aborted.
func (s *State) applyDecide(decide *command.Decide, encoded []byte) {
	if decide.Record != nil {
		s.setRecordCommand(s.getOrCreateTransactionState(decide.ID), encoded)
	}
	e := s.findTransactionState(decide.ID)
	hasRecord := e != nil && e.hasRecord()
	switch {
	case hasRecord && e.extra.status.IsCommitted:
		s.resolve(decide.ID, e.extra.status.Timestamp) // A handover may have added locks.
	case hasRecord && decide.CommitTimestamp != 0:
		e.extra.status = RecordStatus{IsCommitted: true, Timestamp: decide.CommitTimestamp}
		s.session.PutOutcome(decide.RecordKey, decide.ID, decide.CommitTimestamp)
		s.resolve(decide.ID, decide.CommitTimestamp)
	default:
		if hasRecord {
			s.setRecordCommand(e, nil)
		}
		s.resolve(decide.ID, 0)
	}
}

// resolve turns the transaction's intents into versions, or discards them if
// commitTimestamp is zero. Of several writes of a key, the highest sequence counts.
func (s *State) resolve(id kv.TransactionID, commitTimestamp hlc.Timestamp) {
	s.resolutionMarkers.Add(id)
	e := s.findTransactionState(id)
	if e == nil {
		return
	}
	switch {
	case e.hasSeveralLocks():
		s.resolveSeveralLocks(e, commitTimestamp)
	case e.soleCounter != nil:
		if commitTimestamp != 0 {
			e.soleCounter.insertDelta(commitTimestamp, e.soleDelta, s.metrics)
		}
		s.removePendingAdd(e.soleCounter, e.minLockTimestamp)
	case e.solePut.isSet():
		if commitTimestamp != 0 {
			e.solePut.storeVersion(s, e.firstLock, commitTimestamp)
		}
	case e.firstLock != nil:
		lock := decodeStored(&s.storedDecoder, e.firstLock).(*command.Lock)
		s.commitWrites(lock, commitTimestamp, nil)
		s.removePending(lock)
	}
	if e.hasRecord() {
		s.freeLocks(e)
	} else {
		s.deleteTransactionState(e)
	}
}

func (s *State) resolveSeveralLocks(e *transactionState, commitTimestamp hlc.Timestamp) {
	latest, isStored := map[string]command.Sequence{}, s.findStoredKeys(e.id)
	for lock := range e.iterateLocks(&s.storedDecoder) {
		for index := range lock.Prepare.Writes {
			if key := lock.Prepare.Writes[index].Key; commitTimestamp != 0 && !isStored[string(key)] {
				latest[kv.ViewString(key)] = max(latest[string(key)], lock.Prepare.Sequence)
			}
		}
	}
	for lock := range e.iterateLocks(&s.storedDecoder) {
		s.commitWrites(lock, commitTimestamp, latest)
	}
	for lock := range e.iterateLocks(&s.storedDecoder) {
		s.removePending(lock)
	}
	if commitTimestamp != 0 && s.HasSumBacklog() {
		// The transaction may have added to a key before it overwrote it.
		for lock := range e.iterateLocks(&s.storedDecoder) {
			s.storeOverwrittenSums(lock)
		}
	}
}

// commitWrites skips the keys that lack the sequence of lock in latest, unless that is nil.
func (s *State) commitWrites(lock *command.Lock, commitTimestamp hlc.Timestamp, latest map[string]command.Sequence) {
	for index := range lock.Prepare.Writes {
		switch write := &lock.Prepare.Writes[index]; {
		case commitTimestamp == 0 || (latest != nil && latest[string(write.Key)] != lock.Prepare.Sequence):
		case write.Effect == kv.EffectAdd:
			s.counters.findCounter(write.Key).insertDelta(commitTimestamp, write.Delta, s.metrics)
		case lock.Prepare.DeletionCause != 0:
			s.storeDeletion(write.Key, commitTimestamp, lock.Prepare.DeletionCause)
		case write.Overwrites():
			s.storeWrite(write, commitTimestamp)
		}
	}
}

func (s *State) storeWrite(write *kv.Write, commitTimestamp hlc.Timestamp) {
	version := kv.Version{Timestamp: commitTimestamp, Exists: write.Effect == kv.EffectPut, Value: write.Value, OriginalTimestamp: write.OriginalTimestamp}
	s.storeVersion(write.Key, version, write.IsInsertion())
}

// GetThreshold returns a timestamp at or above all that the state contains.
func (s *State) GetThreshold() hlc.Timestamp { return s.threshold }

// HasResolutionMarker reports whether a transaction whose deadline has not passed was
// resolved or fenced here.
func (s *State) HasResolutionMarker(id kv.TransactionID) bool {
	return s.resolutionMarkers.Contains(id)
}

// PrefetchTransaction starts the cache misses of a following HasResolutionMarker.
func (s *State) PrefetchTransaction(id kv.TransactionID) { s.resolutionMarkers.PrefetchID(id) }

// GetDirectoryVersion returns the system group's latest directory version.
func (s *State) GetDirectoryVersion() uint64 { return s.directoryChanges.GetVersion() }

// ListDirectoryChanges returns the system group's changes after a directory version.
func (s *State) ListDirectoryChanges(version uint64) [][]byte {
	return s.directoryChanges.ListChangesSince(version)
}

// Code implements codec.Value. Decoding needs a State from New.
func (s *State) Code(c *codec.Codec) {
	defer c.SetClusterVersion(c.GetClusterVersion())
	codeHeader(c, &s.version, &s.threshold)
	s.resolutionMarkers.Code(c)
	s.codeRemainder(c)
	s.counters.code(c)
}

func (s *State) codeRemainder(c *codec.Codec) {
	c.CodeRehearsalField()
	s.fences.Code(c)
	s.ownership.code(c)
	s.directoryChanges.Code(c)
	transactions := s.listTransactionStates()
	codec.Slice(c, &transactions, func(e **transactionState, c *codec.Codec) {
		if !c.IsDecoding() {
			(*e).code(c)
			return
		}
		// The Workspace may be nil or belong to another goroutine, so its free list is not used.
		decoded := new(transactionState)
		decoded.code(c)
		if s.HasTransaction(decoded.id) {
			c.Fail("transaction %v has two states", decoded.id)
			return
		}
		s.transactions.Insert(decoded.id.Hash(), decoded)
	})
}
