package groupstate

import (
	"fmt"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

// Ownership is the keys that a group serves and the history of its handovers.
type Ownership struct {
	// Spans leaves out the frozen spans.
	Spans kv.SpanSet
	// Frozen is set from a Freeze until its Unfreeze.
	Frozen *Frozen
	// LastID is the latest handover in the log, as source or target.
	LastID         kv.HandoverID
	IsLastAccepted bool
	// LossID and GainID are the latest accepted handovers as source and as target.
	LossID, GainID kv.HandoverID
	// LossBeforeGainID was LossID at the latest gain. A key that the group served
	// before that loss may have been in another group since.
	LossBeforeGainID kv.HandoverID
	// Recording says which versions of the spans have change rows.
	Recording ChangeRecording
}

// Frozen is a handover that the source has offered. It is immutable.
type Frozen struct {
	command.Freeze
	// HandoverState is an encoded State that has the spans and their transaction state.
	HandoverState []byte
	// completeTimestamp is the handover state's GetCompleteTimestamp.
	completeTimestamp hlc.Timestamp
}

// HandoverEvent describes what a handover command did to the state.
type HandoverEvent struct {
	// IsFreeze is set if the transaction state of Ownership.Frozen has left the state.
	IsFreeze bool
	// Added is the transaction state that has entered it.
	Added []*Transaction
}

// GetGeneration returns the group's Generation in a directory that is up to date.
func (o *Ownership) GetGeneration() kv.HandoverID { return max(o.LossID, o.GainID) }

// ListStoredSpans returns the spans whose rows a replica must have.
func (o *Ownership) ListStoredSpans() []kv.Span {
	if o.Frozen == nil {
		return o.Spans.ListSpans()
	}
	return o.Spans.AddSpans(o.Frozen.Spans.ListSpans()).ListSpans()
}

func (o *Ownership) code(c *codec.Codec) {
	o.Spans.Code(c)
	codec.Optional(c, &o.Frozen, func(frozen *Frozen, c *codec.Codec) {
		frozen.Code(c)
		c.Bytes(&frozen.HandoverState)
		codec.Fixed(c, &frozen.completeTimestamp)
	})
	o.codeFlags(c)
	for _, id := range [...]*kv.HandoverID{&o.LastID, &o.LossID, &o.GainID, &o.LossBeforeGainID} {
		codec.Uint(c, id)
	}
}

// codeFlags codes the byte that was only IsLastAccepted in earlier formats, and the optional fields that it announces.
func (o *Ownership) codeFlags(c *codec.Codec) {
	const flagAccepted, flagRecording = 1, 2
	var flags uint8
	if o.IsLastAccepted {
		flags |= flagAccepted
	}
	if o.Recording.IsEnabled() {
		flags |= flagRecording
	}
	c.Byte(&flags)
	if flags > flagAccepted|flagRecording {
		c.Fail("ownership has unknown flags=%#x", flags)
	}
	if c.IsDecoding() {
		o.IsLastAccepted = flags&flagAccepted != 0
	}
	if flags&flagRecording != 0 {
		codec.Fixed(c, &o.Recording.Start)
		codec.Uint(c, &o.Recording.DirectoryVersion)
	}
}

// NewInitial returns the first state of a group that serves spans.
func NewInitial(workspace *Workspace, spans []kv.Span) *State {
	s := New(workspace)
	s.ownership.Spans = kv.MakeSpanSet(kv.MergeSpans(spans))
	return s
}

// GetOwnership returns the state's own value, which the caller must not change.
func (s *State) GetOwnership() *Ownership { return &s.ownership }

// TakeHandoverEvent returns nil unless the entry just applied was a handover command.
func (s *State) TakeHandoverEvent() *HandoverEvent {
	event := s.handoverEvent
	s.handoverEvent = nil
	return event
}

// ValidateHandoverState reports whether an Adopt of handover state can be applied.
func ValidateHandoverState(handoverState []byte) error { return codec.Decode(handoverState, New(nil)) }

func (s *State) applyFreeze(freeze *command.Freeze) {
	o := &s.ownership
	s.handoverEvent = &HandoverEvent{IsFreeze: freeze.ID > o.LastID && o.Frozen == nil}
	if s.handoverEvent.IsFreeze {
		s.storeFrozenSums(freeze.Spans)
		handoverState := s.extractHandoverState(freeze.Spans)
		if s.missingRows != nil {
			s.missingRows.frozenBases = handoverState.listKnownBases()
		}
		o.LastID, o.IsLastAccepted = freeze.ID, false
		o.Frozen = &Frozen{Freeze: *freeze, HandoverState: codec.Append(nil, handoverState), completeTimestamp: handoverState.GetCompleteTimestamp()}
	}
}

// applyAdopt makes the first decision on a handover final.
func (s *State) applyAdopt(adopt *command.Adopt) error {
	o := &s.ownership
	if s.handoverEvent = new(HandoverEvent); adopt.ID <= o.LastID {
		return nil
	}
	if o.LastID, o.IsLastAccepted = adopt.ID, adopt.HandoverState != nil; !o.IsLastAccepted {
		return nil
	}
	o.GainID, o.LossBeforeGainID = adopt.ID, o.LossID
	return s.mergeHandoverState(adopt.HandoverState, (*State).loadBases)
}

func (s *State) applyUnfreeze(unfreeze *command.Unfreeze) error {
	o, frozen := &s.ownership, s.ownership.Frozen
	s.handoverEvent = new(HandoverEvent)
	switch {
	case frozen == nil && unfreeze.ID > o.LastID:
		o.LastID, o.IsLastAccepted = unfreeze.ID, false
	case frozen == nil || frozen.ID != unfreeze.ID:
	case unfreeze.IsAccepted:
		o.Frozen, o.LossID, o.IsLastAccepted = nil, unfreeze.ID, true
	default:
		o.Frozen = nil
		return s.mergeHandoverState(frozen.HandoverState, func(unfrozen *State) { unfrozen.setBases(s.missingRows.frozenBases) })
	}
	return nil
}

// newHandoverState returns a State that has spans and no transactions. Of the resolution markers it has only the fences.
func (s *State) newHandoverState(spans kv.SpanSet) *State {
	handoverState := New(s.Workspace)
	handoverState.version = s.version
	handoverState.threshold, handoverState.fences, handoverState.ownership.Spans = s.threshold, s.fences, spans
	handoverState.ownership.Recording = s.ownership.Recording
	return handoverState
}

// extractHandoverState moves the transaction state of spans to a new State, so that no later
// command of this group changes it.
func (s *State) extractHandoverState(spans kv.SpanSet) *State {
	handoverState := s.newHandoverState(spans)
	s.ownership.Spans = s.ownership.Spans.RemoveSpans(spans)
	var emptied []kv.TransactionID
	for _, e := range s.listTransactionStates() {
		kept := transactionState{id: e.id}
		for _, encoded := range e.listEncodedLocks() {
			inside, outside := partitionLock(decodeStored(&s.storedDecoder, encoded).(*command.Lock), encoded, spans)
			if inside != nil {
				handoverState.getOrCreateTransactionState(e.id).appendEncodedLock(inside, &s.storedDecoder)
			}
			if outside != nil {
				kept.appendEncodedLock(outside, &s.storedDecoder)
			}
		}
		if e.hasRecord() && spans.Contains(e.decode().Meta.RecordKey) {
			handoverState.getOrCreateTransactionState(e.id).copyRecord(e)
		} else if e.hasRecord() {
			kept.copyRecord(e)
		}
		if *e = kept; kept.firstLock == nil && !kept.hasRecord() {
			emptied = append(emptied, e.id)
		}
	}
	for _, id := range emptied {
		s.deleteTransactionState(s.findTransactionState(id))
	}
	for _, k := range s.counters.listCounters(func(k *counter) bool { return spans.Contains(k.key) }) {
		s.counters.removeCounter(k)
		handoverState.counters.addCounter(k)
	}
	return handoverState
}

// IsHandoverStateAbove reports whether a Freeze of spans would encode more than maxBytes. It overestimates
// each lock and record by less than limits.ItemOverheadBytes, and stops counting at maxBytes.
func (s *State) IsHandoverStateAbove(spans kv.SpanSet, maxBytes int) bool {
	byteCount := len(codec.Append(nil, s.newHandoverState(spans)))
	for e := range s.transactions.IterateValues() {
		if e.hasRecord() && spans.Contains(e.getRecordKey(&s.storedDecoder)) {
			byteCount += len(e.extra.recordCommand) + limits.ItemOverheadBytes
		}
		for _, encoded := range e.listEncodedLocks() {
			switch within, beyond := splitLock(decodeStored(&s.storedDecoder, encoded).(*command.Lock), spans); {
			case within.Prepare.IsEmpty():
			case beyond.Prepare.IsEmpty():
				byteCount += len(encoded) + limits.ItemOverheadBytes
			default:
				byteCount += len(command.Encode(&within, s.version)) + limits.ItemOverheadBytes
			}
			if byteCount > maxBytes {
				return true
			}
		}
	}
	var encoder codec.Codec
	for _, k := range s.counters.listCounters(func(k *counter) bool { return spans.Contains(k.key) }) {
		encoder.Reset(encoder.Buffer()[:0])
		k.code(&encoder)
		byteCount += len(encoder.Buffer())
	}
	return byteCount > maxBytes
}

// splitLock returns the parts of a lock within and beyond spans. Both keep the lock's sequence and lock timestamp.
func splitLock(lock *command.Lock, spans kv.SpanSet) (within, beyond command.Lock) {
	within = command.Lock{LockTimestamp: lock.LockTimestamp, Prepare: lock.Prepare}
	within.Prepare.Writes = nil
	beyond = within
	within.Prepare.ReadSpans, beyond.Prepare.ReadSpans = spans.Partition(lock.Prepare.ReadSpans)
	for _, write := range lock.Prepare.Writes {
		if spans.Contains(write.Key) {
			within.Prepare.Writes = append(within.Prepare.Writes, write)
		} else {
			beyond.Prepare.Writes = append(beyond.Prepare.Writes, write)
		}
	}
	if spans.Contains(lock.Prepare.Transaction.RecordKey) {
		beyond.Prepare.Staging = nil
	} else {
		within.Prepare.Staging = nil
	}
	return within, beyond
}

// partitionLock returns the encoded parts of splitLock, or nil for an empty part.
func partitionLock(lock *command.Lock, encoded []byte, spans kv.SpanSet) (inside, outside []byte) {
	switch within, beyond := splitLock(lock, spans); {
	case within.Prepare.IsEmpty():
		return nil, encoded
	case beyond.Prepare.IsEmpty():
		return encoded, nil
	default:
		version, _ := command.SplitVersion(encoded)
		return command.Encode(&within, version), command.Encode(&beyond, version)
	}
}

// mergeHandoverState calls provideBases with the decoded state if rows are missing.
func (s *State) mergeHandoverState(encoded []byte, provideBases func(handoverState *State)) error {
	handoverState := New(s.Workspace)
	if err := codec.Decode(encoded, handoverState); err != nil {
		return fmt.Errorf("handover state: %w", err)
	}
	if s.missingRows != nil {
		provideBases(handoverState)
	}
	s.mergeChangeRecording(handoverState)
	s.ownership.Spans = kv.MakeSpanSet(kv.MergeSpans(slices.Concat(s.ownership.Spans.ListSpans(), handoverState.ownership.Spans.ListSpans())))
	s.threshold = max(s.threshold, handoverState.threshold)
	s.version = max(s.version, handoverState.version)
	for id := range handoverState.fences.IterateIDs() {
		s.addFence(id)
	}
	for _, added := range handoverState.listTransactionStates() {
		e := s.getOrCreateTransactionState(added.id)
		for _, lock := range added.listEncodedLocks() {
			e.appendEncodedLock(lock, &s.storedDecoder)
		}
		if added.hasRecord() {
			e.copyRecord(added)
		}
	}
	for _, k := range handoverState.counters.listCounters(nil) {
		s.counters.addCounter(k)
	}
	s.handoverEvent.Added = handoverState.ListTransactions()
	return nil
}

func (s *State) addFence(id kv.TransactionID) {
	if !s.fences.Contains(id) {
		s.fences.Add(id)
		s.resolutionMarkers.Add(id)
	}
}

func (e *transactionState) copyRecord(from *transactionState) {
	extra := e.getOrCreateExtra()
	extra.recordCommand, extra.status = from.extra.recordCommand, from.extra.status
}
