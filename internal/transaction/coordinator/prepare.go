package coordinator

import (
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

// buildPrepares returns one Prepare per group for the unsent keys and the spans.
// If hasRecord is set, the first is for the record's group, even if it is empty.
func (t *transaction) buildPrepares(keyIndexes []int, spans []kv.Span, hasRecord bool) []prepareCall {
	t.groupIndexes.reset()
	var buffer [16]groupShare
	shares := buffer[:0]
	getOrCreateShare := func(group kv.GroupID) *groupShare {
		index, isNew := t.groupIndexes.getOrCreateIndex(int(group))
		if isNew {
			shares = append(shares, groupShare{group: group})
		}
		return &shares[index]
	}
	if hasRecord {
		getOrCreateShare(t.recordGroup)
	}
	for _, index := range keyIndexes {
		getOrCreateShare(t.getGroup(&t.keys[index])).writeCount++
	}
	for _, span := range spans {
		for group, part := range t.context.Directory.SplitSpan(span) {
			share := getOrCreateShare(group)
			share.spans = append(share.spans, part)
		}
	}
	prepares, writes := t.allocatePrepares(len(shares), len(keyIndexes))
	for index, share := range shares {
		t.lastSequence++
		// A literal would be built on the stack and then copied.
		prepares[index] = prepareCall{}
		prepares[index].call.Group = share.group
		request := &prepares[index].request
		request.Transaction, request.Sequence = t.meta, t.lastSequence
		request.Writes, request.ReadSpans = writes[:0:share.writeCount], share.spans
		request.Generation = t.context.Directory.Groups[share.group].Generation
		if len(share.spans) > 0 {
			request.ReadTimestamp = t.validThrough
		}
		writes = writes[share.writeCount:]
	}
	for _, keyIndex := range keyIndexes {
		if entry := &t.keys[keyIndex]; entry.isUnsent {
			index, _ := t.groupIndexes.getOrCreateIndex(int(t.getGroup(entry)))
			prepares[index].request.Writes = append(prepares[index].request.Writes, entry.write)
			entry.isUnsent = false
			if entry.wasRead() && !entry.version.Exists && entry.write.ReadVersion != 0 {
				prepares[index].request.ReadTimestamp = t.validThrough // The deletion may expire before it is validated.
			}
			entry.isExpectedValueSent, entry.isEffectSent = len(entry.write.ExpectedValue) > 0, entry.write.Effect != kv.EffectNone
		}
	}
	return prepares
}

type groupShare struct {
	group      kv.GroupID
	writeCount int
	spans      []kv.Span
}

// buildStagingRecord lists the Prepares that are still in flight and those that
// are sent with the record. Acknowledged ones contribute only their lock timestamps.
func (t *transaction) buildStagingRecord(others []prepareCall) *command.Record {
	record := t.allocateRecord()
	list := func(prepare *wire.Prepare) {
		record.InFlight = append(record.InFlight, command.InFlightWrite{Key: prepare.GetLocator(), Sequence: prepare.Sequence})
	}
	for _, prepare := range t.unsentParts {
		list(prepare)
	}
	for call := range t.calls.IterateOutstanding() {
		if prepare, isPrepare := call.Request.(*wire.Prepare); isPrepare {
			list(prepare)
		}
	}
	for index := range others {
		list(&others[index].request)
	}
	return t.completeRecord(record)
}

func (t *transaction) completeRecord(record *command.Record) *command.Record {
	record.LockKeys, record.DirectoryVersion, record.MinTimestamp = t.appendLockKeys(record.LockKeys, record.InFlight), t.context.Directory.Version, t.machine.GetTimestamp()
	return record
}

// appendLockKeys appends a key in each range with a lock, except the ranges of the
// record and of the listed writes. It omits ranges with only shared locks once the keys fill half a piece.
// Their leaseholders ask for the outcome themselves, which outlives the record, and no row depends on it.
func (t *transaction) appendLockKeys(keys [][]byte, listed []command.InFlightWrite) [][]byte {
	directory := t.context.Directory
	t.rangeIndexes.reset()
	t.rangeIndexes.getOrCreateIndex(directory.FindRangeIndex(t.meta.RecordKey))
	for _, write := range listed {
		t.rangeIndexes.getOrCreateIndex(directory.FindRangeIndex(write.Key))
	}
	byteCount := 0
	addKey := func(rangeIndex int, key []byte) {
		if _, isNew := t.rangeIndexes.getOrCreateIndex(rangeIndex); isNew {
			keys, byteCount = append(keys, key), byteCount+len(key)
		}
	}
	hasRoom := func() bool { return byteCount < t.context.PieceBytes/2 }
	for index := range t.keys {
		if entry := &t.keys[index]; entry.write.Effect != kv.EffectNone || hasRoom() {
			addKey(entry.rangeIndex, entry.write.Key)
		}
	}
	for _, span := range t.readSpans {
		for index, end := directory.FindRangeIndexes(span); index < end && hasRoom(); index++ {
			addKey(index, directory.GetRangeSpan(index).Intersect(span).Start)
		}
	}
	return keys
}
