package servertest

import (
	"context"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/budget"
	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/inprocess"
)

// Options configures a Cluster. The zero value is 3 nodes and 16 ranges.
type Options = inprocess.Options

// Cluster is a set of servers that accept injected faults.
type Cluster = inprocess.Cluster

// StartCluster returns once every range serves. The cluster stops when the test ends.
func StartCluster(t testing.TB, options Options) *Cluster {
	t.Helper()
	cluster, err := Start(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cluster.Close(); err != nil {
			t.Error(err)
		}
	})
	return cluster
}

// Start is StartCluster for TestMain and examples. The caller must call Close.
func Start(options Options) (*Cluster, error) {
	configure := options.Configure
	options.Configure = func(index int, config *server.Config) {
		config.EnableFaultInjection = true
		// The budgets of requests do not depend on the machine.
		config.MemoryBytes = budget.FullMemoryBytes
		// A lock holder outlasts any stall of the machine. A test of the blocking limit resets this in Configure.
		config.MinBlockingLimit = time.Hour
		if configure != nil {
			configure(index, config)
		}
	}
	return inprocess.Start(context.Background(), options)
}
