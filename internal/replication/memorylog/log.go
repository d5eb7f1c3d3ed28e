package memorylog

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/base/bufferpool"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// EntryOverheadBytes estimates the memory of an entry without its data.
const EntryOverheadBytes = 96

// maxIdleEntryCount bounds the array that a log keeps after a burst.
const maxIdleEntryCount = 512

// Pool holds the data of the logs of one event loop. The zero value is ready.
type Pool struct {
	buffers   bufferpool.Pool
	byteCount int
}

// CountBytes estimates the memory of all its logs.
func (p *Pool) CountBytes() int { return p.byteCount }

// Log holds a group's entries until they are applied and every follower
// has them. The shared log on disk is read only at a restart.
type Log struct {
	// compactedIndex and compactedTerm identify the entry before entries[0].
	compactedIndex, compactedTerm uint64
	entries                       []wire.RaftEntry
	byteCount                     int
	membershipIndex               uint64
	pool                          *Pool
	// array is the start of the backing array of entries, with a length of zero.
	array []wire.RaftEntry
}

// Make returns an empty log that starts at index 1.
func Make(pool *Pool) Log { return Log{pool: pool} }

// CountBytes estimates the memory of the entries.
func (l *Log) CountBytes() int { return l.byteCount }

// GetCompactedIndex returns the index before the first entry.
func (l *Log) GetCompactedIndex() uint64 { return l.compactedIndex }

// GetCompactedTerm returns the term at GetCompactedIndex.
func (l *Log) GetCompactedTerm() uint64 { return l.compactedTerm }

// GetMembershipIndex is at or above the last membership change that was appended.
func (l *Log) GetMembershipIndex() uint64 { return l.membershipIndex }

// GetLastIndex is GetCompactedIndex for an empty log.
func (l *Log) GetLastIndex() uint64 { return l.compactedIndex + uint64(len(l.entries)) }

// GetEntriesAfter aliases the log. The slice and its data are valid until the log changes.
func (l *Log) GetEntriesAfter(index uint64) []wire.RaftEntry {
	return l.entries[index-l.compactedIndex:]
}

func (l *Log) addByteCount(entry *wire.RaftEntry, sign int) {
	byteCount := sign * (cap(entry.Data) + EntryOverheadBytes)
	l.byteCount += byteCount
	l.pool.byteCount += byteCount
}

func (l *Log) freeEntries(entries []wire.RaftEntry) {
	for index := range entries {
		l.addByteCount(&entries[index], -1)
		l.pool.buffers.FreeBytes(entries[index].Data)
	}
	clear(entries)
}

// TruncateAfter drops the entries above index.
func (l *Log) TruncateAfter(index uint64) {
	if index < l.GetLastIndex() {
		l.freeEntries(l.GetEntriesAfter(index))
		l.entries = l.entries[:index-l.compactedIndex]
	}
}

// AppendEntries copies entries with their data. They replace all from the first new index on.
func (l *Log) AppendEntries(entries []wire.RaftEntry) {
	for _, entry := range entries {
		l.TruncateAfter(entry.Index - 1)
		if entry.Type != raftpb.EntryNormal {
			l.membershipIndex = max(l.membershipIndex, entry.Index)
		}
		entry.Data = l.pool.buffers.CopyBytes(entry.Data)
		l.addByteCount(&entry, 1)
		isGrowing := len(l.entries) == cap(l.entries)
		if l.entries = append(l.entries, entry); isGrowing {
			l.array = l.entries[:0]
		}
	}
}

// CompactThrough drops the entries up to index.
func (l *Log) CompactThrough(index uint64) {
	if index <= l.compactedIndex {
		return
	}
	dropped, kept := l.entries[:index-l.compactedIndex], l.GetEntriesAfter(index)
	l.compactedIndex, l.compactedTerm, l.entries = index, dropped[len(dropped)-1].Term, kept
	l.freeEntries(dropped)
	if unusedCount := cap(l.array) - cap(kept); unusedCount >= len(kept) {
		if cap(l.array) > max(maxIdleEntryCount, 16*len(kept)) {
			l.array = nil
		}
		l.entries = l.array
		l.entries = append(l.entries, kept...)
		l.array = l.entries[:0]
		clear(kept)
	}
}

// ResetTo drops all entries, and continues after index.
func (l *Log) ResetTo(index, term uint64) {
	l.freeEntries(l.entries)
	l.compactedIndex, l.compactedTerm, l.entries, l.array = index, term, nil, nil
}
