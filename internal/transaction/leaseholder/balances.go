package leaseholder

import (
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/locktable"
)

// handleWatchAdds asks for the outcomes of the undecided writes of a key, so that they are known when its read arrives.
func (l *Leaseholder) handleWatchAdds(watch *wire.WatchAdds) {
	blocker, _ := l.locks.PeekReadBlocker(nil, watch.Key, hlc.MaxTimestamp-1)
	if blocker == nil {
		return
	}
	// An owner without locks makes this a read within a transaction, which raises no commit timestamp.
	l.locks.CollectUndecided(&locktable.Owner{}, watch.Key)
	l.askCoordinators(&request{}, blocker, false)
}

// learnReportedCommit saves the read of a returned balance the question about its own transaction.
func (l *Leaseholder) learnReportedCommit(read *wire.Read) {
	if read.CommittedID == nil {
		return
	}
	if p := l.findParticipant(*read.CommittedID); p != nil && p.commitTimestamp == 0 {
		l.learnCommit(p, read.Timestamp)
	}
}
