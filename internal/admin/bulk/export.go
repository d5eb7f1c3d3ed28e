package bulk

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	exportPartCount = 1024
	// bufferedPageCount is how far a part of an ordered export reads ahead of the output.
	bufferedPageCount = 8
	// bufferedPageBytes of text count as one such page. Escapes can make text 6 times as large as its rows.
	bufferedPageBytes = 3 * targetPageBytes
	// exportGracePeriod is short, because an export cannot be resumed.
	exportGracePeriod = 10 * time.Minute
)

// ExportOptions configures Export.
type ExportOptions struct {
	Snapshot *client.Snapshot
	Span     kv.Span
	Output   io.Writer
	// FormatRows returns the output for rows. It is called concurrently.
	FormatRows func([]client.Row) ([]byte, error)
	// Unordered writes pages as they arrive. In key order, large ranges are read
	// one at a time; see journal/backup/bulk-path.md.
	Unordered bool
}

// Export writes the rows of a span of the snapshot.
func (c *Cluster) Export(ctx context.Context, options ExportOptions) (Totals, error) {
	holdID := rand.Uint64()
	hold, err := c.HoldHistory(ctx, holdID, options.Snapshot.GetTimestamp(), exportGracePeriod)
	if err != nil {
		// A cancelled request may have placed the hold.
		(&Hold{cluster: c, id: holdID}).removeFromCluster(ctx)
		return Totals{}, err
	}
	release := sync.OnceFunc(func() { hold.Release(ctx) })
	defer release()
	// A write to Output may block beyond the end of ctx, until the process is killed.
	defer context.AfterFunc(ctx, release)()
	ranges := c.GetRanges(ctx)
	e := &exporter{ExportOptions: options, cluster: c, ranges: ranges, tracker: NewTracker("exporting", ranges.CountEndingRanges(options.Span), c.OnProgress)}
	export := e.exportInOrder
	if options.Unordered {
		export = e.exportUnordered
	}
	err = export(ctx, ranges.SplitSpan(options.Span, exportPartCount))
	if err == nil {
		err = c.CheckNoAbandonment(ctx, options.Snapshot.GetTimestamp())
	}
	return e.tracker.GetTotals(), cmp.Or(err, ctx.Err())
}

type exporter struct {
	ExportOptions
	cluster *Cluster
	ranges  *Ranges
	tracker *Tracker
}

func (e *exporter) readPart(ctx context.Context, part kv.Span, emit func(text []byte) error) error {
	return e.cluster.ReadSpan(ctx, e.Snapshot, part, func(page Page) error {
		// A page that follows smaller rows can be far above targetPageBytes, so it is formatted in pieces.
		start, byteCount := 0, 0
		for index, row := range page.Rows {
			if byteCount += len(row.Key) + len(row.Value); byteCount < 2*targetPageBytes && index < len(page.Rows)-1 {
				continue
			}
			text, err := e.FormatRows(page.Rows[start : index+1])
			if err == nil {
				err = emit(text)
			}
			if err != nil {
				return err
			}
			start, byteCount = index+1, 0
		}
		e.tracker.AddProgress(page.Totals, e.ranges.CountEndingRanges(page.Span))
		return nil
	})
}

func (e *exporter) exportUnordered(ctx context.Context, parts []kv.Span) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(e.cluster.Parallelism)
	var mutex sync.Mutex
	for _, part := range parts {
		group.Go(func() error {
			return e.readPart(ctx, part, func(text []byte) error {
				mutex.Lock()
				defer mutex.Unlock()
				_, err := e.Output.Write(text)
				return err
			})
		})
	}
	return group.Wait()
}

func (e *exporter) exportInOrder(ctx context.Context, parts []kv.Span) error {
	group, ctx := errgroup.WithContext(ctx)
	// queue has the pages of each started part. A part that fails does not close
	// its channel, so the output never continues past a gap.
	queue := make(chan chan []byte, e.cluster.Parallelism-1)
	group.Go(func() error {
		defer close(queue)
		for _, part := range parts {
			pages := make(chan []byte, bufferedPageCount)
			if err := sendValue(ctx, queue, pages); err != nil {
				return err
			}
			group.Go(func() error {
				err := e.readPart(ctx, part, func(text []byte) error { return sendText(ctx, pages, text) })
				if err == nil {
					close(pages)
				}
				return err
			})
		}
		return nil
	})
	group.Go(func() error {
		for pages := range queue {
			for isOpen := true; isOpen; {
				var text []byte
				select {
				case <-ctx.Done():
					return ctx.Err()
				case text, isOpen = <-pages:
				}
				if _, err := e.Output.Write(text); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return group.Wait()
}

// sendText follows a large text with empty pages, so that the capacity of pages limits bytes.
func sendText(ctx context.Context, pages chan<- []byte, text []byte) error {
	err := sendValue(ctx, pages, text)
	for count := len(text) / bufferedPageBytes; count > 0 && err == nil; count-- {
		err = sendValue(ctx, pages, nil)
	}
	return err
}

func sendValue[Value any](ctx context.Context, channel chan<- Value, value Value) error {
	select {
	case channel <- value:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
