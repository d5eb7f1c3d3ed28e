package mvcc

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// Import adds one chunk of an Exporter to a store. It only adds facts, so a
// stream of chunks may stop anywhere.
type Import struct {
	writer backgroundWriter
	chunk  []byte
	since  hlc.Timestamp
	// IncompleteSpans may lack versions below since, so none of theirs is dropped.
	IncompleteSpans kv.SpanSet
}

// NewImport does not block. The store must be complete below since: it drops
// older versions, which would reappear if their deletion was collected here.
func (s *Store) NewImport(chunk []byte, since hlc.Timestamp) *Import {
	return &Import{writer: s.newBackgroundWriter(), chunk: chunk, since: since}
}

// Run commits the rows, and blocks while flushes are behind. A malformed chunk
// adds nothing. After ErrSpansCleared the chunk may be imported again.
func (i *Import) Run() error {
	header, items, err := decodeChunk(i.chunk)
	if err != nil {
		return fmt.Errorf("import chunk with chunk_bytes=%d: %w", len(i.chunk), err)
	}
	i.writer.store.waitForRevokedMerge()
	err = i.writer.store.commitHorizons(header.horizons)
	for index := 0; index < len(items) && err == nil; index++ {
		if item := &items[index]; item.list != nil {
			err = i.deleteUnlistedKeys(item.list, header.listedBelow)
		} else if rowcodec.Keyspace(item.key[0]) != rowcodec.KeyspaceVersion || rowcodec.GetVersionTimestamp(item.key) >= i.since ||
			i.IncompleteSpans.Contains(rowcodec.TrimPrefix(rowcodec.GetPrefix(item.key))) {
			i.writer.PutRow(item.key, item.value)
			err = i.writer.commitIfFull()
		}
	}
	if err != nil {
		return err
	}
	return i.writer.commitOperations()
}

// deleteUnlistedKeys replaces the deletions that the exporter has collected. Their
// timestamps are unknown but below the history horizon, so any that follows the
// deleted version gives the same reads.
func (i *Import) deleteUnlistedKeys(list *keyList, listedBelow hlc.Timestamp) error {
	view := i.writer.store.openView()
	defer view.closeView()
	lockTimestamps := map[string]hlc.Timestamp{}
	for _, lock := range list.oldLocks {
		lockTimestamps[string(lock.key)] = lock.lockTimestamp
	}
	var commitErr error
	err := view.iterateBounds(rowcodec.MakeBounds(rowcodec.KeyspaceVersion, list.span), func(iterator *mergedIterator) error {
		return scanVersions(iterator, MakeUnlimitedPiece(), max(listedBelow, 1)-1, false, func(key []byte, version kv.Version) bool {
			// A version at or above a lock's stamp is one that the exporter has yet to resolve.
			lockTimestamp, isLocked := lockTimestamps[string(key)]
			if _, isListed := slices.BinarySearchFunc(list.keys, key, bytes.Compare); !isListed && (!isLocked || version.Timestamp < lockTimestamp) {
				i.writer.PutRow(rowcodec.AppendVersionKey(nil, key, version.Timestamp+1), nil)
				commitErr = i.writer.commitIfFull()
			}
			return commitErr == nil
		})
	})
	if err != nil {
		return err
	}
	return commitErr
}
