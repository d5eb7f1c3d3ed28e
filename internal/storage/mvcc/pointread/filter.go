package pointread

import (
	"container/list"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// A table's filter block has the format of RocksDB's full filter:
//
//	lines of 64 bytes | probe count (1) | line count (4, little-endian)
//
// All bits of a key are in one line, so a test needs only the page with that line.
const (
	filterLineBytes    = 64
	filterTrailerBytes = 5
	filterPageBytes    = 4 << 10
	linesPerPage       = filterPageBytes / filterLineBytes
)

type pageData [filterPageBytes]byte

type filterPage struct {
	// data is nil while the page is not in memory. Its content is immutable.
	data atomic.Pointer[pageData]
	// isReferenced is set if the page was used since the clock's hand passed it.
	isReferenced atomic.Bool
	// checksum is computed when the table is opened, because the file has one only for the whole block.
	checksum uint32
}

// pagedFilter is the Bloom filter of one table.
type pagedFilter struct {
	pages      []filterPage
	lineCount  uint32
	probeCount uint8

	file    io.ReaderAt
	handle  block.Handle
	cache   *pageCache
	element *list.Element
}

// openFilter reads the whole block, and offers all its pages to cache.
func openFilter(file io.ReaderAt, handle block.Handle, cache *pageCache) (pagedFilter, error) {
	f := pagedFilter{file: file, handle: handle, cache: cache}
	content, err := f.readBlock()
	if err != nil {
		return pagedFilter{}, err
	}
	if len(content) > filterTrailerBytes {
		lineBytes := len(content) - filterTrailerBytes
		f.probeCount, f.lineCount = content[lineBytes], binary.LittleEndian.Uint32(content[lineBytes+1:])
		if int(f.lineCount)*filterLineBytes != lineBytes {
			return pagedFilter{}, fmt.Errorf("%w: the filter has line_count=%d in line_bytes=%d", rowcodec.ErrCorrupt, f.lineCount, lineBytes)
		}
	}
	f.pages = make([]filterPage, (f.lineCount+linesPerPage-1)/linesPerPage)
	f.element = cache.addFilter(f.pages)
	for index := range f.pages {
		data := f.copyPage(content, index)
		f.pages[index].checksum = crc32.ChecksumIEEE(data[:])
		cache.insertPage(&f.pages[index], data)
	}
	return f, nil
}

func (f *pagedFilter) releasePages() { f.cache.removeFilter(f.element) }

func (f *pagedFilter) readBlock() ([]byte, error) {
	stored := make([]byte, f.handle.Length+block.TrailerLen)
	if err := tablefs.ReadFullAt(f.file, stored, int64(f.handle.Offset)); err != nil {
		return nil, err
	}
	// After a mismatch, block.ValidateChecksum would compute one checksum for each bit.
	content, checksummer := stored[:f.handle.Length], block.Checksummer{Type: tablefs.ChecksumType}
	const compression = byte(block.NoCompressionIndicator)
	if block.Trailer(stored[len(content):]) != block.MakeTrailer(compression, checksummer.Checksum(content, compression)) {
		return nil, fmt.Errorf("%w: the filter at offset=%d fails its checksum", rowcodec.ErrCorrupt, f.handle.Offset)
	}
	return content, nil
}

// getPageBounds returns offsets within the block.
func (f *pagedFilter) getPageBounds(index int) (start, end int) {
	return index * filterPageBytes, min((index+1)*filterPageBytes, int(f.lineCount)*filterLineBytes)
}

func (f *pagedFilter) copyPage(content []byte, index int) *pageData {
	data := new(pageData)
	start, end := f.getPageBounds(index)
	copy(data[:], content[start:end])
	return data
}

func (f *pagedFilter) readPage(index int) (*pageData, error) {
	data := new(pageData)
	start, end := f.getPageBounds(index)
	err := tablefs.ReadFullAt(f.file, data[:end-start], int64(f.handle.Offset)+int64(start))
	if err != nil || crc32.ChecksumIEEE(data[:]) == f.pages[index].checksum {
		return data, err
	}
	// The file detects and repairs damage only in a read of a whole block.
	content, err := f.readBlock()
	if err != nil {
		return nil, err
	}
	return f.copyPage(content, index), nil
}

func (f *pagedFilter) mayContain(lookup *Lookup) (bool, error) {
	if f.lineCount == 0 {
		return false, nil
	}
	lineIndex := int(lookup.hash % f.lineCount)
	page := &f.pages[lineIndex/linesPerPage]
	data := page.data.Load()
	if data == nil {
		start := time.Now()
		var err error
		data, err = f.readPage(lineIndex / linesPerPage)
		if err != nil {
			return false, err
		}
		lookup.statistics.BlockReadDuration += time.Since(start)
		f.cache.insertPage(page, data)
	} else if !page.isReferenced.Load() {
		page.isReferenced.Store(true)
	}
	line := (*[filterLineBytes]byte)(data[lineIndex%linesPerPage*filterLineBytes:])
	position, stride := lookup.hash, bits.RotateLeft32(lookup.hash, 15)
	for range f.probeCount {
		if line[position/8%filterLineBytes]>>(position%8)&1 == 0 {
			return false, nil
		}
		position += stride
	}
	return true, nil
}

// hashPrefix is the hash function of the filter's format, which Pebble does not export.
func hashPrefix(prefix []byte) uint32 {
	const seed, multiplier, wordBytes = 0xbc9f1d34, 0xc6a4a793, 4
	hash := seed ^ uint32(len(prefix))*multiplier
	tailOffset := len(prefix) - len(prefix)%wordBytes
	for offset := 0; offset < tailOffset; offset += wordBytes {
		hash = (hash + binary.LittleEndian.Uint32(prefix[offset:])) * multiplier
		hash ^= hash >> 16
	}
	if tailOffset == len(prefix) {
		return hash
	}
	for index, value := range prefix[tailOffset:] {
		hash += uint32(int8(value)) << (8 * index) // The format extends the sign.
	}
	hash *= multiplier
	return hash ^ hash>>24
}
