package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// entryOverheadBytes estimates the memory of an entry without its data.
const entryOverheadBytes = 160

// memoryLog holds a group's entries until they are applied and every follower
// has them. The shared log on disk is read only at a restart.
type memoryLog struct {
	// compactedIndex and compactedTerm identify the entry before entries[0].
	compactedIndex, compactedTerm uint64
	entries                       []*raftpb.Entry
	byteCount                     int
	// hostByteCount is the sum over the host's replicas.
	hostByteCount *int
}

func (l *memoryLog) getLastIndex() uint64 { return l.compactedIndex + uint64(len(l.entries)) }

// getEntriesAfter aliases the log. The entries of a returned slice are never overwritten.
func (l *memoryLog) getEntriesAfter(index uint64) []*raftpb.Entry {
	return l.entries[index-l.compactedIndex:]
}

func (l *memoryLog) addByteCounts(entries []*raftpb.Entry, sign int) {
	for _, entry := range entries {
		byteCount := sign * (len(entry.Data) + entryOverheadBytes)
		l.byteCount += byteCount
		*l.hostByteCount += byteCount
	}
}

// truncateAfter drops the entries above index.
func (l *memoryLog) truncateAfter(index uint64) {
	if index < l.getLastIndex() {
		l.addByteCounts(l.getEntriesAfter(index), -1)
		l.entries = slices.Clip(l.entries[:index-l.compactedIndex])
	}
}

// append replaces the entries from the first new index on.
func (l *memoryLog) append(entries []*raftpb.Entry) {
	if len(entries) > 0 {
		l.truncateAfter(entries[0].GetIndex() - 1)
		l.entries = append(l.entries, entries...)
		l.addByteCounts(entries, 1)
	}
}

// compact drops the entries up to index.
func (l *memoryLog) compact(index uint64) {
	if index <= l.compactedIndex {
		return
	}
	dropped := l.entries[:index-l.compactedIndex]
	l.addByteCounts(dropped, -1)
	l.compactedIndex, l.compactedTerm, l.entries = index, dropped[len(dropped)-1].GetTerm(), l.entries[len(dropped):]
	if len(l.entries) <= len(dropped) {
		// The copy lets the dropped entries be collected.
		l.entries = append([]*raftpb.Entry(nil), l.entries...)
	}
}

func (l *memoryLog) reset(index, term uint64) {
	l.addByteCounts(l.entries, -1)
	l.compactedIndex, l.compactedTerm, l.entries = index, term, nil
}
