package cli

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// The files from before an abandonment can have a commit that those from after it lack.
func TestBackupDoesNotContinueAcrossAnAbandonment(t *testing.T) {
	cluster, location := commandCluster{t, servertest.StartCluster(t, servertest.Options{})}, t.TempDir()
	cluster.requireOutput(exitSuccess, "healthy", "status", "--window=0", "--wait-healthy=2m")
	cluster.requireOutput(exitSuccess, "", "put", "alice", "100", "--timeout=2m")
	cluster.requireOutput(exitSuccess, "Finished part 1", "backup", location, "--part=1/2")
	cluster.requireSuccess(cluster.StopNode(2))
	cluster.restartOnCopy(0)
	cluster.waitForOutput("log_copied", "node", "abandon", cluster.Endpoints[2], "--dry-run")
	cluster.requireOutput(exitSuccess, "no longer wait", "node", "abandon", cluster.Endpoints[2], "--accept-data-loss")
	cluster.waitForOutput("is abandoned", "status", "--window=0")
	cluster.requireOutput(exitSuccess, "", "put", "alice", "70", "--timeout=2m")
	cluster.requireOutput(exitFailure, "precedes abandoned_at=", "backup", location, "--part=2/2")
	cluster.requireOutput(exitSuccess, "Created", "backup", t.TempDir())
}
