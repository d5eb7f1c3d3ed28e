package servertest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/server"
)

// readyTimeout only ends a test that would otherwise hang.
const readyTimeout = 2 * time.Minute

// toleratedStall exceeds the duration of any test.
const toleratedStall = time.Hour

// zones are assigned to the nodes in turn.
var zones = [...]string{"a", "b", "c"}

// Options configures a Cluster. The zero value is 3 nodes and 16 ranges.
type Options struct {
	NodeCount int
	// Either RangeCount or SplitKeys defines the ranges.
	RangeCount int
	SplitKeys  [][]byte
	// The zero values of these fields select the defaults of `parakv init`.
	GroupCount                                      int
	HistoryRetention, OutcomeRetention, RepairDelay time.Duration
	// TLSDirectory holds the identity of all nodes, for 127.0.0.1. Empty is plaintext.
	TLSDirectory string
	// Uninitialized leaves the nodes waiting for Admin.Initialize.
	Uninitialized bool
	// ToleratesStalls keeps the nodes from counting as slow or suspected on a busy machine, which would
	// abort open transactions and move leases. Set it unless the test injects a fault.
	ToleratesStalls bool
	// Configure may change the configuration of each node before its first start.
	Configure func(index int, config *server.Config)
}

// Cluster is a set of servers. Node 0 is in zone a, node 1 in b and node 2 in c;
// further nodes repeat that order. Node IDs need not follow the indexes.
type Cluster struct {
	// Endpoints holds the address of each node.
	Endpoints []string

	options   Options
	directory string
	nodes     []*clusterNode
	admin     adminclient.Pool
}

type clusterNode struct {
	config server.Config
	// stop is nil while the node is stopped.
	stop            context.CancelFunc
	exited          chan error
	httpAddress     string
	portReservation *os.File
}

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
	directory, err := os.MkdirTemp("", "parakv-servertest-")
	if err != nil {
		return nil, err
	}
	c := &Cluster{options: options, directory: directory}
	if err := c.startInitialMembers(); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) startInitialMembers() (err error) {
	if c.admin.Credentials, err = certs.Load(c.options.TLSDirectory); err != nil {
		return err
	}
	for range cmp.Or(c.options.NodeCount, len(zones)) {
		if _, err := c.AddNode(); err != nil {
			return err
		}
	}
	if c.options.Uninitialized {
		return nil
	}
	request := &parakvv1.InitializeRequest{
		NodeCount:                    uint32(len(c.nodes)),
		RangeCount:                   uint32(c.options.RangeCount),
		SplitKeys:                    c.options.SplitKeys,
		GroupCount:                   uint32(c.options.GroupCount),
		HistoryRetentionMicroseconds: uint64(c.options.HistoryRetention.Microseconds()),
		OutcomeRetentionMicroseconds: uint64(c.options.OutcomeRetention.Microseconds()),
		RepairDelayMicroseconds:      uint64(c.options.RepairDelay.Microseconds()),
	}
	if request.RangeCount == 0 && len(request.SplitKeys) == 0 {
		request.RangeCount = 16
	}
	connection, err := c.admin.GetConnection(c.Endpoints[0])
	if err != nil {
		return err
	}
	if _, err := parakvv1.NewAdminClient(connection).Initialize(context.Background(), request); err != nil {
		return fmt.Errorf("initialize the cluster: %w", err)
	}
	return c.WaitUntilReady()
}

