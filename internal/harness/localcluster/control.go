package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"
)

const (
	// shutdownTimeout is the time between SIGTERM and SIGKILL.
	shutdownTimeout = 15 * time.Second
	killTimeout     = 30 * time.Second
)

// Stop shuts the nodes down with SIGTERM, and with SIGKILL after 15 seconds.
func (c *Cluster) Stop(ctx context.Context, nodes []Node) error {
	return c.updateState(func(state *clusterState) error {
		if err := endProcesses(ctx, nodes, syscall.SIGTERM, shutdownTimeout); ctx.Err() != nil {
			return err
		}
		return killNodes(ctx, state, nodes)
	})
}

// Kill ends the nodes with SIGKILL and waits until they have exited.
func (c *Cluster) Kill(ctx context.Context, nodes []Node) error {
	return c.updateState(func(state *clusterState) error { return killNodes(ctx, state, nodes) })
}

// Restart kills the nodes that are running, launches all of them, and returns
// once they respond to Admin calls. Their injected faults are then applied again.
func (c *Cluster) Restart(ctx context.Context, nodes []Node) error {
	return c.updateState(func(state *clusterState) error {
		if members := listMembers(nodes); len(members) > 0 {
			nodes = members // A decommissioned node alone is launched, so that it says why it exits.
		}
		if err := killNodes(ctx, state, nodes); err != nil {
			return err
		}
		if err := c.launchNodes(ctx, state, nodes); err != nil {
			return err
		}
		return c.applyFaults(ctx, state, nodes)
	})
}

// Pause freezes the nodes with SIGSTOP. Their connections stay open.
func (c *Cluster) Pause(_ context.Context, nodes []Node) error {
	return c.updateState(func(state *clusterState) error {
		for _, node := range nodes {
			state.getNode(node).Paused = true
		}
		return signalProcesses(nodes, syscall.SIGSTOP)
	})
}

// Resume continues paused nodes with SIGCONT.
func (c *Cluster) Resume(ctx context.Context, nodes []Node) error {
	return c.updateState(func(state *clusterState) error { return c.resumeNodes(ctx, state, nodes) })
}

// Wipe kills the nodes and deletes their data. After Restart, each joins as a
// new node. If no node has data left, WaitUntilReady creates a new cluster.
func (c *Cluster) Wipe(ctx context.Context, nodes []Node) error {
	return c.updateState(func(state *clusterState) error {
		if err := killNodes(ctx, state, nodes); err != nil {
			return err
		}
		for _, node := range nodes {
			if err := os.RemoveAll(node.DataDirectory); err != nil {
				return err
			}
		}
		state.Initialized = state.Initialized && slices.ContainsFunc(c.nodes, func(node Node) bool {
			_, err := os.Stat(node.DataDirectory)
			return !errors.Is(err, fs.ErrNotExist)
		})
		return nil
	})
}

func killNodes(ctx context.Context, state *clusterState, nodes []Node) error {
	for _, node := range nodes {
		state.getNode(node).Paused = false
	}
	return endProcesses(ctx, nodes, syscall.SIGKILL, killTimeout)
}

func (c *Cluster) launchNodes(ctx context.Context, state *clusterState, nodes []Node) error {
	// Another process on a node's port could be mistaken for the node.
	for _, node := range nodes {
		port := int(netip.MustParseAddrPort(node.Address).Port())
		if err := (portRange{First: port, Last: port}).checkAvailable(); err != nil {
			return fmt.Errorf("launch node=%d: %w", node.Number, err)
		}
	}
	for _, node := range nodes {
		if err := c.launchProcess(node, state.Options); err != nil {
			return err
		}
	}
	return c.waitUntilResponsive(ctx, nodes)
}

// resumeNodes also delivers the changes of faults that the nodes missed.
func (c *Cluster) resumeNodes(ctx context.Context, state *clusterState, nodes []Node) error {
	for _, node := range nodes {
		state.getNode(node).Paused = false
	}
	if err := signalProcesses(nodes, syscall.SIGCONT); err != nil {
		return err
	}
	return c.applyFaults(ctx, state, nodes)
}
