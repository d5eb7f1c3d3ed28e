package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/base/bufferpool"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// entryOverheadBytes estimates the memory of an entry without its data.
const entryOverheadBytes = 96

// maxIdleEntryCount bounds the array that a log keeps after a burst.
const maxIdleEntryCount = 512

// memoryLog holds a group's entries until they are applied and every follower
// has them. The shared log on disk is read only at a restart.
type memoryLog struct {
	// compactedIndex and compactedTerm identify the entry before entries[0].
	compactedIndex, compactedTerm uint64
	entries                       []wire.RaftEntry
	byteCount                     int
	// membershipIndex is at or above the last membership change that was appended.
	membershipIndex uint64
	// hostByteCount is the sum over the host's replicas.
	hostByteCount *int
	buffers       *bufferpool.Pool
	// array is the start of the backing array of entries, with a length of zero.
	array []wire.RaftEntry
}

func (l *memoryLog) getLastIndex() uint64 { return l.compactedIndex + uint64(len(l.entries)) }

// getEntriesAfter aliases the log. The slice and its data are valid until the log changes.
func (l *memoryLog) getEntriesAfter(index uint64) []wire.RaftEntry {
	return l.entries[index-l.compactedIndex:]
}

func (l *memoryLog) addByteCount(entry *wire.RaftEntry, sign int) {
	byteCount := sign * (cap(entry.Data) + entryOverheadBytes)
	l.byteCount += byteCount
	*l.hostByteCount += byteCount
}

func (l *memoryLog) freeEntries(entries []wire.RaftEntry) {
	for index := range entries {
		l.addByteCount(&entries[index], -1)
		l.buffers.FreeBytes(entries[index].Data)
	}
	clear(entries)
}

// truncateAfter drops the entries above index.
func (l *memoryLog) truncateAfter(index uint64) {
	if index < l.getLastIndex() {
		l.freeEntries(l.getEntriesAfter(index))
		l.entries = l.entries[:index-l.compactedIndex]
	}
}

// append copies entries with their data. They replace all from the first new index on.
func (l *memoryLog) append(entries []wire.RaftEntry) {
	for _, entry := range entries {
		l.truncateAfter(entry.Index - 1)
		if entry.Type != raftpb.EntryNormal {
			l.membershipIndex = max(l.membershipIndex, entry.Index)
		}
		entry.Data = l.buffers.CopyBytes(entry.Data)
		l.addByteCount(&entry, 1)
		isGrowing := len(l.entries) == cap(l.entries)
		if l.entries = append(l.entries, entry); isGrowing {
			l.array = l.entries[:0]
		}
	}
}

// compact drops the entries up to index.
func (l *memoryLog) compact(index uint64) {
	if index <= l.compactedIndex {
		return
	}
	dropped, kept := l.entries[:index-l.compactedIndex], l.getEntriesAfter(index)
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

func (l *memoryLog) reset(index, term uint64) {
	l.freeEntries(l.entries)
	l.compactedIndex, l.compactedTerm, l.entries, l.array = index, term, nil, nil
}
