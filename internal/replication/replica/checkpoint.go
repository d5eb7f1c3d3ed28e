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
	// checkpointBytesPerPass bounds how long a checkpoint delays other events.
	checkpointBytesPerPass = 64 << 10
)

// image is a group's replicated state at one index: the content of a snapshot.
type image struct {
	appliedIndex, appliedTerm uint64
	membership                membership
	state                     *groupstate.State
}

func (i *image) Code(c *codec.Codec) {
	c.Version("replica checkpoint", checkpointFormatVersion)
	codec.Uint(c, &i.appliedIndex)
	codec.Uint(c, &i.appliedTerm)
	i.membership.Code(c)
	i.state.Code(c)
}

// checkpoint is what the store holds of a replica beside its versions.
type checkpoint struct {
	image
	id                   kv.ReplicaID
	term, vote, logEpoch uint64
}

func (k *checkpoint) Code(c *codec.Codec) {
	k.image.Code(c)
	codec.Uint(c, &k.id)
	codec.Uint(c, &k.term)
	codec.Uint(c, &k.vote)
	codec.Uint(c, &k.logEpoch)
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
	if cap(buffer) > 8*maxAppendBytes {
		buffer = nil
	}
	h.encoder.Reset(buffer)
	value.Code(&h.encoder)
	return h.encoder.Buffer()
}

func (r *Replica) appendRecord(entries []wire.RaftEntry) {
	record := logRecord{group: r.group, id: r.id, term: r.term, vote: r.vote, commitIndex: r.commitIndex, logEpoch: r.logEpoch, entries: entries}
	record.isEpochProvisional = r.receiver.isInstalling
	if len(entries) > 0 {
		record.firstIndex = entries[0].Index
	}
	r.logPosition, r.needsCheckpoint = r.host.config.AppendLog(r.host.encode(&record)), true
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

// writeCheckpoint returns the number of bytes that it wrote.
func (r *Replica) writeCheckpoint() int {
	encoded := r.host.encode(&checkpoint{image: r.getImage(), id: r.id, term: r.term, vote: r.vote, logEpoch: r.logEpoch})
	r.host.session.PutMetadata(makeCheckpointKey(r.group), encoded)
	r.needsCheckpoint = false
	return len(encoded)
}

// StartCheckpoint makes the shared log's present records unnecessary: each
// replica writes its state to the store and appends its unapplied entries again.
// Once done was called, a store flush and a log sync complete that.
func (h *Host) StartCheckpoint(done func()) {
	h.onCheckpointed = done
	for _, r := range h.replicas {
		if r.needsCheckpoint {
			h.checkpointQueue = append(h.checkpointQueue, r)
		}
	}
}

// IsCheckpointing reports whether CommitWrites has checkpoints left to write.
func (h *Host) IsCheckpointing() bool { return h.onCheckpointed != nil }

func (h *Host) continueCheckpoint() {
	for byteCount := 0; len(h.checkpointQueue) > 0 && byteCount < checkpointBytesPerPass; {
		r := h.checkpointQueue[0]
		h.checkpointQueue = h.checkpointQueue[1:]
		if r.isDestroyed || !r.isInitialized() {
			continue
		}
		byteCount += r.writeCheckpoint()
		if unapplied := r.log.getEntriesAfter(r.appliedIndex); len(unapplied) > 0 {
			r.appendRecord(unapplied)
		}
	}
	if done := h.onCheckpointed; done != nil && len(h.checkpointQueue) == 0 {
		h.session.Commit()
		h.onCheckpointed, h.checkpointQueue = nil, nil
		done()
	}
}
