package node

import (
	"errors"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/directory"
	"github.com/lemonfield-pay/parakv/internal/kv"
	"github.com/lemonfield-pay/parakv/internal/placement"
)

const (
	// A round of placement starts this long after the previous one has ended.
	idlePlanInterval = 2 * time.Second
	busyPlanInterval = 200 * time.Millisecond
	// A large directory lengthens the interval, since a round's cost grows with it.
	planIntervalPerGroup = 100 * time.Microsecond
	planIntervalPerRange = 5 * time.Microsecond
)

// ErrDecommissioned reports that the node has left the cluster and holds no needed data.
var ErrDecommissioned = errors.New("the node is decommissioned")

// balancer runs placement on the system group's leaseholder.
type balancer struct {
	// planner is nil on other nodes.
	planner    *placement.Planner
	isPlanning bool
	nextPlanAt time.Duration
	surveys    []*survey
	// latestSurvey is that of the last round.
	latestSurvey *placement.Survey
}

// startPlanIfDue runs one round: it surveys the nodes, plans off the loop and proposes the result.
func (c *control) startPlanIfDue() {
	if c.planner == nil || c.isPlanning || c.context.Now < c.nextPlanAt {
		return
	}
	c.isPlanning = true
	planner := c.planner
	var lostNodes []kv.NodeID
	c.startSurvey(func(node *directory.Node) bool {
		health := c.getHealth(node)
		if health == placement.HealthLost {
			lostNodes = append(lostNodes, node.ID)
		}
		return health == placement.HealthLive
	}, func(s *placement.Survey) {
		var next *directory.Directory
		var err error
		now := c.context.Now
		c.latestSurvey = s
		c.runInBackground(func() { next, err = planner.Plan(s, lostNodes, now) }, func() {
			if err != nil {
				// Stopping would only pass the defect to the next leaseholder.
				c.context.Logger.Error("placement skips a round", "error", err)
			}
			interval := idlePlanInterval
			if next != nil || planner.IsBusy() {
				interval = busyPlanInterval
			}
			finishRound := func(bool) {
				interval += time.Duration(s.Directory.CountDataGroups())*planIntervalPerGroup + time.Duration(len(s.Directory.Ranges))*planIntervalPerRange
				c.isPlanning, c.nextPlanAt = false, c.context.Now+interval
			}
			if next == nil || c.context.Directory != s.Directory {
				finishRound(false)
				return
			}
			c.context.Logger.Info("placement changes the directory", "directory_version", next.Version,
				"range_count", len(next.Ranges), "group_count", next.CountDataGroups(), "handover_count", len(next.Handovers))
			c.updateDirectory(next, c.context.Now+directoryUpdateTimeout, finishRound)
		})
	})
}

// IsDraining reports whether this run of the node is to refuse new requests.
func (n *Node) IsDraining() bool {
	node := n.GetDirectory().FindNode(n.id)
	return node.State != directory.NodeActive && (node.State != directory.NodeDraining || node.DrainedIncarnation == n.run.Incarnation)
}

// refuseIfDraining lets the requests pass that end a transaction.
func (n *Node) refuseIfDraining(request *parakvv1.Request) *parakvv1.Error {
	if !n.IsDraining() || request.GetGetOutcome() != nil || continuesTransaction(request) {
		return nil
	}
	return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "node %d is draining; use another node", n.id)
}

// SetNodeState drains, decommissions or activates any node, unless a fresh survey
// shows that to be unsafe. It calls done on a loop.
func (n *Node) SetNodeState(id kv.NodeID, state directory.NodeState, done func(error)) {
	n.Survey(func(s *placement.Survey) {
		// A competing change is judged with the same reports.
		n.EditDirectory(
			func(current *directory.Directory) (*directory.Directory, error) {
				return placement.SetNodeState(s.Rebase(current), id, state)
			},
			func(current, next *directory.Directory) bool { return *current.FindNode(id) == *next.FindNode(id) }, done)
	})
}

// EditDirectory proposes the successor that edit returns until hasEffect holds for
// the system group's directory. It proposes even if the cached directory has the
// effect, since that may be stale. It calls the functions on a loop.
func (n *Node) EditDirectory(edit func(*directory.Directory) (*directory.Directory, error), hasEffect func(current, next *directory.Directory) bool, done func(error)) {
	c := n.control
	deadline := n.environment.ReadMonotonic() + directoryUpdateTimeout
	var attempt func()
	attempt = func() {
		next, err := edit(c.context.Directory)
		if err != nil {
			done(err)
			return
		}
		c.updateDirectory(next, deadline, func(isAnswered bool) {
			switch {
			case !isAnswered:
				done(ErrSystemGroupUnavailable)
			case hasEffect(c.context.Directory, next):
				done(nil)
			default:
				attempt()
			}
		})
	}
	c.post(attempt)
}
