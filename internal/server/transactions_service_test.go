package server_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/metadata"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestStalledCommitIsReportedUntilItsBlockerIsCanceled(t *testing.T) {
	o := startObserver(t, servertest.Options{ToleratesStalls: true})
	node, key := connectNode(t, o.cluster.Endpoints[0]), []byte("fees")
	holderID, stream := node.createTransactionID(key), node.openMultiplex(t.Context())
	requireNoError(t, exchangeRequest(stream, makeStepRequest(holderID, makeLongBegin(), makeWriteStep(makePut(key, "held")))))
	waitForLocks(t, o.cluster, true)

	// Another node forwards the batch, with a name that is too long.
	longName, batch := strings.Repeat("n", parakvv1.MaxClientNameBytes), makeBatch(makePut(key, "paid"))
	batch.TransactionId = node.createTransactionID(key)
	ctx := metadata.AppendToOutgoingContext(newTimeoutContext(t, conditionTimeout), parakvv1.ClientNameMetadataKey, longName+"cut")
	forwarder, commitErrors := connectNode(t, o.cluster.Endpoints[1]), make(chan error, 1)
	go func() { commitErrors <- getError(forwarder.CommitBatch(ctx, batch)) }()

	o.waitForReport("a commit is stalled", 0, func(r *clusterstatus.Report) bool {
		return r.StalledCommitCount == 1 && slices.Contains(r.Problems, "1 commits stalled for over a second")
	})
	if _, body := o.fetchPath(http.MethodGet, "/metrics", ""); !strings.Contains(body, "\nparakv_stalled_commits 1\n") {
		t.Error("/metrics lacks parakv_stalled_commits=1")
	}
	list, err := clusterstatus.ListActiveTransactions(t.Context(), o.pool, o.cluster.Endpoints, 10)
	requireNoError(t, err)
	if len(list.Transactions) != 2 {
		t.Fatalf("list=%+v, expected the holder and the batch", list)
	}
	holder, waiter := list.Transactions[0], list.Transactions[1]
	if holder.State != "idle" || holder.IdleTime == 0 || waiter.State != "lock_wait" || waiter.ClientName != longName || !strings.HasPrefix(waiter.ClientAddress, "127.0.0.1:") {
		t.Errorf("holder=%+v and waiter=%+v, expected an idle holder, and a lock wait with the client's name and address", holder, waiter)
	}

	requireNoError(t, getError(parakvv1.NewTransactionsClient(node.connection).CancelTransaction(t.Context(), &parakvv1.CancelTransactionRequest{TransactionId: holderID})))
	requireNoError(t, <-commitErrors)
	o.waitForReport("the cluster is healthy", 0, func(r *clusterstatus.Report) bool { return len(r.Problems) == 0 })
}
