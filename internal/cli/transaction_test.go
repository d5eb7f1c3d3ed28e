package cli

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestListedTransactionIsCanceledAndNotRetried(t *testing.T) {
	cluster := servertest.StartCluster(t, servertest.Options{ToleratesStalls: true})
	runTransactionCommand := func(expectedCode exitCode, arguments ...string) string {
		t.Helper()
		var output strings.Builder
		arguments = append(append([]string{"transaction"}, arguments...), "--endpoints", cluster.Endpoints[0])
		if code := runCommand(t.Context(), arguments, strings.NewReader(""), &output, &output); code != expectedCode {
			t.Fatalf("arguments=%q have exit_code=%d and output=%q, expected exit_code=%d", arguments, code, &output, expectedCode)
		}
		return output.String()
	}
	requireText := func(output, expected string) {
		t.Helper()
		if !strings.Contains(output, expected) {
			t.Errorf("output=%q, expected %q", output, expected)
		}
	}
	const clientName = "reconciler\x1b[2J"
	for _, usesGRPC := range []bool{false, true} {
		db, err := client.Connect(t.Context(), client.Config{
			Endpoints: cluster.Endpoints, Name: clientName, DisableDirectStream: usesGRPC,
			IdleTimeout: parakvv1.MaxTimeout, TransactionTimeout: parakvv1.MaxTimeout, SilenceTimeout: parakvv1.MaxTimeout,
		})
		testcheck.RequireNoError(t, err)
		defer db.Close()
		attemptCount := 0
		_, err = db.RunTransaction(t.Context(), func(txn *client.Transaction) error {
			attemptCount++
			_, err := txn.GetForUpdate(t.Context(), []byte("fees"))
			testcheck.RequireNoError(t, err)
			var list clusterstatus.ActiveTransactions
			testcheck.RequireNoError(t, json.Unmarshal([]byte(runTransactionCommand(exitSuccess, "list", "--json")), &list))
			if len(list.Transactions) != 1 || list.Transactions[0].ClientName != clientName || list.Transactions[0].KeyCount != 1 {
				t.Fatalf("list=%+v, expected one transaction of client_name=%q with one key", list, clientName)
			}
			requireText(runTransactionCommand(exitSuccess, "list"), `"reconciler\x1b[2J 127.0.0.1:`)
			requireText(runTransactionCommand(exitSuccess, "cancel", list.Transactions[0].TransactionID), "aborted")
			return txn.Put(t.Context(), []byte("fees"), []byte("0"))
		})
		if !errors.Is(err, client.ErrCanceled) || attemptCount != 1 {
			t.Errorf("error=%v and attempt_count=%d, expected ErrCanceled after one attempt", err, attemptCount)
		}
		result, err := db.CommitBatch(t.Context(), client.CheckAbsent([]byte("fees")), client.Put([]byte("other"), nil))
		testcheck.RequireNoError(t, err)
		requireText(runTransactionCommand(exitFailure, "cancel", result.TransactionID.String()), "committed before it could be canceled")
	}
	requireText(runTransactionCommand(exitSuccess, "list", "--slow"), `"reconciler\x1b[2J 127.0.0.1:`)
	requireText(runTransactionCommand(exitFailure, "list", "--max-age=1s"), "--max-age requires --slow")
	requireText(runTransactionCommand(exitFailure, "list", "--limit=0"), "limit=0 must be")
	runTransactionCommand(exitFailure, "cancel", "not-an-id")
}
