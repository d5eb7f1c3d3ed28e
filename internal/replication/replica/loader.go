package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// ErrMissingEntries reports that the shared log does not continue a checkpoint.
var ErrMissingEntries = errors.New("the Raft log lacks entries that the store has not applied")

// Loader rebuilds the replicas of a node from its checkpoints and shared log.
type Loader struct {
	store    *mvcc.Store
	replicas []*Replica
	byGroup  map[kv.GroupID]*Replica
	// hasGap holds the groups whose latest record does not continue their log.
	// That is normal for a record from just before the group's checkpoint.
	hasGap map[kv.GroupID]bool
	// directory is the one in the store.
	directory        *directory.Directory
	hasDiscontinuity bool
}

// NewLoader reads the checkpoints. getHost returns the Host that runs a group.
func NewLoader(store *mvcc.Store, stored *directory.Directory, getHost func(kv.GroupID) *Host) (*Loader, error) {
	l := &Loader{store: store, byGroup: map[kv.GroupID]*Replica{}, hasGap: map[kv.GroupID]bool{}, directory: stored}
	err := store.ScanMetadata([]byte(checkpointPrefix), func(key, value []byte) error {
		group := kv.GroupID(binary.BigEndian.Uint32(key[len(checkpointPrefix):]))
		r := getHost(group).newReplica(group, 0)
		stored := checkpoint{appliedState: appliedState{state: r.state}}
		if err := codec.Decode(value, &stored); err != nil {
			return fmt.Errorf("checkpoint of group %d: %w", group, err)
		}
		r.id, r.term, r.vote, r.logEpoch, r.commitIndex = stored.id, stored.term, stored.vote, stored.logEpoch, stored.appliedIndex
		r.termBoundaries = stored.termBoundaries
		r.restoreAppliedState(stored.appliedState)
		r.recordStoredLocks(len(value))
		r.restoreRetainedEntries(stored.retained)
		r.setRowGaps(stored.rowGaps, stored.bases)
		l.replicas, l.byGroup[group] = append(l.replicas, r), r
		return nil
	})
	return l, errors.Join(err, l.restoreContradictions(store), l.restoreUnconfirmedMarks(store), l.restoreCopyProgress(), l.restoreVerdicts())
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
		if !record.isEpochProvisional && !isDelisted(l.directory, record.group, record.id) {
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
	if record.hasFilledRowGaps && r.rowGaps != nil {
		return fmt.Errorf("%w: the store lacks the rows of a snapshot that group %d installed", ErrMissingEntries, r.group)
	}
	if len(record.entries) > 0 {
		if l.hasGap[r.group] = record.firstIndex > r.log.GetLastIndex()+1; l.hasGap[r.group] {
			return nil
		}
		keptIndex := max(record.firstIndex-1, r.appliedIndex)
		r.log.TruncateAfter(keptIndex)
		r.log.AppendEntries(record.entries[min(keptIndex+1-record.firstIndex, uint64(len(record.entries))):])
	} else {
		r.previousMatchedIndex = max(r.previousMatchedIndex, record.firstIndex)
	}
	r.commitIndex = max(r.commitIndex, record.commitIndex)
	return nil
}

// isDelisted reports whether the directory has assigned the replica and no longer lists it.
func isDelisted(d *directory.Directory, group kv.GroupID, id kv.ReplicaID) bool {
	return int(group) < len(d.Groups) && id.DirectoryVersion() <= d.Version && !slices.Contains(d.Groups[group].Replicas, id)
}

// Finish starts the replicas after the last record.
func (l *Loader) Finish() error {
	for _, r := range l.replicas {
		if l.hasGap[r.group] || r.commitIndex > r.log.GetLastIndex() {
			return fmt.Errorf("%w: group %d, applied_index=%d, commit_index=%d", ErrMissingEntries, r.group, r.appliedIndex, r.commitIndex)
		}
		r.host.replayBytes += r.log.CountBytes()
		r.startRaft()
		r.ScheduleFlush()
	}
	l.replayFreezes()
	return l.restoreUncomparedMarks()
}
