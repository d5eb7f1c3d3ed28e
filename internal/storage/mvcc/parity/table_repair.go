package parity

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

const (
	// FileSuffix follows the name of a table in the name of its parity file.
	FileSuffix = ".parity"
	// stagedParityName is a parity file until it is complete.
	stagedParityName = tablefs.StagedTablePrefix + "parity"
)

// RepairTable reads a whole table and rewrites its damaged sectors. It removes an
// unusable parity file. waitForRead, if not nil, precedes each read.
func RepairTable(fs vfs.FS, logger *slog.Logger, path string, waitForRead func(byteCount int) error) (isRepaired bool, err error) {
	var patches []sectorPatch
	err = tablefs.ReadTable(fs, path, func(table vfs.File, tableBytes int64) error {
		if waitForRead != nil {
			table = pacedReader{File: table, waitForRead: waitForRead}
		}
		parity, err := readParity(fs, logger, path+FileSuffix)
		switch {
		case err != nil:
		case parity == nil:
			err = tablefs.ValidateTable(table, tableBytes)
		case parity.tableBytes != tableBytes:
			err = tablefs.NewTableSizeError(tableBytes, parity.tableBytes)
		default:
			patches, err = parity.computePatches(table)
		}
		return err
	})
	if err != nil || len(patches) == 0 {
		return false, err
	}
	if err := writePatches(fs, path, patches); err != nil {
		return false, fmt.Errorf("repair table path=%s: %w", path, err)
	}
	logger.Error("repaired a corrupt table from its parity; the disk may be failing", "path", path, "sector_count", len(patches))
	return true, nil
}

// readParity returns nil if the file is missing or damaged.
func readParity(fs vfs.FS, logger *slog.Logger, path string) (*tableParity, error) {
	file, err := fs.Open(path)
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
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	parity, err := decodeParity(encoded)
	if err != nil {
		logger.Error("replacing a corrupt parity file; the disk may be failing", "path", path, "error", err)
		return nil, fs.Remove(path)
	}
	return parity, nil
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
	for index := 0; index < len(patches) && err == nil; index++ {
		_, err = table.WriteAt(patches[index].content, int64(patches[index].index)*SectorBytes)
	}
	return errors.Join(err, table.Sync(), table.Close())
}

// WriteFile validates the table after it computed the parity, so that the parity
// never preserves damage.
func WriteFile(fs vfs.FS, path string) error {
	var parity *tableParity
	err := tablefs.ReadTable(fs, path, func(table vfs.File, tableBytes int64) (err error) {
		if parity, err = computeParity(table, tableBytes); err != nil {
			return err
		}
		return tablefs.ValidateTable(table, tableBytes)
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
	_, err = file.Write(encodeParity(parity))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return fs.Rename(stagedPath, path+FileSuffix)
}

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
