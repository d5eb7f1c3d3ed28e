package localcluster

import (
	"context"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// ProcessState is the state of a node's process.
type ProcessState string

// The states of a node's process.
const (
	StateStopped        ProcessState = "stopped"
	StateDecommissioned ProcessState = "decommissioned"
	StatePaused         ProcessState = "paused"
	// StateUnresponsive is a process that was not paused and does not respond.
	StateUnresponsive ProcessState = "unresponsive"
	StateRunning      ProcessState = "running"
)

// NodeStatus is the current state of a node.
type NodeStatus struct {
	Node
	State  ProcessState `json:"state"`
	PID    int          `json:"pid,omitzero"`
	Faults Faults       `json:"faults,omitzero"`
	// Report is the node's own status. It is nil unless State is StateRunning.
	Report *parakvv1.GetNodeStatusResponse `json:"report,omitempty"`
}

// GetStatus returns the state of every node, ordered by number.
func (c *Cluster) GetStatus(ctx context.Context) ([]NodeStatus, error) {
	statuses := make([]NodeStatus, len(c.nodes))
	var running []Node
	err := c.updateState(func(state *clusterState) error {
		for index, node := range c.nodes {
			pid, err := findProcess(node)
			if err != nil {
				return err
			}
			statuses[index] = NodeStatus{Node: node, State: StateUnresponsive, PID: pid, Faults: state.getNode(node).Faults}
			switch {
			case pid == 0 && node.isDecommissioned():
				statuses[index].State = StateDecommissioned
			case pid == 0:
				statuses[index].State = StateStopped
			case state.getNode(node).Paused:
				statuses[index].State = StatePaused
			default:
				running = append(running, node)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for index, report := range c.admin.GetStatuses(ctx, ListAddresses(running)) {
		if report.Err == nil {
			status := &statuses[running[index].Number-1]
			status.State, status.Report = StateRunning, report.GetNodeStatusResponse
		}
	}
	return statuses, ctx.Err()
}

// CheckRunning returns an error with the end of the log of the first node that
// has no process.
func (c *Cluster) CheckRunning() error { return checkProcesses(listMembers(c.nodes)) }

// CheckNodesRunning is CheckRunning for some of the nodes.
func (c *Cluster) CheckNodesRunning(nodes []Node) error { return checkProcesses(nodes) }
