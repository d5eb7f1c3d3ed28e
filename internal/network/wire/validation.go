package wire

import (
	"fmt"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// The checks in this file reject messages that decode but that no correct node
// sends, and on which the receiver would panic. They do not make a node safe from
// a peer that lies.

// maxRaftCounter keeps terms and indexes from overflowing.
const maxRaftCounter = math.MaxInt64

// Validate checks a message from the node sender.
func (m *Raft) Validate(sender kv.NodeID) error {
	switch {
	case m.From.Node() != sender || m.From.Node() == m.To.Node():
		return fmt.Errorf("from=%d is not a replica on node_id=%d", m.From, sender)
	case m.Term == 0 || max(m.Term, m.Index) > maxRaftCounter:
		// Raft takes a message without a term for a local one.
		return fmt.Errorf("term=%d or index=%d is out of range", m.Term, m.Index)
	case len(m.Context) > 0 && m.GetType() != raftpb.MsgVote && m.GetType() != raftpb.MsgPreVote:
		return fmt.Errorf("type=%v has context_bytes=%d, expected 0", m.GetType(), len(m.Context))
	}
	previousTerm := m.LogTerm
	for _, entry := range m.Entries {
		if entry.Term < max(previousTerm, 1) || entry.Term > m.Term {
			return fmt.Errorf("index=%d has term=%d, expected %d to %d", entry.Index, entry.Term, previousTerm, m.Term)
		}
		if entryType := entry.Type; entryType != raftpb.EntryNormal && entryType != raftpb.EntryConfChangeV2 {
			return fmt.Errorf("index=%d has entry_type=%d", entry.Index, entryType)
		}
		previousTerm = entry.Term
	}
	return nil
}

// ValidateResponse checks that the shape of response fits request.
func ValidateResponse(request, response Message) error {
	switch response := response.(type) {
	case *ReadResult:
		if read, isRead := request.(*Read); isRead && len(response.Versions) > len(read.Keys) {
			return fmt.Errorf("version_count=%d exceeds key_count=%d", len(response.Versions), len(read.Keys))
		} else if isRead && len(response.Versions) == 0 && response.OmittedValueBytes == 0 && response.QueueKey == nil {
			return fmt.Errorf("version_count=0 for key_count=%d", len(read.Keys))
		}
	case *ScanResult:
		if response.Truncated && len(response.Rows) == 0 && response.OmittedRowBytes == 0 {
			return fmt.Errorf("a truncated scan has row_count=%d", len(response.Rows))
		}
	case *PrepareResult:
		if response.Status == PrepareReplicated && response.LockTimestamp == 0 {
			return fmt.Errorf("status=%d is replicated, but the lock timestamp is missing", response.Status)
		}
	case *Outcome:
		if (response.Status == StatusCommitted || response.Status == StatusStaging) && response.Timestamp == 0 {
			return fmt.Errorf("status=%d needs a timestamp", response.Status)
		}
		if _, isInspect := request.(*Inspect); isInspect && response.Status == StatusStaging && response.Record == nil {
			return fmt.Errorf("status=%d is staging, but the record is missing", response.Status)
		}
	}
	return nil
}
