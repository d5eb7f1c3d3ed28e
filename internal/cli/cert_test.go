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

// checkCommandLine requires the exit code, and expected in the output. The
// arguments contain no spaces.
func checkCommandLine(t *testing.T, commandLine string, expectedCode exitCode, expected string) {
	t.Helper()
	var output strings.Builder
	if code := runCommand(t.Context(), strings.Fields(commandLine), strings.NewReader(""), &output, &output); code != expectedCode || !strings.Contains(output.String(), expected) {
		t.Errorf("%s: exit code=%d output=%q, expected %d and %q", commandLine, code, &output, expectedCode, expected)
	}
}

func TestCertCreatesPrivateFilesAndOverwritesOnlyOnRequest(t *testing.T) {
	t.Chdir(t.TempDir())
	readFiles := func() (content string) {
		for path, expected := range map[string]os.FileMode{"ca": 0o700, "node": 0o700, "ca/ca.key": 0o600, "node/tls.key": 0o600} {
			if info, err := os.Stat(path); err != nil || info.Mode().Perm() != expected {
				t.Fatalf("path=%s has info=%v and error=%v, expected mode=%v", path, info, err, expected)
			}
		}
		paths, _ := filepath.Glob("*/*")
		for _, path := range paths {
			data, _ := os.ReadFile(path)
			content += path + string(data)
		}
		return content
	}
	const issue = "cert issue --ca-directory ca --directory node "
	checkCommandLine(t, "cert create-ca --directory other", exitSuccess, "created")
	checkCommandLine(t, "cert create-ca --directory ca --lifetime 48h", exitSuccess, "created")
	checkCommandLine(t, issue+"--role node --hosts a.example,10.0.1.5", exitSuccess, `hosts="10.0.1.5,a.example"`)
	original := readFiles()
	for commandLine, expected := range map[string]string{
		"cert create-ca --directory ca":                                              "file already exists",
		issue + "--role writer":                                                      "pass --overwrite",
		issue + "--overwrite --role root":                                            `role="root" must be one of`,
		issue + "--overwrite --role node":                                            "role=node needs hosts",
		issue + "--overwrite --role node --hosts a:7400":                             "without a port",
		issue + "--overwrite --role reader --hosts a":                                "apply only to role=node",
		issue + "--overwrite --role reader --lifetime 0s":                            "--lifetime=0s",
		"cert issue --ca-directory other --directory node --overwrite --role reader": "ca.crt does not list issuer",
		"cert check --directory ca":                                                  "tls.crt: no such file",
	} {
		if checkCommandLine(t, commandLine, exitFailure, expected); readFiles() != original {
			t.Fatalf("%s changed a file", commandLine)
		}
	}
	checkCommandLine(t, issue+"--overwrite --role writer --name payments", exitSuccess, "issued")
	checkCommandLine(t, "cert check --directory node", exitSuccess, `valid name="payments" role=writer`)
	readFiles()
}

func TestCommandsUseTheTLSDirectory(t *testing.T) {
	authority := certstest.CreateAuthority(t)
	cluster := servertest.StartCluster(t, servertest.Options{TLSDirectory: authority.IssueIdentity(certs.RoleNode), Uninitialized: true})
	plaintext := " --endpoints " + strings.Join(cluster.Endpoints, ",")
	admin, reader := plaintext+" --tls-directory "+authority.IssueIdentity(certs.RoleAdmin), plaintext+" --tls-directory "+authority.IssueIdentity(certs.RoleReader)
	checkCommandLine(t, "init --ranges 4 --timeout 1h"+plaintext, exitFailure, "the node requires TLS")
	checkCommandLine(t, "init --ranges 4 --timeout 1h"+reader, exitFailure, "needs role=admin")
	checkCommandLine(t, "init --ranges 4 --nodes 3"+admin, exitSuccess, "Created cluster")
	checkCommandLine(t, "status"+plaintext, exitFailure, "the node requires TLS")
	checkCommandLine(t, "status --json"+admin, exitSuccess, `"reachable_node_count":3`)
	checkCommandLine(t, "bench --accounts 10"+reader, exitFailure, "needs role=admin")
	checkCommandLine(t, "put key value --timeout 2m"+admin, exitSuccess, "committed")
	checkCommandLine(t, "put key other --timeout 2m"+reader, exitFailure, "permission denied: a commit needs role=writer")
	checkCommandLine(t, "get key --timeout 2m"+reader, exitSuccess, "value")
	monitor := plaintext + " --tls-directory " + authority.IssueIdentity(certs.RoleMonitor)
	checkCommandLine(t, "status --json"+monitor, exitSuccess, `"reachable_node_count":3`)
	checkCommandLine(t, "transaction list --slow"+monitor, exitSuccess, "")
	checkCommandLine(t, "settings show"+monitor, exitSuccess, "retention")
	checkCommandLine(t, "get key --timeout 2m"+monitor, exitFailure, "permission denied: a read needs role=reader")
}

func TestCommandsWorkWithinAGrant(t *testing.T) {
	authority := certstest.CreateAuthority(t)
	nodeDirectory := authority.IssueIdentity(certs.RoleNode)
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(nodeDirectory, "grants.yaml"), []byte("writer: {write: [own/]}"), 0o600))
	cluster := servertest.StartCluster(t, servertest.Options{TLSDirectory: nodeDirectory})
	writer := " --endpoints " + strings.Join(cluster.Endpoints, ",") + " --tls-directory " + authority.IssueIdentity(certs.RoleWriter)
	rows := filepath.Join(t.TempDir(), "rows.jsonl")
	testcheck.RequireNoError(t, os.WriteFile(rows, []byte(`{"key":"own/a","value":"imported"}`), 0o600))
	checkCommandLine(t, "import "+rows+writer, exitSuccess, "")
	checkCommandLine(t, "export --prefix own/"+writer, exitSuccess, "imported")
	checkCommandLine(t, "export"+writer, exitFailure, "needs a read grant")
	checkCommandLine(t, "changes --after 1"+writer, exitFailure, "needs a read grant")
	checkCommandLine(t, "backup "+t.TempDir()+writer, exitFailure, "needs a read grant")
}

func TestRevokeListsOneCertificate(t *testing.T) {
	authority := certstest.CreateAuthority(t)
	revoke, directory := "cert revoke --ca-directory "+authority.Directory, authority.IssueIdentity(certs.RoleWriter)
	checkCommandLine(t, revoke+" --certificate "+filepath.Join(directory, certs.CertificateFile), exitSuccess, "revoked_count=1")
	checkCommandLine(t, revoke+" --serial 0a:FF", exitSuccess, "serial=0AFF revoked_count=2")
	checkCommandLine(t, revoke+" --serial payments", exitFailure, "hexadecimal digits")
	checkCommandLine(t, revoke+" --certificate "+filepath.Join(directory, certs.CAFile), exitFailure, "is the CA itself")
	checkCommandLine(t, revoke+" --certificate "+filepath.Join(certstest.CreateAuthority(t).IssueIdentity(certs.RoleWriter), certs.CertificateFile), exitFailure, "has issuer=")
	testcheck.RequireNoError(t, os.Link(filepath.Join(authority.Directory, certs.RevocationFile), filepath.Join(directory, certs.RevocationFile)))
	checkCommandLine(t, "cert check --directory "+directory, exitFailure, "is revoked in ca.crl")
}
