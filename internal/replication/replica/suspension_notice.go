package replica

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// suspensionNoticeInterval separates the heartbeats that tell a suspended follower what it lacks.
const suspensionNoticeInterval = time.Second

// suspensionNotice keeps a suspended follower from reporting readiness. It cannot see its lag,
// because the commit index of a heartbeat stops at the end of its log.
type suspensionNotice struct {
	// wasSuspended is set from a suspension until the follower is current again.
	wasSuspended bool
	nextNoticeAt time.Duration
}

// isSuspensionNoticeDue follows the update of f.isCurrent. The caller then sends a heartbeat.
func (r *Replica) isSuspensionNoticeDue(f *follower) bool {
	f.wasSuspended = f.wasSuspended && !f.isCurrent
	isDue := f.isSuspended && f.matchIndex < r.commitIndex && r.context.Now >= f.nextNoticeAt
	if isDue {
		f.nextNoticeAt = r.context.Now + suspensionNoticeInterval
	}
	return isDue
}

func (r *Replica) getWithheldIndexFor(receiver kv.ReplicaID) uint64 {
	if r.leadership != nil {
		if f := r.findFollower(receiver); f != nil && f.wasSuspended {
			return r.commitIndex
		}
	}
	return 0
}
