package parity

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// repairingFS repairs a table within the open or read that finds its damage.
type repairingFS struct {
	*tablefs.FS
	repairer *Repairer
}

// WrapFS returns fs with tables whose reads fail only after a repair has failed.
func (r *Repairer) WrapFS(fs *tablefs.FS) vfs.FS { return &repairingFS{FS: fs, repairer: r} }

// Open implements vfs.FS.
func (fs *repairingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if !tablefs.IsTableName(path) || tablefs.IsStagedName(fs.PathBase(path)) {
		return fs.FS.Open(path, options...)
	}
	checked, err := retryAfterRepair(fs.repairer, path, func() (*tablefs.CheckedTable, error) { return fs.OpenTable(path, options...) })
	if err != nil {
		return nil, err
	}
	table := &repairingTable{File: checked, repairer: fs.repairer, path: path}
	if !checked.HasChecksumList() {
		if table.File, err = newSectorCheckedTable(fs.repairer.fs, checked, path); err != nil {
			return nil, errors.Join(err, checked.Close())
		}
	}
	return table, nil
}

type repairingTable struct {
	vfs.File
	repairer *Repairer
	path     string
}

func (t *repairingTable) ReadAt(buffer []byte, offset int64) (int, error) {
	return retryAfterRepair(t.repairer, t.path, func() (int, error) { return t.File.ReadAt(buffer, offset) })
}

// retryAfterRepair reads again also if the table is intact, because another goroutine may have repaired it.
func retryAfterRepair[T any](r *Repairer, path string, read func() (T, error)) (T, error) {
	result, err := read()
	if errors.Is(err, rowcodec.ErrCorrupt) || tablefs.IsUnreadable(err) {
		if _, repairErr := r.RepairTable(path); repairErr == nil {
			return read()
		}
	}
	return result, err
}
