package tablefs

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

func FuzzOverwrittenTableIsCorruptOrUnchanged(f *testing.F) {
	content := []byte("the only block")
	original := encodeTable(content)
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
			_, err = table.ReadAt(make([]byte, len(content)+block.TrailerLen), 0)
		}
		if isUnchanged && err != nil || !isUnchanged && !errors.Is(err, rowcodec.ErrCorrupt) {
			t.Fatalf("error=%v with is_unchanged=%t", err, isUnchanged)
		}
	})
}
