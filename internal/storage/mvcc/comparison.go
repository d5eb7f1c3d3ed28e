package mvcc

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"hash"
	"sort"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

const (
	// spanSeekBytes is what the seek to a span counts toward PageRequest.MaxBytes.
	spanSeekBytes = 8 << 10
	// A page that finds few rows in its window ends after one omitted row for each pageBytesPerSkip
	// of PageRequest.MaxBytes, but not before minSkipLimit.
	pageBytesPerSkip, minSkipLimit = 64, 4 << 10
)

// StartOfRows is the Pebble key that precedes all replicated rows: outcomes, then versions, then changes.
var StartOfRows = rowcodec.AllOutcomes.Lower

// ErrHorizonsChanged rejects a repair that was planned before a garbage collection.
var ErrHorizonsChanged = errors.New("the horizons have changed since the rows were compared")

// Window selects the rows that all replicas of a group must have, however much
// each has collected, and however many later entries it has applied.
type Window struct {
	// Floors cover the horizons of all replicas. Of the versions of a key at or below
	// Floors.History, only the newest is selected. It is the key's base version.
	Floors Horizons
	// Ceiling is the highest selected timestamp of a version or a change, or deadline of an outcome.
	Ceiling hlc.Timestamp
}

// IsBaseVersion reports whether a selected row is the base version of its key.
func (w Window) IsBaseVersion(row rowcodec.RowKey) bool {
	return row.Space == rowcodec.KeyspaceVersion && row.Timestamp <= w.Floors.History
}

// hasExpired reports whether row is an outcome or a change that a store may have dropped.
func (h Horizons) hasExpired(row rowcodec.RowKey) bool {
	return row.Space == rowcodec.KeyspaceOutcome && row.Timestamp < h.Outcome || row.Space == rowcodec.KeyspaceChange && row.Timestamp < h.Change
}

// AlignKey moves a page boundary in front of all candidates for a base version,
// so that the base versions of one key are in the same page on all replicas.
func (w Window) AlignKey(boundary []byte) []byte {
	row, err := rowcodec.DecodeRowKey(boundary)
	if err != nil || !w.IsBaseVersion(row) {
		return boundary // The boundary of a span is not the key of a row.
	}
	return rowcodec.AppendVersionKey(nil, row.Key, w.Floors.History)
}

// StoredRow is a Pebble key and value.
type StoredRow struct {
	Key, Value []byte
}

// Code implements codec.Value. Decoding rejects a malformed row.
func (r *StoredRow) Code(c *codec.Codec) {
	c.Bytes(&r.Key)
	c.Bytes(&r.Value)
	if !c.IsDecoding() {
		return
	}
	if _, err := validateRow(r.Key, r.Value); err != nil {
		c.Fail("stored row: %v", err)
	}
}

// PageRequest asks for the first rows of a Window between the aligned Pebble keys Start and End.
type PageRequest struct {
	Window
	Start, End []byte
	// LastDeadline ends the outcomes with its period. Later ones may arrive faster than the pages are read.
	LastDeadline hlc.Timestamp
	// MaxBytes ends the page after the row that reaches it.
	MaxBytes uint64
	// ListsRows asks for Page.Rows.
	ListsRows bool
	// Since omits the versions and changes with a lower timestamp, and the outcomes with a lower deadline.
	Since hlc.Timestamp
	// SelectsOutcomesByCommit applies Ceiling to the commit timestamp of an outcome, instead of its deadline.
	SelectsOutcomesByCommit bool
}

// Code implements codec.Value. It omits Since and SelectsOutcomesByCommit, which v0.1.1 does not decode.
func (r *PageRequest) Code(c *codec.Codec) {
	r.Floors.Code(c)
	codec.Uint(c, &r.Ceiling)
	codeBoundary(c, &r.Start)
	codeBoundary(c, &r.End)
	codec.Uint(c, &r.LastDeadline)
	codec.Uint(c, &r.MaxBytes)
	c.Bool(&r.ListsRows)
}

