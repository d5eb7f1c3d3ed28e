package directory

import (
	"fmt"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// restoreCluster returns the directory of a cluster with nodeCount nodes, after the restore of a backup whose ID has sourceBits.
func restoreCluster(t *testing.T, clusterID uint64, nodeCount int, sourceBits uint32) *Directory {
	restoreID := uint64(hlc.MakeTimestamp(77, sourceBits))
	d := &Directory{ClusterID: clusterID, Maintenance: Maintenance{RestoreID: restoreID}}
	now := hlc.MakeTimestamp(1000, hlc.MaxNodeID)
	d, failure := d.SetRestore(restoreID, false, now)
	if failure != nil || d.Maintenance.HistoryStart <= now || !d.HasIssuerOf(d.Maintenance.HistoryStart) {
		t.Fatalf("failure=%v directory=%+v, expected an own history_start above now=%d", failure, d, now)
	}
	d.Nodes = make([]Node, nodeCount)
	return d
}

func TestRestoredClusterAndItsSourceShareNoNodeBits(t *testing.T) {
	const nodeCount = (minSourceDistance-spareNodeIDCount)/2 - 1
	source := &Directory{Nodes: make([]Node, nodeCount)}
	for clusterID := range uint64(nodeIDOffsetCount) {
		sourceOffset := source.Maintenance.GetNodeIDOffset()
		target := restoreCluster(t, clusterID, nodeCount, sourceOffset+1+uint32(clusterID%2*(nodeCount-1)))
		for nodeID := range uint32(nodeCount + 2) {
			ofSource, ofTarget := hlc.MakeTimestamp(2000, sourceOffset+nodeID), hlc.MakeTimestamp(2000, target.Maintenance.GetNodeIDOffset()+nodeID)
			if !source.HasIssuerOf(ofSource) || !target.HasIssuerOf(ofTarget) || source.HasIssuerOf(ofTarget) || target.HasIssuerOf(ofSource) {
				t.Fatalf("cluster_id=%d node_id=%d: offsets %d and %d do not separate the clusters", clusterID, nodeID, sourceOffset, target.Maintenance.GetNodeIDOffset())
			}
		}
		source = target
	}
}

func TestClusterThatAnEarlierReleaseRestoredKeepsItsNodeIDs(t *testing.T) {
	for _, nodeBits := range []uint32{0, 1, 60, hlc.MaxNodeID} {
		m := Maintenance{HistoryStart: hlc.MakeTimestamp(1000, nodeBits)}
		if offset := m.GetNodeIDOffset(); offset != 0 {
			t.Errorf("node_bits=%d: offset=%d, expected 0", nodeBits, offset)
		}
	}
}

func TestClustersBeyondTheNodeBitsRefuseEachOthersTimestamps(t *testing.T) {
	for name, pair := range map[string][2]*Directory{
		"neither was restored":       {{Nodes: make([]Node, 3)}, {Nodes: make([]Node, 3)}},
		"two restores of one backup": {restoreCluster(t, 7, 3, 1), restoreCluster(t, 8, 3, 1)},
		"source with 2,100 node IDs": {{Nodes: make([]Node, 2100)}, restoreCluster(t, 0, 3, 1520)},
	} {
		issuer, other := pair[0], pair[1]
		var violation error
		for nodeIndex := range uint32(len(issuer.Nodes)) {
			timestamp := hlc.MakeTimestamp(2000, issuer.Maintenance.GetNodeIDOffset()+nodeIndex+1)
			if other.CheckTimestampOrigin("after_timestamp", timestamp) == nil {
				violation = fmt.Errorf("%s: timestamp=%d of the other cluster was accepted", name, timestamp)
			}
		}
		testcheck.ExpectFailure(t, "An unrelated cluster can accept a feed position that has no cluster ID", violation)
	}
}

func TestAbandonmentSharesNoNodeBitsWithThePreviousOffset(t *testing.T) {
	for nodeCount := 1; nodeCount < minSourceDistance-spareNodeIDCount; nodeCount += 13 {
		d := &Directory{Nodes: make([]Node, nodeCount)}
		for range nodeIDOffsetCount/offsetIncrementUnit + 1 {
			previous := d
			d = previous.RecordAbandonment(nil, 2)
			d.EndEarlierTimestamps()
			previousOffset, offset := previous.Maintenance.GetNodeIDOffset(), d.Maintenance.GetNodeIDOffset()
			if offset != previous.GetNextNodeIDOffset() || d.GetRestoreStep().Duration != 0 {
				t.Fatalf("offset=%d restore_step=%v, expected offset=%d and no step", offset, d.GetRestoreStep(), previous.GetNextNodeIDOffset())
			}
			for nodeID := range uint32(nodeCount + 2) {
				earlier, later := hlc.MakeTimestamp(2000, previousOffset+nodeID), hlc.MakeTimestamp(2000, offset+nodeID)
				if d.CheckTimestampOrigin("after_timestamp", earlier) == nil || d.CheckTimestampOrigin("after_timestamp", later) != nil {
					t.Fatalf("node_count=%d node_id=%d: offsets %d and %d do not separate the histories", nodeCount, nodeID, previousOffset, offset)
				}
			}
		}
	}
}

func TestAbandonmentKeepsTheAgesOfRestoredRows(t *testing.T) {
	restored := restoreCluster(t, 1, 3, 1)
	d := restored.RecordAbandonment(nil, 2)
	d.EndEarlierTimestamps()
	if actual, expected := d.GetRestoreStep(), restored.GetRestoreStep(); actual.Duration != expected.Duration || actual.End.Sub(expected.End) != 0 {
		t.Errorf("restore_step=%v, expected %v", actual, expected)
	}
}

func TestAbandonmentEndsNoTimestampByItsNodeBitsInAClusterWithManyNodeIDs(t *testing.T) {
	d := (&Directory{Nodes: make([]Node, minSourceDistance)}).RecordAbandonment(nil, MakeHistoryID(hlc.MakeTimestamp(1000, 1), 0))
	d.EndEarlierTimestamps()
	var violation error
	if lostAt := hlc.MakeTimestamp(2000, 1); d.CheckTimestampOrigin("after_timestamp", lostAt) == nil {
		violation = fmt.Errorf("after_timestamp=%d of a lost commit is accepted", lostAt)
	}
	testcheck.ExpectFailure(t, "A position without distinct node bits can outlast an abandonment", violation)
}
