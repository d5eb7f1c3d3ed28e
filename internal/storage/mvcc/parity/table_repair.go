package parity

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

const (
	// FileSuffix follows the name of a table in the name of its parity file.
	FileSuffix = ".parity"
	// stagedParityName is a parity file until it is complete.
	stagedParityName = tablefs.StagedTablePrefix + "parity"
)

// Repairer corrects the tables of one store.
type Repairer struct {
	fs         vfs.FS
	logger     *slog.Logger
	onRepaired func()
	// mutex serializes RepairTable, so that readers of the same damage cause one repair.
	mutex sync.Mutex
}

// NewRepairer takes a file system that does not check reads.
func NewRepairer(fs vfs.FS, logger *slog.Logger, onRepaired func()) *Repairer {
	return &Repairer{fs: fs, logger: logger, onRepaired: onRepaired}
}

// ScrubTable is RepairTable with a call of waitForRead before each read of an intact table.
func (r *Repairer) ScrubTable(path string, waitForRead func(byteCount int) error) error {
	patches, err := r.findPatches(path, waitForRead)
	if len(patches) > 0 {
		_, err = r.RepairTable(path)
	}
	return err
}

// RepairTable reads a whole table and rewrites its damaged sectors. It removes an unusable parity file.
func (r *Repairer) RepairTable(path string) (isRepaired bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	patches, err := r.findPatches(path, func(int) error { return nil })
	if len(patches) == 0 {
		return false, err
	}
	if err := writePatches(r.fs, path, patches); err != nil {
		return false, fmt.Errorf("repair table path=%s: %w", path, err)
	}
	r.logger.Error("repaired a corrupt table from its parity; the disk may be failing", "path", path, "sector_count", len(patches))
	r.onRepaired()
	return true, nil
}

// findPatches returns either patches after which the table is valid, or an error, or neither for an intact table.
func (r *Repairer) findPatches(path string, waitForRead func(byteCount int) error) (patches []sectorPatch, err error) {
	err = tablefs.ReadTable(r.fs, path, func(file vfs.File, tableBytes int64) error {
		table := pacedReader{File: file, waitForRead: waitForRead}
		parity, err := r.readParity(path)
		if err != nil {
			return err
		} else if parity == nil {
			_, err = validateTable(table, path)
			return err
		}
		if patches, err = parity.computeValidPatches(table, tableBytes, path); errors.Is(err, rowcodec.ErrCorrupt) {
			// Only a checksum list proves that the table is right, and so that the parity is another table's.
			if hasChecksumList, tableErr := validateTable(table, path); hasChecksumList && tableErr == nil {
				return r.removeParity(path, err)
			}
		}
		return err
	})
	return patches, err
}

// computeValidPatches returns the disk's error if unreadable pages cannot be recomputed. That error may
// be temporary, so it must not match ErrCorrupt, after which the store gives up its rows.
func (p *tableParity) computeValidPatches(table vfs.File, tableBytes int64, path string) ([]sectorPatch, error) {
	if p.tableBytes != tableBytes {
		return nil, tablefs.NewTableSizeError(tableBytes, p.tableBytes)
	}
	reader := &erasureReader{File: table, remainingBytes: len(p.stripes)}
	patches, err := p.computePatches(reader)
	if len(patches) > 0 {
		_, err = validateTable(patchedReader{File: table, patches: patches}, path)
	}
	if err != nil {
		return nil, cmp.Or(reader.readError, err)
	}
	return patches, nil
}

// ValidateTable checks a table against its own checksums, without its parity.
func (r *Repairer) ValidateTable(path string) error {
	return tablefs.ReadTable(r.fs, path, func(table vfs.File, _ int64) error {
		_, err := validateTable(table, path)
		return err
	})
}

func validateTable(file vfs.File, path string) (hasChecksumList bool, err error) {
	table, err := tablefs.NewCheckedTable(file, path)
	if err != nil {
		return false, err
	}
	return table.HasChecksumList(), table.ValidateBlocks()
}

// readParity returns nil if the parity file of a table is missing or damaged.
func (r *Repairer) readParity(tablePath string) (*tableParity, error) {
	file, err := r.fs.Open(tablePath + FileSuffix)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var encoded []byte
	info, err := file.Stat()
	if err == nil {
		encoded = make([]byte, info.Size())
		_, err = io.ReadFull(file, encoded)
	}
	if err = errors.Join(err, file.Close()); tablefs.IsUnreadable(err) {
		return nil, r.removeParity(tablePath, err)
	} else if err != nil {
		return nil, err
	}
	parity, err := decodeParity(encoded)
	if err != nil {
		return nil, r.removeParity(tablePath, err)
	}
	return parity, nil
}

func (r *Repairer) removeParity(tablePath string, cause error) error {
	r.logger.Error("replacing a corrupt parity file; the disk may be failing", "path", tablePath+FileSuffix, "error", cause)
	if err := r.fs.Remove(tablePath + FileSuffix); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// writePatches writes in place, so Pebble's open descriptors read the corrected
// bytes. An interrupted write damages no other sector.
func writePatches(fs vfs.FS, path string, patches []sectorPatch) error {
	// OpenReadWrite would create a table that a merge has removed.
	if _, err := fs.Stat(path); err != nil {
		return err
	}
	table, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Adjacent sectors share a write, because the kernel must read a page before it changes a part of it.
	for index := 0; index < len(patches) && err == nil; {
		var content []byte
		firstIndex := patches[index].index
		for ; index < len(patches) && patches[index].index == firstIndex+len(content)/SectorBytes; index++ {
			content = append(content, patches[index].content...)
		}
		_, err = table.WriteAt(content, int64(firstIndex)*SectorBytes)
	}
	return errors.Join(err, table.Sync(), table.Close())
}

// WriteFile validates the table after it computed the parity, so that the parity
// never preserves damage.
func WriteFile(fs vfs.FS, path string) error {
	var parity *tableParity
	err := tablefs.ReadTable(fs, path, func(table vfs.File, tableBytes int64) (err error) {
		table = &yieldingFile{File: table}
		if parity, err = computeParity(table, tableBytes); err != nil {
			return err
		}
		_, err = validateTable(table, path)
		return err
	})
	if err != nil {
		return err
	}
	stagedPath := fs.PathJoin(fs.PathDir(path), stagedParityName)
	file, err := fs.Create(stagedPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = tablefs.NewPacedFile(file, nil)
	encoded := encodeParity(parity)
	_, err = file.Write(encoded)
	for _, buffer := range [...][]byte{encoded, parity.checksums, parity.stripes} {
		tablefs.BufferPool.Free(buffer)
	}
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return fs.Rename(stagedPath, path+FileSuffix)
}

// RemoveObsoleteFiles removes the parity files of removed tables, and returns
// whether each table has one, by its name.
func RemoveObsoleteFiles(fs vfs.FS, directory string) (hasParity map[string]bool, err error) {
	names, err := fs.List(directory)
	hasParity = map[string]bool{}
	for _, name := range names {
		if tablefs.IsTableName(name) {
			hasParity[name] = false
		}
	}
	for _, name := range names {
		tableName, isParity := strings.CutSuffix(name, FileSuffix)
		if _, hasTable := hasParity[tableName]; isParity && hasTable {
			hasParity[tableName] = true
		} else if isParity {
			err = errors.Join(err, fs.Remove(fs.PathJoin(directory, name)))
		}
	}
	return hasParity, err
}
