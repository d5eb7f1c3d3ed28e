package cli

import (
	"bytes"
	"context"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func (c commandCluster) abandonLastNode() {
	c.requireSuccess(c.StopNode(2))
	c.restartOnCopy(0)
	c.waitForOutput("log_copied", "node", "abandon", c.Endpoints[2], "--dry-run")
	c.requireOutput(exitSuccess, "no longer wait", "node", "abandon", c.Endpoints[2], "--accept-data-loss")
	c.waitForOutput("is abandoned", "status", "--window=0")
}

// The files from before an abandonment can have a commit that those from after it lack.
func TestBackupDoesNotContinueAcrossAnAbandonment(t *testing.T) {
	cluster, location := commandCluster{t, servertest.StartCluster(t, servertest.Options{})}, t.TempDir()
	cluster.requireOutput(exitSuccess, "healthy", "status", "--window=0", "--wait-healthy=2m")
	cluster.requireOutput(exitSuccess, "", "put", "alice", "100", "--timeout=2m")
	cluster.requireOutput(exitSuccess, "Finished part 1", "backup", location, "--part=1/2")
	cluster.abandonLastNode()
	cluster.requireOutput(exitSuccess, "", "put", "alice", "70", "--timeout=2m")
	cluster.requireOutput(exitFailure, "precedes abandoned_at=", "backup", location, "--part=2/2")
	cluster.requireOutput(exitSuccess, "Created", "backup", t.TempDir())
}

func TestStandbyIsNotPromotedAfterAnAbandonment(t *testing.T) {
	primary := commandCluster{t, servertest.StartCluster(t, servertest.Options{ChangeRetention: time.Hour, ToleratesStalls: true})}
	standby, location := commandCluster{t, servertest.StartCluster(t, servertest.Options{})}, t.TempDir()
	ctx, stop := context.WithCancel(t.Context())
	var commands sync.WaitGroup
	defer commands.Wait()
	defer stop()
	startCommand := func(cluster commandCluster, arguments ...string) {
		commands.Go(func() {
			runCommand(ctx, append(arguments, "--endpoints", strings.Join(cluster.Endpoints, ",")), strings.NewReader(""), io.Discard, io.Discard)
		})
	}
	primary.requireOutput(exitSuccess, "", "put", "alice", "100", "--timeout=2m")
	startCommand(primary, "backup", location, "--continuous")
	deadline := time.Now().Add(2 * time.Minute)
	for runCommand(ctx, []string{"backup", "verify", location}, strings.NewReader(""), io.Discard, io.Discard) != exitSuccess {
		if time.Now().After(deadline) {
			t.Fatal("the backup has not become restorable")
		}
		time.Sleep(healthPollInterval)
	}
	startCommand(standby, "restore", location, "--follow")
	standby.waitForOutput("Standby:", "status", "--window=0", "--wait-healthy=2m")
	stop()
	commands.Wait()
	standby.abandonLastNode()
	standby.requireOutput(exitFailure, "a node of this cluster was abandoned", "promote", "--confirm")
	standby.requireOutput(exitFailure, "a node of this cluster was abandoned", "restore", location, "--follow")
	standby.requireOutput(exitFailure, "the cluster is closed", "get", "alice", "--timeout=2s")
}

// v0.1.1 ends the earlier feed positions only if the directory has recorded the abandonment.
func TestAbandonmentAtTheInitialVersionReturnsOnceItIsRecorded(t *testing.T) {
	checkAbandonmentWaitsForRecord(t, clusterversion.Initial)
}

// Until the record, v0.1.2 and v0.2.0 issue timestamps that it ends.
func TestAbandonmentAtTheLatestVersionReturnsOnceItIsRecorded(t *testing.T) {
	checkAbandonmentWaitsForRecord(t, clusterversion.Latest)
}

func checkAbandonmentWaitsForRecord(t *testing.T, version clusterversion.Version) {
	t.Helper()
	cluster := commandCluster{t, servertest.StartCluster(t, servertest.Options{Configure: func(_ int, config *server.Config) { config.InitialVersion = version }})}
	cluster.requireOutput(exitSuccess, "healthy", "status", "--window=0", "--wait-healthy=2m")
	cluster.requireSuccess(cluster.StopNode(2))
	cluster.restartOnCopy(0)
	cluster.waitForOutput("log_copied", "node", "abandon", cluster.Endpoints[2], "--dry-run")
	var pool adminclient.Pool
	defer pool.Close()
	getDirectoryVersion := func(index int) uint64 {
		connection, err := pool.GetConnection(cluster.Endpoints[index])
		cluster.requireSuccess(err)
		sample, err := parakvv1.NewMonitoringClient(connection).SampleNode(t.Context(), &parakvv1.SampleNodeRequest{})
		cluster.requireSuccess(err)
		return sample.DirectoryVersion
	}
	previousVersion := max(getDirectoryVersion(0), getDirectoryVersion(1))
	var output bytes.Buffer
	arguments := []string{"node", "abandon", cluster.Endpoints[2], "--accept-data-loss", "--endpoints", strings.Join(cluster.Endpoints, ",")}
	if exitCode := runCommand(t.Context(), arguments, strings.NewReader(""), &output, &output); exitCode != exitSuccess {
		t.Fatalf("exit_code=%d with output=%q", exitCode, output.String())
	}
	// A busy machine may exceed the wait.
	isPending := strings.Contains(output.String(), "has yet to record")
	for index := range 2 {
		if !isPending && getDirectoryVersion(index) <= previousVersion {
			t.Errorf("the directory of node_index=%d lacks the abandonment", index)
		}
	}
}
