package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/replication/flowcontrol"
	"github.com/lemonfield-pay/parakv/internal/replication/memorylog"
)

// raftStorage implements raft.Storage. During the replay of a steady period it shows
// the bounds of the log as the library knows them, and placeholders for the entries.
type raftStorage Replica

func (s *raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(s.term), Vote: new(s.vote), Commit: new(s.commitIndex)}, s.membership.toConfState(), nil
}

func (s *raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if s.steady.isReplaying {
		return s.host.placeholders.makeEntries(s.term, low, high), nil
	}
	if low <= s.log.GetCompactedIndex() {
		return nil, raft.ErrCompacted
	}
	if high > s.log.GetLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	if maxBytes <= maxAppendBytes && (*Replica)(s).isReadForPacedFollower(low-1) {
		maxBytes = min(maxBytes, flowcontrol.InitialWindowBytes)
	}
	entries := s.log.GetEntriesAfter(low - 1)[:high-low]
	byteCount := uint64(0)
	for index, entry := range entries {
		if byteCount += uint64(len(entry.Data) + memorylog.EntryOverheadBytes); index > 0 && byteCount > maxBytes {
			entries = entries[:index]
			break
		}
	}
	// Only the entries of an append need their data. The library reads more at once to pass
	// them to handleReady or to find a membership change, which at a restart is the whole log.
	if maxBytes > maxAppendBytes {
		entries = slices.Clone(entries)
		for index := range entries {
			entries[index].Data = nil
		}
	}
	return wire.ToRaftEntries(entries), nil
}

func (s *raftStorage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.GetCompactedIndex() && !s.steady.isReplaying:
		return 0, raft.ErrCompacted
	case index <= s.log.GetCompactedIndex():
		return s.log.GetCompactedTerm(), nil
	case index > s.log.GetLastIndex():
		return 0, raft.ErrUnavailable
	default:
		return s.log.GetEntriesAfter(index - 1)[0].Term, nil
	}
}

func (s *raftStorage) LastIndex() (uint64, error) {
	if s.steady.isReplaying {
		return s.steady.lastIndex, nil
	}
	return s.log.GetLastIndex(), nil
}

func (s *raftStorage) FirstIndex() (uint64, error) {
	if s.steady.isReplaying {
		return s.steady.firstIndex, nil
	}
	return s.log.GetCompactedIndex() + 1, nil
}

// Snapshot only makes Raft emit MsgSnap. The stream captures its own, later state.
func (s *raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return s.membership.toSnapshot(s.appliedIndex, s.appliedTerm), nil
}

// raftLogger drops Raft's informational output and stops the node on a broken invariant.
type raftLogger struct{}

func (raftLogger) Debug(...any)                      {}
func (raftLogger) Debugf(string, ...any)             {}
func (raftLogger) Info(...any)                       {}
func (raftLogger) Infof(string, ...any)              {}
func (raftLogger) Warning(...any)                    {}
func (raftLogger) Warningf(string, ...any)           {}
func (raftLogger) Error(...any)                      {}
func (raftLogger) Errorf(string, ...any)             {}
func (raftLogger) Fatal(values ...any)               { panic(fmt.Sprint(values...)) }
func (raftLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
func (raftLogger) Panic(values ...any)               { panic(fmt.Sprint(values...)) }
func (raftLogger) Panicf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
