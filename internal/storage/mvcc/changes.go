package mvcc

import (
	"bytes"

	"github.com/lemonfield-pay/parakv/internal/base/affinity"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// PutChange writes the change row of a version. It must share a batch with that version.
// Like outcomes, change rows stay after ClearSpans, until they expire.
func (s *Session) PutChange(key []byte, version kv.Version) {
	s.keyBuffer = rowcodec.AppendChangeKey(s.keyBuffer[:0], key, version.Timestamp)
	s.valueBuffer = rowcodec.AppendVersionValue(s.valueBuffer[:0], version)
	s.batch.PutRow(s.keyBuffer, s.valueBuffer)
}

// PutDeletionChange is PutChange for a deletion with a cause.
func (s *Session) PutDeletionChange(key []byte, timestamp hlc.Timestamp, cause kv.DeletionCause) {
	if observe := s.store.options.OnDeletionChange; observe != nil {
		observe(key, timestamp, cause)
	}
	s.keyBuffer = rowcodec.AppendChangeKey(s.keyBuffer[:0], key, timestamp)
	s.valueBuffer = rowcodec.AppendDeletionCause(s.valueBuffer[:0], cause)
	s.batch.PutRow(s.keyBuffer, s.valueBuffer)
}

// ExpireChanges lets the next Collection remove the change rows below horizon.
func (s *Store) ExpireChanges(horizon hlc.Timestamp) { s.raiseHorizons(Horizons{Change: horizon}) }

func (p *collectionPlan) getExpiredChanges() rowcodec.Bounds {
	return rowcodec.Bounds{Lower: rowcodec.AllChanges.Lower, Upper: rowcodec.AppendChangePrefix(nil, rowcodec.GetChangePeriod(p.horizons.Change), nil)}
}

// ChangeQuery selects the changes of Spans above After, up to and including Through.
type ChangeQuery struct {
	// Spans are sorted and disjoint.
	Spans          []kv.Span
	After, Through hlc.Timestamp
	// AfterKey omits the changes of the timestamp After+1 up to and including that key.
	AfterKey []byte
	// MaxBytes ends the page after the change that reaches it.
	MaxBytes int
	// Unstored are further changes for the page, which the store may have too.
	Unstored []kv.Change
}

// ChangePage has all changes of a query up to and including Through.
type ChangePage struct {
	// Encoded is a sequence of kv.Change, sorted by timestamp and then by key.
	Encoded []byte
	Through hlc.Timestamp
	// PartialKey is set if Encoded ends with the changes of the timestamp Through+1 up to and including that key.
	PartialKey []byte
	// SkipCount measures the rows of other spans that the read has passed. See valueBytesPerSkip.
	SkipCount int
}

// ChangeReader reads change rows on any goroutine.
type ChangeReader struct{ store *Store }

// NewChangeReader returns a reader that sees all writes of the session so far.
func (s *Session) NewChangeReader() ChangeReader {
	s.commitWrites()
	return ChangeReader{store: s.store}
}

// ReadPage may wait for the disk. The caller checks Horizons.Change afterwards.
func (r ChangeReader) ReadPage(query ChangeQuery) (ChangePage, error) {
	builder := newChangePageBuilder(&query)
	defer builder.releaseBuffers()
	for _, change := range query.Unstored {
		builder.addChange(change)
	}
	view := r.store.openView()
	defer view.closeView()
	skipCount := 0
	err := view.iterateBounds(rowcodec.MakeChangeBounds(query.After+1, query.Through), func(iterator *mergedIterator) (err error) {
		skipCount, err = collectChanges(iterator, &query, builder)
		return err
	})
	page := builder.finishPage()
	page.SkipCount = skipCount
	return page, err
}

// maxStepCount is the number of consecutive rows of other spans that a reader steps over before it seeks.
// A seek costs as much as about 10 steps, and with many ranges a node's groups alternate every few rows.
const maxStepCount = 24

// A row of another span counts as one more skip for each valueBytesPerSkip of its value, because the reader has loaded its block.
const valueBytesPerSkip = 256

// getMaxSkipCount follows MaxBytes, so the many small pages of a feed over many groups take no longer than a few large ones.
func (q *ChangeQuery) getMaxSkipCount() int {
	const minSkipCount, pageBytesPerSkip = 1024, 32
	return min(max(q.MaxBytes/pageBytesPerSkip, minSkipCount), maxSkipsPerChunk)
}

// collectChanges reads whole periods, because any row of a period may have its lowest timestamp.
func collectChanges(iterator *mergedIterator, query *ChangeQuery, builder *changePageBuilder) (skipCount int, err error) {
	const rowsPerYield = 64
	var yielder affinity.Yielder
	// remainingSpans are those that end above the last row of period that was compared.
	period, remainingSpans := rowcodec.GetChangePeriod(query.After+1), query.Spans
	stepCount := 0
	for rowCount, valid := 1, iterator.First(); valid; rowCount++ {
		if rowCount%rowsPerYield == 0 {
			yielder.YieldIfDue()
		}
		row, err := rowcodec.DecodeRowKey(iterator.Key())
		if err != nil {
			return skipCount, err
		}
		if next := rowcodec.ChangePeriod(row.Period); next > period {
			period, remainingSpans = next, query.Spans
			if builder.isFull() || skipCount >= query.getMaxSkipCount() {
				builder.lowerEnd(period.GetStart() - 1)
				return skipCount, nil
			}
		}
		remainingSpans = kv.DropSpansBefore(remainingSpans, row.Key)
		if len(remainingSpans) > 0 && bytes.Compare(remainingSpans[0].Start, row.Key) <= 0 {
			stepCount = 0
			if err := collectChange(iterator, row, builder); err != nil {
				return skipCount, err
			}
		} else {
			value, err := iterator.ValueAndErr()
			if err != nil {
				return skipCount, err
			}
			weight := 1 + len(value)/valueBytesPerSkip
			skipCount, stepCount = skipCount+weight, stepCount+weight
		}
		if stepCount > maxStepCount || len(remainingSpans) == 0 {
			stepCount, valid = 0, iterator.SeekGE(findNextOwnRow(remainingSpans, row))
		} else {
			valid = iterator.Next()
		}
	}
	return skipCount, nil
}

func collectChange(iterator *mergedIterator, row rowcodec.RowKey, builder *changePageBuilder) error {
	if !builder.containsChange(row.Timestamp, row.Key) {
		return nil
	}
	value, err := iterator.ValueAndErr()
	if err != nil {
		return err
	}
	change, err := rowcodec.DecodeChange(row, value)
	if err == nil {
		builder.addChange(change)
	}
	return err
}
