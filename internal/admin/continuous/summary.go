package continuous

import (
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
)

// Summary describes a continuous backup by its manifest.
type Summary struct {
	BackupID  backup.ID `json:"backup_id"`
	ClusterID backup.ID `json:"cluster_id"`
	// IsRestorable is set once the first snapshot is complete. Every timestamp from
	// EarliestTimestamp up to and including RecoveryPoint is then restorable.
	IsRestorable      bool             `json:"restorable"`
	EarliestTimestamp client.Timestamp `json:"earliest_timestamp,string"`
	RecoveryPoint     client.Timestamp `json:"recovery_point,string"`
	SegmentCount      uint64           `json:"segment_count"`
	// Snapshots are ascending.
	Snapshots []SnapshotSummary `json:"snapshots"`
}

// SnapshotSummary describes an ordinary backup, whose location is Name below that of the continuous one.
type SnapshotSummary struct {
	Name       string           `json:"name"`
	Timestamp  client.Timestamp `json:"snapshot_timestamp,string"`
	IsComplete bool             `json:"complete"`
}

// GetSummary describes the manifest that the Source has read last.
func (s *Source) GetSummary() Summary { return s.manifest.summarize() }

func (m *manifest) summarize() Summary {
	summary := Summary{
		BackupID: m.BackupID, ClusterID: m.ClusterID, IsRestorable: m.Snapshots[0].isComplete(),
		EarliestTimestamp: m.Snapshots[0].Timestamp, RecoveryPoint: m.RecoveryPoint, SegmentCount: m.NextSegment - m.getFirstSegment(),
	}
	for _, s := range m.Snapshots {
		summary.Snapshots = append(summary.Snapshots, SnapshotSummary{Name: s.getName(), Timestamp: s.Timestamp, IsComplete: s.isComplete()})
	}
	return summary
}

// GetLastSnapshotTimestamp returns that of the last complete snapshot, or zero.
func (s *Summary) GetLastSnapshotTimestamp() (timestamp client.Timestamp) {
	for _, listed := range s.Snapshots {
		if listed.IsComplete {
			timestamp = listed.Timestamp
		}
	}
	return timestamp
}
