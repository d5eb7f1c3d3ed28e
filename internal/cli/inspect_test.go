package cli

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestStatusNamesTheTransactionThatInspectShows(t *testing.T) {
	const key, quotedKey, value = "alice\x1b[2J\n", `"alice\x1b[2J\n"`, "card-4111111111111111"
	cluster := servertest.StartCluster(t, servertest.Options{})
	runOnCluster := func(expectedCode exitCode, arguments ...string) string {
		t.Helper()
		var output strings.Builder
		arguments = append(arguments, "--endpoints", strings.Join(cluster.Endpoints, ","))
		if code := runCommand(t.Context(), arguments, strings.NewReader(""), &output, &output); code != expectedCode {
			t.Fatalf("%q has exit_code=%d, expected %d: %s", arguments, code, expectedCode, &output)
		}
		if strings.Contains(output.String(), "\x1b") || strings.Contains(output.String(), value) {
			t.Errorf("%q printed a control character or a value: %q", arguments, &output)
		}
		return output.String()
	}
	requireOutput := func(expectedCode exitCode, expectedText string, arguments ...string) {
		t.Helper()
		if output := runOnCluster(expectedCode, arguments...); !strings.Contains(output, expectedText) {
			t.Errorf("%q printed %q, expected %q", arguments, output, expectedText)
		}
	}
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	requireOutput(exitSuccess, "healthy", "status", "--wait-healthy=2m")

	db, err := client.Connect(t.Context(), client.Config{Endpoints: cluster.Endpoints, IdleTimeout: time.Minute, TransactionTimeout: 2 * time.Minute})
	requireNoError(err)
	defer db.Close()
	txn, err := db.BeginTransaction(t.Context())
	requireNoError(err)
	_, err = txn.GetForUpdate(t.Context(), []byte(key))
	requireNoError(err)
	requireNoError(txn.Put(t.Context(), []byte(key), []byte(value)))
	var report clusterstatus.Report
	requireNoError(json.Unmarshal([]byte(runOnCluster(exitSuccess, "status", "--json", "--window=0")), &report))
	if len(report.OldestLocks) != 1 {
		t.Fatalf("report=%+v, expected one lock", report)
	}
	id := report.OldestLocks[0].TransactionID
	requireOutput(exitSuccess, quotedKey+"  "+id, "status", "--window=0")
	requireOutput(exitSuccess, "exclusive  "+quotedKey, "inspect", id)
	requireOutput(exitSuccess, `"state":"pending"`, "inspect", id, "--json")

	result, err := txn.Commit(t.Context())
	requireNoError(err)
	if result.TransactionID.String() != id {
		t.Errorf("transaction_id=%v, but status reported %s", result.TransactionID, id)
	}
	// The record is still STAGING for a moment after the response. outcome waits until it is final.
	runOnCluster(exitSuccess, "outcome", id)
	requireOutput(exitSuccess, "committed", "inspect", id)
	requireOutput(exitFailure, "transaction_id=", "inspect", "not-an-id")
	requireOutput(exitFailure, "window=1h0m0s must be", "status", "--window=1h")

	runOnCluster(exitSuccess, "node", "drain", cluster.Endpoints[1])
	requireOutput(exitFailure, "1 of 3 nodes draining", "status", "--window=0", "--wait-healthy=1ms")
	requireNoError(cluster.StopNode(1))
	requireOutput(exitFailure, "1 of 3 nodes down", "status", "--window=0", "--wait-healthy=1ms")
}
