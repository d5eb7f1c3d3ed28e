package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const (
	// formatVersion numbers the manifest, the data files and their blocks.
	formatVersion = 3
	manifestName  = "parakv-backup.json"
	// maxManifestBytes has room for the boundaries of MaxPartCount parts at the longest keys.
	maxManifestBytes = 8 << 20
	// maxConflictDelay spreads out the processes that change the manifest at the same time.
	maxConflictDelay = 100 * time.Millisecond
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

func (i Identity) hasParts() bool { return i.FormatVersion >= 3 }

func (i Identity) String() string {
	return fmt.Sprintf("backup_id=%v cluster_id=%v snapshot_timestamp=%d", i.BackupID, i.ClusterID, i.SnapshotTimestamp)
}

// Manifest summarizes a backup.
type Manifest struct {
	Identity
	// The other fields are zero until the backup is complete.
	IsComplete bool `json:"complete"`
	FileCount  int  `json:"file_count"`
	bulk.Totals
}

// storedManifest is the only mutable object of a backup. Before version 3 it has only the summary.
type storedManifest struct {
	Manifest
	// Configuration is nil if the cluster did not report it.
	Configuration *Configuration `json:"configuration,omitzero"`
	// Boundaries cut the key space into spans, which belong to the parts in turn.
	Boundaries [][]byte     `json:"boundaries,omitempty"`
	Parts      []storedPart `json:"parts,omitempty"`
}

func readManifest(ctx context.Context, store objectstore.Store) (storedManifest, objectstore.Version, error) {
	text, version, err := store.ReadObject(ctx, manifestName, maxManifestBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return storedManifest{}, version, fmt.Errorf("the location holds no parakv backup: %w", err)
	} else if err != nil {
		return storedManifest{}, version, err
	}
	manifest, err := decodeManifest(text)
	if err != nil {
		return storedManifest{}, version, damageError{fmt.Errorf("file=%s: %w", manifestName, err)}
	}
	return manifest, version, nil
}

func decodeManifest(text []byte) (manifest storedManifest, err error) {
	// Another version may have other fields.
	var header struct {
		FormatVersion int `json:"format_version"`
	}
	if json.Unmarshal(text, &header) == nil && (header.FormatVersion < 1 || header.FormatVersion > formatVersion) {
		return manifest, fmt.Errorf("the manifest has format_version=%d, expected 1 to %d", header.FormatVersion, formatVersion)
	}
	if header.FormatVersion < 3 {
		// These versions need no checksum, because Verify compares each field with the data files.
		err = json.Unmarshal(text, &manifest.Manifest, json.RejectUnknownMembers(true))
		manifest.Parts = []storedPart{{IsComplete: manifest.IsComplete, FileNumbers: [][2]int{{1, manifest.FileCount}}, Totals: manifest.Totals}}
	} else {
		err = manifest.decodeWithChecksum(text)
	}
	if err != nil {
		return manifest, fmt.Errorf("the manifest is damaged: %w", err)
	}
	if manifest.BackupID == 0 || manifest.SnapshotTimestamp == 0 || manifest.IsComplete != (manifest.FileCount > 0) {
		return manifest, fmt.Errorf("the manifest is damaged: %v complete=%t file_count=%d", manifest.Identity, manifest.IsComplete, manifest.FileCount)
	}
	return manifest, nil
}

func (m *storedManifest) decodeWithChecksum(text []byte) error {
	if err := objectstore.DecodeDocument(text, m); err != nil {
		return err
	}
	return m.validateParts()
}

func encodeManifest(manifest storedManifest) ([]byte, error) {
	return objectstore.EncodeDocument(manifest, maxManifestBytes)
}

// ReadSummary reads only the manifest. The error for a location without one matches fs.ErrNotExist.
func ReadSummary(ctx context.Context, store objectstore.Store) (Manifest, error) {
	manifest, _, err := readManifest(ctx, store)
	return manifest.Manifest, err
}

// updateManifest calls edit on the current manifest, which is zero if there is none, and stores the
// result by compare-and-set. After a conflict it starts again, so edit may see its own earlier result.
func updateManifest(ctx context.Context, store objectstore.Store, edit func(*storedManifest) (isChanged bool, err error)) (storedManifest, error) {
	for {
		manifest, version, err := readManifest(ctx, store)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return manifest, err
		}
		isChanged, err := edit(&manifest)
		if err == nil && isChanged {
			err = writeManifest(ctx, store, manifest, version)
		}
		if !errors.Is(err, objectstore.ErrConflict) {
			return manifest, err
		}
		if timers.SleepFor(ctx, rand.N(maxConflictDelay)) != nil {
			return manifest, context.Cause(ctx)
		}
	}
}

func writeManifest(ctx context.Context, store objectstore.Store, manifest storedManifest, expected objectstore.Version) error {
	text, err := encodeManifest(manifest)
	if err == nil {
		_, err = store.PutObject(ctx, manifestName, text, expected)
	}
	return err
}
