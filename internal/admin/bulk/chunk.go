package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
)

// longLineReadBytes at a time extend a chunk whose only line exceeds chunkBytes.
const longLineReadBytes = 256 << 10

// chunk is whole lines of the input.
type chunk struct {
	text []byte
	// precedingLineCount is the number of lines in earlier chunks.
	precedingLineCount int
}

func (c chunk) parseRows(parse LineParser) (rows []Row, err error) {
	// A row is no larger than its line, and an escaped control character has 5 bytes less, so the buffer seldom moves.
	buffer, lineNumber := make([]byte, 0, max(len(c.text)-5*bytes.Count(c.text, []byte(`\u00`)), 0)), c.precedingLineCount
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

type chunkReader struct {
	input io.Reader
	// partialLine was read after the last chunk.
	partialLine []byte
	lineCount   int
}

// readChunk returns io.EOF with the last chunk. That includes a chunk that ends
// within a line above MaxLineBytes, which parseRows rejects.
func (r *chunkReader) readChunk() (chunk, error) {
	next := chunk{text: r.partialLine, precedingLineCount: r.lineCount}
	for len(next.text) <= MaxLineBytes {
		start := len(next.text)
		readBytes, capacity := chunkBytes-start, chunkBytes
		if start >= chunkBytes {
			readBytes, capacity = longLineReadBytes, MaxLineBytes+longLineReadBytes
		}
		if cap(next.text) < capacity {
			next.text = append(make([]byte, 0, capacity), next.text...)
		}
		byteCount, err := io.ReadFull(r.input, next.text[start:start+readBytes])
		next.text = next.text[:start+byteCount]
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			break
		} else if err != nil {
			return chunk{}, fmt.Errorf("read the input after line %d: %w", r.lineCount, err)
		}
		if end := bytes.LastIndexByte(next.text[start:], '\n') + start + 1; end > start {
			next.text, r.partialLine = next.text[:end], bytes.Clone(next.text[end:])
			r.lineCount += bytes.Count(next.text, []byte{'\n'})
			return next, nil
		}
	}
	return next, io.EOF
}

// waitForChunk is readChunk, unless ctx ends while the input is silent. r must not be used after that.
func (r *chunkReader) waitForChunk(ctx context.Context) (chunk, error) {
	var next chunk
	result := make(chan error, 1)
	go func() {
		var err error
		next, err = r.readChunk()
		result <- err
	}()
	select {
	case err := <-result:
		return next, err
	case <-ctx.Done():
		return chunk{}, ctx.Err()
	}
}