func codeBoundary(c *codec.Codec, boundary *[]byte) {
	c.Bytes(boundary)
	if key := *boundary; c.IsDecoding() && (len(key) == 0 || int(key[len(key)-1])+2 > len(key)) {
		c.Fail("page boundary=%.200x is not a Pebble key", key)
	}
}

// Page describes the selected rows from PageRequest.Start up to End.
type Page struct {
	End                 []byte
	Digest              []byte
	RowCount, ByteCount uint64
	// Rows also has the base versions that are deletions. Digest and the counts
	// omit those, because another replica may have collected them.
	Rows []StoredRow
	// FirstKeyTimestamp is that of the oldest version that was read of the page's first key, or zero.
	FirstKeyTimestamp hlc.Timestamp
}

// Code implements codec.Value. It omits FirstKeyTimestamp, which v0.1.1 does not decode.
func (p *Page) Code(c *codec.Codec) {
	codeBoundary(c, &p.End)
	c.Bytes(&p.Digest)
	codec.Uint(c, &p.RowCount)
	codec.Uint(c, &p.ByteCount)
	codec.Slice(c, &p.Rows, (*StoredRow).Code)
}

// ReadPage reads one page of the rows of spans, which are sorted and disjoint. It blocks on the
// disk. The caller must check afterwards that the floors still cover the store's horizons.
func (s *Store) ReadPage(spans []kv.Span, request PageRequest) (Page, error) {
	view := s.openView()
	defer view.closeView()
	view.minTimestamp = request.Since
	reader := pageReader{request: request, spans: spans, digest: sha256.New()}
	firstOutcome := rowcodec.AppendOutcomePrefix(nil, s.getOutcomePeriod(max(request.Floors.Outcome, request.Since)), nil)
	outcomeEnd := rowcodec.AppendOutcomePrefix(nil, s.getOutcomePeriod(request.LastDeadline)+1, nil)
	err := reader.readBounds(view, rowcodec.Bounds{Lower: firstOutcome, Upper: outcomeEnd})
	index := sort.Search(len(spans), func(index int) bool {
		return rowcodec.CompareKeys(rowcodec.MakeBounds(rowcodec.KeyspaceVersion, spans[index]).Upper, request.Start) > 0
	})
	for ; index < len(spans) && err == nil && reader.page.End == nil; index++ {
		err = reader.readBounds(view, rowcodec.MakeBounds(rowcodec.KeyspaceVersion, spans[index]))
	}
	if err == nil {
		err = reader.readBounds(view, rowcodec.MakeChangeBounds(max(request.Floors.Change, request.Since), request.Ceiling))
	}
	if reader.page.End == nil {
		reader.page.End = request.End
	}
	reader.page.Digest = reader.digest.Sum(nil)
	return reader.page, err
}

// pageReader builds one Page. It sets page.End when the page is full.
type pageReader struct {
	request                PageRequest
	spans                  []kv.Span
	page                   Page
	digest                 hash.Hash
	rowBuffer, firstPrefix []byte
	seekCount, skipCount   uint64
	// usedBytes counts the rows toward request.MaxBytes.
	usedBytes uint64
	yielder   processorYielder
}

func (r *pageReader) isFull() bool {
	return r.usedBytes+r.seekCount*spanSeekBytes >= max(r.request.MaxBytes, 1) || r.skipCount >= max(r.request.MaxBytes/pageBytesPerSkip, minSkipLimit)
}

func (r *pageReader) readBounds(view *storeView, keys rowcodec.Bounds) error {
	keys = keys.Intersect(rowcodec.Bounds{Lower: r.request.Start, Upper: r.request.End})
	if keys.IsEmpty() || r.page.End != nil {
		return nil
	}
	if r.isFull() {
		r.page.End = keys.Lower
		return nil
	}
	err := view.iterateBounds(keys, r.readRows)
	r.seekCount++
	return err
}

