package continuous

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
)

const (
	// formatVersion numbers the manifest, the segments and the progress row.
	formatVersion    = 1
	manifestName     = "parakv-continuous.json"
	maxManifestBytes = 16 << 20

	snapshotPrefix = "snapshot-"
	runPrefix      = "changes-"
)

// ErrAbsent is the error for a location that has no continuous backup.
var ErrAbsent = errors.New("the location holds no continuous backup")

// manifest is the only mutable object of a location, apart from the clock steps and those within an incomplete snapshot.
type manifest struct {
	FormatVersion int       `json:"format_version"`
	BackupID      backup.ID `json:"backup_id"`
	ClusterID     backup.ID `json:"cluster_id"`
	// RecoveryPoint is the end of the segment before NextSegment, and Configuration is the cluster's at that timestamp.
	RecoveryPoint client.Timestamp     `json:"recovery_point,string"`
	NextSegment   uint64               `json:"next_segment"`
	Configuration backup.Configuration `json:"configuration"`
	// Snapshots are ascending, and only the last may be incomplete. The segments start with the first.
	Snapshots []snapshot `json:"snapshots"`
	// Runs are ascending. Each has the segments before the next one's.
	Runs []run `json:"runs"`
}

// snapshot is an ordinary backup at the start of FirstSegment.
type snapshot struct {
	Timestamp     client.Timestamp     `json:"timestamp,string"`
	FirstSegment  uint64               `json:"first_segment"`
	Configuration backup.Configuration `json:"configuration"`
	// BackupID is zero until the snapshot is complete.
	BackupID backup.ID `json:"backup_id"`
}

func (s *snapshot) isComplete() bool { return s.BackupID != 0 }

func (s *snapshot) getName() string { return fmt.Sprint(snapshotPrefix, uint64(s.Timestamp)) }

// run is one call of Archive.
type run struct {
	ID           backup.ID `json:"id"`
	FirstSegment uint64    `json:"first_segment"`
}

func (r run) getName() string { return runPrefix + r.ID.String() }

func (m *manifest) getFirstSegment() uint64 { return m.Snapshots[0].FirstSegment }

func (m *manifest) getLastRun() run { return m.Runs[len(m.Runs)-1] }

func (m *manifest) getLastSnapshot() *snapshot { return &m.Snapshots[len(m.Snapshots)-1] }

// findRunIndex returns the index of the run that has the segment with number, or -1 if that precedes all runs.
func (m *manifest) findRunIndex(number uint64) int {
	index := len(m.Runs) - 1
	for index >= 0 && m.Runs[index].FirstSegment > number {
		index--
	}
	return index
}

// findSnapshotIndex returns the index of the last complete snapshot at or below timestamp, or -1.
func (m *manifest) findSnapshotIndex(timestamp client.Timestamp) int {
	index := len(m.Snapshots) - 1
	for index >= 0 && (!m.Snapshots[index].isComplete() || m.Snapshots[index].Timestamp > timestamp) {
		index--
	}
	return index
}

// addRun replaces a last run without segments, so that repeated failures do not grow the manifest.
func (m *manifest) addRun(id backup.ID) {
	m.Runs = slices.DeleteFunc(m.Runs, func(r run) bool { return r.FirstSegment == m.NextSegment })
	m.Runs = append(m.Runs, run{ID: id, FirstSegment: m.NextSegment})
}

// addSnapshot adds an incomplete snapshot at the recovery point, instead of an earlier incomplete one.
func (m *manifest) addSnapshot() {
	m.Snapshots = slices.DeleteFunc(m.Snapshots, func(s snapshot) bool { return !s.isComplete() })
	m.Snapshots = append(m.Snapshots, snapshot{Timestamp: m.RecoveryPoint, FirstSegment: m.NextSegment, Configuration: m.Configuration})
}

// countExpiredSnapshots returns how many of the first snapshots no timestamp within retention of now needs.
func (m *manifest) countExpiredSnapshots(now client.Timestamp, retention time.Duration) int {
	horizon, err := client.MakeTimestamp(now.ToTime().Add(-retention))
	if err != nil {
		return 0
	}
	return max(m.findSnapshotIndex(horizon), 0)
}

