package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// Source is a complete backup.
type Source struct {
	Manifest
	directory string
}

// Verify reads every byte of a backup, and returns it only if it is complete and
// undamaged. onProgress may be nil.
func Verify(ctx context.Context, directory string, parallelism int, onProgress func(bulk.Progress)) (*Source, error) {
	manifest, err := readManifest(directory)
	if err != nil {
		return nil, err
	}
	if !manifest.IsComplete {
		return nil, errors.New("the backup is incomplete; run `parakv backup` with this directory again to finish it")
	}
	source := &Source{Manifest: manifest, directory: directory}
	return source, source.visitBlocks(ctx, parallelism, bulk.NewTracker("verifying the files", manifest.ByteCount, onProgress),
		func(context.Context, *block) error { return nil })
}

// visitBlocks reads several files at a time. It succeeds only if the visited
// blocks are the whole backup, so files that change after Verify are noticed too.
func (s *Source) visitBlocks(ctx context.Context, parallelism int, tracker *bulk.Tracker, visit func(context.Context, *block) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(parallelism)
	var mutex sync.Mutex
	var files []dataFile
	for number := 1; number <= s.FileCount && groupContext.Err() == nil; number++ {
		group.Go(func() error {
			file, err := readDataFile(s.directory, getDataFileName(number), s.Identity, func(b *block) error {
				totals := bulk.CountRows(b.rows)
				if err := cmp.Or(visit(groupContext, b), groupContext.Err()); err != nil {
					return err
				}
				tracker.AddProgress(totals, totals.ByteCount)
				return nil
			})
			mutex.Lock()
			defer mutex.Unlock()
			files = append(files, file)
			return err
		})
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	if err := checkCoverage(files); err != nil {
		return err
	}
	if totals := tracker.GetTotals(); totals != s.Totals {
		return fmt.Errorf("the data files have row_count=%d byte_count=%d, but the manifest has %d and %d", totals.RowCount, totals.ByteCount, s.RowCount, s.ByteCount)
	}
	return nil
}

// checkCoverage requires every key to be in the span of exactly one file.
func checkCoverage(files []dataFile) error {
	gaps, err := listGaps(files)
	if err == nil && len(gaps) > 0 {
		err = fmt.Errorf("the backup is incomplete: no data file covers the keys from start=%.80q to end=%.80q", gaps[0].Start, gaps[0].End)
	}
	return err
}

// listGaps sorts files and returns the spans that none covers.
func listGaps(files []dataFile) (gaps []kv.Span, err error) {
	slices.SortFunc(files, func(left, right dataFile) int { return bytes.Compare(left.span.Start, right.span.Start) })
	var coveredEnd []byte
	for index, file := range files {
		switch order := bytes.Compare(coveredEnd, file.span.Start); {
		case order > 0 || (index > 0 && len(coveredEnd) == 0):
			return nil, fmt.Errorf("file=%s and file=%s both cover key=%.80q", files[index-1].name, file.name, file.span.Start)
		case order < 0:
			gaps = append(gaps, kv.Span{Start: coveredEnd, End: file.span.Start})
		}
		coveredEnd = file.span.End
	}
	if len(files) == 0 || len(coveredEnd) > 0 {
		gaps = append(gaps, kv.Span{Start: coveredEnd})
	}
	return gaps, nil
}
