package leaseholder

import "github.com/lemonfield-pay/parakv/internal/network/wire"

// rejectAcrossRestore ends r if its coordinator and this node disagree on the stage of
// a restore. Either may have missed the change, so the client gets a retryable error.
func (l *Leaseholder) rejectAcrossRestore(r *request) (isRejected bool) {
	if r.caller.GetRestoreStage() == l.Context.Directory.Maintenance.GetRestoreStage() {
		return false
	}
	if _, isPrepare := r.body.(*wire.Prepare); isPrepare {
		l.finishRequest(r, &wire.PrepareResult{Status: wire.PrepareClosed})
	} else {
		l.finishRequest(r, &wire.Done{})
	}
	return true
}
