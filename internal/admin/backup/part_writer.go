package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// spansPerWorker evens out the work if the ranges differ in size.
const spansPerWorker = 4

// errFileFull ends the read of a span.
var errFileFull = errors.New("the data file is full")

// partWriter covers the spans of one part with data files.
type partWriter struct {
	*creation
	part     Part
	snapshot *client.Snapshot
	// ranges is the unit of progress.
	ranges  *bulk.Ranges
	tracker *bulk.Tracker

	// mutex guards the fields below.
	mutex sync.Mutex
	files []dataFile
	// nextNumber advances by part.Count, so no two parts share a number.
	nextNumber int
}

func (w *partWriter) writeFiles(ctx context.Context) (err error) {
	w.snapshot, err = w.cluster.DB.OpenSnapshotAt(w.manifest.SnapshotTimestamp)
	if err != nil {
		return err
	}
	w.ranges, w.nextNumber = w.cluster.GetRanges(ctx), w.part.Number
	spans, rangeCount := w.manifest.listSpans(w.part), int64(0)
	for _, span := range spans {
		rangeCount += w.ranges.CountEndingRanges(span)
	}
	w.tracker = bulk.NewTracker("backing up", rangeCount, w.cluster.OnProgress)
	if err := w.adoptFiles(ctx); err != nil {
		return err
	}
	gaps, err := listGaps(w.files, spans)
	if err != nil {
		return err
	}
	if err := w.writeSpans(ctx, gaps); err != nil {
		return err
	}
	if err := checkCoverage(w.files, spans); err != nil {
		return err
	}
	return w.checkFilesExist(ctx)
}

// writeSpans writes data files for spans. What remains of a span after a full
// file is halved by the current ranges, so the work spreads to where the data is.
func (w *partWriter) writeSpans(ctx context.Context, spans []kv.Span) error {
	group, ctx := errgroup.WithContext(ctx)
	idleWriters := make(chan *dataFileWriter, w.cluster.Parallelism)
	for range cap(idleWriters) {
		idleWriters <- &dataFileWriter{}
	}
	var startSpans func(whole kv.Span, spanCount int)
	startSpans = func(whole kv.Span, spanCount int) {
		for _, span := range w.cluster.GetRanges(ctx).SplitSpan(whole, spanCount) {
			group.Go(func() error {
				writer := <-idleWriters
				defer func() { idleWriters <- writer }()
				if err := ctx.Err(); err != nil {
					return err
				}
				end, err := w.writeFile(ctx, writer, span)
				if err == nil && string(end) != string(span.End) {
					startSpans(kv.Span{Start: end, End: span.End}, 2)
				}
				return err
			})
		}
	}
	for _, span := range spans {
		startSpans(span, max(1, spansPerWorker*w.cluster.Parallelism/len(spans)))
	}
	return group.Wait()
}

// writeFile writes one data file from the start of span, and returns its end.
func (w *partWriter) writeFile(ctx context.Context, writer *dataFileWriter, span kv.Span) (end []byte, err error) {
	file := dataFile{span: span}
	writer.startFile(w.manifest.Identity, span.Start)
	err = w.cluster.ReadSpan(ctx, w.snapshot, span, func(page bulk.Page) error {
		for _, row := range page.Rows {
			writer.appendRow(bulk.Row{Key: row.Key, Value: row.Value, CommitTimestamp: row.CommitTimestamp})
		}
		w.tracker.AddProgress(page.Totals, w.ranges.CountEndingRanges(page.Span))
		// The end of a page may share the memory of the whole page.
		file.span.End = bytes.Clone(page.Span.End)
		file.AddTotals(page.Totals)
		// Rows of a few bytes take more space in a file than their keys and values.
		if file.ByteCount >= w.FileBytes || len(writer.content) >= defaultFileBytes {
			return errFileFull
		}
		return nil
	})
	if err != nil && !errors.Is(err, errFileFull) {
		return nil, err
	}
	return file.span.End, w.storeFile(ctx, file, writer.finishFile(file.span.End))
}

// storeFile takes the next free number. A late write of an earlier process may have taken one.
func (w *partWriter) storeFile(ctx context.Context, file dataFile, content []byte) (err error) {
	for err = objectstore.ErrConflict; errors.Is(err, objectstore.ErrConflict); {
		w.mutex.Lock()
		file.number = w.nextNumber
		w.nextNumber += w.part.Count
		w.mutex.Unlock()
		setFileNumber(content, file.number)
		_, err = w.store.PutObject(ctx, getDataFileName(file.number), content, objectstore.Absent)
	}
	if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.files = append(w.files, file)
	return nil
}

// checkFilesExist notices a file that was deleted during a long backup, while the snapshot can still replace it.
// It also notices a copy of an incomplete backup that lacks files of its complete parts.
func (w *partWriter) checkFilesExist(ctx context.Context) error {
	names, err := w.store.ListObjects(ctx)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, file := range w.files {
		if _, exists := slices.BinarySearch(names, getDataFileName(file.number)); !exists {
			return fmt.Errorf("file=%s was deleted during the backup", getDataFileName(file.number))
		}
	}
	for number := range w.manifest.iterateFileNumbers() {
		if _, exists := slices.BinarySearch(names, getDataFileName(number)); !exists {
			return fmt.Errorf("%w: file=%s of a finished part is missing; start again in an empty location", errDamaged, getDataFileName(number))
		}
	}
	return nil
}
