package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
)

// Cluster is a handle on the cluster in one directory.
type Cluster struct {
	directory  string
	executable string
	nodes      []Node
	admin      adminclient.Pool
	// tlsDirectory is empty without TLS.
	tlsDirectory string
	// supervisor is set only in the process that owns a temporary cluster.
	supervisor *supervisor
}

// Start creates a cluster in a new or empty directory, or reopens the cluster
// that is there. It launches the nodes that are not running and returns once
// every range serves. The nodes outlive the calling process.
func Start(ctx context.Context, directory string, options Options) (*Cluster, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	cluster, err := newCluster(directory, options.Executable)
	if err != nil {
		return nil, err
	}
	if err := cluster.startNodes(ctx, options); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

// Open returns a handle on an existing cluster, whether or not it is running.
func Open(directory string) (*Cluster, error) {
	cluster, err := newCluster(directory, "")
	if err != nil {
		return nil, err
	}
	options, err := ReadOptions(directory)
	if err != nil {
		return nil, err
	}
	cluster.nodes = options.listNodes(cluster.directory)
	return cluster, cluster.loadCertificates(options)
}

func newCluster(directory, executable string) (*Cluster, error) {
	if directory == "" {
		return nil, errors.New(`directory="" must name a directory`)
	}
	directory, err := filepath.Abs(directory)
	if err == nil && executable == "" {
		executable, err = os.Executable()
	}
	if err != nil {
		return nil, err
	}
	return &Cluster{directory: directory, executable: executable}, nil
}

// Close releases the handle. It also ends and deletes a temporary cluster.
func (c *Cluster) Close() error {
	c.admin.Close()
	if c.supervisor != nil {
		return c.supervisor.removeCluster()
	}
	return nil
}

// GetDirectory returns the absolute path of the cluster's directory.
func (c *Cluster) GetDirectory() string { return c.directory }

// Describe returns the cluster's own view of its nodes, ranges and groups.
func (c *Cluster) Describe(ctx context.Context) (*parakvv1.GetClusterResponse, error) {
	return c.admin.DescribeCluster(ctx, ListAddresses(c.nodes))
}

// startNodes makes the whole cluster serve, without pauses or injected faults.
// If that fails, it ends the processes that it launched.
func (c *Cluster) startNodes(ctx context.Context, options Options) error {
	if err := createState(c.directory, options); err != nil {
		return err
	}
	var launched []Node
	err := c.updateState(func(state *clusterState) error {
		options.BasePort, options.AddedPorts = cmp.Or(options.BasePort, state.Options.BasePort), state.Options.AddedPorts
		if err := options.checkFixedOptions(state.Options); err != nil {
			return err
		}
		c.nodes = options.listNodes(c.directory)
		var stopped []Node
		members := listMembers(c.nodes)
		for _, node := range members {
			if pid, err := findProcess(node); err != nil {
				return err
			} else if pid == 0 {
				stopped = append(stopped, node)
			}
		}
		arguments, runningArguments := options.listSharedArguments(), state.Options.listSharedArguments()
		if len(stopped) < len(members) && !slices.Equal(arguments, runningArguments) {
			return fmt.Errorf("node flags %q differ from %q of the running nodes: stop the cluster first", arguments, runningArguments)
		}
		if err := c.loadCertificates(options); err != nil {
			return err
		}
		state.Options = options
		clear(state.Nodes)
		launched = stopped
		if err := c.launchNodes(ctx, state, stopped); err != nil {
			return err
		}
		return c.resumeNodes(ctx, state, c.nodes)
	})
	if err == nil {
		err = c.WaitUntilReady(ctx)
	}
	if err != nil && len(launched) > 0 {
		return errors.Join(err, c.Kill(context.WithoutCancel(ctx), launched))
	}
	return err
}

// createState writes the state file of a new cluster, unless directory has one.
func createState(directory string, options Options) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	hasClusterFile := slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		return entry.Name() == lockFileName || entry.Name() == stateFileName
	})
	if len(entries) > 0 && !hasClusterFile {
		return fmt.Errorf("directory=%q is not empty and holds no cluster", directory)
	}
	lock, err := lockFile(filepath.Join(directory, lockFileName))
	if err != nil {
		return err
	}
	defer lock.Close()
	if _, err := readState(directory); !errors.Is(err, ErrNoCluster) {
		return err
	}
	if options.BasePort, err = reservePorts(directory, options); err != nil {
		return err
	}
	if options.TLS {
		if err := createCertificates(directory); err != nil {
			return err
		}
	}
	return writeState(directory, &clusterState{Version: stateVersion, Options: options, Nodes: make([]nodeState, options.NodeCount)})
}

// NewPlacement returns a client of the cluster's Placement service.
func (c *Cluster) NewPlacement() *adminclient.Placement {
	return c.admin.NewPlacement(ListAddresses(c.ListMembers()))
}

// GetAdminPool returns the connections to the nodes. The Cluster owns them.
func (c *Cluster) GetAdminPool() *adminclient.Pool { return &c.admin }

// GetConnection returns a gRPC connection to the node. The Cluster owns it.
func (c *Cluster) GetConnection(node Node) (*grpc.ClientConn, error) {
	return c.admin.GetConnection(node.Address)
}
