package backup

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"
)

// adoptFiles keeps the whole data files of earlier commands. It passes over those that are
// damaged, and those that overlap because two commands ran at once. Their spans are read again.
func (w *partWriter) adoptFiles(ctx context.Context) error {
	names, err := w.store.ListObjects(ctx)
	if err != nil {
		return err
	}
	var wholeFiles []dataFile
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(w.cluster.Parallelism)
	for _, name := range names {
		number := parseFileNumber(name)
		if number == 0 || name != getDataFileName(number) || !w.part.ownsIndex(number-1) {
			continue
		}
		w.nextNumber = max(w.nextNumber, number+w.part.Count)
		group.Go(func() error {
			file, err := readDataFile(ctx, w.store, number, w.manifest.Identity, func(*block) error { return ctx.Err() })
			if errors.Is(err, errDamaged) {
				return nil
			}
			w.mutex.Lock()
			defer w.mutex.Unlock()
			wholeFiles = append(wholeFiles, file)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	slices.SortFunc(wholeFiles, compareFileStarts)
	for _, file := range wholeFiles {
		if len(w.files) == 0 || !overlapsNextFile(w.files[len(w.files)-1], file) {
			w.files = append(w.files, file)
			w.tracker.AddProgress(file.Totals, w.ranges.CountEndingRanges(file.span))
		}
	}
	return nil
}
