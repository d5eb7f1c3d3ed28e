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
	hasStarted bool
	// pendingHostCount hosts have yet to add to pendingGroups, which get one pass each.
	pendingHostCount int
	pendingGroups    []kv.GroupID
}

// AddToReport lowers the version of the replicas while one may serve a row that is known to differ, so the finalization does not end.
// hasDifference tells whether a replica of this node has a difference.
func (v *Verifier) AddToReport(report *wire.VersionReport, hasDifference bool) {
	f := &v.finalization
	if len(f.pendingGroups) > 0 || hasDifference && (!f.hasStarted || f.pendingHostCount > 0) {
		report.AddReplica(clusterversion.Version(clusterversion.DisputedRows) - 1)
	}
}

// startFinalizationIfDue runs once per run of the node. A restart may have interrupted a pass, so even a group with disputes may lack some.
func (v *Verifier) startFinalizationIfDue() {
	f := &v.finalization
	if f.hasStarted || !v.recordsDisputes() {
		return
	}
	f.hasStarted, f.pendingHostCount = true, v.loop.HostCount
	v.loop.PostToHosts(func(host *replica.Host) {
		groups := host.ListDifferingGroups()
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
