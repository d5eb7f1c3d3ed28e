package leaseholder

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/pacing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

// participant is the leaseholder's view of one transaction.
type participant struct {
	locktable.Owner
	position int // in participantOrder
	since    time.Duration
	// prepares are the accepted Prepares, proposed or applied. firstPrepare backs
	// the usual single one.
	prepares     []acceptedPrepare
	firstPrepare [1]acceptedPrepare
	maxSequence  command.Sequence
	// lockBytes is the size of prepares.
	lockBytes int
	// closed is set once a command that leaves a resolution marker is proposed, and
	// resolving once one that releases the locks is.
	closed, resolving bool
	// fenceCause is set if a rejection has closed the participant.
	fenceCause *wire.PrepareResult
	// hasAdoptedState is set if a handover may have brought a final record and
	// unresolved locks together, by moving either. A Decide alone then does not determine their outcome.
	hasAdoptedState bool
	// useCount counts the proposed commands and current requests of the transaction.
	useCount int
	waiting  []*request
	progress
	staleness
	relayContact

	// keyBytes backs the record key and the encoded keys while they are short, and
	// freeKeyBytes is its unused capacity.
	freeKeyBytes []byte
	keyBytes     [128]byte
}

// orderedParticipant lets a sweep skip a transaction without a cache miss: until checkAt, and
// until recheckAt while its coordinator is healthy. recheckAt is zero before the first check.
type orderedParticipant struct {
	*participant
	checkAt, recheckAt time.Duration
	coordinator        kv.NodeID
	incarnation        uint32
}

// acceptedPrepare is what recognizes a later delivery of a Prepare.
type acceptedPrepare struct {
	sequence  command.Sequence
	hasRecord bool
	// isRepeated is set once a later delivery has been promised the result.
	isRepeated    bool
	lockTimestamp hlc.Timestamp
	// encodedKeys has each written key after its length.
	encodedKeys []byte
	readSpans   []kv.Span
}

// acceptPrepare copies what it keeps of prepare.
func (p *participant) acceptPrepare(prepare *command.Prepare, lockTimestamp hlc.Timestamp) *acceptedPrepare {
	var keys codec.Codec
	keys.Reset(p.freeKeyBytes)
	for index := range prepare.Writes {
		keys.Bytes(&prepare.Writes[index].Key)
	}
	p.freeKeyBytes, p.maxSequence = keys.Buffer()[len(keys.Buffer()):], max(p.maxSequence, prepare.Sequence)
	p.prepares = append(p.prepares, acceptedPrepare{
		sequence: prepare.Sequence, hasRecord: prepare.HasRecord(), lockTimestamp: lockTimestamp, encodedKeys: keys.Buffer(), readSpans: kv.CloneSpans(prepare.ReadSpans),
	})
	return &p.prepares[len(p.prepares)-1]
}

// isPartOf is command.Prepare.IsPartOf for an accepted Prepare.
func (p *participant) isPartOf(accepted *acceptedPrepare, sequence command.Sequence, locator []byte) bool {
	if accepted.sequence != sequence {
		return false
	}
	prepare := command.Prepare{Transaction: p.Transaction, Sequence: sequence, OneEntry: accepted.hasRecord, ReadSpans: accepted.readSpans}
	for keys := codec.MakeDecoder(accepted.encodedKeys); len(keys.Buffer()) > 0; {
		prepare.Writes = append(prepare.Writes, kv.Write{})
		keys.Bytes(&prepare.Writes[len(prepare.Writes)-1].Key)
	}
	return prepare.IsPartOf(sequence, locator)
}

func (l *Leaseholder) findParticipant(id kv.TransactionID) *participant {
	return l.participants.Find(id.Hash(), func(p *participant) bool { return p.Transaction.ID == id })
}

func (l *Leaseholder) getOrCreateParticipant(transaction *command.Transaction) *participant {
	p := l.findParticipant(transaction.ID)
	if p == nil {
		p = l.freeParticipants.Take()
		p.Transaction, p.position, p.since, p.prepares = *transaction, len(l.participantOrder), l.Context.Now, p.firstPrepare[:0]
		recordKey := append(p.keyBytes[:0], transaction.RecordKey...)
		p.Transaction.RecordKey, p.freeKeyBytes = slices.Clip(recordKey), recordKey[len(recordKey):]
		l.participants.Insert(transaction.ID.Hash(), p)
		l.participantOrder = append(l.participantOrder, orderedParticipant{participant: p, checkAt: p.since + pacing.WatchDelay, coordinator: transaction.ID.Coordinator()})
	} else if p.Transaction.Priority == 0 {
		// A command that names only the ID created p. Without its priority, it would precede all others.
		p.Transaction.Priority = transaction.Priority
	}
	return p
}

// releaseParticipant ends one use of p, and frees p if the group holds nothing of it.
func (l *Leaseholder) releaseParticipant(p *participant) {
	p.useCount--
	if p.useCount > 0 || p.CountLocks() > 0 || l.state.HasTransaction(p.Transaction.ID) {
		return
	}
	if p.HasWaiters() {
		// They queued behind a request of p that ended without a lock, and must not refer to the recycled p.
		l.locks.Release(&p.Owner, false)
	}
	l.freeParticipant(p)
}

// freeParticipant recycles p, which has no locks and no waiters.
func (l *Leaseholder) freeParticipant(p *participant) {
	last := len(l.participantOrder) - 1
	l.participantOrder[p.position], l.participantOrder[last].position = l.participantOrder[last], p.position
	l.participantOrder[last] = orderedParticipant{}
	l.participantOrder = l.participantOrder[:last]
	l.participants.Delete(p.Transaction.ID.Hash(), p)
	l.cancelRecovery(p)
	l.addLockBytes(p, -p.lockBytes) // A handover may have taken its locks.
	*p = participant{}
	l.freeParticipants.Free(p)
}

// releaseReservations does nothing if a Prepare or another request of the transaction has overtaken the message.
func (l *Leaseholder) releaseReservations(id kv.TransactionID) {
	if p := l.findParticipant(id); p != nil && p.useCount == 0 && len(p.prepares) == 0 && !l.state.HasTransaction(id) {
		p.useCount++
		l.recordAbortedBlocker(p)
		l.locks.Release(&p.Owner, false)
		l.releaseParticipant(p)
	}
}

// isCommitted reports whether the command that has just released p's locks committed them.
func (l *Leaseholder) isCommitted(p *participant) bool {
	if p.ProposedOutcome == locktable.OutcomeCommitting || p.ProposedOutcome == locktable.OutcomeAborting {
		return p.ProposedOutcome == locktable.OutcomeCommitting
	}
	status, _ := l.state.FindRecordStatus(p.Transaction.ID)
	return status.IsCommitted
}

// markResolving records the outcome of the first command that releases the locks.
func (p *participant) markResolving(isCommit bool) {
	if !p.resolving && isCommit {
		p.ProposedOutcome = locktable.OutcomeCommitting
	} else if !p.resolving {
		p.ProposedOutcome = locktable.OutcomeAborting
	}
	p.resolving = true
}
