package tablefs

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// encodeTable returns a staged table with one block.
func encodeTable(content []byte) []byte {
	checksummer := block.Checksummer{Type: ChecksumType}
	checksum := checksummer.Checksum(content, 0)
	trailer := block.MakeTrailer(0, checksum)
	stored, footer := slices.Concat(content, trailer[:]), make([]byte, footerBytes-len(EncodeTableFormat()))
	binary.PutUvarint(footer[2:], uint64(len(content)))
	var list ChecksumList
	list.AppendBlock(uint64(len(stored)), checksum)
	return slices.Concat(stored, list.EncodeTableTail(slices.Concat(footer, EncodeTableFormat())))
}

func TestEvictedChecksumListStillDetectsAMisdirectedBlock(t *testing.T) {
	const tableCount, blockBytes = 10, 1 + block.TrailerLen
	cache := &checksumCache{maxBytes: 2 * checksumEntryBytes}
	var contents [tableCount][]byte
	var tables [tableCount]*CheckedTable
	for index := range tableCount {
		var err error
		contents[index] = encodeTable([]byte{byte(index)})
		tables[index], err = newCachedTable(vfs.NewMemFile(contents[index]), "staged-1.sst", cache)
		if err != nil {
			t.Fatal(err)
		}
	}
	copy(contents[0], contents[1][:blockBytes])
	for index, table := range tables {
		_, err := table.ReadAt(make([]byte, blockBytes), 0)
		if index == 0 && !errors.Is(err, rowcodec.ErrCorrupt) || index > 0 && err != nil || cache.usedBytes > cache.maxBytes {
			t.Errorf("error=%v and used_bytes=%d for table_index=%d", err, cache.usedBytes, index)
		}
	}
	for _, table := range tables {
		if err := table.Close(); err != nil {
			t.Fatal(err)
		}
	}
	if cache.usedBytes != 0 {
		t.Errorf("used_bytes=%d after all tables were closed, expected 0", cache.usedBytes)
	}
}
