package groupstate

import (
	"cmp"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

// The puts and deletions of a large transaction are stored in pieces, ahead of the entry that commits it. Those
// rows are final facts, and their keys stay locked until the entry is applied. So a read sees all of
// them or none, and a checkpoint or a snapshot between two pieces only causes them to be stored again.

// largeCommits is not part of the replicated state. A transaction that it lacks is resolved at once.
type largeCommits struct {
	// largeIDs has the transactions whose locks fill more than a piece. They may have been resolved since.
	largeIDs []kv.TransactionID
	// commits are those of the next entry, once isEntryInspected is set.
	commits          []*largeCommit
	isEntryInspected bool
}

type largeCommit struct {
	id        kv.TransactionID
	timestamp hlc.Timestamp
	// remainingLocks are in descending order of their sequence.
	remainingLocks []sequencedLock
	// isStored has the keys of the other locks. It is false for those that the entry must still resolve.
	isStored map[string]bool
}

type sequencedLock struct {
	sequence command.Sequence
	encoded  []byte
}

// observeLaterLock follows each lock of a transaction but the first.
func (s *State) observeLaterLock(e *transactionState, lock *command.Lock) {
	if e.extra.laterPieceBytes > s.pieceBytes {
		return
	}
	if e.extra.laterPieceBytes += countPieceBytes(lock); e.extra.laterPieceBytes > s.pieceBytes {
		s.largeIDs = append(s.largeIDs, e.id)
	}
}

func countPieceBytes(lock *command.Lock) (byteCount int) {
	for index := range lock.Prepare.Writes {
		byteCount += eventloop.CountPieceBytes(lock.Prepare.Writes[index].Key, lock.Prepare.Writes[index].Value)
	}
	return byteCount
}

// StorePiece stores a piece of the rows of entry, which must be committed and the next to be applied.
// It returns false, and does nothing, if the rest of the entry is small.
func (s *State) StorePiece(entry []byte) (hasStored bool) {
	if len(s.largeIDs) == 0 {
		return false
	}
	if !s.isEntryInspected {
		s.isEntryInspected = true
		s.findLargeCommits(entry)
	}
	for _, commit := range s.commits {
		if len(commit.remainingLocks) > 0 {
			s.storePiece(commit)
			return true
		}
	}
	return false
}

// findLargeCommits leaves the report of a malformed entry to Apply.
func (s *State) findLargeCommits(entry []byte) {
	s.largeIDs = slices.DeleteFunc(s.largeIDs, func(id kv.TransactionID) bool {
		e := s.findTransactionState(id)
		return e == nil || !e.hasSeveralLocks()
	})
	_, commands, err := s.entryDecoder.DecodeEntry(entry)
	for err == nil && len(commands) > 0 && len(s.largeIDs) > 0 {
		var window []decodedCommand
		window, commands, err = s.decodeWindow(commands)
		for index := range window {
			switch decoded := window[index].command.(type) {
			case *command.Resolve:
				s.addLargeCommit(decoded.ID, decoded.CommitTimestamp)
			case *command.Decide:
				// Only the coordinator's Decide of an implicit commit cannot lose to another.
				if decoded.Record == nil && !decoded.IsRecovery {
					s.addLargeCommit(decoded.ID, decoded.CommitTimestamp)
				}
			}
		}
	}
}

func (s *State) addLargeCommit(id kv.TransactionID, timestamp hlc.Timestamp) {
	if timestamp == 0 || !slices.Contains(s.largeIDs, id) || s.findStoredKeys(id) != nil {
		return
	}
	e := s.findTransactionState(id)
	commit := &largeCommit{id: id, timestamp: timestamp, isStored: make(map[string]bool, e.lockCount)}
	for _, encoded := range e.listEncodedLocks() {
		commit.remainingLocks = append(commit.remainingLocks, sequencedLock{decodeStored(&s.storedDecoder, encoded).(*command.Lock).Prepare.Sequence, encoded})
	}
	slices.SortStableFunc(commit.remainingLocks, func(left, right sequencedLock) int { return cmp.Compare(right.sequence, left.sequence) })
	s.commits = append(s.commits, commit)
}

func (s *State) storePiece(commit *largeCommit) {
	s.metrics.Count(metrics.CommitPieceStored)
	for byteCount := 0; byteCount < s.pieceBytes && len(commit.remainingLocks) > 0; commit.remainingLocks = commit.remainingLocks[1:] {
		lock := decodeStored(&s.storedDecoder, commit.remainingLocks[0].encoded).(*command.Lock)
		byteCount += countPieceBytes(lock)
		for index := range lock.Prepare.Writes {
			write := &lock.Prepare.Writes[index]
			if _, isSuperseded := commit.isStored[string(write.Key)]; !isSuperseded {
				if commit.isStored[string(write.Key)] = write.Overwrites(); write.Overwrites() {
					s.storeWrite(write, commit.timestamp)
				}
			}
		}
	}
}

// findStoredKeys returns largeCommit.isStored, or nil.
func (s *State) findStoredKeys(id kv.TransactionID) map[string]bool {
	for _, commit := range s.commits {
		if commit.id == id {
			return commit.isStored
		}
	}
	return nil
}
