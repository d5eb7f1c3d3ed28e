package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

const (
	// MaxLineBytes fits the largest row with every byte as a 6-byte escape.
	MaxLineBytes = 8 * parakvv1.MaxValueBytes
	// chunkBytes of input are sorted into batches together.
	chunkBytes = 4 << 20
)

// LineParser decodes one line that is not blank. It appends the key and the value
// to buffer, and the row refers to them.
type LineParser func(line, buffer []byte) (row Row, extended []byte, err error)

// ImportOptions configures Import.
type ImportOptions struct {
	Input io.Reader
	// InputBytes is the size of Input, or zero if it is unknown.
	InputBytes int64
	// NewParser returns a parser for one goroutine.
	NewParser func() LineParser
	// Overwrite replaces the values that keys had when the import began.
	Overwrite bool
}

// ImportResult counts the rows of the input.
type ImportResult struct {
	Totals
	// UnchangedRowCount is the rows whose key already had their value.
	UnchangedRowCount int64 `json:"unchanged_row_count"`
}

// InvalidLineError reports the first line that is not a row. Exactly the lines up
// to ImportedLineCount were imported.
type InvalidLineError struct {
	Line, ImportedLineCount int
	Cause                   error
}

func (e *InvalidLineError) Error() string {
	if e.ImportedLineCount == 0 {
		return fmt.Sprintf("line %d: %v; no line was imported", e.Line, e.Cause)
	}
	return fmt.Sprintf("line %d: %v; only lines 1 to %d were imported", e.Line, e.Cause, e.ImportedLineCount)
}

// Import writes one row for each line of the input.
func (c *Cluster) Import(ctx context.Context, options ImportOptions) (ImportResult, error) {
	writer := &Writer{Cluster: c}
	if options.Overwrite {
		snapshot, err := c.DB.OpenSnapshot(ctx, nil)
		if err != nil {
			return ImportResult{}, err
		}
		writer.ReplaceThrough = snapshot.GetTimestamp()
	}
	tracker := NewTracker("importing", options.InputBytes, c.OnProgress)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(c.Parallelism)
	// Chunks are parsed concurrently. Each passes the first invalid line so far to
	// the next, so that nothing after that line is written.
	firstInvalid := make(chan error, 1)
	firstInvalid <- nil
	reading, stopReading := context.WithCancel(groupContext)
	defer stopReading()
	chunks := chunkReader{input: options.Input}
	var readErr error
	for readErr == nil && reading.Err() == nil {
		var next chunk
		if next, readErr = chunks.waitForChunk(reading); len(next.text) == 0 {
			break
		}
		previous, own := firstInvalid, make(chan error, 1)
		firstInvalid = own
		group.Go(func() error {
			rows, invalid := next.parseRows(options.NewParser())
			inputBytes := len(next.text)
			next.text = nil // The write may wait for long.
			invalid = cmp.Or(<-previous, invalid)
			if own <- invalid; invalid != nil {
				stopReading()
			} else if err := writer.WriteRows(groupContext, rows); err != nil {
				return err
			}
			tracker.AddProgress(CountRows(rows), int64(inputBytes))
			return nil
		})
	}
	if errors.Is(readErr, io.EOF) {
		readErr = nil
	}
	if err := cmp.Or(group.Wait(), <-firstInvalid, readErr, ctx.Err()); err != nil {
		return ImportResult{}, err
	}
	return ImportResult{Totals: tracker.GetTotals(), UnchangedRowCount: writer.CountUnchangedRows()}, nil
}
