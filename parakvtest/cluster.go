package parakvtest

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/inprocess"
)

// NodeCount is the number of nodes of a Cluster. It serves while any two of them run.
const NodeCount = 3

// connectTimeout only ends a test that would otherwise hang.
const connectTimeout = 2 * time.Minute

// Cluster is a running cluster with the change feed enabled. Its methods are safe for concurrent
// use. Those that can fail end the test, so call them from the test's goroutine.
type Cluster struct {
	// Endpoints has the address of each node, for client.Config or a gRPC library.
	Endpoints []string

	t      testing.TB
	faults responseFaults
	// mutex guards nodes.
	mutex sync.Mutex
	nodes *inprocess.Cluster
}

// StartCluster returns once the cluster serves. Each of splitKeys, which must ascend, starts
// a range, so that a test can make its transactions span several.
func StartCluster(t testing.TB, splitKeys ...[]byte) *Cluster {
	t.Helper()
	c := &Cluster{t: t}
	nodes, err := inprocess.Start(t.Context(), inprocess.MakeDevelopmentOptions(splitKeys, func(_ int, config *server.Config) {
		config.ReplaceResponse = c.faults.replaceResponse
	}))
	if err != nil {
		t.Fatalf("parakvtest: start the cluster: %v", err)
	}
	c.nodes, c.Endpoints = nodes, slices.Clone(nodes.Endpoints)
	t.Cleanup(func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if err := nodes.Close(); err != nil {
			t.Errorf("parakvtest: stop the cluster: %v", err)
		}
	})
	return c
}

// Connect returns a new client, which is closed when the test ends.
func (c *Cluster) Connect() *client.DB {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), connectTimeout)
	defer cancel()
	db, err := client.Connect(ctx, client.Config{Endpoints: c.Endpoints})
	if err != nil {
		c.t.Fatalf("parakvtest: connect: %v", err)
	}
	c.t.Cleanup(func() { db.Close() })
	return db
}

// StopNode stops the node at Endpoints[index], if it runs. The node keeps its data.
func (c *Cluster) StopNode(index int) {
	c.t.Helper()
	c.changeNode("stop", index, c.nodes.StopNode)
}

// RestartNode stops the node at Endpoints[index], if it runs, and starts it with its data.
// It does not wait until the node serves, since clients do.
func (c *Cluster) RestartNode(index int) {
	c.t.Helper()
	c.changeNode("restart", index, c.nodes.RestartNode)
}

func (c *Cluster) changeNode(action string, index int, change func(index int) error) {
	c.t.Helper()
	if index < 0 || index >= NodeCount {
		c.t.Fatalf("parakvtest: %s a node: index=%d must be between 0 and %d", action, index, NodeCount-1)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := change(index); err != nil {
		c.t.Fatalf("parakvtest: %s a node: %v", action, err)
	}
}
