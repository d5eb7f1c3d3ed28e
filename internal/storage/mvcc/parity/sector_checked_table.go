package parity

import (
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

var sectorBuffers = sync.Pool{New: func() any { return new([]byte) }}

// sectorCheckedTable is a table without a checksum list. It compares each read with the
// checksums in its parity file, which it keeps neither open nor in memory.
type sectorCheckedTable struct {
	vfs.File
	fs         vfs.FS
	path       string
	tableBytes int64
}

func newSectorCheckedTable(fs vfs.FS, table vfs.File, path string) (*sectorCheckedTable, error) {
	info, err := table.Stat()
	if err != nil {
		return nil, err
	}
	return &sectorCheckedTable{File: table, fs: fs, path: path, tableBytes: info.Size()}, nil
}

func (t *sectorCheckedTable) ReadAt(buffer []byte, offset int64) (int, error) {
	end := offset + int64(len(buffer))
	firstIndex, endIndex := offset/SectorBytes, (end+SectorBytes-1)/SectorBytes
	expected := tableParity{checksums: make([]byte, (endIndex-firstIndex)*crc32.Size)}
	// Without a readable parity file, only Pebble's checksums remain.
	if end > t.tableBytes || t.readChecksums(expected.checksums, firstIndex) != nil {
		return t.File.ReadAt(buffer, offset)
	}
	sectors, byteCount := sectorBuffers.Get().(*[]byte), int(min(endIndex*SectorBytes, t.tableBytes)-firstIndex*SectorBytes)
	defer sectorBuffers.Put(sectors)
	*sectors = slices.Grow((*sectors)[:0], byteCount)[:byteCount]
	if err := tablefs.ReadFullAt(t.File, *sectors, firstIndex*SectorBytes); err != nil {
		return 0, err
	}
	for index := range int(endIndex - firstIndex) {
		if !expected.isSectorIntact(index, (*sectors)[index*SectorBytes:min((index+1)*SectorBytes, byteCount)]) {
			return 0, tablefs.NewTableError(t.path, fmt.Errorf("%w: sector_index=%d fails its checksum in the parity file", rowcodec.ErrCorrupt, firstIndex+int64(index)))
		}
	}
	return copy(buffer, (*sectors)[offset%SectorBytes:]), nil
}

func (t *sectorCheckedTable) readChecksums(checksums []byte, firstSectorIndex int64) error {
	file, err := t.fs.Open(t.path + FileSuffix)
	if err != nil {
		return err
	}
	defer file.Close()
	return tablefs.ReadFullAt(file, checksums, computeChecksumsOffset(t.tableBytes)+firstSectorIndex*crc32.Size)
}
