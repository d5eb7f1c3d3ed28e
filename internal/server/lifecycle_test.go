package server_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

var durableKey = []byte("durable")

// startClusterWithData returns a cluster in which durableKey has the value "v".
func startClusterWithData(t *testing.T, options servertest.Options) *servertest.Cluster {
	cluster := servertest.StartCluster(t, options)
	connectNode(t, cluster.Endpoints[0]).commitPuts(makePut(durableKey, "v"))
	return cluster
}

// waitForFullReplication requires a cluster whose node 0 has a replica of every group. It also
// waits for all leases, because no node reports a group without a leader as under-replicated.
func waitForFullReplication(t *testing.T, cluster *servertest.Cluster) {
	t.Helper()
	var pool adminclient.Pool
	defer pool.Close()
	waitUntil(t, func() error {
		var leasedGroupCount uint32
		statuses := pool.GetStatuses(t.Context(), cluster.Endpoints)
		for _, status := range statuses {
			if status.Err != nil {
				return status.Err
			} else if status.UnderReplicatedGroupCount > 0 {
				return fmt.Errorf("node_id=%d has under_replicated_group_count=%d", status.NodeId, status.UnderReplicatedGroupCount)
			}
			leasedGroupCount += status.LeasedGroupCount
		}
		if leasedGroupCount != statuses[0].ReplicaCount {
			return fmt.Errorf("leased_group_count=%d, expected %d", leasedGroupCount, statuses[0].ReplicaCount)
		}
		return nil
	})
}

// requireReplacement checks that node 0 has a new node ID and votes in every group.
func requireReplacement(t *testing.T, cluster *servertest.Cluster) {
	t.Helper()
	node := connectNode(t, cluster.Endpoints[0])
	node.waitForStatus(func(status *parakvv1.GetNodeStatusResponse) bool {
		return status.NodeId == 4 && status.ReplicaCount == 6
	})
	waitForFullReplication(t, cluster)
	requireNoError(t, cluster.StopNode(1))
	requireNoError(t, cluster.WaitUntilReady())
	node.requireValue(durableKey, "v")
}

func TestDataAndNodeIDsSurviveARestartOfAllNodes(t *testing.T) {
	cluster := startClusterWithData(t, servertest.Options{})
	node := connectNode(t, cluster.Endpoints[0])
	nodeID := node.getNodeID()
	for index := range cluster.Endpoints {
		requireNoError(t, cluster.StopNode(index))
	}
	for index := range cluster.Endpoints {
		cluster.GetConfig(index).ShardCount = index + 1
		requireNoError(t, cluster.RestartNode(index))
	}
	node.requireValue(durableKey, "v")
	if restartedID := node.getNodeID(); restartedID != nodeID {
		t.Fatalf("node_id=%d after the restart, expected %d", restartedID, nodeID)
	}
}

func TestNewNodeJoinsAndServes(t *testing.T) {
	cluster := startClusterWithData(t, servertest.Options{})
	index, err := cluster.AddNode()
	requireNoError(t, err)
	node := connectNode(t, cluster.Endpoints[index])
	node.requireValue(durableKey, "v")
	if nodeID := node.getNodeID(); nodeID != 4 {
		t.Fatalf("node_id=%d, expected 4", nodeID)
	}
}

func TestWipedNodeJoinsUnderANewID(t *testing.T) {
	cluster := startClusterWithData(t, servertest.Options{})
	requireNoError(t, cluster.WipeNode(0))
	requireReplacement(t, cluster)
}

