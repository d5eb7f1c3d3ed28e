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

// image is a group's replicated state at one index: the content of a snapshot.
type image struct {
	appliedIndex, appliedTerm uint64
	membership                membership
	state                     *groupstate.State
	// capture replaces state in an image that a worker encodes.
	capture *groupstate.Capture
}

func (i *image) Code(c *codec.Codec) {
	c.Version("replica checkpoint", checkpointFormatVersion)
	codec.Uint(c, &i.appliedIndex)
	codec.Uint(c, &i.appliedTerm)
	i.membership.Code(c)
	if i.capture != nil {
		i.capture.Code(c)
	} else {
		i.state.Code(c)
	}
}

// checkpoint is what the store holds of a replica beside its versions.
type checkpoint struct {
	image
	id                   kv.ReplicaID
	term, vote, logEpoch uint64
	termBoundaries       []wire.EntryID
}

func (k *checkpoint) Code(c *codec.Codec) {
	k.image.Code(c)
	codec.Uint(c, &k.id)
	codec.Uint(c, &k.term)
	codec.Uint(c, &k.vote)
	codec.Uint(c, &k.logEpoch)
	// A checkpoint of the first format ends here.
	if len(k.termBoundaries) > 0 || (c.IsDecoding() && len(c.Buffer()) > 0) {
		codec.Slice(c, &k.termBoundaries, (*wire.EntryID).Code)
	}
}

// logRecord is a replica's hard state, and entries that replace all from firstIndex on.
type logRecord struct {
	group                             kv.GroupID
	id                                kv.ReplicaID
	term, vote, commitIndex, logEpoch uint64
	firstIndex                        uint64
	entries                           []wire.RaftEntry
	// isEpochProvisional is set until the checkpoint that began logEpoch is durable.
	isEpochProvisional bool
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

func (r *Replica) appendRecord(entries []wire.RaftEntry) {
	record := &r.host.record
	*record = logRecord{group: r.group, id: r.id, term: r.term, vote: r.vote, commitIndex: r.commitIndex, logEpoch: r.logEpoch, entries: entries}
	record.isEpochProvisional = r.receiver.isInstalling
	if len(entries) > 0 {
		record.firstIndex = entries[0].Index
	}
	r.logPosition, r.needsCheckpoint = r.host.config.AppendLog(r.host.encode(record)), true
	record.entries = nil
}

func (r *Replica) getImage() image {
	return image{appliedIndex: r.appliedIndex, appliedTerm: r.appliedTerm, membership: r.membership, state: r.state}
}

func (r *Replica) restoreImage(restored image) {
	r.appliedIndex, r.appliedTerm, r.state = restored.appliedIndex, restored.appliedTerm, restored.state
	r.log.reset(r.appliedIndex, r.appliedTerm)
	r.backlog.reset(r.appliedIndex)
	r.setMembership(restored.membership)
	r.publishDirectory()
}

func (r *Replica) getCheckpoint() checkpoint {
	return checkpoint{image: r.getImage(), id: r.id, term: r.term, vote: r.vote, logEpoch: r.logEpoch, termBoundaries: r.termBoundaries}
}

// writeCheckpoint adds the checkpoint to the loop's session, before any later row.
func (r *Replica) writeCheckpoint() {
	r.supersedeCheckpoint()
	r.host.session.PutMetadata(makeCheckpointKey(r.group), r.host.encode(new(r.getCheckpoint())))
	r.needsCheckpoint = false
}
