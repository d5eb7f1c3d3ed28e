package client

import (
	"context"
	"errors"
	"slices"
	"testing"
)

// fetchNumberedPage returns pages of one row, whose key and next token count the pages.
func fetchNumberedPage(_ context.Context, _ Span, options ScanOptions) (Page, error) {
	return Page{Rows: []Row{{Key: options.PageToken}}, NextPageToken: append(slices.Clone(options.PageToken), 0)}, nil
}

func TestScanYieldsPagesInOrderUpToItsLimit(t *testing.T) {
	for name, schedule := range map[string]pageSchedule{"ahead": fetchAhead, "on demand": fetchOnDemand} {
		var pageIndexes []int
		for row, err := range iteratePages(t.Context(), Span{}, ScanOptions{Limit: 5}, fetchNumberedPage, schedule) {
			if err != nil {
				t.Fatal(err)
			}
			pageIndexes = append(pageIndexes, len(row.Key))
		}
		if expected := []int{0, 1, 2, 3, 4}; !slices.Equal(pageIndexes, expected) {
			t.Errorf("schedule=%s: page_indexes=%v, expected %v", name, pageIndexes, expected)
		}
	}
}

func TestEndingAScanCancelsThePageFetchedAhead(t *testing.T) {
	started, ended := make(chan struct{}), make(chan error)
	fetchPage := func(ctx context.Context, span Span, options ScanOptions) (Page, error) {
		if len(options.PageToken) == 2 {
			close(started)
			<-ctx.Done()
			ended <- ctx.Err()
		}
		return fetchNumberedPage(ctx, span, options)
	}
	for row, err := range iteratePages(t.Context(), Span{}, ScanOptions{}, fetchPage, fetchAhead) {
		if err != nil {
			t.Fatal(err)
		}
		if len(row.Key) == 1 {
			<-started
			break
		}
	}
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Fatalf("error=%v, expected context.Canceled", err)
	}
}
