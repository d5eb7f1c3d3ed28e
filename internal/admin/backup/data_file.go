package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// A data file is dataFileMagic, one byte of formatVersion, the file's number in 8 bytes,
// and frames of adjacent blocks. A frame is the length and the CRC-32C of its payload, in
// 4 bytes each, and the payload: one block, compressed with Zstandard. Integers are little-endian.
const (
	dataFileMagic    = "parakv-backup\n"
	frameHeaderBytes = 8
	fileNumberBytes  = 8
)

// errDamaged marks the errors that come from the content of a file, not from I/O.
var errDamaged = errors.New("the file is damaged")

var decompressBlock = NewDecompressor(maxBlockBytes)

func getDataFileName(number int) string { return fmt.Sprintf("rows-%06d.data", number) }

// parseFileNumber returns the number of a data file or of its unfinished write, and otherwise zero.
func parseFileNumber(name string) (number int) {
	if _, err := fmt.Sscanf(name, "rows-%d.data", &number); err != nil || number < 0 {
		return 0
	}
	return number
}

func makeFileHeader() []byte {
	return binary.LittleEndian.AppendUint64(append([]byte(dataFileMagic), formatVersion), 0)
}

// setFileNumber binds the content of a file to its name. A process that reads only some
// of the files then notices if one is a copy of another.
func setFileNumber(content []byte, number int) {
	binary.LittleEndian.PutUint64(content[len(dataFileMagic)+1:], uint64(number))
}

// dataFile summarizes one file.
type dataFile struct {
	number int
	span   kv.Span
	bulk.Totals
}

// dataFileWriter turns rows in key order into blocks.
type dataFileWriter struct {
	// content is the file so far.
	content []byte
	// next collects the rows of the next block.
	next      block
	nextBytes int
	encoded   []byte
}

// startFile reuses the buffers of the previous file.
func (w *dataFileWriter) startFile(identity Identity, start []byte) {
	w.content = append(w.content[:0], makeFileHeader()...)
	w.next, w.nextBytes = block{Identity: identity, span: kv.Span{Start: start}, rows: w.next.rows[:0]}, 0
}

// appendRow keeps row until its block is encoded.
func (w *dataFileWriter) appendRow(row bulk.Row) {
	if w.nextBytes >= targetBlockBytes || len(w.next.rows) == maxBlockRowCount {
		w.appendBlock(row.Key, false)
	}
	w.next.rows, w.nextBytes = append(w.next.rows, row), w.nextBytes+row.CountBytes()
}

// finishFile declares that the file has all rows below end. The content is valid until startFile.
func (w *dataFileWriter) finishFile(end []byte) (content []byte) {
	w.appendBlock(end, true)
	return w.content
}

func (w *dataFileWriter) appendBlock(end []byte, isLast bool) {
	w.next.span.End, w.next.isLast = end, isLast
	w.encoded = codec.Append(w.encoded[:0], &w.next)
	w.content = appendFrame(w.content, w.encoded)
	clear(w.next.rows)
	w.next.span.Start, w.next.rows, w.nextBytes = end, w.next.rows[:0], 0
}

func appendFrame(buffer, encodedBlock []byte) []byte {
	start := len(buffer)
	buffer = AppendCompressed(append(buffer, make([]byte, frameHeaderBytes)...), encodedBlock)
	writeFrameHeader(buffer[start:])
	return buffer
}

func writeFrameHeader(frame []byte) {
	payload := frame[frameHeaderBytes:]
	binary.LittleEndian.PutUint32(frame, uint32(len(payload)))
	binary.LittleEndian.PutUint32(frame[4:], ComputeChecksum(payload))
}

// readDataFile checks a file and visits its blocks. A block is valid only during the visit.
func readDataFile(ctx context.Context, store objectstore.Store, number int, identity Identity, visit func(*block) error) (dataFile, error) {
	file, err := store.OpenObject(ctx, getDataFileName(number))
	if errors.Is(err, fs.ErrNotExist) {
		return dataFile{}, fmt.Errorf("the backup lacks a data file: %w", err)
	} else if err != nil {
		return dataFile{}, err
	}
	defer file.Close()
	return decodeDataFile(file, number, identity, visit)
}

