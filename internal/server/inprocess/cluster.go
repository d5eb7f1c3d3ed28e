package inprocess

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/server"
)

// readyTimeout only ends a start that would otherwise hang.
const readyTimeout = 2 * time.Minute

// toleratedStall exceeds the duration of any test.
const toleratedStall = time.Hour

// zones are assigned to the nodes in turn.
var zones = [...]string{"a", "b", "c"}

// Options configures a Cluster. The zero value is 3 nodes and 16 ranges.
type Options struct {
	// Directory keeps the data after Close, and a later Start reopens it. Empty is a temporary directory.
	Directory string
	// BasePort is the port of node 0, which the others follow. Zero selects free ports.
	BasePort  int
	NodeCount int
	// Either RangeCount or SplitKeys defines the ranges.
	RangeCount int
	SplitKeys  [][]byte
	// The zero values of these fields select the defaults of `parakv init`.
	GroupCount                                      int
	HistoryRetention, OutcomeRetention, RepairDelay time.Duration
	// ChangeRetention, unless it is zero, enables the change feed if that is off.
	ChangeRetention time.Duration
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
	// failed has an item after a node has stopped with an error.
	failed chan struct{}
}

type clusterNode struct {
	config server.Config
	server *server.Server
	// stop is nil while the node is stopped.
	stop            context.CancelFunc
	exited          chan error
	portReservation *os.File
}

// Start returns once every range serves, or ctx has ended. The caller must call Close.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	c := &Cluster{options: options, directory: options.Directory, failed: make(chan struct{}, 1)}
	if c.directory == "" {
		directory, err := os.MkdirTemp("", "parakv-inprocess-")
		if err != nil {
			return nil, err
		}
		c.directory = directory
	}
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	if err := c.startInitialMembers(ctx); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) startInitialMembers(ctx context.Context) (err error) {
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
	err = c.initializeCluster(ctx)
	if err != nil && status.Code(err) != codes.AlreadyExists {
		return fmt.Errorf("initialize the cluster: %w", err)
	}
	if err := c.waitUntilServing(ctx); err != nil || c.options.ChangeRetention == 0 {
		return err
	}
	return c.enableChangeFeed(ctx)
}

func (c *Cluster) initializeCluster(ctx context.Context) error {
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
	_, err = parakvv1.NewAdminClient(connection).Initialize(ctx, request)
	return err
}

func (c *Cluster) enableChangeFeed(ctx context.Context) error {
	connection, err := c.admin.GetConnection(c.Endpoints[0])
	if err != nil {
		return err
	}
	service := parakvv1.NewClusterClient(connection)
	// An earlier start may have ended between the initialization and this step.
	current, err := service.GetSettings(ctx, &parakvv1.GetSettingsRequest{})
	if err != nil || current.GetChangeRetentionMicroseconds() != 0 {
		return err
	}
	settings := &parakvv1.ClusterSettings{ChangeRetentionMicroseconds: new(uint64(c.options.ChangeRetention.Microseconds()))}
	if _, err := service.SetSettings(ctx, &parakvv1.SetSettingsRequest{Settings: settings}); err != nil {
		return fmt.Errorf("enable the change feed: %w", err)
	}
	return nil
}

// AddNode starts a node with an empty data directory and returns its index. It
// does not wait for the node to join.
func (c *Cluster) AddNode() (int, error) {
	index := len(c.nodes)
	address, portReservation, err := c.selectAddress(index)
	if err != nil {
		return index, fmt.Errorf("reserve a port for node %d: %w", index, err)
	}
	config := server.Config{
		DataDirectory: filepath.Join(c.directory, strconv.Itoa(index)),
		ListenAddress: address,
		Zone:          zones[index%len(zones)],
		TLSDirectory:  c.options.TLSDirectory,
		ShardCount:    2,
		CacheBytes:    16 << 20,
		MemtableBytes: 8 << 20,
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

// selectAddress returns no reservation for a fixed port.
func (c *Cluster) selectAddress(index int) (address string, reservation *os.File, err error) {
	if c.options.BasePort == 0 {
		return reservePort()
	}
	return fmt.Sprintf("127.0.0.1:%d", c.options.BasePort+index), nil, nil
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
	node.server, node.stop, node.exited = running, stop, exited
	go func() {
		err := running.Run(ctx)
		exited <- err
		if err != nil {
			select {
			case c.failed <- struct{}{}:
			default:
			}
		}
	}()
	return nil
}

// GetConfig returns the configuration of a node. A change applies at its next start.
func (c *Cluster) GetConfig(index int) *server.Config { return &c.nodes[index].config }

// GetHTTPAddress returns the address of a running node's status page and /metrics.
func (c *Cluster) GetHTTPAddress(index int) string { return c.GetServer(index).GetHTTPAddress() }

// GetServer returns the server of a node's latest start.
func (c *Cluster) GetServer(index int) *server.Server { return c.nodes[index].server }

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

// WaitForFailure blocks until any node has stopped with an error, which Close returns, or until ctx ends.
func (c *Cluster) WaitForFailure(ctx context.Context) {
	select {
	case <-c.failed:
	case <-ctx.Done():
	}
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
	return c.waitUntilServing(ctx)
}

func (c *Cluster) waitUntilServing(ctx context.Context) error {
	var addresses []string
	for index, node := range c.nodes {
		if node.stop != nil {
			addresses = append(addresses, c.Endpoints[index])
		}
	}
	return c.admin.WaitUntilServing(ctx, addresses, func(int, int) {})
}

// Close stops all nodes, removes a temporary directory, and returns their errors.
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
		c.nodes[index].portReservation.Close() // It may be nil, or closed by an earlier call.
	}
	if c.options.Directory == "" {
		failures = append(failures, os.RemoveAll(c.directory))
	}
	return errors.Join(failures...)
}
