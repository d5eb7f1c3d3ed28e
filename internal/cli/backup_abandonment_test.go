package cli

import (
	"context"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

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
