package localcluster

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// AddNodes launches nodeCount more nodes, in zones a, b and c in turn, and returns
// them once they have joined. No other method may run on the handle meanwhile.
func (c *Cluster) AddNodes(ctx context.Context, nodeCount int) (added []Node, err error) {
	err = c.updateState(func(state *clusterState) error {
		if limit := maxNodeCount - state.Options.NodeCount; nodeCount < 1 || nodeCount > limit {
			return fmt.Errorf("nodes=%d must be between 1 and %d", nodeCount, limit)
		}
		if _, err := c.Describe(ctx); err != nil {
			return fmt.Errorf("the cluster must be running: %w", err)
		}
		for range nodeCount {
			port, err := reserveNodePorts(getNodeDirectory(c.directory, state.Options.NodeCount+1))
			if err != nil {
				return err
			}
			state.Options.NodeCount, state.Options.AddedPorts = state.Options.NodeCount+1, append(state.Options.AddedPorts, port)
			state.Nodes = append(state.Nodes, nodeState{})
		}
		c.nodes = state.Options.listNodes(c.directory)
		added = slices.Clone(c.nodes[len(c.nodes)-nodeCount:])
		// A supervisor finds the processes through the state file.
		if err := writeState(c.directory, state); err != nil {
			return err
		}
		return c.launchNodes(ctx, state, added)
	})
	if err != nil {
		return nil, err
	}
	return added, waitUntil(ctx, readyTimeout, func(ctx context.Context) error {
		if err := checkProcesses(added); err != nil {
			return err
		}
		if err := c.admin.CheckHealth(ctx, ListAddresses(added)); err != nil {
			return pendingError{err}
		}
		return nil
	})
}

// reserveNodePorts registers two ports for as long as nodeDirectory has a lock file.
func reserveNodePorts(nodeDirectory string) (int, error) {
	if err := os.MkdirAll(nodeDirectory, 0o755); err != nil {
		return 0, err
	}
	if err := os.WriteFile(filepath.Join(nodeDirectory, lockFileName), nil, 0o644); err != nil {
		return 0, err
	}
	return reservePorts(nodeDirectory, Options{NodeCount: 1})
}
