package compatibility

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

const (
	// hangTimeout only ends a test that hangs.
	hangTimeout = 2 * time.Minute
	// reservationTimeout outlasts all other processes that queue for fixturePort.
	reservationTimeout = 20 * time.Minute
	// A node dials the addresses in its data directory, so the fixtures have a
	// loopback address of their own. Port fixturePort reserves the ports above it.
	fixtureHost = "127.80.75.86"
	fixturePort = 7490

	backupName   = "backup"
	archiveName  = "data-directories.zip"
	expectedName = "expected.json"
)

// expectedState is the content of expectedName.
type expectedState struct {
	ClusterID uint64 `json:"cluster_id,string"`
	// ClusterVersion is zero in the fixtures of version 1.
	ClusterVersion uint32 `json:"cluster_version,omitempty"`
	// NodeIDs are in the order of the data directories.
	NodeIDs []uint32 `json:"node_ids"`
	// Rows are in key order.
	Rows []expectedRow `json:"rows"`
	// Transactions are committed. The last was STAGING when the cluster stopped.
	Transactions []expectedTransaction `json:"transactions"`
	// IncompleteIDs were STAGING with a write that was never replicated, so they must abort.
	IncompleteIDs []client.TransactionID `json:"incomplete_transaction_ids,omitempty"`
	ExpiryRules   []client.ExpiryRule    `json:"expiry_rules,omitempty"`
}

type expectedRow struct {
	Key             []byte           `json:"key"`
	Value           []byte           `json:"value"`
	CommitTimestamp client.Timestamp `json:"commit_timestamp,string"`
	// IsAfterBackup marks a row that only the data directories have.
	IsAfterBackup bool `json:"after_backup,omitempty"`
}

type expectedTransaction struct {
	ID              client.TransactionID `json:"id"`
	CommitTimestamp client.Timestamp     `json:"commit_timestamp,string"`
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	waitWithTimeout(t, hangTimeout, description, condition)
}

func waitWithTimeout(t *testing.T, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout=%s expired before %s", timeout, description)
		}
	}
}

// runOnFixtures runs test for each directory in testdata.
func runOnFixtures(t *testing.T, test func(t *testing.T, fixture string, expected expectedState)) {
	regenerateFixture(t)
	paths, err := filepath.Glob(filepath.Join("testdata", "*", expectedName))
	if err != nil || len(paths) == 0 {
		t.Fatalf("testdata has no fixture: %v", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(filepath.Dir(path)), func(t *testing.T) {
			text, err := os.ReadFile(path)
			testcheck.RequireNoError(t, err)
			var expected expectedState
			testcheck.RequireNoError(t, json.Unmarshal(text, &expected))
			test(t, filepath.Dir(path), expected)
		})
	}
}

// startFixtureCluster runs 3 nodes on the subdirectories of directory. It first
// waits for any other run of these tests to release the addresses.
func startFixtureCluster(t *testing.T, directory string, checkpointLogBytes int, options servertest.Options) *servertest.Cluster {
	waitWithTimeout(t, reservationTimeout, "the fixture's addresses were free", func() bool {
		reservation, err := net.Listen("tcp", fmt.Sprintf("%s:%d", fixtureHost, fixturePort))
		if errors.Is(err, syscall.EADDRNOTAVAIL) {
			t.Skipf("the loopback interface lacks address=%s: %v", fixtureHost, err)
		} else if err == nil {
			t.Cleanup(func() { reservation.Close() })
		}
		return err == nil
	})
	options.Configure = func(index int, config *server.Config) {
		config.DataDirectory = filepath.Join(directory, "node-"+strconv.Itoa(index+1))
		config.ListenAddress = fmt.Sprintf("%s:%d", fixtureHost, fixturePort+1+index)
		config.CheckpointLogBytes = checkpointLogBytes
	}
	return servertest.StartCluster(t, options)
}

func connectToNodes(t *testing.T, endpoints []string) *bulk.Cluster {
	pool := &adminclient.Pool{}
	t.Cleanup(pool.Close)
	cluster, err := bulk.Connect(t.Context(), bulk.Config{
		Client: client.Config{Endpoints: endpoints, DisableDiscovery: true, RequestTimeout: hangTimeout}, Pool: pool,
	})
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { cluster.Close() })
	return cluster
}

// listStatuses fails at once if a node has exited. The cleanup of the test prints why.
func listStatuses(t *testing.T, endpoints []string) (statuses []*parakvv1.GetNodeStatusResponse) {
	var pool adminclient.Pool
	defer pool.Close()
	waitUntil(t, "every node reported its status", func() bool {
		statuses = nil
		for _, node := range pool.GetStatuses(t.Context(), endpoints) {
			if status.Code(node.Err) == codes.Unavailable {
				t.Fatal(node.Err)
			} else if node.GetInitialized() {
				statuses = append(statuses, node.GetNodeStatusResponse)
			}
		}
		return len(statuses) == len(endpoints)
	})
	return statuses
}

func extractArchive(t *testing.T, path string) (directory string) {
	archive, err := zip.OpenReader(path)
	testcheck.RequireNoError(t, err)
	defer archive.Close()
	directory = t.TempDir()
	testcheck.RequireNoError(t, os.CopyFS(directory, archive))
	return directory
}
