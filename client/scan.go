package client

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"math"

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
		Span:      span.toMessage(),
		Reverse:   options.Reverse,
		Limit:     uint32(min(options.Limit, math.MaxInt32)),
		PageToken: options.PageToken,
	}, span.validate()
}

func convertScanResponse(response *parakvv1.ScanResponse) (Page, error) {
	if response == nil {
		return Page{}, errMalformedResponse
	}
	return Page{Rows: convertRows(response.Rows), ReadTimestamp: Timestamp(response.ReadTimestamp), NextPageToken: response.NextPageToken}, nil
}

func iteratePages(ctx context.Context, span Span, initial ScanOptions, scanPage func(context.Context, Span, ScanOptions) (Page, error)) iter.Seq2[Row, error] {
	span, initial.PageToken = span.clone(), bytes.Clone(initial.PageToken)
	return func(yield func(Row, error) bool) {
		for options := initial; ; {
			page, err := scanPage(ctx, span, options)
			if err != nil {
				yield(Row{}, err)
				return
			}
			for _, row := range page.Rows {
				if !yield(row, nil) {
					return
				}
			}
			if options.Limit > 0 {
				if options.Limit -= len(page.Rows); options.Limit <= 0 {
					return
				}
			}
			if options.PageToken = page.NextPageToken; len(options.PageToken) == 0 {
				return
			}
		}
	}
}