// removeFirstSnapshots also removes the runs that only those snapshots need.
func (m *manifest) removeFirstSnapshots(snapshotCount int) {
	m.Snapshots = m.Snapshots[snapshotCount:]
	m.Runs = m.Runs[m.findRunIndex(m.getFirstSegment()):]
}

// checkRestorable names the interval if timestamp is outside it.
func (m *manifest) checkRestorable(timestamp client.Timestamp) error {
	first := &m.Snapshots[0]
	switch {
	case !first.isComplete():
		return fmt.Errorf("the first snapshot of backup_id=%v is incomplete, so nothing is restorable yet; `parakv backup --continuous` finishes it", m.BackupID)
	case timestamp < first.Timestamp || timestamp > m.RecoveryPoint:
		return fmt.Errorf("timestamp=%s is outside the restorable interval from %s to %s", FormatTimestamp(timestamp), FormatTimestamp(first.Timestamp), FormatTimestamp(m.RecoveryPoint))
	}
	return nil
}

// FormatTimestamp returns the number and the UTC time of a timestamp.
func FormatTimestamp(timestamp client.Timestamp) string {
	return fmt.Sprintf("%d (%s)", timestamp, timestamp.ToTime().UTC().Format(time.RFC3339Nano))
}

func (m *manifest) validate() error {
	if m.BackupID == 0 || len(m.Snapshots) == 0 || len(m.Runs) == 0 {
		return fmt.Errorf("backup_id=%v snapshot_count=%d run_count=%d, expected none to be zero", m.BackupID, len(m.Snapshots), len(m.Runs))
	}
	var previous snapshot
	for index, s := range m.Snapshots {
		isOrdered := s.Timestamp > previous.Timestamp && s.FirstSegment > previous.FirstSegment && s.Timestamp <= m.RecoveryPoint && s.FirstSegment <= m.NextSegment
		if !isOrdered || (index > 0 && !previous.isComplete()) || (s.Timestamp == m.RecoveryPoint) != (s.FirstSegment == m.NextSegment) {
			return fmt.Errorf("snapshot_timestamp=%d with first_segment=%d is out of order", s.Timestamp, s.FirstSegment)
		}
		previous = s
	}
	for index, r := range m.Runs {
		if r.FirstSegment > m.NextSegment || (index > 0 && r.FirstSegment <= m.Runs[index-1].FirstSegment) || m.Runs[0].FirstSegment > m.getFirstSegment() {
			return fmt.Errorf("run_id=%v with first_segment=%d is out of order", r.ID, r.FirstSegment)
		}
	}
	return nil
}

func decodeManifest(text []byte) (*manifest, error) {
	// Another version may have other fields.
	var header struct {
		FormatVersion int `json:"format_version"`
	}
	if json.Unmarshal(text, &header) == nil && header.FormatVersion != formatVersion {
		return nil, fmt.Errorf("file=%s has format_version=%d, expected %d", manifestName, header.FormatVersion, formatVersion)
	}
	m := &manifest{}
	err := objectstore.DecodeDocument(text, m)
	if err == nil {
		err = m.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("file=%s is damaged: %w", manifestName, err)
	}
	return m, nil
}

func readManifest(ctx context.Context, store objectstore.Store) (*manifest, objectstore.Version, error) {
	text, version, err := store.ReadObject(ctx, manifestName, maxManifestBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, objectstore.Absent, fmt.Errorf("%w: it lacks file=%s", ErrAbsent, manifestName)
	} else if err != nil {
		return nil, objectstore.Absent, err
	}
	m, err := decodeManifest(text)
	return m, version, err
}

func writeManifest(ctx context.Context, store objectstore.Store, m *manifest, expected objectstore.Version) (objectstore.Version, error) {
	text, err := objectstore.EncodeDocument(m, maxManifestBytes)
	if err != nil {
		return objectstore.Absent, err
	}
	return store.PutObject(ctx, manifestName, text, expected)
}
