package client

import (
	"bytes"
	"container/heap"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"

	"golang.org/x/sync/errgroup"
)

const (
	// The first page of a shard has twice its share of the limit, and spareShardRowCount more.
	// Each further page is twice as long, up to maxShardRowCount.
	spareShardRowCount = 8
	maxShardRowCount   = 512
	// A sharded page ends with the row that reaches maxShardedPageBytes, and so stays under 4 MiB.
	maxShardedPageBytes = 2 << 20
)

// ScanSharded iterates over the rows of prefix whose suffixes are in suffixes, in the order of
// the suffixes and in one consistent snapshot. The zero Span is every suffix. It reads all shards
// in parallel, after the round trip that opens the snapshot.
func (db *DB) ScanSharded(ctx context.Context, prefix *ShardedPrefix, suffixes Span, options ScanOptions) iter.Seq2[Row, error] {
	suffixes, options.PageToken = suffixes.clone(), bytes.Clone(options.PageToken)
	return func(yield func(Row, error) bool) {
		if snapshot, err := db.openShardedSnapshot(ctx, prefix, options); err != nil {
			yield(Row{}, err)
		} else {
			snapshot.ScanSharded(ctx, prefix, suffixes, options)(yield)
		}
	}
}

// ScanShardedPage returns one page of ScanSharded. Its token works only in sharded scans.
func (db *DB) ScanShardedPage(ctx context.Context, prefix *ShardedPrefix, suffixes Span, options ScanOptions) (Page, error) {
	snapshot, err := db.openShardedSnapshot(ctx, prefix, options)
	if err != nil {
		return Page{}, err
	}
	return snapshot.ScanShardedPage(ctx, prefix, suffixes, options)
}

func (db *DB) openShardedSnapshot(ctx context.Context, prefix *ShardedPrefix, options ScanOptions) (*Snapshot, error) {
	if len(options.PageToken) == 0 {
		return db.OpenSnapshot(ctx, []Span{prefix.GetSpan()})
	}
	token, err := decodeShardedToken(options.PageToken, options.Reverse)
	if err != nil {
		return nil, err
	}
	return db.OpenSnapshotAt(token.timestamp)
}

// ScanSharded is like DB.ScanSharded. The snapshot must contain prefix.GetSpan().
func (s *Snapshot) ScanSharded(ctx context.Context, prefix *ShardedPrefix, suffixes Span, options ScanOptions) iter.Seq2[Row, error] {
	// Each shard's page counts as a call.
	concurrency := max(s.db.config.MaxConcurrentCalls/MaxShardCount, 1)
	merge := shardMerge{prefix: prefix, fetchPage: s.ScanPage, concurrency: concurrency, timestamp: s.timestamp}
	return merge.iterateRows(ctx, suffixes, options)
}

// ScanShardedPage returns one page of ScanSharded.
func (s *Snapshot) ScanShardedPage(ctx context.Context, prefix *ShardedPrefix, suffixes Span, options ScanOptions) (Page, error) {
	page, byteCount := Page{ReadTimestamp: s.timestamp}, 0
	for row, err := range s.ScanSharded(ctx, prefix, suffixes, options) {
		if err != nil {
			return Page{}, err
		}
		page.Rows, byteCount = append(page.Rows, row), byteCount+len(row.Key)+len(row.Value)
		if byteCount >= maxShardedPageBytes || len(page.Rows) == options.Limit {
			page.NextPageToken = shardedToken{s.timestamp, prefix.trimShardPrefix(row.Key)}.encode(options.Reverse)
			break
		}
	}
	return page, nil
}

// ScanSharded is like DB.ScanSharded, without page tokens. It reads one shard after another, so
// it takes a round trip for each. Writes of the loop body are visible in pages that are not fetched yet.
func (t *Transaction) ScanSharded(ctx context.Context, prefix *ShardedPrefix, suffixes Span, options ScanOptions) iter.Seq2[Row, error] {
	merge := shardMerge{prefix: prefix, fetchPage: t.scanPage, concurrency: 1}
	rows := merge.iterateRows(ctx, suffixes, options)
	return func(yield func(Row, error) bool) {
		for row, err := range rows {
			if err != nil {
				// An invalid argument ends the transaction too.
				err = t.runStep(func() error { return err })
			}
			if !yield(row, err) {
				return
			}
		}
	}
}

// shardedToken resumes a sharded scan after lastSuffix.
type shardedToken struct {
	timestamp  Timestamp
	lastSuffix []byte
}

// shardedTokenVersion 1 has no checksum at its end, and is still decoded.
const shardedTokenVersion = 2

// getShardedTokenHeader has the format version and the direction.
func getShardedTokenHeader(version int, isReverse bool) []byte {
	if isReverse {
		return fmt.Appendf(nil, "s%dr", version)
	}
	return fmt.Appendf(nil, "s%df", version)
}

func (t shardedToken) encode(isReverse bool) []byte {
	encoded := append(binary.BigEndian.AppendUint64(getShardedTokenHeader(shardedTokenVersion, isReverse), uint64(t.timestamp)), t.lastSuffix...)
	return binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
}

func decodeShardedToken(encoded []byte, isReverse bool) (shardedToken, error) {
	const timestampBytes = 8
	body, isFound := bytes.CutPrefix(encoded, getShardedTokenHeader(1, isReverse))
	if end := len(encoded) - crc32.Size; !isFound && end >= 0 && crc32.ChecksumIEEE(encoded[:end]) == binary.BigEndian.Uint32(encoded[end:]) {
		body, isFound = bytes.CutPrefix(encoded[:end], getShardedTokenHeader(shardedTokenVersion, isReverse))
	}
	if !isFound || len(body) < timestampBytes || binary.BigEndian.Uint64(body) == 0 {
		return shardedToken{}, fmt.Errorf("%w: PageToken is damaged, or not from a sharded scan with Reverse=%t", ErrInvalidArgument, isReverse)
	}
	return shardedToken{Timestamp(binary.BigEndian.Uint64(body)), body[timestampBytes:]}, nil
}

