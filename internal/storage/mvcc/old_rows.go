package mvcc

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

// maxOldRowPageBytes limits the keys and values that the search for one page reads.
const maxOldRowPageBytes = 4 << 20

// OldRowQuery selects the keys of Spans whose newest version exists, and has a commit timestamp below Before.
type OldRowQuery struct {
	// Spans are sorted and disjoint.
	Spans  []kv.Span
	Before hlc.Timestamp
	// The page ends after the key that reaches MaxRowCount selected rows, MaxKeyBytes in
	// their keys, or MaxVisitedCount keys of any kind.
	MaxRowCount, MaxKeyBytes, MaxVisitedCount int
}

// OldRow names the newest version of a selected key.
type OldRow struct {
	Key       []byte
	Timestamp hlc.Timestamp
}

// OldRowPage has the first rows of a query, in key order.
type OldRowPage struct {
	Rows []OldRow
	// ResumeKey is the lowest key that the search has not covered, or nil if it has covered all spans.
	ResumeKey []byte
	// DeletedKeyCount counts the visited keys whose newest version is a deletion.
	DeletedKeyCount int

	// buffers are those of the search's view. They are not pinned.
	buffers *writebuffer.Set
	// keys backs the keys of Rows.
	keys                                 []byte
	keyBytes, visitedCount, visitedBytes int
}

// OldRowReader searches for old rows on any goroutine.
type OldRowReader struct{ store *Store }

// NewOldRowReader returns a reader that sees all writes of the session so far.
func (s *Session) NewOldRowReader() OldRowReader {
	s.commitWrites()
	return OldRowReader{store: s.store}
}

// ReadPage may wait for the disk.
func (r OldRowReader) ReadPage(query *OldRowQuery) (*OldRowPage, error) {
	view := r.store.openView()
	defer view.closeView()
	page := &OldRowPage{buffers: view.pinned}
	for index := 0; index < len(query.Spans) && page.ResumeKey == nil; index++ {
		page.visitedCount += seekKeyCount
		err := view.iterateBounds(rowcodec.MakeBounds(rowcodec.KeyspaceVersion, query.Spans[index]), func(iterator *mergedIterator) error {
			return page.collectRows(iterator, query)
		})
		if err != nil {
			return nil, err
		}
	}
	return page, nil
}

func (p *OldRowPage) collectRows(iterator *mergedIterator, query *OldRowQuery) error {
	for valid := iterator.First(); valid; valid = iterator.NextPrefix() {
		row, err := rowcodec.DecodeRowKey(iterator.Key())
		if err != nil {
			return err
		}
		value, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		version, err := rowcodec.DecodeVersion(row.Timestamp, value)
		if err != nil {
			return err
		}
		if !version.Exists {
			p.DeletedKeyCount++
		} else if version.GetCommitTimestamp() < query.Before {
			p.appendRow(row.Key, row.Timestamp)
		}
		p.visitedCount++
		p.visitedBytes += len(row.Key) + len(value)
		if len(p.Rows) >= query.MaxRowCount || p.keyBytes >= query.MaxKeyBytes || p.visitedCount >= query.MaxVisitedCount || p.visitedBytes >= maxOldRowPageBytes {
			p.ResumeKey = kv.NextKey(row.Key)
			return nil
		}
	}
	return nil
}

func (p *OldRowPage) appendRow(key []byte, timestamp hlc.Timestamp) {
	const keyChunkBytes = 16 << 10
	if len(key) > cap(p.keys)-len(p.keys) {
		p.keys = make([]byte, 0, max(keyChunkBytes, len(key)))
	}
	start := len(p.keys)
	p.keys = append(p.keys, key...)
	p.keyBytes += len(key)
	p.Rows = append(p.Rows, OldRow{Key: slices.Clip(p.keys[start:]), Timestamp: timestamp})
}

// DropRewrittenRows removes the rows of page that have got a newer version since the search, without a read
// of the tables: each such version is in the active write buffer. It reports false, and removes none, if a
// flush has begun or ended meanwhile. The caller must then repeat the search.
func (s *Session) DropRewrittenRows(page *OldRowPage) (isCurrent bool) {
	s.commitWrites()
	buffers := s.pinBuffers()
	if buffers != page.buffers {
		return false
	}
	page.Rows = slices.DeleteFunc(page.Rows, func(row OldRow) bool {
		s.keyBuffer = rowcodec.AppendVersionKey(s.keyBuffer[:0], row.Key, hlc.MaxTimestamp)
		newest, _ := buffers.Active.FindRow(rowcodec.HashPrefix(s.keyBuffer), s.keyBuffer)
		return newest != nil && rowcodec.GetVersionTimestamp(newest.GetKey()) > row.Timestamp
	})
	return true
}