func (r *pageReader) readRows(iterator *mergedIterator) error {
	for valid := iterator.First(); valid; {
		if r.isFull() {
			r.page.End = r.request.AlignKey(copyBytes(iterator.Key()))
			return nil
		}
		r.yielder.yieldIfDue(pageBytesPerSkip)
		row, err := rowcodec.DecodeRowKey(iterator.Key())
		if err != nil {
			return err
		}
		if next := findNextOwnRow(r.spans, row); next != nil {
			r.skipCount++
			valid = iterator.SeekGE(next)
			continue
		}
		r.observeFirstKey(iterator.Key(), row)
		if row.Timestamp < r.request.Since {
			r.skipCount++
			valid = iterator.NextPrefix() // The other rows of this prefix are older still.
			continue
		}
		value, err := iterator.ValueAndErr()
		timestamp := row.Timestamp
		if err == nil && row.Space == rowcodec.KeyspaceOutcome && r.request.SelectsOutcomesByCommit {
			timestamp, err = rowcodec.DecodeOutcome(value)
		}
		if err != nil {
			return err
		}
		if r.request.Floors.hasExpired(row) || timestamp > r.request.Ceiling {
			r.skipCount++
			valid = iterator.Next()
			continue
		}
		isBase := r.request.IsBaseVersion(row)
		r.addRow(iterator.Key(), value, isBase && len(value) == 0)
		if isBase {
			valid = iterator.NextPrefix()
		} else {
			valid = iterator.Next()
		}
	}
	return nil
}

func (r *pageReader) observeFirstKey(key []byte, row rowcodec.RowKey) {
	if row.Space == rowcodec.KeyspaceVersion && r.firstPrefix == nil {
		r.firstPrefix = copyBytes(rowcodec.GetPrefix(key))
	}
	if bytes.Equal(rowcodec.GetPrefix(key), r.firstPrefix) {
		r.page.FirstKeyTimestamp = row.Timestamp
	}
}

func (r *pageReader) addRow(key, value []byte, isCollectable bool) {
	rowBytes := uint64(len(key) + len(value))
	if r.request.ListsRows {
		r.page.Rows = append(r.page.Rows, StoredRow{Key: copyBytes(key), Value: copyBytes(value)})
	}
	if r.request.ListsRows || !isCollectable {
		r.usedBytes += rowBytes
	}
	if isCollectable {
		r.skipCount++
		return
	}
	r.rowBuffer = rowcodec.AppendRow(r.rowBuffer[:0], key, value)
	r.digest.Write(r.rowBuffer)
	r.yielder.yieldIfDue(len(value))
	r.page.RowCount++
	r.page.ByteCount += rowBytes
}

// Repair adds the rows that a comparison found missing.
type Repair struct {
	writer backgroundWriter
	rows   []StoredRow
}

// NewRepair does not block. comparedHorizons are those that the store had after the
// ReadPage that lacked rows. A later collection may drop a deletion that hides one of them.
func (s *Store) NewRepair(rows []StoredRow, comparedHorizons Horizons) *Repair {
	repair := &Repair{writer: s.newBackgroundWriter(), rows: rows}
	repair.writer.requiredHorizons = &comparedHorizons
	return repair
}

// Run commits the rows, and blocks while flushes are behind. After ErrSpansCleared
// or ErrHorizonsChanged it has added a prefix of them, and the page must be compared again.
func (r *Repair) Run() error {
	defer r.writer.store.repairCount.Add(1)
	for _, row := range r.rows {
		r.writer.PutRow(row.Key, row.Value)
		if err := r.writer.commitIfFull(); err != nil {
			return err
		}
	}
	return r.writer.commitOperations()
}

// CountRepairs rises after each Repair, whose rows reach the store without a Session.
func (s *Session) CountRepairs() uint64 { return s.store.repairCount.Load() }
