package verification

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// Any dispute would turn the other kept rows of the group into disputes too (V14).
func TestMissedDeletionIsADisputeOnlyOfAReplicaThatMayServe(t *testing.T) {
	key := []byte("key")
	row := mvcc.StoredRow{Key: rowcodec.AppendVersionKey(nil, key, 10), Value: rowcodec.AppendVersionValue(nil, kv.Version{Timestamp: 10, Exists: true, Value: []byte("v")})}
	deletion := mvcc.StoredRow{Key: rowcodec.AppendVersionKey(nil, key, 20)}
	window := mvcc.Window{Floors: mvcc.Horizons{History: 30}, Ceiling: 40}
	for keptBelow, expectedCount := range map[hlc.Timestamp]int{0: 1, hlc.MaxTimestamp: 0} {
		listings := []listing{{rows: []mvcc.StoredRow{row}, keptBelow: keptBelow}, {rows: []mvcc.StoredRow{deletion}}, {deletionHorizon: 20}}
		plan := planRepair(window, rowcodec.AllVersions.Upper, listings, Resolution{}, agreedVersion{})
		if len(plan.additions[0]) != 1 || len(plan.repairDisputes[0]) != expectedCount || len(plan.unresolved) > 0 {
			t.Errorf("kept_below=%d: addition_count=%d, dispute_count=%d and unresolved_count=%d, expected 1, %d and 0",
				keptBelow, len(plan.additions[0]), len(plan.repairDisputes[0]), len(plan.unresolved), expectedCount)
		}
	}
}
