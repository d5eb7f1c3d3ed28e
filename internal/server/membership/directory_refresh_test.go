package membership

import (
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// directoryNode has only the full change of its directory, as a node after a restart may.
type directoryNode struct {
	Node
	current *directory.Directory
}

func (n directoryNode) GetDirectory() *directory.Directory { return n.current }

func (n directoryNode) ListDirectoryChanges(_ uint64, done func([][]byte)) {
	done([][]byte{n.current.EncodeFullChange()})
}

func TestOnlyADecommissionedNodeGetsTheDirectoryInItsEarlierVersion(t *testing.T) {
	d, err := directory.Build(directory.Layout{ClusterID: 1, Nodes: []directory.Node{
		{StoreID: 1, Address: "127.0.0.1:1", Zone: "a"}, {StoreID: 2, Address: "127.0.0.1:2", Zone: "b"}, {StoreID: 3, Address: "127.0.0.1:3", Zone: "c"},
	}})
	testcheck.RequireNoError(t, err)
	d = d.MakeSuccessor()
	d.Nodes = append(d.Nodes[:3:3], directory.Node{ID: 4, StoreID: 4, Address: "127.0.0.1:4", Zone: "a", State: directory.NodeDecommissioned, Retired: true})
	for _, test := range []struct {
		storeID              uint64
		maxVersion, expected clusterversion.Version
	}{
		{4, clusterversion.Earliest, clusterversion.Earliest},
		{4, clusterversion.Latest, clusterversion.Latest},
		{1, clusterversion.Earliest, clusterversion.Latest},
	} {
		caller := &parakvv1.Member{ClusterId: d.ClusterID, StoreId: test.storeID, MaxClusterVersion: uint32(test.maxVersion)}
		changes := listDirectoryChanges(t.Context(), directoryNode{current: d}, &parakvv1.ProbeRequest{Caller: caller, DirectoryVersion: 1})
		received, err := new(directory.Directory).ApplyChanges(changes)
		testcheck.RequireNoError(t, err)
		if received.ActiveVersion != test.expected || !received.FindNode(4).Retired {
			t.Errorf("%+v: active_version=%d node=%+v", test, received.ActiveVersion, received.FindNode(4))
		}
	}
}
