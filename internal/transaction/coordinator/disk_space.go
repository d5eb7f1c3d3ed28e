package coordinator

import (
	"slices"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func newDiskFullError(node kv.NodeID) *parakvv1.Error {
	return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_DISK_FULL,
		"the disk of node %d is nearly full, and a range that has no majority without it accepts only reads, and deletes as far as they fit; delete fewer keys at a time, free space or add nodes", node)
}

// checkDiskSpace aborts and returns false if a leaseholder would refuse one of the writes at keyIndexes.
// The abort of a staged transaction would be an entry on the full disks.
func (t *transaction) checkDiskSpace(keyIndexes []int) bool {
	if !t.context.Liveness.HasFullDisks(t.context.Now) {
		return true
	}
	for _, index := range keyIndexes {
		entry := &t.keys[index]
		if effect := entry.write.Effect; (effect == kv.EffectPut || effect == kv.EffectAdd) && !t.checkGroupPressure(t.getGroup(entry), wire.PressureDiskFull) {
			return false
		}
	}
	return true
}

// checkOutcomeSpace aborts and returns false if a commit that changes no key would take the space that deletes need.
func (t *transaction) checkOutcomeSpace() bool {
	return !t.context.Liveness.HasFullDisks(t.context.Now) || slices.ContainsFunc(t.keys, func(entry keyEntry) bool { return entry.write.Effect != kv.EffectNone }) ||
		t.checkGroupPressure(t.recordGroup, wire.PressureDiskScarce)
}

// checkGroupPressure aborts and returns false if group has no live majority below minPressure.
func (t *transaction) checkGroupPressure(group kv.GroupID, minPressure wire.StoragePressure) bool {
	replicas, tracker := t.context.Directory.Groups[group].Replicas, t.context.Liveness
	usableCount, fullNode := 0, kv.NodeID(0)
	for _, id := range replicas {
		switch {
		case tracker.IsSuspected(id.Node()):
		case tracker.WatchStoragePressure(id.Node(), t.context.Now) >= minPressure:
			fullNode = id.Node()
		default:
			usableCount++
		}
	}
	if fullNode == 0 || usableCount > len(replicas)/2 {
		return true
	}
	t.context.Metrics.Count(metrics.WriteRejectedDiskFull)
	t.abort(newDiskFullError(fullNode))
	return false
}
