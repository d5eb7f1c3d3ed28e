package tablefs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"sort"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// Pebble's checksum accepts an intact block at any offset of any file. So from store format 5 on,
// a table lists its blocks between the last one and the footer, where Pebble reads nothing:
//
//	blocks | per block: end offset (8), checksum (4) | digest (8) | footer
//
// Integers are little-endian. The digest covers the list, the footer and the number in the file's name.
const (
	checksumEntryBytes = 8 + 4
	digestBytes        = 8
	// footerBytes is the checksum type, two padded block handles, and the table format.
	footerBytes = 1 + 4*binary.MaxVarintLen64 + 12

	ChecksumType = block.ChecksumTypeCRC32c
)

// ChecksumList is the encoded entries of all blocks of a table, in the order of their offsets.
type ChecksumList []byte

// AppendBlock takes the end of the block's trailer, and the checksum in it.
func (l *ChecksumList) AppendBlock(endOffset uint64, checksum uint32) {
	*l = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(*l, endOffset), checksum)
}

// EncodeTableTail returns all that follows the blocks of a staged table.
func (l *ChecksumList) EncodeTableTail(footer []byte) []byte {
	return append(binary.LittleEndian.AppendUint64(*l, l.computeDigest(footer)), footer...)
}

func (l *ChecksumList) computeDigest(footer []byte) uint64 {
	return xxhash.Sum64(*l) ^ xxhash.Sum64(footer)
}

// computeDigestMask is zero for a staged table, whose name has no file number.
func computeDigestMask(path string) uint64 {
	const oddMultiplier = 0xd6e8feb86659fd93
	fileNumber, _ := strconv.ParseUint(strings.TrimSuffix(filepath.Base(path), TableSuffix), 10, 64)
	return fileNumber * oddMultiplier
}

// bindDigestToPath durably makes a staged table valid under finalPath only. Pebble
// selects that name after the table is written.
func bindDigestToPath(fs vfs.FS, stagedPath, finalPath string) error {
	info, err := fs.Stat(stagedPath)
	if err != nil {
		return err
	}
	table, err := fs.OpenReadWrite(stagedPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	digest, offset := make([]byte, digestBytes), info.Size()-footerBytes-digestBytes
	if err = ReadFullAt(table, digest, offset); err == nil {
		_, err = table.WriteAt(binary.LittleEndian.AppendUint64(nil, binary.LittleEndian.Uint64(digest)^computeDigestMask(finalPath)), offset)
	}
	return errors.Join(err, table.SyncData(), table.Close())
}

// readChecksumList returns nil for a table of an earlier format.
func readChecksumList(table vfs.File, tableBytes int64, path string) (ChecksumList, error) {
	footer, footerOffset := make([]byte, footerBytes), tableBytes-footerBytes
	if err := ReadFullAt(table, footer, max(footerOffset, 0)); err != nil {
		return nil, err
	}
	if err := checkTableFormat(footer); err != nil {
		return nil, err
	}
	// The first handle is that of the last block.
	var last block.Handle
	decoder := codec.MakeDecoder(footer[1:])
	codec.Uint(&decoder, &last.Offset)
	codec.Uint(&decoder, &last.Length)
	if err := decoder.Err(); err != nil {
		return nil, fmt.Errorf("%w: the footer: %w", rowcodec.ErrCorrupt, err)
	}
	listOffset := last.Offset + last.Length + block.TrailerLen
	if listOffset == uint64(footerOffset) {
		return nil, nil
	} else if listOffset > uint64(footerOffset) || (uint64(footerOffset)-listOffset)%checksumEntryBytes != digestBytes {
		return nil, fmt.Errorf("%w: no checksum list fits between list_offset=%d and footer_offset=%d", rowcodec.ErrCorrupt, listOffset, footerOffset)
	}
	encoded := make([]byte, uint64(footerOffset)-listOffset)
	if err := ReadFullAt(table, encoded, int64(listOffset)); err != nil {
		return nil, err
	}
	list := ChecksumList(encoded[:len(encoded)-digestBytes])
	if binary.LittleEndian.Uint64(encoded[len(list):]) != list.computeDigest(footer)^computeDigestMask(path) {
		return nil, fmt.Errorf("%w: the checksum list at list_offset=%d is damaged or belongs to another table", rowcodec.ErrCorrupt, listOffset)
	}
	return list, nil
}

// getBlockOffset also takes the block count as index, and then returns the end of the last block.
func (l *ChecksumList) getBlockOffset(index int) int64 {
	if index == 0 {
		return 0
	}
	return int64(binary.LittleEndian.Uint64((*l)[(index-1)*checksumEntryBytes:]))
}

// checkBlocks checks the whole blocks within data, which was read at offset. Pebble reads no part of a block.
func (l *ChecksumList) checkBlocks(data []byte, offset int64) error {
	blockCount, checksummer := len(*l)/checksumEntryBytes, block.Checksummer{Type: ChecksumType}
	index := sort.Search(blockCount, func(index int) bool { return l.getBlockOffset(index) >= offset })
	for ; index < blockCount && l.getBlockOffset(index+1) <= offset+int64(len(data)); index++ {
		stored := data[l.getBlockOffset(index)-offset : l.getBlockOffset(index+1)-offset]
		content, trailer := stored[:len(stored)-block.TrailerLen], stored[len(stored)-block.TrailerLen:]
		expected := binary.LittleEndian.Uint32((*l)[index*checksumEntryBytes+8:])
		if binary.LittleEndian.Uint32(trailer[1:]) != expected || checksummer.Checksum(content, trailer[0]) != expected {
			return fmt.Errorf("%w: the block at offset=%d does not have checksum=%08x", rowcodec.ErrCorrupt, l.getBlockOffset(index), expected)
		}
	}
	return nil
}
