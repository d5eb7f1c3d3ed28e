package cli

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// addUnreplicatedRow leaves the state in which the other two replicas were copied without the row.
func addUnreplicatedRow(dataDirectory, key string) error {
	store, err := mvcc.Open(mvcc.Options{Directory: filepath.Join(dataDirectory, "store")})
	if err != nil {
		return err
	}
	session := store.NewSession()
	session.Put([]byte(key), kv.Version{Timestamp: 1 << 40, Exists: true, Value: []byte("4711")})
	session.Commit()
	session.Close()
	return errors.Join(store.Flush(), store.Close())
}

func TestVerifyRepairsARowThatTwoReplicasLack(t *testing.T) {
	cluster := servertest.StartCluster(t, servertest.Options{NodeCount: 3})
	requireOutput := func(arguments string, expectedCode exitCode, expectedOutput string) {
		t.Helper()
		var output strings.Builder
		code := runCommand(t.Context(), strings.Fields(arguments+" --endpoints "+cluster.Endpoints[1]), strings.NewReader(""), &output, &output)
		if code != expectedCode || !strings.Contains(output.String(), expectedOutput) {
			t.Fatalf("%s: exit_code=%d output=%q, expected %d and %q", arguments, code, &output, expectedCode, expectedOutput)
		}
	}
	requireOutput("put account/1 100", exitSuccess, "")
	requireOutput("verify", exitSuccess, "0 copies repaired, 0 unresolved")
	requireOutput("verify --prefix account/ --json", exitSuccess, `"unresolved_row_count"`)
	requireOutput("verify account/1 --keep rows", exitFailure, "needs --confirm")
	requireOutput("verify account/1 --keep both --confirm", exitFailure, "expected rows or deletions")
	requireOutput("verify --keep rows --confirm", exitFailure, "at least one key or prefix")

	err := errors.Join(cluster.StopNode(0), addUnreplicatedRow(cluster.GetConfig(0).DataDirectory, "account/2"), cluster.RestartNode(0), cluster.WaitUntilReady())
	if err != nil {
		t.Fatal(err)
	}
	// The background verification may find the row first, so the exit code of this run is not determined.
	runCommand(t.Context(), []string{"verify", "--endpoints", cluster.Endpoints[1]}, strings.NewReader(""), t.Output(), t.Output())
	requireOutput("verify", exitSuccess, "0 copies repaired, 0 unresolved")
	requireOutput("get account/2", exitSuccess, "4711")
	requireOutput("status --wait-healthy 1m", exitSuccess, "0 groups differ")
}

func TestVerifyFailsForEveryDifferenceAndObstacle(t *testing.T) {
	for _, report := range []*parakvv1.VerificationReport{
		{RepairedRowCount: 1}, {UnresolvedRowCount: 1}, {MisroutedGroupIds: []uint32{1}}, {HasDivergentDirectories: true}, {Obstacles: []string{"a node is down"}},
	} {
		if checkVerificationReport(report) == nil {
			t.Errorf("report={%v} has no error", report)
		}
	}
}
