package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sort"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// maxRangesAge is how long a list of ranges is used while they split and move.
const maxRangesAge = 2 * time.Second

// Ranges is an immutable list of the cluster's ranges. It affects only speed.
type Ranges struct {
	// starts are sorted, and the first is empty.
	starts    []*parakvv1.RangeStart
	fetchedAt time.Time
}

// GetRanges returns the latest list. If that is old, one caller replaces it.
func (c *Cluster) GetRanges(ctx context.Context) *Ranges {
	c.mutex.Lock()
	ranges := c.ranges
	isOld := time.Since(ranges.fetchedAt) > maxRangesAge
	if isOld {
		c.ranges = &Ranges{starts: ranges.starts, fetchedAt: time.Now()}
	}
	c.mutex.Unlock()
	if !isOld {
		return ranges
	}
	fetched, err := c.fetchRanges(ctx)
	if err != nil {
		return ranges
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ranges = fetched
	return fetched
}

func (c *Cluster) fetchRanges(ctx context.Context) (*Ranges, error) {
	ranges, request := &Ranges{}, &parakvv1.ListRangesRequest{}
	for {
		var page *parakvv1.ListRangesResponse
		if err := c.callAnyNode(ctx, func(ctx context.Context, node parakvv1.BulkClient) (err error) {
			page, err = node.ListRanges(ctx, request)
			return err
		}); err != nil {
			return nil, fmt.Errorf("list the ranges: %w", err)
		}
		for _, keyRange := range page.Ranges {
			// A page from another version of the directory may overlap the last one.
			if count := len(ranges.starts); count == 0 || bytes.Compare(ranges.starts[count-1].Start, keyRange.Start) < 0 {
				ranges.starts = append(ranges.starts, keyRange)
			}
		}
		if len(ranges.starts) == 0 || len(ranges.starts[0].Start) > 0 {
			return nil, errors.New("list the ranges: no range starts at the empty key")
		}
		if request.Start = page.NextStart; len(request.Start) == 0 {
			ranges.fetchedAt = time.Now()
			return ranges, nil
		}
	}
}

// findIndex returns the index of the range that contains key.
func (r *Ranges) findIndex(key []byte) int {
	return sort.Search(len(r.starts), func(index int) bool { return bytes.Compare(r.starts[index].Start, key) > 0 }) - 1
}

// findIndexFrom is findIndex for a key in the range at index or a later one.
func (r *Ranges) findIndexFrom(index int, key []byte) int {
	const maxStepCount = 4
	for range maxStepCount {
		if index+1 == len(r.starts) || bytes.Compare(key, r.starts[index+1].Start) < 0 {
			return index
		}
		index++
	}
	return r.findIndex(key)
}

// limitSpan returns the part of span in its first rangeCount ranges.
func (r *Ranges) limitSpan(span kv.Span, rangeCount int64) kv.Span {
	if next := int64(r.findIndex(span.Start)) + rangeCount; next < int64(len(r.starts)) {
		return span.Intersect(kv.Span{End: r.starts[next].Start})
	}
	return span
}

// CountEndingRanges returns the number of ranges that end in span or with it.
// The counts of adjacent spans add up.
func (r *Ranges) CountEndingRanges(span kv.Span) int64 {
	end := len(r.starts)
	if len(span.End) > 0 {
		end = r.findIndex(span.End)
	}
	return int64(end - r.findIndex(span.Start))
}

// SplitSpan cuts span at range boundaries into at most maxCount parts with about
// equally many ranges.
func (r *Ranges) SplitSpan(span kv.Span, maxCount int) []kv.Span {
	first, rangeCount := r.findIndex(span.Start), int(r.CountEndingRanges(span))
	partCount := min(maxCount, rangeCount)
	var parts []kv.Span
	for index := 1; index < partCount; index++ {
		boundary := r.starts[first+index*rangeCount/partCount].Start
		parts, span.Start = append(parts, kv.Span{Start: span.Start, End: boundary}), boundary
	}
	return append(parts, span)
}
