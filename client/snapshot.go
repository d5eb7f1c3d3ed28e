package client

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"
	"sort"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// Snapshot reads at one timestamp. It never conflicts and blocks no writer. It
// holds nothing on the nodes, so it needs no Close, and it works until its
// timestamp leaves the history retention period.
type Snapshot struct {
	db        *DB
	timestamp Timestamp
	// spans are sorted and neither overlap nor touch.
	spans []Span
}

// OpenSnapshot returns a snapshot of spans that includes every transaction
// acknowledged before the call. No spans is the whole key space. Reads outside
// spans fail with ErrInvalidArgument, because they could be stale.
func (db *DB) OpenSnapshot(ctx context.Context, spans []Span) (*Snapshot, error) {
	if len(spans) == 0 {
		spans = []Span{{}}
	}
	for _, span := range spans {
		if err := span.validate(); err != nil {
			return nil, err
		}
	}
	spans = mergeSpans(spans)
	if failure := parakvv1.CheckLimit("span_count", len(spans), parakvv1.MaxReadKeyCount); failure != nil {
		return nil, convertError(failure)
	}
	request := &parakvv1.OpenSnapshotRequest{}
	for _, span := range spans {
		request.Spans = append(request.Spans, span.toMessage())
	}
	ctx, cancel := ensureDeadline(ctx, db.config.RequestTimeout)
	defer cancel()
	if err := db.settleAmbiguous(ctx, nil, spans); err != nil {
		return nil, err
	}
	response, err := db.sendIdempotent(ctx, attemptState{}, &parakvv1.Request{Body: &parakvv1.Request_OpenSnapshot{OpenSnapshot: request}})
	if err != nil {
		return nil, err
	}
	timestamp := Timestamp(response.GetOpenSnapshot().GetReadTimestamp())
	return &Snapshot{db: db, timestamp: timestamp, spans: spans}, nil
}

// OpenSnapshotAt returns a snapshot of the whole key space at a past timestamp,
// such as a commit timestamp or that of another snapshot. It sends no request.
func (db *DB) OpenSnapshotAt(timestamp Timestamp) (*Snapshot, error) {
	if timestamp == 0 {
		return nil, fmt.Errorf("%w: timestamp=0 is not a cluster time", ErrInvalidArgument)
	}
	return &Snapshot{db: db, timestamp: timestamp, spans: []Span{{}}}, nil
}

// GetTimestamp returns the timestamp at which the snapshot reads.
func (s *Snapshot) GetTimestamp() Timestamp { return s.timestamp }

// Get returns the state of key in the snapshot.
func (s *Snapshot) Get(ctx context.Context, key []byte) (Row, error) {
	return takeOnlyRow(s.GetMany(ctx, key))
}

// GetMany returns one row per key, in order.
func (s *Snapshot) GetMany(ctx context.Context, keys ...[]byte) ([]Row, error) {
	for _, key := range keys {
		if _, found := s.findSpan(key); !found {
			return nil, fmt.Errorf("%w: key=%.80q is outside the spans of the snapshot", ErrInvalidArgument, key)
		}
	}
	return s.db.getRows(ctx, keys, s.timestamp)
}

// Scan iterates over the existing keys of span, like DB.Scan.
func (s *Snapshot) Scan(ctx context.Context, span Span, options ScanOptions) iter.Seq2[Row, error] {
	return iteratePages(ctx, span, options, s.ScanPage, fetchAhead)
}

// ScanPage returns one page of a scan.
func (s *Snapshot) ScanPage(ctx context.Context, span Span, options ScanOptions) (Page, error) {
	if declared, found := s.findSpan(span.Start); !found || endsAfter(span, declared) {
		return Page{}, fmt.Errorf("%w: span start=%.80q end=%.80q is outside the spans of the snapshot", ErrInvalidArgument, span.Start, span.End)
	}
	page, err := s.db.scanPage(ctx, span, options, s.timestamp)
	if err == nil && page.ReadTimestamp != s.timestamp {
		return Page{}, fmt.Errorf("%w: PageToken has timestamp=%d, expected the snapshot's %d", ErrInvalidArgument, page.ReadTimestamp, s.timestamp)
	}
	return page, err
}

func (s *Snapshot) findSpan(key []byte) (Span, bool) {
	index := sort.Search(len(s.spans), func(index int) bool { return bytes.Compare(s.spans[index].Start, key) > 0 }) - 1
	if index < 0 {
		return Span{}, false
	}
	return s.spans[index], s.spans[index].containsKey(key)
}

func endsAfter(span, other Span) bool {
	return len(other.End) > 0 && (len(span.End) == 0 || bytes.Compare(span.End, other.End) > 0)
}

// mergeSpans returns a sorted copy in which no spans overlap or touch.
func mergeSpans(spans []Span) (merged []Span) {
	for _, span := range slices.SortedFunc(slices.Values(spans), func(a, b Span) int { return bytes.Compare(a.Start, b.Start) }) {
		last := len(merged) - 1
		switch {
		case last < 0 || len(merged[last].End) > 0 && bytes.Compare(merged[last].End, span.Start) < 0:
			merged = append(merged, span.clone())
		case endsAfter(span, merged[last]):
			merged[last].End = bytes.Clone(span.End)
		}
	}
	return merged
}
