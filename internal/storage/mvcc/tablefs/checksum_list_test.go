package tablefs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

func FuzzOverwrittenTableIsCorruptOrUnchanged(f *testing.F) {
	content, checksummer := []byte("the only block"), block.Checksummer{Type: ChecksumType}
	trailer := block.MakeTrailer(0, checksummer.Checksum(content, 0))
	stored, footer := slices.Concat(content, trailer[:]), make([]byte, footerBytes-len(EncodeTableFormat()))
	binary.PutUvarint(footer[2:], uint64(len(content)))
	var list ChecksumList
	list.AppendBlock(uint64(len(stored)), checksummer.Checksum(content, 0))
	original := slices.Concat(stored, list.EncodeTableTail(slices.Concat(footer, EncodeTableFormat())))
	for offset := range uint(len(original)) {
		f.Add(offset, []byte{original[offset] ^ 1})
		f.Add(offset, bytes.Repeat([]byte{0xff}, 12))
	}
	f.Add(uint(0), []byte{})
	f.Fuzz(func(t *testing.T, offset uint, patch []byte) {
		changed := bytes.Clone(original)
		copy(changed[offset%uint(len(changed)):], patch)
		table, err := NewCheckedTable(vfs.NewMemFile(changed), "staged-1.sst")
		isUnchanged := bytes.Equal(changed, original)
		if err == nil && !isUnchanged && !table.HasChecksumList() {
			return // The footer names a wrong last block, which fails Pebble's checksum.
		} else if err == nil {
			_, err = table.ReadAt(make([]byte, len(stored)), 0)
		}
		if isUnchanged && err != nil || !isUnchanged && !errors.Is(err, rowcodec.ErrCorrupt) {
			t.Fatalf("error=%v with is_unchanged=%t", err, isUnchanged)
		}
	})
}
