package node

import (
	"errors"
	"fmt"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/cluster/placement"
)

// drainGracePeriod lets clients learn of a drain, because they cannot repeat an interactive
// transaction by themselves. An idle Go client pings every 500 ms.
const drainGracePeriod = time.Second

var (
	// ErrDecommissioned reports that the node has left the cluster.
	ErrDecommissioned = errors.New("the node is decommissioned")
	// ErrReplicasRemain accompanies ErrDecommissioned if the node was unreachable meanwhile.
	// No leader has then confirmed that its groups have all of its commits.
	ErrReplicasRemain = errors.New("its store still has replicas")
)

// IsDraining reports whether this run of the node is to reject new requests.
func (n *Node) IsDraining() bool {
	node := n.GetDirectory().FindNode(n.id)
	return node.State != directory.NodeActive && (node.State != directory.NodeDraining || node.DrainedIncarnation == n.run.Incarnation)
}

// hasDrainGraceEnded starts drainGracePeriod at its first call in a drain.
func (n *Node) hasDrainGraceEnded() bool {
	if !n.IsDraining() {
		if n.drainGraceDeadline.Load() != 0 {
			n.drainGraceDeadline.Store(0)
		}
		return false
	}
	now := n.environment.ReadMonotonic()
	n.drainGraceDeadline.CompareAndSwap(0, int64(now+drainGracePeriod))
	return int64(now) >= n.drainGraceDeadline.Load()
}

// rejectIfDraining lets the requests pass that end a transaction, and for drainGracePeriod those that begin one.
func (n *Node) rejectIfDraining(request *parakvv1.Request) *parakvv1.Error {
	if (request.GetStep().GetBegin() != nil && !n.hasDrainGraceEnded()) || !n.IsDraining() || ReleasesLocks(request) {
		return nil
	}
	return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "node %d is draining; use another node", n.id)
}

// SetNodeState drains, decommissions or activates any node, unless a fresh load report
// shows that to be unsafe. It calls done on a loop.
func (n *Node) SetNodeState(id kv.NodeID, state directory.NodeState, done func(error)) {
	n.SetNodeStateAfter(0, id, state, done)
}

// SetNodeStateAfter is SetNodeState with the precondition of directory.Directory.RecordCommand.
func (n *Node) SetNodeStateAfter(observedVersion uint64, id kv.NodeID, state directory.NodeState, done func(error)) {
	n.CollectLoadReport(func(s *placement.LoadReport) {
		// A competing change is judged with the same reports.
		n.EditDirectory(
			func(current *directory.Directory) (*directory.Directory, error) {
				next, err := placement.SetNodeState(s.Rebase(current), id, state)
				if err != nil {
					return nil, err
				}
				return next, next.RecordCommand(id, observedVersion)
			},
			func(current, next *directory.Directory) bool { return *current.FindNode(id) == *next.FindNode(id) }, done)
	})
}

func newRetiredError(node *directory.Node, mayHaveReplicas bool) error {
	switch {
	case node.State == directory.NodeDecommissioned && mayHaveReplicas:
		return fmt.Errorf("node %d: %w, and %w", node.ID, ErrDecommissioned, ErrReplicasRemain)
	case node.State == directory.NodeDecommissioned:
		return fmt.Errorf("node %d: %w", node.ID, ErrDecommissioned)
	}
	return fmt.Errorf("%w: node %d is retired, because another node joined at its address and its replicas were rebuilt", ErrDataLoss, node.ID)
}
