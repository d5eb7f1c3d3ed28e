package parity

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/affinity"
)

// yieldingFile is a table that one goroutine reads whole, and without pauses.
type yieldingFile struct {
	vfs.File
	yielder affinity.Yielder
}

// ReadAt implements io.ReaderAt.
func (f *yieldingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.yielder.YieldIfDue()
	return f.File.ReadAt(buffer, offset)
}
