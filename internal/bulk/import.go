package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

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
		if next, readErr = chunks.readChunk(); len(next.text) == 0 {
			break
		}
		previous, own := firstInvalid, make(chan error, 1)
		firstInvalid = own
		group.Go(func() error {
			rows, invalid := next.parseRows(options.NewParser())
			invalid = cmp.Or(<-previous, invalid)
			if own <- invalid; invalid != nil {
				stopReading()
			} else if err := writer.WriteRows(groupContext, rows); err != nil {
				return err
			}
			tracker.AddProgress(CountRows(rows), int64(len(next.text)))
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

// chunk is whole lines of the input.
type chunk struct {
	text []byte
	// precedingLineCount is the number of lines in earlier chunks.
	precedingLineCount int
}

func (c chunk) parseRows(parse LineParser) (rows []Row, err error) {
	// A row is no larger than its line, so the buffer never moves.
	buffer, lineNumber := make([]byte, 0, len(c.text)), c.precedingLineCount
	const minRowLineBytes = 20
	rows = make([]Row, 0, min(bytes.Count(c.text, []byte{'\n'})+1, len(c.text)/minRowLineBytes))
	for line := range bytes.Lines(c.text) {
		lineNumber++
		var row Row
		if len(line) > MaxLineBytes {
			err = fmt.Errorf("the line exceeds max_line_bytes=%d; expected one row per line, ended by LF or CRLF", MaxLineBytes)
		} else if line = bytes.TrimSpace(line); len(line) == 0 {
			continue
		} else if row, buffer, err = parse(line, buffer); err == nil {
			err = ValidateRow(&row)
		}
		if err != nil {
			return nil, &InvalidLineError{Line: lineNumber, ImportedLineCount: c.precedingLineCount, Cause: err}
		}
		row.Line = lineNumber
		rows = append(rows, row)
	}
	return rows, nil
}

// ValidateRow checks the size limits of a key and a value.
func ValidateRow(row *Row) error {
	if failure := cmp.Or(parakvv1.ValidateKey(row.Key), parakvv1.CheckLimit("value_bytes", len(row.Value), parakvv1.MaxValueBytes)); failure != nil {
		return errors.New(failure.Message)
	}
	return nil
}

type chunkReader struct {
	input io.Reader
	// partialLine was read after the last chunk.
	partialLine []byte
	lineCount   int
}

// readChunk returns io.EOF with the last chunk. That includes a chunk that ends
// within a line above MaxLineBytes, which parseRows refuses.
func (r *chunkReader) readChunk() (chunk, error) {
	next := chunk{text: r.partialLine, precedingLineCount: r.lineCount}
	for len(next.text) <= MaxLineBytes {
		start := len(next.text)
		next.text = slices.Grow(next.text, chunkBytes)
		byteCount, err := io.ReadFull(r.input, next.text[start:start+chunkBytes])
		next.text = next.text[:start+byteCount]
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			break
		} else if err != nil {
			return chunk{}, fmt.Errorf("read the input after line %d: %w", r.lineCount, err)
		}
		if end := bytes.LastIndexByte(next.text, '\n') + 1; end > 0 {
			next.text, r.partialLine = next.text[:end], bytes.Clone(next.text[end:])
			r.lineCount += bytes.Count(next.text, []byte{'\n'})
			return next, nil
		}
	}
	return next, io.EOF
}
