package server_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// extraServer is a server outside a servertest.Cluster. It records its log and its exit.
type extraServer struct {
	t       *testing.T
	address string
	stop    func()
	mutex   sync.Mutex
	output  bytes.Buffer
}

func (s *extraServer) Write(line []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.output.Write(line)
}

func startExtraServer(t *testing.T, config server.Config) *extraServer {
	t.Helper()
	s := &extraServer{t: t}
	config.Logger = slog.New(slog.NewTextHandler(s, nil))
	running, err := server.Listen(config)
	requireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var task sync.WaitGroup
	task.Go(func() { fmt.Fprintln(s, "exited:", running.Run(ctx)) })
	s.address, s.stop = running.GetAddress(), func() { cancel(); task.Wait() }
	t.Cleanup(s.stop)
	return s
}

// waitForOutput returns the output after the first occurrence of expected.
func (s *extraServer) waitForOutput(expected string) (remainder string) {
	s.t.Helper()
	waitUntil(s.t, func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		var found bool
		if _, remainder, found = strings.Cut(s.output.String(), expected); !found {
			return fmt.Errorf("the output lacks %q:\n%s", expected, &s.output)
		}
		return nil
	})
	return remainder
}

func (s *extraServer) requireExit(expectedError string) {
	s.t.Helper()
	requireErrorText(s.t, errors.New(s.waitForOutput("exited:")), expectedError)
}

// copyConfig returns a node's configuration with an empty data directory and another port.
func copyConfig(t *testing.T, cluster *servertest.Cluster, index int) server.Config {
	config := *cluster.GetConfig(index)
	config.DataDirectory, config.ListenAddress, config.JoinAddresses = t.TempDir(), "127.0.0.1:0", slices.Clone(cluster.Endpoints)
	return config
}

// stopAndCloneNode is copyConfig with a copy of the node's data directory.
func stopAndCloneNode(t *testing.T, cluster *servertest.Cluster, index int) server.Config {
	config := copyConfig(t, cluster, index)
	requireNoError(t, cluster.StopNode(index))
	requireNoError(t, os.CopyFS(config.DataDirectory, os.DirFS(cluster.GetConfig(index).DataDirectory)))
	return config
}

// requireInitialMembers requires that nodes 1 to 3 are the only ones, that they
// serve at addresses, and that no node of cluster has quarantined its data.
func requireInitialMembers(t *testing.T, cluster *servertest.Cluster, addresses ...string) {
	t.Helper()
	for _, address := range addresses {
		node := connectNode(t, address)
		node.requireValue(durableKey, "v")
		waitUntil(t, func() error {
			response, err := node.GetCluster(t.Context(), &parakvv1.GetClusterRequest{})
			if members := response.GetNodes(); err == nil && (len(members) != 3 || members[2].NodeId != 3 || members[response.NodeId-1].Address != address) {
				return fmt.Errorf("nodes=%v, expected nodes 1 to 3 with node_id=%d at address=%s", members, response.NodeId, address)
			}
			return err
		})
	}
	for index := range cluster.Endpoints {
		if paths, _ := filepath.Glob(filepath.Join(cluster.GetConfig(index).DataDirectory, "quarantine-*")); len(paths) > 0 {
			t.Fatalf("quarantine_paths=%q, expected none", paths)
		}
	}
}

func TestNodeThatAdvertisesAnotherNodesAddressIsRejected(t *testing.T) {
	cluster := startClusterWithData(t, servertest.Options{})
	for index, address := range cluster.Endpoints {
		config := copyConfig(t, cluster, index)
		config.AdvertiseAddress = address
		startExtraServer(t, config).requireExit("reaches another process")
	}

	// While the owner of the address is stopped, a new store and a clone both wait.
	var servers []*extraServer
	for _, config := range []server.Config{copyConfig(t, cluster, 2), stopAndCloneNode(t, cluster, 2)} {
		config.AdvertiseAddress = cluster.Endpoints[2]
		servers = append(servers, startExtraServer(t, config))
		servers[len(servers)-1].waitForOutput("no node responds at the advertised address")
	}
	requireNoError(t, cluster.RestartNode(2))
	for _, waiting := range servers {
		waiting.requireExit("reaches another process")
	}
	requireInitialMembers(t, cluster, cluster.Endpoints...)
}

func TestClonesOfRunningNodesExit(t *testing.T) {
	cluster := startClusterWithData(t, servertest.Options{})
	var configs []server.Config
	for index := range cluster.Endpoints {
		configs = append(configs, stopAndCloneNode(t, cluster, index))
		requireNoError(t, cluster.RestartNode(index))
	}
	// The second start has a higher incarnation than the original.
	for range 2 {
		var clones []*extraServer
		for _, config := range configs {
			clones = append(clones, startExtraServer(t, config))
		}
		for index, clone := range clones {
			clone.requireExit("already runs at address=" + cluster.Endpoints[index])
		}
	}
	requireInitialMembers(t, cluster, cluster.Endpoints...)
}

func TestCloneWaitsForAPausedOriginal(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithData(t, servertest.Options{})
	config := stopAndCloneNode(t, cluster, 2)
	// Only the clone is to dial the original.
	requireNoError(t, errors.Join(cluster.StopNode(0), cluster.StopNode(1)))
	// The kernel completes the connections to a paused process, which reads nothing.
	paused, err := net.Listen("tcp", cluster.Endpoints[2])
	requireNoError(t, err)
	clone := startExtraServer(t, config)
	clone.waitForOutput("may be a paused node")
	// Four attempts of two connections each outlast gRPC's connect timeout.
	requireNoError(t, paused.(*net.TCPListener).SetDeadline(time.Now().Add(conditionTimeout)))
	for range 8 {
		connection, err := paused.Accept()
		requireNoError(t, err)
		t.Cleanup(func() { connection.Close() })
	}
	clone.stop()
	if output := clone.waitForOutput(""); strings.Contains(output, "msg=started") {
		t.Fatalf("the clone started:\n%s", output)
	}
	requireNoError(t, errors.Join(paused.Close(), cluster.RestartNode(0), cluster.RestartNode(1), cluster.RestartNode(2)))
	requireInitialMembers(t, cluster, cluster.Endpoints...)
}

func TestOriginalExitsOnceItsCloneServes(t *testing.T) {
	cluster := startClusterWithData(t, servertest.Options{})
	clone := startExtraServer(t, stopAndCloneNode(t, cluster, 2))
	addresses := []string{cluster.Endpoints[0], cluster.Endpoints[1], clone.address}
	requireInitialMembers(t, cluster, addresses...)
	startExtraServer(t, *cluster.GetConfig(2)).requireExit("already runs at address=" + clone.address)

	// Node 0 needs the clone for a majority.
	requireNoError(t, cluster.StopNode(1))
	connectNode(t, addresses[0]).commitPuts(makePut(durableKey, "v"))
	requireInitialMembers(t, cluster, addresses[0], clone.address)
}

func TestNodesSwapAddresses(t *testing.T) {
	cluster := startClusterWithData(t, servertest.Options{})
	requireNoError(t, errors.Join(cluster.StopNode(0), cluster.StopNode(1)))
	first, second := cluster.GetConfig(0), cluster.GetConfig(1)
	first.ListenAddress, second.ListenAddress = second.ListenAddress, first.ListenAddress
	requireNoError(t, errors.Join(cluster.RestartNode(0), cluster.RestartNode(1)))
	requireInitialMembers(t, cluster, cluster.Endpoints...)
}
