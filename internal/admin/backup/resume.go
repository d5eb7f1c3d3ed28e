package backup

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"
)

// adoptFiles keeps the whole data files of an interrupted run, and removes those
// that are unfinished or damaged. Their spans are read again.
func (c *creation) adoptFiles(ctx context.Context) error {
	directory := os.DirFS(c.directory.Name())
	temporaryNames, temporaryErr := fs.Glob(directory, "rows-*"+temporarySuffix)
	names, err := fs.Glob(directory, dataFilePattern)
	if err := cmp.Or(err, temporaryErr); err != nil {
		return err
	}
	for _, name := range temporaryNames {
		if err := os.Remove(c.getPath(name)); err != nil {
			return err
		}
	}
	// In numeric order, each file moves to a number that is already free.
	slices.SortFunc(names, func(left, right string) int {
		return cmp.Or(cmp.Compare(len(left), len(right)), cmp.Compare(left, right))
	})
	files := make([]*dataFile, len(names))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(c.cluster.Parallelism)
	for index, name := range names {
		group.Go(func() error {
			file, err := readDataFile(c.directory.Name(), name, c.manifest.Identity, func(*block) error { return ctx.Err() })
			if errors.Is(err, errDamaged) {
				return os.Remove(c.getPath(name))
			}
			files[index] = &file
			c.tracker.AddProgress(file.Totals, c.ranges.CountEndingRanges(file.span))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, file := range slices.DeleteFunc(files, func(file *dataFile) bool { return file == nil }) {
		if err := c.addFile(*file); err != nil {
			return err
		}
	}
	return nil
}
