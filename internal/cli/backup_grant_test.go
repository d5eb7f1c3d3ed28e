package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/network/certs/certstest"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// A resumed backup would keep the filtered expiry rules of a manifest that the denied command had written.
func TestDeniedBackupLeavesItsLocationEmpty(t *testing.T) {
	authority := certstest.CreateAuthority(t)
	nodeDirectory, location := authority.IssueIdentity(certs.RoleNode), t.TempDir()
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(nodeDirectory, "grants.yaml"), []byte("reader: {read: [own/]}"), 0o600))
	cluster := servertest.StartCluster(t, servertest.Options{TLSDirectory: nodeDirectory})
	reader := " --endpoints " + strings.Join(cluster.Endpoints, ",") + " --tls-directory " + authority.IssueIdentity(certs.RoleReader)
	checkCommandLine(t, "backup "+location+reader, exitFailure, "needs a read grant")
	if entries, err := os.ReadDir(location); err != nil || len(entries) > 0 {
		t.Errorf("entries=%v error=%v, expected an empty location", entries, err)
	}
}
