package localcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
)

const (
	stateFileName = "cluster.json"
	lockFileName  = "cluster.lock"
	stateVersion  = 1
)

// ErrNoCluster means that a directory holds no cluster.
var ErrNoCluster = errors.New("no local cluster")

// clusterState is the content of the state file.
type clusterState struct {
	Version int     `json:"version"`
	Options Options `json:"options"`
	// Initialized is set once a node has confirmed Admin.Initialize.
	Initialized bool `json:"initialized"`
	// Nodes is indexed by Node.Number - 1.
	Nodes []nodeState `json:"nodes"`
}

type nodeState struct {
	Paused bool   `json:"paused,omitzero"`
	Faults Faults `json:"faults,omitzero"`
}

func (s *clusterState) getNode(node Node) *nodeState { return &s.Nodes[node.Number-1] }

func readState(directory string) (*clusterState, error) {
	path := filepath.Join(directory, stateFileName)
	var state clusterState
	switch err := readJSON(path, &state); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%w in directory=%q", ErrNoCluster, directory)
	case err != nil:
		return nil, err
	case state.Version != stateVersion:
		return nil, fmt.Errorf("%s has version=%d, expected %d", path, state.Version, stateVersion)
	case len(state.Nodes) != state.Options.NodeCount:
		return nil, fmt.Errorf("%s lists %d nodes, expected node_count=%d", path, len(state.Nodes), state.Options.NodeCount)
	}
	if err := state.Options.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &state, nil
}

func writeState(directory string, state *clusterState) error {
	return writeJSON(filepath.Join(directory, stateFileName), state)
}

// ReadOptions returns the options of the cluster in directory, or ErrNoCluster.
func ReadOptions(directory string) (Options, error) {
	state, err := readState(directory)
	if err != nil {
		return Options{}, err
	}
	return state.Options, nil
}

// updateState runs update under the cluster's lock. It saves the state even if
// update fails, because update may have changed some of the processes.
func (c *Cluster) updateState(update func(*clusterState) error) error {
	lock, err := lockFile(filepath.Join(c.directory, lockFileName))
	if err != nil {
		return err
	}
	defer lock.Close()
	state, err := readState(c.directory)
	if err != nil {
		return err
	}
	return errors.Join(update(state), writeState(c.directory, state))
}
