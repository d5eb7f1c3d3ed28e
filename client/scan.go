package client

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"math"
	"sync"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// ScanOptions configures a scan. The zero value reads a whole span in ascending
// key order.
type ScanOptions struct {
	Reverse bool
	// Limit is the most rows that one Scan or ScanPage call returns. Zero is no limit.
	Limit int
	// PageToken resumes after an earlier Page of the same span and direction, at
	// that page's timestamp. It works in any client of the cluster.
	PageToken []byte

	// isLimitFinal is set by the iterators, whose callers get no token.
	isLimitFinal bool
}

// Page is a part of a scan of at most 4 MiB.
type Page struct {
	// Rows may be empty before the last page.
	Rows          []Row
	ReadTimestamp Timestamp
	// NextPageToken is empty after the last page.
	NextPageToken []byte
}

func buildScanRequest(span Span, options ScanOptions) (*parakvv1.ScanRequest, error) {
	if options.Limit < 0 {
		return nil, fmt.Errorf("%w: Limit=%d is negative", ErrInvalidArgument, options.Limit)
	}
	return &parakvv1.ScanRequest{
		Span:         span.toMessage(),
		Reverse:      options.Reverse,
		Limit:        uint32(min(options.Limit, math.MaxInt32)),
		PageToken:    options.PageToken,
		IsLimitFinal: options.isLimitFinal,
	}, span.validate()
}

func convertScanResponse(response *parakvv1.ScanResponse) (Page, error) {
	if response.GetReadTimestamp() == 0 {
		return Page{}, errMalformedResponse
	}
	return Page{Rows: convertRows(response.Rows), ReadTimestamp: Timestamp(response.ReadTimestamp), NextPageToken: response.NextPageToken}, nil
}

type pageFetcher func(context.Context, Span, ScanOptions) (Page, error)

// pageSchedule returns a function that waits for the page of fetch.
type pageSchedule func(pageIndex int, fetch func() (Page, error)) func() (Page, error)

// fetchOnDemand is for a transaction, whose next page must show the writes of the loop body.
func fetchOnDemand(_ int, fetch func() (Page, error)) func() (Page, error) { return fetch }

// fetchAhead fetches a page while the caller handles the one before. It starts
// at the third, so a loop that ends within the first page wastes nothing.
func fetchAhead(pageIndex int, fetch func() (Page, error)) func() (Page, error) {
	if pageIndex < 2 {
		return fetch
	}
	fetchOnce := sync.OnceValues(fetch)
	go func() { _, _ = fetchOnce() }()
	return fetchOnce
}

func iteratePages(ctx context.Context, span Span, initial ScanOptions, fetchPage pageFetcher, schedule pageSchedule) iter.Seq2[Row, error] {
	span, initial.PageToken, initial.isLimitFinal = span.clone(), bytes.Clone(initial.PageToken), true
	return func(yield func(Row, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		schedulePage := func(pageIndex int, options ScanOptions) func() (Page, error) {
			return schedule(pageIndex, func() (Page, error) { return fetchPage(ctx, span, options) })
		}
		options := initial
		for pageIndex, waitForPage := 0, schedulePage(0, options); waitForPage != nil; pageIndex++ {
			page, err := waitForPage()
			if err != nil {
				yield(Row{}, err)
				return
			}
			waitForPage = nil
			if options.advancePast(page) {
				waitForPage = schedulePage(pageIndex+1, options)
			}
			for _, row := range page.Rows {
				if !yield(row, nil) {
					return
				}
			}
		}
	}
}

// advancePast changes the options to those of the next page, and reports whether there is one.
func (o *ScanOptions) advancePast(page Page) bool {
	if o.Limit > 0 {
		if o.Limit -= len(page.Rows); o.Limit <= 0 {
			return false
		}
	}
	o.PageToken = page.NextPageToken
	return len(o.PageToken) > 0
}
