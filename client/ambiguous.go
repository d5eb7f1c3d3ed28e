package client

import (
	"container/list"
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"
	"golang.org/x/sync/errgroup"
)

const (
	// Past either limit the oldest transaction is forgotten. Its deadline
	// has passed, so a read is final without it.
	maxAmbiguousCount    = 16 << 10
	maxAmbiguousKeyBytes = 64 << 20
	// keyOverheadBytes approximates the memory of the index entries of one key.
	keyOverheadBytes = 256

	maxConcurrentSettleCount = 256
)

// ambiguousCommit is a transaction that was reported as ambiguous.
type ambiguousCommit struct {
	id          string
	writtenKeys []string
	element     *list.Element
	// settleLock is a mutex that a context can interrupt. It lets one of many
	// readers ask for the outcome.
	settleLock chan struct{}
	removed    atomic.Bool
}

// ambiguousSet remembers ambiguous transactions until their outcome is known.
// The zero value is empty.
type ambiguousSet struct {
	// count lets reads skip the mutex while the set is empty.
	count    atomic.Int64
	mutex    sync.Mutex
	byID     map[string]*ambiguousCommit
	byKey    btree.Map[string, map[*ambiguousCommit]struct{}]
	byAge    list.List
	keyBytes int
}

func (s *ambiguousSet) add(id TransactionID, writtenKeys []string) {
	commit := &ambiguousCommit{id: string(id), writtenKeys: writtenKeys, settleLock: make(chan struct{}, 1)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byID == nil {
		s.byID = map[string]*ambiguousCommit{}
	}
	s.byID[commit.id] = commit
	commit.element = s.byAge.PushBack(commit)
	for _, key := range writtenKeys {
		writers, isListed := s.byKey.Get(key)
		if !isListed {
			writers = map[*ambiguousCommit]struct{}{}
			s.byKey.Set(key, writers)
		}
		writers[commit] = struct{}{}
		s.keyBytes += len(key) + keyOverheadBytes
	}
	s.count.Add(1)
	for len(s.byID) > maxAmbiguousCount || s.keyBytes > maxAmbiguousKeyBytes {
		s.removeLocked(s.byAge.Front().Value.(*ambiguousCommit))
	}
}

func (s *ambiguousSet) remove(id TransactionID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if commit := s.byID[string(id)]; commit != nil {
		s.removeLocked(commit)
	}
}

func (s *ambiguousSet) removeLocked(commit *ambiguousCommit) {
	delete(s.byID, commit.id)
	s.byAge.Remove(commit.element)
	for _, key := range commit.writtenKeys {
		writers, _ := s.byKey.Get(key)
		if delete(writers, commit); len(writers) == 0 {
			s.byKey.Delete(key)
		}
		s.keyBytes -= len(key) + keyOverheadBytes
	}
	commit.removed.Store(true)
	s.count.Add(-1)
}

// findWriters returns the transactions that write one of keys or within spans.
func (s *ambiguousSet) findWriters(keys [][]byte, spans []Span) map[*ambiguousCommit]struct{} {
	if s.count.Load() == 0 || len(keys)+len(spans) == 0 {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	writers := map[*ambiguousCommit]struct{}{}
	for _, key := range keys {
		keyWriters, _ := s.byKey.Get(string(key))
		maps.Copy(writers, keyWriters)
	}
	for _, span := range spans {
		s.byKey.Ascend(string(span.Start), func(key string, keyWriters map[*ambiguousCommit]struct{}) bool {
			isWithin := span.containsKey([]byte(key))
			if isWithin {
				maps.Copy(writers, keyWriters)
			}
			return isWithin
		})
	}
	return writers
}

// settleAmbiguousConditions is settleAmbiguous for the conditions in operations. It allocates nothing in the usual case.
func (db *DB) settleAmbiguousConditions(ctx context.Context, operations []Operation) error {
	if db.ambiguous.count.Load() == 0 {
		return nil
	}
	return db.settleAmbiguous(ctx, listCheckedKeys(operations), nil)
}

// settleAmbiguous forces the outcome of every ambiguous transaction that a read
// of keys and spans could see. The read is then final whatever the nodes' clocks show.
func (db *DB) settleAmbiguous(ctx context.Context, keys [][]byte, spans []Span) error {
	writers := db.ambiguous.findWriters(keys, spans)
	if len(writers) == 0 {
		return nil
	}
	defer db.activeCallCount.Add(-1)
	if db.activeCallCount.Add(1) > int64(db.config.MaxConcurrentCalls) {
		return db.errTooManyCalls
	}
	settleCtx, cancel := ensureDeadline(ctx, db.config.RequestTimeout)
	defer cancel()
	// Only the reader that asks for an outcome starts a goroutine for it. One per
	// reader and transaction would turn a burst of timeouts into lasting overload.
	var settledByOthers []*ambiguousCommit
	group, groupCtx := errgroup.WithContext(settleCtx)
	group.SetLimit(maxConcurrentSettleCount)
	for commit := range writers {
		select {
		case commit.settleLock <- struct{}{}:
			group.Go(func() error { return db.settleAndUnlock(groupCtx, commit) })
		default:
			settledByOthers = append(settledByOthers, commit)
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, commit := range settledByOthers {
		select {
		case commit.settleLock <- struct{}{}:
		case <-settleCtx.Done():
			return commit.wrapSettleError(wrapUnavailable(settleCtx.Err()))
		}
		if err := db.settleAndUnlock(settleCtx, commit); err != nil {
			return err
		}
	}
	return nil
}

// settleAndUnlock requires commit.settleLock.
func (db *DB) settleAndUnlock(ctx context.Context, commit *ambiguousCommit) error {
	defer func() { <-commit.settleLock }()
	if commit.removed.Load() {
		return nil
	}
	if _, err := db.fetchOutcome(ctx, TransactionID(commit.id)); err != nil {
		return commit.wrapSettleError(err)
	}
	return nil
}

func (c *ambiguousCommit) wrapSettleError(err error) error {
	return fmt.Errorf("settle ambiguous transaction_id=%v before reading its keys: %w", TransactionID(c.id), err)
}
