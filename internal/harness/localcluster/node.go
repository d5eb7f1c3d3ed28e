package localcluster

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/server"
)

const loopbackHost = "127.0.0.1"

var zoneNames = [directory.ReplicaCount]string{"a", "b", "c"}

// Node is the fixed description of one node of a local cluster.
type Node struct {
	// Number counts from 1. It is not the node ID, which changes after a wipe.
	Number  int    `json:"node"`
	Zone    string `json:"zone"`
	Address string `json:"address"`
	// HTTPAddress serves the status page, /metrics and /debug/pprof.
	HTTPAddress   string `json:"http_address"`
	DataDirectory string `json:"data_directory"`
	LogPath       string `json:"log_path"`

	processLockPath string
	// tlsDirectory is empty without TLS.
	tlsDirectory string
}

func (o Options) listNodes(clusterDirectory string) []Node {
	nodes := make([]Node, o.NodeCount)
	for index := range nodes {
		nodeDirectory := getNodeDirectory(clusterDirectory, index+1)
		port, httpPort := o.BasePort+index, o.BasePort+o.countInitialMembers()+index
		if index >= o.countInitialMembers() {
			port = o.AddedPorts[index-o.countInitialMembers()]
			httpPort = port + 1
		}
		nodes[index] = Node{
			Number:          index + 1,
			Zone:            zoneNames[index%len(zoneNames)],
			Address:         formatLoopbackAddress(port),
			HTTPAddress:     formatLoopbackAddress(httpPort),
			DataDirectory:   filepath.Join(nodeDirectory, "data"),
			LogPath:         filepath.Join(nodeDirectory, "node.log"),
			processLockPath: filepath.Join(nodeDirectory, "process.lock"),
		}
		if o.TLS {
			nodes[index].tlsDirectory = getIdentityDirectory(clusterDirectory, certs.RoleNode.String())
		}
	}
	return nodes
}

func formatLoopbackAddress(port int) string {
	return net.JoinHostPort(loopbackHost, strconv.Itoa(port))
}

// ListAddresses returns the client addresses of the nodes.
func ListAddresses(nodes []Node) []string {
	addresses := make([]string, len(nodes))
	for index, node := range nodes {
		addresses[index] = node.Address
	}
	return addresses
}

// Selector names a set of nodes: the union of its fields.
type Selector struct {
	Numbers []int
	Zones   []string
	All     bool
}

// ListNodes returns every node, ordered by number.
func (c *Cluster) ListNodes() []Node { return slices.Clone(c.nodes) }

// SelectNodes returns the nodes that selector names, which is at least one.
func (c *Cluster) SelectNodes(selector Selector) ([]Node, error) {
	for _, number := range selector.Numbers {
		if number < 1 || number > len(c.nodes) {
			return nil, fmt.Errorf("node=%d must be between 1 and %d", number, len(c.nodes))
		}
	}
	for _, zone := range selector.Zones {
		if !slices.Contains(zoneNames[:], zone) {
			return nil, fmt.Errorf("zone=%q must be one of %q", zone, zoneNames)
		}
	}
	nodes := slices.DeleteFunc(c.ListNodes(), func(node Node) bool {
		return !selector.All && !slices.Contains(selector.Numbers, node.Number) && !slices.Contains(selector.Zones, node.Zone)
	})
	if len(nodes) == 0 {
		return nil, errors.New("no node is selected: set node, zone or all")
	}
	return nodes, nil
}

func getNodeDirectory(clusterDirectory string, number int) string {
	return filepath.Join(clusterDirectory, fmt.Sprintf("node-%d", number))
}

func (n Node) isDecommissioned() bool { return server.IsDecommissioned(n.DataDirectory) }

// ListMembers returns the nodes that are not decommissioned.
func (c *Cluster) ListMembers() []Node { return listMembers(c.nodes) }

// listMembers leaves out the decommissioned nodes.
func listMembers(nodes []Node) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), Node.isDecommissioned)
}