func decodeDataFile(input io.Reader, number int, identity Identity, visit func(*block) error) (dataFile, error) {
	reader := readerPool.Get().(*dataFileReader)
	defer readerPool.Put(reader)
	reader.input, reader.offset, reader.block = input, 0, block{Identity: identity, rows: reader.block.rows}
	summary, name := dataFile{number: number}, getDataFileName(number)
	if err := reader.readHeader(identity, number); err != nil {
		return summary, fmt.Errorf("file=%s: %w", name, err)
	}
	for b, isFirst := &reader.block, true; !b.isLast; isFirst = false {
		offset := reader.offset
		err := reader.readBlock(b)
		switch {
		case err != nil:
		case b.Identity != identity:
			err = fmt.Errorf("the file belongs to %v, but the manifest has %v", b.Identity, identity)
		case !isFirst && (len(summary.span.End) == 0 || !bytes.Equal(summary.span.End, b.span.Start)):
			err = fmt.Errorf("%w: a block starts at key=%.80q, expected %.80q", errDamaged, b.span.Start, summary.span.End)
		case b.isLast:
			err = reader.checkEnd()
		}
		if err != nil {
			return summary, fmt.Errorf("file=%s offset=%d: %w", name, offset, err)
		}
		if isFirst {
			summary.span.Start = bytes.Clone(b.span.Start)
		}
		summary.span.End = bytes.Clone(b.span.End)
		summary.AddTotals(bulk.CountRows(b.rows))
		if err := visit(b); err != nil {
			return summary, err
		}
	}
	return summary, nil
}

type dataFileReader struct {
	input           io.Reader
	offset          int64
	buffer, encoded []byte
	block           block
}

// readerPool keeps the buffers of a block, which are nearly as large as a file.
var readerPool = sync.Pool{New: func() any { return &dataFileReader{} }}

// readBytes returns a slice that is valid until the next call.
func (r *dataFileReader) readBytes(byteCount int) ([]byte, error) {
	r.buffer = slices.Grow(r.buffer[:0], byteCount)[:byteCount]
	readCount, err := io.ReadFull(r.input, r.buffer)
	if r.offset += int64(readCount); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = fmt.Errorf("%w: it is truncated after %d bytes", errDamaged, r.offset)
	}
	return r.buffer, err
}

func (r *dataFileReader) readHeader(identity Identity, expectedNumber int) error {
	header, err := r.readBytes(len(dataFileMagic) + 1)
	switch {
	case err != nil:
		return err
	case !bytes.HasPrefix(header, []byte(dataFileMagic)):
		return fmt.Errorf("%w: it is not a data file of a parakv backup", errDamaged)
	case int(header[len(dataFileMagic)]) != identity.FormatVersion:
		return fmt.Errorf("%w: it has format_version=%d, expected %d", errDamaged, header[len(dataFileMagic)], identity.FormatVersion)
	case !identity.hasParts():
		return nil
	}
	header, err = r.readBytes(fileNumberBytes)
	if err != nil {
		return err
	}
	if number := binary.LittleEndian.Uint64(header); number != uint64(expectedNumber) {
		return fmt.Errorf("%w: it has file_number=%d, expected %d", errDamaged, number, expectedNumber)
	}
	return nil
}

func (r *dataFileReader) readBlock(b *block) error {
	header, err := r.readBytes(frameHeaderBytes)
	if err != nil {
		return err
	}
	payloadBytes, expectedChecksum := binary.LittleEndian.Uint32(header), binary.LittleEndian.Uint32(header[4:])
	if payloadBytes > maxBlockBytes {
		return fmt.Errorf("%w: block_bytes=%d exceeds max_block_bytes=%d", errDamaged, payloadBytes, maxBlockBytes)
	}
	payload, err := r.readBytes(int(payloadBytes))
	if err != nil {
		return err
	}
	if checksum := ComputeChecksum(payload); checksum != expectedChecksum {
		return fmt.Errorf("%w: a block has checksum=%08x, expected %08x", errDamaged, checksum, expectedChecksum)
	}
	if r.encoded, err = decompressBlock(r.encoded[:0], payload); err != nil {
		return fmt.Errorf("%w: decompress a block to at most max_block_bytes=%d: %w", errDamaged, maxBlockBytes, err)
	}
	if err = codec.Decode(r.encoded, b); err == nil {
		err = b.validate()
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	return nil
}

func (r *dataFileReader) checkEnd() error {
	switch _, err := io.ReadFull(r.input, make([]byte, 1)); {
	case errors.Is(err, io.EOF):
		return nil
	case err != nil:
		return err
	default:
		return fmt.Errorf("%w: more bytes follow its last block", errDamaged)
	}
}