// shardMerge merges the scans of all shards of a prefix.
type shardMerge struct {
	prefix    *ShardedPrefix
	fetchPage pageFetcher
	// concurrency limits the calls of fetchPage.
	concurrency int
	// timestamp is zero in a transaction, so that no page token matches it.
	timestamp Timestamp
}

func (m shardMerge) iterateRows(ctx context.Context, suffixes Span, options ScanOptions) iter.Seq2[Row, error] {
	suffixes, options.PageToken = suffixes.clone(), bytes.Clone(options.PageToken)
	return func(yield func(Row, error) bool) {
		cursors, err := m.openCursors(ctx, suffixes, options)
		for rowCount := 1; err == nil && cursors.Len() > 0; rowCount++ {
			first := cursors.cursors[0]
			if !yield(first.rows[0], nil) || rowCount == options.Limit {
				return
			}
			first.rows = first.rows[1:]
			if err = first.fillRows(ctx, m.fetchPage); len(first.rows) > 0 {
				heap.Fix(cursors, 0)
			} else {
				heap.Pop(cursors)
			}
		}
		if err != nil {
			yield(Row{}, err)
		}
	}
}

// skipReturnedSuffixes applies the page token. hasSuffixes is false if nothing remains.
func (m shardMerge) skipReturnedSuffixes(suffixes Span, options ScanOptions) (remaining Span, hasSuffixes bool, err error) {
	if len(options.PageToken) == 0 {
		return suffixes, true, nil
	}
	token, err := decodeShardedToken(options.PageToken, options.Reverse)
	switch {
	case err != nil:
		return Span{}, false, err
	case token.timestamp != m.timestamp || !suffixes.containsKey(token.lastSuffix):
		return Span{}, false, fmt.Errorf("%w: PageToken with timestamp=%d is from another span, snapshot or transaction", ErrInvalidArgument, token.timestamp)
	case options.Reverse:
		suffixes.End = token.lastSuffix
	default:
		suffixes.Start = append(bytes.Clone(token.lastSuffix), 0)
	}
	return suffixes, !bytes.Equal(suffixes.Start, suffixes.End), nil
}

// openCursors returns a heap of the shards that have rows.
func (m shardMerge) openCursors(ctx context.Context, suffixes Span, options ScanOptions) (*cursorHeap, error) {
	if _, err := buildScanRequest(suffixes, options); err != nil {
		return nil, err
	}
	result := &cursorHeap{prefix: m.prefix, isReverse: options.Reverse}
	suffixes, hasSuffixes, err := m.skipReturnedSuffixes(suffixes, options)
	if !hasSuffixes {
		return result, err
	}
	rowLimit := maxShardRowCount
	if options.Limit > 0 {
		rowLimit = min(rowLimit, options.Limit, 2*min(options.Limit/m.prefix.shardCount, rowLimit)+spareShardRowCount)
	}
	cursors := make([]shardCursor, m.prefix.shardCount)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(m.concurrency)
	for shard := range cursors {
		cursors[shard] = shardCursor{span: m.prefix.getShardSpan(shard, suffixes), options: ScanOptions{Reverse: options.Reverse, Limit: rowLimit}}
		group.Go(func() error { return cursors[shard].fillRows(groupContext, m.fetchPage) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for shard := range cursors {
		if len(cursors[shard].rows) > 0 {
			heap.Push(result, &cursors[shard])
		}
	}
	return result, nil
}

// shardCursor is the scan of one shard.
type shardCursor struct {
	span Span
	// options are those of the next page.
	options     ScanOptions
	rows        []Row
	hasLastPage bool
}

// fillRows leaves rows empty only at the end of the shard or after an error.
func (c *shardCursor) fillRows(ctx context.Context, fetchPage pageFetcher) error {
	for len(c.rows) == 0 && !c.hasLastPage {
		page, err := fetchPage(ctx, c.span, c.options)
		if err != nil {
			return err
		}
		c.rows, c.hasLastPage = page.Rows, len(page.NextPageToken) == 0
		c.options.PageToken, c.options.Limit = page.NextPageToken, min(2*c.options.Limit, maxShardRowCount)
	}
	return nil
}

// cursorHeap implements heap.Interface, by the suffix of each cursor's first row.
type cursorHeap struct {
	prefix    *ShardedPrefix
	isReverse bool
	cursors   []*shardCursor
}

func (h *cursorHeap) Len() int { return len(h.cursors) }

func (h *cursorHeap) Less(left, right int) bool {
	if h.isReverse {
		left, right = right, left
	}
	return bytes.Compare(h.prefix.trimShardPrefix(h.cursors[left].rows[0].Key), h.prefix.trimShardPrefix(h.cursors[right].rows[0].Key)) < 0
}

func (h *cursorHeap) Swap(left, right int) {
	h.cursors[left], h.cursors[right] = h.cursors[right], h.cursors[left]
}

func (h *cursorHeap) Push(cursor any) { h.cursors = append(h.cursors, cursor.(*shardCursor)) }

func (h *cursorHeap) Pop() any {
	last := h.cursors[len(h.cursors)-1]
	h.cursors = h.cursors[:len(h.cursors)-1]
	return last
}
