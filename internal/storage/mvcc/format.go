package mvcc

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

// formatVersion numbers all encodings in a data directory, also those of the checkpoints and
// the log. Version 3 added the upper tier, version 4 the log entries of version 2, version 5
// those of version 3, the format marker and the tables' checksum lists, version 6 the nonces that depend on
// the incarnation, the command RaiseAdds and the directories of version 3, and version 7 the formats of cluster
// version 1. A store of an earlier version is valid as it is.
const (
	formatVersion    = 7
	minFormatVersion = 2
)

var formatVersionKey = rowcodec.AppendPrefix(nil, rowcodec.KeyspaceFormat, nil)

// CheckFormatMarker rejects the store of a later release. It changes nothing.
func CheckFormatMarker(options Options) error {
	_, err := readFormatMarker(options.applyDefaults())
	return err
}

// readFormatMarker returns the highest marked version, which is 0 for a new store and below version 5. A marker is
// an empty file with the version in its name, so it is readable whatever the tables have lost.
func readFormatMarker(options Options) (markedVersion int, err error) {
	names, err := options.FS.List(options.Directory)
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	}
	for _, name := range names {
		suffix, isMarker := strings.CutPrefix(name, tablefs.FormatMarkerPrefix)
		if !isMarker {
			continue
		}
		version, err := strconv.Atoi(suffix)
		if err != nil || version > formatVersion {
			return 0, newFormatVersionError(suffix)
		}
		markedVersion = max(markedVersion, version)
	}
	return markedVersion, err
}

func newFormatVersionError(version string) error {
	return fmt.Errorf("store has format_version=%s, expected %d to %d", version, minFormatVersion, formatVersion)
}

func writeFormatMarker(options Options) error {
	return createEmptyFile(options, tablefs.FormatMarkerPrefix+strconv.Itoa(formatVersion))
}

// createEmptyFile durably creates a file in the store's directory.
func createEmptyFile(options Options, name string) error {
	file, err := options.FS.Create(options.FS.PathJoin(options.Directory, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	return syncDirectory(options)
}

func syncDirectory(options Options) error {
	directory, err := options.FS.OpenDir(options.Directory)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// checkFormatVersion writes the version to a new or older store as a row too, which
// is the only record of it below version 5.
func (s *Store) checkFormatVersion() error {
	stored, found, err := s.getValue(formatVersionKey)
	switch {
	case err != nil:
		return err
	case found && (len(stored) != 1 || stored[0] < minFormatVersion || stored[0] > formatVersion):
		return newFormatVersionError(fmt.Sprintf("%d", stored))
	case found && stored[0] == formatVersion:
		return nil
	}
	var first writebuffer.Batch
	first.PutRow(formatVersionKey, []byte{formatVersion})
	return s.commitBatch(&first, nil)
}
