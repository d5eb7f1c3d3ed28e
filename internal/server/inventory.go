package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/lemonfield-pay/parakv/internal/base/filesync"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

const inventoryFileName = "INVENTORY"

// inventory lists the files of the store and the log from a clean stop until the next start.
// Their sizes expose an incomplete copy, because the store only appends to its files. The
// log overwrites its segments, and checks those itself.
type inventory struct {
	// FileID is that of the inventory's own file, so it differs in a copy.
	FileID uint64          `json:"file_id"`
	Files  []inventoryFile `json:"files"`
}

type inventoryFile struct {
	// Name is relative to the data directory.
	Name      string `json:"name"`
	SizeBytes int64  `json:"size_bytes"`
}

func (d dataDirectory) listDataFiles() (files []inventoryFile, err error) {
	for _, path := range []string{d.getLogPath(), d.getStorePath()} {
		entries, err := os.ReadDir(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, entry := range entries {
			info, err := entry.Info()
			if err != nil {
				return nil, err
			}
			if info.Mode().IsRegular() {
				files = append(files, inventoryFile{filepath.Join(filepath.Base(path), entry.Name()), info.Size()})
			}
		}
	}
	return files, nil
}

// writeInventory requires the store and the log to be closed.
func (d dataDirectory) writeInventory() error {
	files, err := d.listDataFiles()
	if err != nil {
		return err
	}
	path := d.getPath(inventoryFileName)
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	err = json.NewEncoder(file).Encode(inventory{FileID: raftlog.ReadFileID(file.Name()), Files: files})
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(os.Rename(file.Name(), path), filesync.SyncDirectory(string(d)))
}

// checkInventory rejects a copy that lacks part of its original. Damage to the original
// is left to the store and the log, from which the node recovers without an operator.
func (d dataDirectory) checkInventory() error {
	path := d.getPath(inventoryFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var stored inventory
	// An unreadable inventory is no evidence against the files that it lists.
	if isReadable := json.Unmarshal(content, &stored) == nil; !isReadable || stored.FileID == raftlog.ReadFileID(path) {
		return nil
	}
	for _, expected := range stored.Files {
		info, err := os.Stat(d.getPath(expected.Name))
		if err == nil && info.Size() != expected.SizeBytes {
			err = fmt.Errorf("file=%q has size_bytes=%d, expected %d", d.getPath(expected.Name), info.Size(), expected.SizeBytes)
		}
		if err != nil {
			return d.newIncompleteCopyError(err)
		}
	}
	return nil
}

// removeInventory must precede any change to the listed files.
func (d dataDirectory) removeInventory() error {
	if err := os.Remove(d.getPath(inventoryFileName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return filesync.SyncDirectory(string(d))
}

func (d dataDirectory) newIncompleteCopyError(cause error) error {
	return fmt.Errorf("--data-directory=%q is an incomplete copy; stop the original and copy it again with `rsync -a --delete --checksum`: %w", d, cause)
}
