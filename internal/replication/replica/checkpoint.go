package replica

import (
	"encoding/binary"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/groupstate"
)

const (
	checkpointPrefix        = "replica/"
	checkpointFormatVersion = 1
	// LogRecordTag is the first byte of a replica's records in the shared log.
	LogRecordTag = 1
	// maxRetainedBufferBytes bounds an encoding buffer that is kept for reuse.
	maxRetainedBufferBytes = 8 * maxAppendBytes
)

// appliedState is a group's replicated state at one index, without its rows.
type appliedState struct {
	appliedIndex, appliedTerm uint64
	membership                membership
	state                     *groupstate.State
	// capture replaces state in an appliedState that a worker encodes.
	capture *groupstate.Capture
}

func (a *appliedState) Code(c *codec.Codec) {
	c.Version("replica checkpoint", checkpointFormatVersion)
	codec.Uint(c, &a.appliedIndex)
	codec.Uint(c, &a.appliedTerm)
	a.membership.Code(c)
	if a.capture != nil {
		a.capture.Code(c)
	} else {
		a.state.Code(c)
	}
}

// checkpoint is what the store holds of a replica beside its versions.
type checkpoint struct {
	appliedState
	id                   kv.ReplicaID
	term, vote, logEpoch uint64
	termBoundaries       []wire.EntryID
	// bases accompanies rowGaps.
	rowGaps  *rowGaps
	bases    groupstate.Bases
	retained retainedEntries
}

func (k *checkpoint) Code(c *codec.Codec) {
	k.appliedState.Code(c)
	codec.Uint(c, &k.id)
	codec.Uint(c, &k.term)
	codec.Uint(c, &k.vote)
	codec.Uint(c, &k.logEpoch)
	hasRetainedEntries := len(k.retained.entries) > 0
	// A checkpoint of the first format ends here.
	if c.HasSuffix(len(k.termBoundaries) > 0 || k.rowGaps != nil || hasRetainedEntries) {
		codec.Slice(c, &k.termBoundaries, (*wire.EntryID).Code)
	}
	if c.HasSuffix(k.rowGaps != nil || hasRetainedEntries) {
		codec.Optional(c, &k.rowGaps, (*rowGaps).Code)
		k.bases.Code(c)
	}
	if c.HasSuffix(hasRetainedEntries) {
		k.retained.codeThrough(c, k.appliedIndex)
	}
}

// snapshotState is the part of a snapshot that precedes the rows.
type snapshotState struct {
	appliedState
	termBoundaries []wire.EntryID
	bases          groupstate.Bases
}

func (s *snapshotState) Code(c *codec.Codec) {
	s.appliedState.Code(c)
	codec.Slice(c, &s.termBoundaries, (*wire.EntryID).Code)
	s.bases.Code(c)
}

// logRecord is a replica's hard state, and entries that replace all from firstIndex on.
type logRecord struct {
	group                             kv.GroupID
	id                                kv.ReplicaID
	term, vote, commitIndex, logEpoch uint64
	// Without entries, firstIndex is zero or an index that all voters had. Releases up to v0.2.0 ignore it there.
	firstIndex uint64
	entries    []wire.RaftEntry
	// isEpochProvisional is set until the checkpoint that began logEpoch is durable.
	isEpochProvisional bool
	// hasFilledRowGaps is set in one record, once a checkpoint of logEpoch without row gaps is durable.
	hasFilledRowGaps bool
}

func (l *logRecord) Code(c *codec.Codec) {
	c.Version("log record", LogRecordTag)
	codec.Uint(c, &l.group)
	codec.Uint(c, &l.id)
	for _, field := range [...]*uint64{&l.term, &l.vote, &l.commitIndex, &l.logEpoch, &l.firstIndex} {
		codec.Uint(c, field)
	}
	c.Bool(&l.isEpochProvisional)
	wire.CodeRaftEntries(c, &l.entries, l.firstIndex)
	if c.HasSuffix(l.hasFilledRowGaps) {
		c.Bool(&l.hasFilledRowGaps)
	}
}

func makeCheckpointKey(group kv.GroupID) []byte {
	return binary.BigEndian.AppendUint32([]byte(checkpointPrefix), uint32(group))
}

// encode returns bytes that are valid until the next call.
func (h *Host) encode(value codec.Value) []byte {
	buffer := h.encoder.Buffer()[:0]
	if cap(buffer) > maxRetainedBufferBytes {
		buffer = nil
	}
	h.encoder.Reset(buffer)
	value.Code(&h.encoder)
	return h.encoder.Buffer()
}

func (r *Replica) appendRecord(entries []wire.RaftEntry) { r.appendMarkedRecord(entries, false) }

func (r *Replica) appendMarkedRecord(entries []wire.RaftEntry, hasFilledRowGaps bool) {
	record := &r.host.record
	*record = logRecord{group: r.group, id: r.id, term: r.term, vote: r.vote, commitIndex: r.commitIndex, logEpoch: r.logEpoch, entries: entries}
	record.isEpochProvisional, record.hasFilledRowGaps = r.receiver.isInstalling, hasFilledRowGaps
	if len(entries) > 0 {
		record.firstIndex = entries[0].Index
	}
	r.logPosition, r.needsCheckpoint = r.host.config.AppendLog(r.host.encode(record)), true
	record.entries = nil
	r.appendMatchedIndexIfDue(record, entries)
}

func (r *Replica) getAppliedState() appliedState {
	return appliedState{appliedIndex: r.appliedIndex, appliedTerm: r.appliedTerm, membership: r.membership, state: r.state}
}

func (r *Replica) restoreAppliedState(restored appliedState) {
	r.appliedIndex, r.appliedTerm, r.state = restored.appliedIndex, restored.appliedTerm, restored.state
	r.log.ResetTo(r.appliedIndex, r.appliedTerm)
	r.backlog.reset(r.appliedIndex)
	r.setMembership(restored.membership)
	r.host.config.Registry.setOwnership(r.group, r.state.GetOwnership())
	r.publishDirectory()
}

func (r *Replica) getCheckpoint() checkpoint {
	current := checkpoint{appliedState: r.getAppliedState(), id: r.id, term: r.term, vote: r.vote, logEpoch: r.logEpoch, termBoundaries: r.termBoundaries}
	if r.rowGaps != nil {
		current.rowGaps, current.bases = new(*r.rowGaps), r.state.ListBases()
	}
	if r.isLogOnly() {
		current.retained = r.copyRetainedEntries()
	}
	return current
}

// writeCheckpoint adds the checkpoint to the loop's session, before any later row.
func (r *Replica) writeCheckpoint() {
	r.supersedeCheckpoint()
	encoded := r.host.encode(new(r.getCheckpoint()))
	r.host.session.PutMetadata(makeCheckpointKey(r.group), encoded)
	r.recordStoredLocks(len(encoded))
	r.needsCheckpoint = r.log.GetLastIndex() > r.appliedIndex // Only the shared log has those entries.
}