// AddNode starts a node with an empty data directory and returns its index. It
// does not wait for the node to join.
func (c *Cluster) AddNode() (int, error) {
	index := len(c.nodes)
	address, portReservation, err := reservePort()
	if err != nil {
		return index, fmt.Errorf("reserve a port for node %d: %w", index, err)
	}
	config := server.Config{
		DataDirectory:        filepath.Join(c.directory, strconv.Itoa(index)),
		ListenAddress:        address,
		Zone:                 zones[index%len(zones)],
		TLSDirectory:         c.options.TLSDirectory,
		EnableFaultInjection: true,
		ShardCount:           2,
		CacheBytes:           16 << 20,
		MemtableBytes:        8 << 20,
	}
	config.JoinAddresses = c.listJoinAddresses()
	if c.options.ToleratesStalls {
		config.ToleratedStall = toleratedStall
	}
	if c.options.Configure != nil {
		c.options.Configure(index, &config)
	}
	c.nodes, c.Endpoints = append(c.nodes, &clusterNode{config: config, portReservation: portReservation}), append(c.Endpoints, "")
	return index, c.startNode(index)
}

func (c *Cluster) listJoinAddresses() []string {
	return append([]string(nil), c.Endpoints[:min(len(c.Endpoints), len(zones))]...)
}

func (c *Cluster) startNode(index int) error {
	node := c.nodes[index]
	running, err := server.Listen(node.config)
	if err != nil {
		return fmt.Errorf("start node %d: %w", index, err)
	}
	node.config.ListenAddress, c.Endpoints[index] = running.GetAddress(), running.GetAddress()
	ctx, stop := context.WithCancel(context.Background())
	exited := make(chan error, 1)
	node.stop, node.exited, node.httpAddress = stop, exited, running.GetHTTPAddress()
	go func() { exited <- running.Run(ctx) }()
	return nil
}

// GetConfig returns the configuration of a node. A change applies at its next start.
func (c *Cluster) GetConfig(index int) *server.Config { return &c.nodes[index].config }

// GetHTTPAddress returns the address of a running node's status page and /metrics.
func (c *Cluster) GetHTTPAddress(index int) string { return c.nodes[index].httpAddress }

// StopNode shuts a node down, if it runs, and returns its error.
func (c *Cluster) StopNode(index int) error {
	if c.nodes[index].stop == nil {
		return nil
	}
	c.nodes[index].stop()
	return c.WaitForExit(index)
}

// WaitForExit blocks until a running node stops, and returns its error.
func (c *Cluster) WaitForExit(index int) error {
	node := c.nodes[index]
	err := <-node.exited
	node.stop()
	node.stop = nil
	if err != nil {
		return fmt.Errorf("node %d: %w", index, err)
	}
	return nil
}

// RestartNode stops a node, if it runs, and starts it at the same address. It
// does not wait for the node to serve.
func (c *Cluster) RestartNode(index int) error {
	if err := c.StopNode(index); err != nil {
		return err
	}
	return c.startNode(index)
}

// WipeNode is RestartNode with an empty data directory.
func (c *Cluster) WipeNode(index int) error {
	if err := c.StopNode(index); err != nil {
		return err
	}
	config := c.GetConfig(index)
	config.JoinAddresses = c.listJoinAddresses()
	if err := os.RemoveAll(config.DataDirectory); err != nil {
		return err
	}
	return c.startNode(index)
}

// WaitUntilReady waits until the running nodes accept requests and hold the
// lease of every range.
func (c *Cluster) WaitUntilReady() error {
	ctx, cancel := context.WithTimeout(context.Background(), readyTimeout)
	defer cancel()
	var addresses []string
	for index, node := range c.nodes {
		if node.stop != nil {
			addresses = append(addresses, c.Endpoints[index])
		}
	}
	return c.admin.WaitUntilServing(ctx, addresses, func(int, int) {})
}

// Close stops all nodes, removes their data and returns their errors.
func (c *Cluster) Close() error {
	c.admin.Close()
	for _, node := range c.nodes {
		if node.stop != nil {
			node.stop()
		}
	}
	var failures []error
	for index := range c.nodes {
		failures = append(failures, c.StopNode(index))
		c.nodes[index].portReservation.Close() // An earlier call may have closed it.
	}
	return errors.Join(append(failures, os.RemoveAll(c.directory))...)
}
