package verification

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/replication/replica"
)

// finalization turns the differences that a cluster found without clusterversion.DisputedRows into disputes (V11).
type finalization struct {
	// hasRunWithoutDisputes is set if this run of the node began before that gate.
	hasRunWithoutDisputes bool
	hasStarted            bool
	// pendingHostCount hosts have yet to add to pendingGroups, which get one pass each.
	pendingHostCount int
	pendingGroups    []kv.GroupID
}

// AddToReport lowers the version of the replicas while one may serve a row that is known to differ, so the finalization does not end.
func (v *Verifier) AddToReport(report *wire.VersionReport) {
	f := &v.finalization
	if len(f.pendingGroups) > 0 || f.hasRunWithoutDisputes && (!f.hasStarted || f.pendingHostCount > 0) {
		report.AddReplica(clusterversion.Version(clusterversion.DisputedRows) - 1)
	}
}

// startFinalizationIfDue runs once. After a restart, a difference without any dispute may be that of an interrupted finalization.
func (v *Verifier) startFinalizationIfDue() {
	f := &v.finalization
	if f.hasStarted || !v.recordsDisputes() {
		return
	}
	f.hasStarted, f.pendingHostCount = true, v.loop.HostCount
	hasRunWithoutDisputes := f.hasRunWithoutDisputes
	v.loop.PostToHosts(func(host *replica.Host) {
		groups := slices.DeleteFunc(host.ListDifferingGroups(), func(group kv.GroupID) bool {
			return !hasRunWithoutDisputes && !host.GetDisputes(group).IsEmpty()
		})
		v.loop.Post(func() {
			f.pendingGroups = append(f.pendingGroups, groups...)
			f.pendingHostCount--
			if f.pendingHostCount == 0 {
				v.continueFinalization()
			}
		})
	})
}

// continueFinalization runs a pass without pauses for the first pending group. A stalled one goes to the end of the list.
func (v *Verifier) continueFinalization() {
	f := &v.finalization
	f.pendingGroups = slices.DeleteFunc(f.pendingGroups, func(group kv.GroupID) bool {
		return int(group) >= len(v.loop.Directory.Groups) || v.loop.Directory.Groups[group].FindReplica(v.loop.NodeID) == 0
	})
	if len(f.pendingGroups) == 0 {
		return
	}
	v.newPass(f.pendingGroups[0], passConfig{onEnd: func(ended *pass) {
		f.pendingGroups = f.pendingGroups[1:]
		if ended.obstacle != "" {
			f.pendingGroups = append(f.pendingGroups, ended.group)
		}
		v.runAfter(retryInterval, v.continueFinalization)
	}}).resumePass()
}