// Node 0 has no join address, so it finds the cluster through its peer cache.
func TestDamagedDataIsQuarantinedAndReplaced(t *testing.T) {
	for name, damage := range map[string]func(t *testing.T, cluster *servertest.Cluster, directory string){
		"corrupt store": func(t *testing.T, _ *servertest.Cluster, directory string) {
			tables, err := filepath.Glob(filepath.Join(directory, "store", "*.sst"))
			requireNoError(t, err)
			for _, path := range tables {
				content, err := os.ReadFile(path)
				requireNoError(t, err)
				content[0] ^= 0xff
				requireNoError(t, os.WriteFile(path, content, 0o600))
				// With its parity, the table would be repaired.
				requireNoError(t, os.RemoveAll(path+".parity"))
			}
		},
		"missing store": func(t *testing.T, _ *servertest.Cluster, directory string) {
			requireNoError(t, os.RemoveAll(filepath.Join(directory, "store")))
		},
		"missing log": func(t *testing.T, _ *servertest.Cluster, directory string) {
			requireNoError(t, os.RemoveAll(filepath.Join(directory, "log")))
		},
		"rolled back directory": func(t *testing.T, cluster *servertest.Cluster, directory string) {
			backup := filepath.Join(t.TempDir(), "backup")
			requireNoError(t, os.CopyFS(backup, os.DirFS(directory)))
			requireNoError(t, cluster.RestartNode(0))
			// The write needs node 0 for its majority.
			requireNoError(t, cluster.StopNode(2))
			connectNode(t, cluster.Endpoints[0]).commitPuts(makePut([]byte("after the backup"), "v"))
			requireNoError(t, errors.Join(cluster.StopNode(0), cluster.RestartNode(2), os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(backup))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startClusterWithData(t, servertest.Options{})
			directory := cluster.GetConfig(0).DataDirectory
			requireNoError(t, cluster.StopNode(0))
			damage(t, cluster, directory)
			requireNoError(t, cluster.RestartNode(0))
			requireReplacement(t, cluster)
			if kept, _ := filepath.Glob(filepath.Join(directory, "quarantine-*", "*", "*")); len(kept) == 0 {
				t.Fatal("no quarantine directory holds the old files")
			}
			connectNode(t, cluster.Endpoints[0]).waitForStatus(func(status *parakvv1.GetNodeStatusResponse) bool {
				return status.EventCounts["data_quarantined"] > 0
			})
		})
	}
}

func TestAllNodesRestartAtNewAddresses(t *testing.T) {
	cluster := startClusterWithData(t, servertest.Options{})
	for index := range cluster.Endpoints {
		requireNoError(t, cluster.StopNode(index))
	}
	for index := range cluster.Endpoints {
		config := cluster.GetConfig(index)
		config.ListenAddress, config.JoinAddresses = "127.0.0.1:0", slices.Clone(cluster.Endpoints[:min(index, 1)])
		requireNoError(t, cluster.RestartNode(index))
	}
	node := connectNode(t, cluster.Endpoints[0])
	node.requireValue(durableKey, "v")
	waitUntil(t, func() error {
		description, err := node.GetCluster(t.Context(), &parakvv1.GetClusterRequest{})
		for _, member := range description.GetNodes() {
			if member.NodeId > 3 || !slices.Contains(cluster.Endpoints, member.Address) {
				return fmt.Errorf("node=%v, expected an original node ID at one of %q", member, cluster.Endpoints)
			}
		}
		return err
	})
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error=%v, expected one that contains %q", err, expected)
	}
}

func TestNodeInTheWrongZoneIsRejected(t *testing.T) {
	cluster := startClusterWithData(t, servertest.Options{})
	config := cluster.GetConfig(0)
	config.Zone = "b"
	requireNoError(t, cluster.RestartNode(0))
	requireErrorText(t, cluster.WaitForExit(0), `zone="b" differs from zone="a"`)
	config.Zone = "a"
	requireNoError(t, cluster.RestartNode(0))
	connectNode(t, cluster.Endpoints[0]).requireValue(durableKey, "v")

	config.Zone = "d"
	requireNoError(t, cluster.WipeNode(0))
	requireErrorText(t, cluster.WaitForExit(0), `zone="d" is not one of the cluster's zones`)
}

