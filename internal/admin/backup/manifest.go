package backup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
)

const (
	// formatVersion numbers the manifest, the data files and their blocks.
	formatVersion    = 2
	manifestName     = "parakv-backup.json"
	maxManifestBytes = 64 << 10
	// temporarySuffix marks a file that is not whole yet.
	temporarySuffix = ".partial"
)

// ID is a random number, shown in hexadecimal.
type ID uint64

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	*id = ID(value)
	return err
}

// Identity is in the manifest and in every block.
type Identity struct {
	// FormatVersion is in the header of a data file instead of its blocks.
	FormatVersion     int              `json:"format_version"`
	BackupID          ID               `json:"backup_id"`
	ClusterID         ID               `json:"cluster_id"`
	SnapshotTimestamp client.Timestamp `json:"snapshot_timestamp,string"`
}

func (i Identity) hasCommitTimestamps() bool { return i.FormatVersion >= 2 }

func (i Identity) String() string {
	return fmt.Sprintf("backup_id=%v cluster_id=%v snapshot_timestamp=%d", i.BackupID, i.ClusterID, i.SnapshotTimestamp)
}

// Manifest describes a backup. It has no checksum, because Verify compares each
// field with the data files.
type Manifest struct {
	Identity
	// The other fields are zero until the backup is complete.
	IsComplete bool `json:"complete"`
	FileCount  int  `json:"file_count"`
	bulk.Totals
}

func readManifest(directory string) (Manifest, error) {
	file, err := openRegularFile(filepath.Join(directory, manifestName))
	if errors.Is(err, fs.ErrNotExist) {
		return Manifest{}, fmt.Errorf("the directory holds no parakv backup: %w", err)
	} else if err != nil {
		return Manifest{}, err
	}
	defer file.Close()
	manifest, err := decodeManifest(file)
	if err != nil {
		return Manifest{}, fmt.Errorf("file=%s: %w", manifestName, err)
	}
	return manifest, nil
}

func decodeManifest(input io.Reader) (manifest Manifest, err error) {
	text, err := io.ReadAll(io.LimitReader(input, maxManifestBytes+1))
	if err != nil {
		return manifest, err
	}
	if len(text) > maxManifestBytes {
		return manifest, fmt.Errorf("the manifest exceeds max_manifest_bytes=%d", maxManifestBytes)
	}
	// Another version may have other fields.
	var header struct {
		FormatVersion int `json:"format_version"`
	}
	if json.Unmarshal(text, &header) == nil && (header.FormatVersion < 1 || header.FormatVersion > formatVersion) {
		return manifest, fmt.Errorf("the manifest has format_version=%d, expected 1 to %d", header.FormatVersion, formatVersion)
	}
	if err := json.Unmarshal(text, &manifest, json.RejectUnknownMembers(true)); err != nil {
		return manifest, fmt.Errorf("the manifest is damaged: %w", err)
	}
	if manifest.BackupID == 0 || manifest.SnapshotTimestamp == 0 || manifest.IsComplete != (manifest.FileCount > 0) {
		return manifest, fmt.Errorf("the manifest is damaged: %v complete=%t file_count=%d", manifest.Identity, manifest.IsComplete, manifest.FileCount)
	}
	return manifest, nil
}

// writeManifest replaces the manifest atomically. The files that it counts
// become durable first.
func writeManifest(directory *os.File, manifest Manifest) error {
	path := filepath.Join(directory.Name(), manifestName)
	if err := writeSyncedFile(path+temporarySuffix, func(output io.Writer) error {
		text, err := json.Marshal(manifest, jsontext.WithIndent("  "))
		if err == nil {
			_, err = output.Write(append(text, '\n'))
		}
		return err
	}); err != nil {
		return err
	}
	if err := directory.Sync(); err != nil {
		return err
	}
	if err := os.Rename(path+temporarySuffix, path); err != nil {
		return err
	}
	return directory.Sync()
}
