package cli

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestCancelReportsAbortedOnlyIfTheClientDoesNotRetry(t *testing.T) {
	cluster := servertest.StartCluster(t, servertest.Options{ToleratesStalls: true})
	db, err := client.Connect(t.Context(), client.Config{
		Endpoints: cluster.Endpoints, IdleTimeout: parakvv1.MaxTimeout, TransactionTimeout: parakvv1.MaxTimeout, SilenceTimeout: parakvv1.MaxTimeout,
	})
	testcheck.RequireNoError(t, err)
	defer db.Close()
	runTransactionCommand := func(arguments ...string) (exitCode, string) {
		var output strings.Builder
		arguments = append(append([]string{"transaction"}, arguments...), "--endpoints", cluster.Endpoints[0])
		return runCommand(t.Context(), arguments, strings.NewReader(""), &output, &output), output.String()
	}
	lockKey := func(txn *client.Transaction) (id string) {
		_, err := txn.GetForUpdate(t.Context(), []byte("fees"))
		testcheck.RequireNoError(t, err)
		_, output := runTransactionCommand("list", "--json")
		var list clusterstatus.ActiveTransactions
		testcheck.RequireNoError(t, json.Unmarshal([]byte(output), &list))
		return list.Transactions[len(list.Transactions)-1].TransactionID
	}

	txn, err := db.BeginTransaction(t.Context())
	testcheck.RequireNoError(t, err)
	id := lockKey(txn)
	testcheck.RequireNoError(t, txn.Apply(t.Context(), client.CheckExists([]byte("absent"))))
	if _, err := txn.Commit(t.Context()); !errors.Is(err, client.ErrConditionFailed) {
		t.Fatalf("error=%v, expected ErrConditionFailed", err)
	}
	if code, output := runTransactionCommand("cancel", id); code != exitAborted || !strings.HasPrefix(output, "retryable") {
		t.Errorf("exit_code=%d and output=%q, expected exit_code=%d and retryable", code, output, exitAborted)
	}

	attemptCount := 0
	_, err = db.RunTransaction(t.Context(), func(txn *client.Transaction) error {
		attemptCount++
		if code, output := runTransactionCommand("cancel", lockKey(txn)); code != exitSuccess || output != "aborted\n" {
			t.Errorf("exit_code=%d and output=%q, expected success and aborted", code, output)
		}
		if attemptCount > 1 {
			return errors.New("the body ran again")
		}
		// The client fails this call with ErrUnavailable, without sending it.
		expired, cancel := context.WithDeadline(t.Context(), time.Time{}.Add(1))
		defer cancel()
		return txn.Put(expired, []byte("fees"), nil)
	})
	if !errors.Is(err, client.ErrCanceled) {
		t.Errorf("error=%v and attempt_count=%d, expected ErrCanceled after one attempt", err, attemptCount)
	}
}
