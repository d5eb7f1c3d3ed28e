package server_test

import (
	"errors"
	"strconv"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func startClusterWithOneGibibyte(t *testing.T) *servertest.Cluster {
	t.Helper()
	return servertest.StartCluster(t, servertest.Options{ToleratesStalls: true, Configure: func(_ int, config *server.Config) { config.MemoryBytes = 1 << 30 }})
}

func TestSmallNodeHoldsFewerUnreadResponses(t *testing.T) {
	checkUnreadResponseLimit(t, startClusterWithOneGibibyte(t), shedBufferedBytes/2)
}

func TestSmallNodeAdmitsFewerLargeTransactions(t *testing.T) {
	const expectedCount = (8 << 20) / parakvv1.MaxValueBytes
	cluster := startClusterWithOneGibibyte(t)
	db, err := client.Connect(t.Context(), client.Config{Endpoints: cluster.Endpoints[:1], DisableDiscovery: true})
	requireNoError(t, err)
	defer db.Close()
	ctx, value := newTimeoutContext(t, conditionTimeout), make([]byte, parakvv1.MaxValueBytes)
	for openCount := range expectedCount + 1 {
		transaction, err := db.BeginTransaction(ctx)
		requireNoError(t, err)
		defer transaction.Rollback()
		requireNoError(t, transaction.Put(ctx, []byte(strconv.Itoa(openCount)), value))
		_, err = transaction.Get(ctx, []byte("other"))
		if openCount < expectedCount {
			requireNoError(t, err)
		} else if !errors.Is(err, client.ErrOverloaded) {
			t.Fatalf("error=%v with open_count=%d, expected %v", err, openCount, client.ErrOverloaded)
		}
	}
	_, err = db.Put(ctx, []byte("small"), []byte("value"))
	requireNoError(t, err)
}
