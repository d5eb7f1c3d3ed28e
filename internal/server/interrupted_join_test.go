package server_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestStoreThatMissedItsAdmissionJoinsAgainAfterItsRetirement(t *testing.T) {
	const index = 3
	cluster := servertest.StartCluster(t, servertest.Options{Configure: func(nodeIndex int, config *server.Config) {
		if nodeIndex == index {
			config.JoinAddresses = nil
		}
	}})
	waitForNodeID := func(nodeID uint32) {
		connectNode(t, cluster.Endpoints[index]).waitForStatus(func(status *parakvv1.GetNodeStatusResponse) bool { return status.NodeId == nodeID })
	}
	_, err := cluster.AddNode()
	requireNoError(t, err)
	waitUntil(t, func() error {
		_, err := parakvv1.NewMembershipClient(connectNode(t, cluster.Endpoints[index]).connection).Probe(t.Context(), &parakvv1.ProbeRequest{})
		return err
	})
	// The saved store has its ID, but not its admission.
	dataDirectory, saved := cluster.GetConfig(index).DataDirectory, filepath.Join(t.TempDir(), "saved")
	requireNoError(t, errors.Join(cluster.StopNode(index), os.CopyFS(saved, os.DirFS(dataDirectory))))
	cluster.GetConfig(index).JoinAddresses = cluster.Endpoints[:index]
	requireNoError(t, cluster.RestartNode(index))
	waitForNodeID(4)
	requireNoError(t, cluster.WipeNode(index))
	waitForNodeID(5)
	monitoring := parakvv1.NewMonitoringClient(connectNode(t, cluster.Endpoints[index]).connection)
	waitUntil(t, func() error {
		sample, err := monitoring.SampleNode(t.Context(), &parakvv1.SampleNodeRequest{})
		if sample.GetIsCatchingUp() {
			return errors.New("node_id=4 is not retired")
		}
		return err
	})
	requireNoError(t, errors.Join(cluster.StopNode(index), os.RemoveAll(dataDirectory), os.CopyFS(dataDirectory, os.DirFS(saved)), cluster.RestartNode(index)))
	waitForNodeID(6)
}
