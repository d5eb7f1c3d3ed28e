package node

import (
	"fmt"
	"math"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// maxExitDelay limits the wait for pending requests, whose timeouts can be minutes.
const maxExitDelay = parakvv1.DefaultRequestTimeout

// ReplacementError is the ErrDataLoss of a log-only node whose leaseholders have all confirmed that both other voters are current.
type ReplacementError struct {
	NodeID    kv.NodeID
	Directory *directory.Directory
	// MayHaveLastCopy is set if those voters may lack an older row that the intact tables of the store have.
	MayHaveLastCopy bool
}

func (*ReplacementError) Error() string {
	return fmt.Sprintf("%v: the store is corrupt, and every group has a majority without this node", ErrDataLoss)
}

func (*ReplacementError) Unwrap() error { return ErrDataLoss }

// replaceLogOnlyNodeIfApproved gives up the data of a node that has lost its rows, once none
// of its groups needs its vote. It first drains the requests, because its exit would make commits ambiguous.
func (c *controlLoop) replaceLogOnlyNodeIfApproved() {
	n := c.node
	if !n.config.Store.HasLostRows() || !n.IsReady() {
		return
	}
	deadline, mayHaveLastCopy := time.Duration(math.MaxInt64), false
	visitShards(n.shards, func(s *shard) {
		deadline = s.host.LimitReplacementDeadline(deadline)
		mayHaveLastCopy = mayHaveLastCopy || s.host.MayHaveLastCopy()
	}, func() {
		switch now, exitDeadline := n.environment.ReadMonotonic(), time.Duration(n.exitDeadline.Load()); {
		case now >= deadline:
			n.exitDeadline.Store(0)
		case exitDeadline == 0:
			n.exitDeadline.Store(int64(now + maxExitDelay))
		case n.requestBudget.GetUsedBytes() == 0 || now >= exitDeadline:
			n.reportDataLoss(&ReplacementError{NodeID: n.id, Directory: n.GetDirectory(), MayHaveLastCopy: mayHaveLastCopy})
		}
	})
}

// isExiting reports whether the node rejects all requests, in order to replace itself.
func (n *Node) isExiting() bool { return n.exitDeadline.Load() != 0 }
