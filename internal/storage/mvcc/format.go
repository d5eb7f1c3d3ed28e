package mvcc

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

// formatVersion numbers all encodings in a data directory, also those of the checkpoints and
// the log. Version 3 added the upper tier, version 4 the log entries of version 2, version 5
// those of version 3, the format marker and the tables' checksum lists, version 6 the nonces that depend on
// the incarnation, the command RaiseAdds and the directories of version 3, version 7 the change feed and expiry rules, and
// version 8 the formats of cluster version 1. Each later cluster version has the next number, which only MarkClusterVersion writes. A store of an earlier version is valid as it is.
const (
	formatVersion    = 8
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
	maxVersion := getFormatVersion(cmp.Or(options.MaxClusterVersion, clusterversion.GetSupported().Max))
	for _, name := range names {
		suffix, isMarker := strings.CutPrefix(name, tablefs.FormatMarkerPrefix)
		if !isMarker {
			continue
		}
		version, err := strconv.Atoi(suffix)
		if err != nil || version > maxVersion {
			return 0, newFormatVersionError(suffix, maxVersion)
		}
		markedVersion = max(markedVersion, version)
	}
	return markedVersion, err
}

func newFormatVersionError(version string, maxVersion int) error {
	return fmt.Errorf("store has format_version=%s, expected %d to %d; run the later release that has upgraded it", version, minFormatVersion, maxVersion)
}

func getFormatVersion(version clusterversion.Version) int {
	return formatVersion + int(version-clusterversion.Initial)
}

// ReadClusterVersion returns the lowest cluster version that a binary needs to open the store.
func (s *Store) ReadClusterVersion() (clusterversion.Version, error) {
	markedVersion, err := readFormatMarker(s.options)
	return clusterversion.Initial + clusterversion.Version(max(markedVersion-formatVersion, 0)), err
}

// MarkClusterVersion durably makes every binary below version reject the store unopened. It blocks.
func (s *Store) MarkClusterVersion(version clusterversion.Version) error {
	return createEmptyFile(s.options, tablefs.FormatMarkerPrefix+strconv.Itoa(getFormatVersion(version)))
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
		return newFormatVersionError(fmt.Sprintf("%d", stored), formatVersion)
	case found && stored[0] == formatVersion:
		return nil
	}
	var first writebuffer.Batch
	first.PutRow(formatVersionKey, []byte{formatVersion})
	return s.commitBatch(&first, nil)
}
