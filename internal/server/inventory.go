package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

const inventoryFileName = "INVENTORY"

// inventory tells a copy of a data directory from its original. A defect of a copy on which no
// node has run is left to the operator, who has the original. Any other defect is damage,
// from which the node recovers by itself.
type inventory struct {
	// FileID is that of the inventory's own file, so it differs in a copy.
	FileID uint64 `json:"file_id"`
	// IsUnverifiedCopy is set from the first start on a copy until a node has opened its store and log.
	IsUnverifiedCopy bool `json:"is_unverified_copy"`
	// IsUninitialized is set until the node first opens a log, so its copy needs neither a log nor an identity.
	IsUninitialized bool `json:"is_uninitialized"`
	// Files are those of the store and the log, from a clean stop until the next start. Their sizes expose an
	// incomplete copy, because the store only appends to its files. The log checks its segments itself.
	Files []inventoryFile `json:"files"`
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

func (s *Server) writeInventory(files []inventoryFile) error {
	return replaceJSONFile(vfs.Default, s.dataDirectory.getPath(inventoryFileName), func(temporaryPath string) inventory {
		return inventory{
			FileID: raftlog.ReadFileID(temporaryPath), Files: files,
			IsUnverifiedCopy: s.isUnverifiedCopy, IsUninitialized: !s.isUnverifiedCopy && !s.dataDirectory.hasLog(),
		}
	})
}

// checkInventory rejects a copy that lacks part of a cleanly stopped original.
func (d dataDirectory) checkInventory(fileSystem vfs.FS) (isUnverifiedCopy bool, err error) {
	path := d.getPath(inventoryFileName)
	content, err := readFile(fileSystem, path)
	if mvcc.IsUnreadable(err) {
		// Only a copy needs the inventory, and each start replaces it.
		if isCopy, copyErr := raftlog.IsCopy(d.getLogPath()); copyErr == nil && !isCopy && d.hasLog() {
			return false, nil
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	var stored inventory
	// A copy can lack the inventory too, and so does a killed node of an earlier release.
	if isReadable := json.Unmarshal(content, &stored) == nil; !isReadable {
		return raftlog.IsCopy(d.getLogPath())
	} else if raftlog.IsSameFile(stored.FileID, raftlog.ReadFileID(path)) {
		return stored.IsUnverifiedCopy, nil
	}
	for _, expected := range stored.Files {
		info, err := os.Stat(d.getPath(expected.Name))
		if err == nil && info.Size() != expected.SizeBytes {
			err = fmt.Errorf("file=%q has size_bytes=%d, expected %d", d.getPath(expected.Name), info.Size(), expected.SizeBytes)
		}
		if err != nil {
			return true, d.newIncompleteCopyError(err)
		}
	}
	return !stored.IsUninitialized, nil
}

func readFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// recordDataFiles requires the store and the log to be closed.
func (s *Server) recordDataFiles() error {
	files, err := s.dataDirectory.listDataFiles()
	if err != nil {
		return err
	}
	return s.writeInventory(files)
}

// recordOpenedNode follows the opening of the store and the log.
func (s *Server) recordOpenedNode() error {
	if raftlog.ReadFileID(s.dataDirectory.getLogPath()) == raftlog.UnknownFileID {
		s.config.Logger.Warn("statx reports no file IDs, so each restart counts as one on a copy of the data directory, and waits for all other voters; allow statx")
	}
	s.isUnverifiedCopy = false
	return s.writeInventory(nil)
}

func (d dataDirectory) newIncompleteCopyError(cause error) error {
	return fmt.Errorf("--data-directory=%q is an incomplete copy; stop the original and copy it again with `rsync -a --delete --checksum`, "+
		"or start with an empty directory if the original is lost or damaged: %w", d, cause)
}