func TestFailedLogWriteStopsTheNodeAndKeepsItsData(t *testing.T) {
	var isFailing atomic.Bool
	cluster := startClusterWithData(t, servertest.Options{Configure: func(index int, config *server.Config) {
		logPath := filepath.Join(config.DataDirectory, "log")
		config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if index == 0 && isFailing.Load() && strings.HasPrefix(operation.Path, logPath) && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				return errorfs.ErrInjected
			}
			return nil
		}))
	}})
	node := connectNode(t, cluster.Endpoints[0])
	nodeID := node.getNodeID()
	isFailing.Store(true)
	connectNode(t, cluster.Endpoints[1]).commitPuts(makePut(durableKey, "during the failure"))
	if err := cluster.WaitForExit(0); !errors.Is(err, errorfs.ErrInjected) {
		t.Fatalf("error=%v, expected the injected error", err)
	}
	isFailing.Store(false)
	requireNoError(t, cluster.RestartNode(0))
	node.requireValue(durableKey, "during the failure")
	if restartedID := node.getNodeID(); restartedID != nodeID {
		t.Fatalf("node_id=%d after the restart, expected %d", restartedID, nodeID)
	}
}

// makeNumberedBatches returns batches whose two keys end with the batch's index.
func (n testNode) makeNumberedBatches(batchCount int) (requests []*parakvv1.Request) {
	for index := range batchCount {
		requests = append(requests, n.makeBatchRequest(0, makePut(fmt.Append(nil, "a", index), "v"), makePut(fmt.Append(nil, "1", index), "v")))
	}
	return requests
}

// requireNumberedOutcomes compares the definite responses to makeNumberedBatches with the stored keys.
func (n testNode) requireNumberedOutcomes(frame *parakvv1.ResponseFrame) {
	for _, response := range frame.Responses {
		key := fmt.Append(nil, "1", response.RequestId)
		if failure := response.GetError(); failure == nil {
			n.requireValue(key, "v")
		} else if failure.Reason != parakvv1.ErrorReason_ERROR_REASON_AMBIGUOUS {
			n.requireValue(key, "")
		}
	}
}

func TestShutdownCompletesOrLeavesAmbiguousEveryRequest(t *testing.T) {
	cluster := servertest.StartCluster(t, servertest.Options{})
	other := connectNode(t, cluster.Endpoints[1])
	node := connectNode(t, cluster.Endpoints[0])
	stream := node.openMultiplex(t.Context())
	sendRequests(t, stream, node.makeNumberedBatches(200)...)
	frame, err := stream.Recv()
	requireNoError(t, cluster.StopNode(0))
	for ; err == nil; frame, err = stream.Recv() {
		other.requireNumberedOutcomes(frame)
	}
	if failure := getFailure(err); failure != nil {
		t.Fatalf("the stream ended with the definite failure %v", failure)
	}
}

func TestListenRejectsAnInvalidConfiguration(t *testing.T) {
	for expected, change := range map[string]func(*server.Config){
		`--listen="0.0.0.0:0" is not a loopback address`: func(c *server.Config) { c.ListenAddress = "0.0.0.0:0" },
		`--http-listen=":0" is not a loopback address`:   func(c *server.Config) { c.HTTPListenAddress = ":0" },
		`--advertise="0.0.0.0:1"`:                        func(c *server.Config) { c.AdvertiseAddress = "0.0.0.0:1" },
		`--join="localhost" must be HOST:PORT`:           func(c *server.Config) { c.JoinAddresses = []string{"localhost"} },
		`--zone=""`:                                      func(c *server.Config) { c.Zone = "" },
		`--shards=65`:                                    func(c *server.Config) { c.ShardCount = 65 },
		`address already in use`:                         func(c *server.Config) { c.ListenAddress = sharedCluster.Endpoints[0] },
		`another node may be using it`:                   func(c *server.Config) { c.DataDirectory = sharedCluster.GetConfig(0).DataDirectory },
	} {
		config := server.Config{DataDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0", Zone: "a"}
		change(&config)
		requireErrorText(t, getError(server.Listen(config)), expected)
	}
}
