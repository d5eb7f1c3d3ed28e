package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const (
	// DefaultParallelism is the number of spans, files or input chunks in progress.
	DefaultParallelism = 16
	// DefaultQueueDelay keeps an otherwise idle cluster busy. 5 ms hardly affects
	// transfers, at a quarter of the rate; see journal/backup/bulk-path.md.
	DefaultQueueDelay = 25 * time.Millisecond
	// nodeTimeout ends a call to a node that is paused or cut off.
	nodeTimeout   = 4 * time.Second
	retryInterval = 50 * time.Millisecond
	// discoveryInterval is below the time that a new node needs to replace another.
	discoveryInterval = 2 * time.Second
)

// Config configures a Cluster.
type Config struct {
	// Client.RequestTimeout limits each request, retries included.
	Client client.Config
	// Connect binds Pool to the cluster, so all connections of a job use the same one.
	Pool *adminclient.Pool
	// Parallelism zero is DefaultParallelism.
	Parallelism int
	// MaxBytesPerSecond limits the keys and values that are read or written. Zero is no limit.
	MaxBytesPerSecond int
	// QueueDelay is the latency that the job may add to its own requests, and thereby
	// to those of other clients. Zero is DefaultQueueDelay.
	QueueDelay time.Duration
	// OnProgress and OnWarning may be nil. They are called from many goroutines.
	OnProgress func(Progress)
	OnWarning  func(error)
}

// Cluster is the connections of one bulk job.
type Cluster struct {
	Config
	// ID is the cluster's ID.
	ID            uint64
	DB            *client.DB
	throttle      *throttle
	stopDiscovery context.CancelFunc
	discovery     sync.WaitGroup

	// mutex guards the fields below.
	mutex sync.Mutex
	// addresses are tried in order.
	addresses []string
	ranges    *Ranges
}

// Connect returns a Cluster, which must be closed.
func Connect(ctx context.Context, config Config) (*Cluster, error) {
	config.Parallelism = cmp.Or(config.Parallelism, DefaultParallelism)
	config.Client.RequestTimeout = cmp.Or(config.Client.RequestTimeout, parakvv1.DefaultRequestTimeout)
	config.Client.TransactionTimeout, config.Client.IdleTimeout = config.Client.RequestTimeout, config.Client.RequestTimeout
	// gRPC decodes and encodes large messages outside the nodes' event loops.
	config.Client.DisableDirectStream = true
	db, err := client.Connect(ctx, config.Client)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Config: config, DB: db, throttle: newThrottle(config.MaxBytesPerSecond, cmp.Or(config.QueueDelay, DefaultQueueDelay))}
	if err = c.discoverNodes(ctx); err == nil {
		c.ranges, err = c.fetchRanges(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	ctx, c.stopDiscovery = context.WithCancel(context.WithoutCancel(ctx))
	c.discovery.Go(func() {
		for timers.SleepFor(ctx, discoveryInterval) == nil {
			c.discoverAddedNodes(ctx)
		}
	})
	return c, nil
}

// discoverNodes rejects endpoints of two clusters, because a restore would find one
// of them empty and close the other.
func (c *Cluster) discoverNodes(ctx context.Context) error {
	endpoints := c.Client.Endpoints
	descriptions, err := c.describeEndpoints(ctx)
	if err != nil {
		return err
	}
	var nodes []*parakvv1.NodeAddress
	for index, description := range descriptions {
		if description == nil {
			continue
		}
		if len(c.addresses) > 0 && description.ClusterId != c.ID {
			return fmt.Errorf("endpoint=%s is in cluster_id=%016x, but endpoint=%s is in cluster_id=%016x", c.addresses[0], c.ID, endpoints[index], description.ClusterId)
		}
		c.ID, c.addresses, nodes = description.ClusterId, append(c.addresses, endpoints[index]), description.Nodes
	}
	if clientID := c.DB.GetClusterID(); clientID != c.ID {
		return fmt.Errorf("the endpoints lead to both cluster_id=%016x and cluster_id=%016x", c.ID, clientID)
	}
	c.addAddresses(nodes)
	return c.Pool.BindCluster(c.ID)
}

// describeEndpoints retries until an endpoint responds, or for Client.RequestTimeout. The description of a failed endpoint is nil.
func (c *Cluster) describeEndpoints(ctx context.Context) ([]*parakvv1.GetClusterResponse, error) {
	ctx, cancel := c.Pool.StartTimeout(ctx, max(c.Client.RequestTimeout, nodeTimeout), c.Client.Endpoints...)
	defer cancel()
	descriptions := make([]*parakvv1.GetClusterResponse, len(c.Client.Endpoints))
	for {
		c.Pool.SelectBackend(ctx, c.Client.Endpoints)
		failures := c.Pool.CallEach(c.Client.Endpoints, func(index int, connection *grpc.ClientConn) (err error) {
			ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
			defer cancel()
			descriptions[index], err = parakvv1.NewKeyValueClient(connection).GetCluster(ctx, &parakvv1.GetClusterRequest{})
			return err
		})
		if slices.Contains(failures, nil) {
			return descriptions, nil
		}
		isRetryable := slices.ContainsFunc(failures, func(err error) bool { return !adminclient.IsDenied(err) })
		if !isRetryable || timers.SleepFor(ctx, discoveryInterval) != nil {
			return nil, errors.Join(failures...)
		}
	}
}

// discoverAddedNodes lets a job outlive the nodes that it started with.
func (c *Cluster) discoverAddedNodes(ctx context.Context) {
	address := c.listAddresses()[0]
	var description *parakvv1.GetClusterResponse
	ctx, cancel := c.Pool.StartTimeout(ctx, nodeTimeout, address)
	defer cancel()
	err := c.Pool.CallNode(address, func(connection *grpc.ClientConn) (err error) {
		description, err = parakvv1.NewKeyValueClient(connection).GetCluster(ctx, &parakvv1.GetClusterRequest{})
		return err
	})
	if err == nil && description.ClusterId == c.ID {
		c.addAddresses(description.Nodes)
	} else {
		c.demoteAddress(address)
	}
}

func (c *Cluster) addAddresses(nodes []*parakvv1.NodeAddress) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range nodes {
		if !slices.Contains(c.addresses, node.Address) {
			c.addresses = append(c.addresses, node.Address)
		}
	}
}

// NewPlacement returns a client for the cluster's configuration, which may use any known node.
func (c *Cluster) NewPlacement() *adminclient.Placement {
	return c.Pool.NewPlacement(c.listAddresses())
}

// ReportWarning calls OnWarning, if that is set.
func (c *Cluster) ReportWarning(warning error) {
	if c.OnWarning != nil {
		c.OnWarning(warning)
	}
}

// Close closes the client, but not Config.Pool.
func (c *Cluster) Close() error {
	c.stopDiscovery()
	c.discovery.Wait()
	return c.DB.Close()
}
