package parity

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// pageBytes is the unit in which a read fails for a bad sector of the disk.
const pageBytes = 4 << 10

type pacedReader struct {
	vfs.File
	waitForRead func(byteCount int) error
}

func (r pacedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := r.waitForRead(len(buffer)); err != nil {
		return 0, err
	}
	return r.File.ReadAt(buffer, offset)
}

// erasureReader returns filler bytes for pages whose read fails with EIO, so that they count as
// damaged. Its reads start at a page.
type erasureReader struct {
	vfs.File
	// remainingBytes limits the filler, because a disk can take seconds to fail a read.
	remainingBytes int
	// readError is the last error that filler has replaced.
	readError error
}

func (r *erasureReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if byteCount, err := r.File.ReadAt(buffer, offset); !tablefs.IsUnreadable(err) {
		return byteCount, err
	}
	for page := range slices.Chunk(buffer, pageBytes) {
		if err := tablefs.ReadFullAt(r.File, page, offset); err != nil {
			if r.remainingBytes -= len(page); r.remainingBytes < 0 || !tablefs.IsUnreadable(err) {
				return 0, err
			}
			r.readError = err
			copy(page, slices.Repeat([]byte("EIO\xa5"), pageBytes/4))
		}
		offset += pageBytes
	}
	return len(buffer), nil
}

// patchedReader returns a table as it would be after its repair.
type patchedReader struct {
	vfs.File
	patches []sectorPatch
}

func (r patchedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	// The patched sectors may be unreadable, so only the gaps between them are read.
	position, end := offset, offset+int64(len(buffer))
	for _, patch := range r.patches {
		patchOffset := int64(patch.index) * SectorBytes
		start := max(patchOffset, position)
		if start >= min(patchOffset+int64(len(patch.content)), end) {
			continue
		}
		if err := tablefs.ReadFullAt(r.File, buffer[position-offset:start-offset], position); err != nil {
			return 0, err
		}
		position = start + int64(copy(buffer[start-offset:], patch.content[start-patchOffset:]))
	}
	if err := tablefs.ReadFullAt(r.File, buffer[position-offset:], position); err != nil {
		return 0, err
	}
	return len(buffer), nil
}
