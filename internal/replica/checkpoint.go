package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/codec"
	"github.com/lemonfield-pay/parakv/internal/directory"
	"github.com/lemonfield-pay/parakv/internal/groupstate"
	"github.com/lemonfield-pay/parakv/internal/kv"
	"github.com/lemonfield-pay/parakv/internal/mvcc"
	"github.com/lemonfield-pay/parakv/internal/wire"
)

const (
	checkpointPrefix        = "replica/"
	checkpointFormatVersion = 1
	// LogRecordTag is the first byte of a replica's records in the shared log.
	LogRecordTag = 1
	// checkpointBytesPerPass bounds how long a checkpoint delays other events.
	checkpointBytesPerPass = 64 << 10
)

// ErrMissingEntries reports that the shared log does not continue a checkpoint.
var ErrMissingEntries = errors.New("the Raft log lacks entries that the store has not applied")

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
	entries                           []*raftpb.Entry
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

func (r *Replica) appendRecord(entries []*raftpb.Entry) {
	record := logRecord{group: r.group, id: r.id, term: r.term, vote: r.vote, commitIndex: r.commitIndex, logEpoch: r.logEpoch, entries: entries}
	record.isEpochProvisional = r.receiver.isInstalling
	if len(entries) > 0 {
		record.firstIndex = entries[0].GetIndex()
	}
	r.logPosition, r.needsCheckpoint = r.host.config.AppendLog(r.host.encode(&record)), true
}

func (r *Replica) getImage() image {
	return image{appliedIndex: r.appliedIndex, appliedTerm: r.appliedTerm, membership: r.membership, state: r.state}
}

func (r *Replica) restoreImage(restored image) {
	r.appliedIndex, r.appliedTerm, r.state = restored.appliedIndex, restored.appliedTerm, restored.state
	r.log.reset(r.appliedIndex, r.appliedTerm)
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

// WriteInitialCheckpoints creates the replicas of a founding node.
func WriteInitialCheckpoints(session *mvcc.Session, node kv.NodeID, d *directory.Directory) {
	for _, group := range d.Groups {
		if id := group.FindReplica(node); id != 0 && group.IsInitial() {
			initial := makeInitialImage(group.Replicas, groupstate.NewInitial(nil, d.GetGroupSpans(group.ID)))
			session.PutMetadata(makeCheckpointKey(group.ID), codec.Append(nil, &checkpoint{image: initial, id: id, term: 1}))
		}
	}
}

// Loader rebuilds the replicas of a node from its checkpoints and shared log.
type Loader struct {
	replicas []*Replica
	byGroup  map[kv.GroupID]*Replica
	// hasGap holds the groups whose latest record does not continue their log.
	// That is normal for a record from just before the group's checkpoint.
	hasGap map[kv.GroupID]bool
	// directory is the one in the store.
	directory *directory.Directory
}

// NewLoader reads the checkpoints. getHost returns the Host that runs a group.
func NewLoader(store *mvcc.Store, stored *directory.Directory, getHost func(kv.GroupID) *Host) (*Loader, error) {
	l := &Loader{byGroup: map[kv.GroupID]*Replica{}, hasGap: map[kv.GroupID]bool{}, directory: stored}
	return l, store.ScanMetadata([]byte(checkpointPrefix), func(key, value []byte) error {
		group := kv.GroupID(binary.BigEndian.Uint32(key[len(checkpointPrefix):]))
		r := getHost(group).newReplica(group, 0)
		stored := checkpoint{image: image{state: r.state}}
		if err := codec.Decode(value, &stored); err != nil {
			return fmt.Errorf("checkpoint of group %d: %w", group, err)
		}
		r.id, r.term, r.vote, r.logEpoch, r.commitIndex = stored.id, stored.term, stored.vote, stored.logEpoch, stored.appliedIndex
		r.restoreImage(stored.image)
		l.replicas, l.byGroup[group] = append(l.replicas, r), r
		return nil
	})
}

// Replay takes the next record of the shared log that starts with LogRecordTag.
func (l *Loader) Replay(data []byte) error {
	var record logRecord
	if err := codec.Decode(data, &record); err != nil {
		return err
	}
	r := l.byGroup[record.group]
	if r == nil || r.id != record.id {
		// Its rows may have passed to another group, whose log would not show the loss.
		if !record.isEpochProvisional && !l.mayBeDestroyed(record.group, record.id) {
			return fmt.Errorf("%w: the store lacks replica %d of group %d", ErrMissingEntries, record.id, record.group)
		}
		return nil
	}
	r.needsCheckpoint = true
	if record.term > r.term || (record.term == r.term && record.vote != 0) {
		r.term, r.vote = record.term, record.vote
	}
	if record.logEpoch > r.logEpoch && !record.isEpochProvisional {
		return fmt.Errorf("%w: the store lacks a snapshot that group %d installed", ErrMissingEntries, r.group)
	}
	if record.logEpoch != r.logEpoch {
		return nil
	}
	if len(record.entries) > 0 {
		if l.hasGap[r.group] = record.firstIndex > r.log.getLastIndex()+1; l.hasGap[r.group] {
			return nil
		}
		keptIndex := max(record.firstIndex-1, r.appliedIndex)
		r.log.truncateAfter(keptIndex)
		r.log.append(record.entries[min(keptIndex+1-record.firstIndex, uint64(len(record.entries))):])
	}
	r.commitIndex = max(r.commitIndex, record.commitIndex)
	return nil
}

// mayBeDestroyed reports whether the directory has assigned the replica and no longer lists it.
func (l *Loader) mayBeDestroyed(group kv.GroupID, id kv.ReplicaID) bool {
	d := l.directory
	return int(group) < len(d.Groups) && id.DirectoryVersion() <= d.Version && !slices.Contains(d.Groups[group].Replicas, id)
}

// Finish starts the replicas after the last record.
func (l *Loader) Finish() error {
	for _, r := range l.replicas {
		if l.hasGap[r.group] || r.commitIndex > r.log.getLastIndex() {
			return fmt.Errorf("%w: group %d, applied_index=%d, commit_index=%d", ErrMissingEntries, r.group, r.appliedIndex, r.commitIndex)
		}
		r.startRaft()
		r.ScheduleFlush()
	}
	l.replayFreezes()
	return nil
}
