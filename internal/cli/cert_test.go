package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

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
}
