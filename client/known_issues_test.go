package client

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestCommitWithContactIsNeverAmbiguous(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		var p pool
		var n node
		n.connection.Store(&connection{})
		p.routes.Store(&routeTable{fallback: []*node{&n}})
		ctx, cancel := context.WithTimeout(t.Context(), 2*parakvv1.MaxCommitOverrun)
		defer cancel()
		if err := p.monitorContact(ctx, func() bool { return true }); !errors.Is(err, context.DeadlineExceeded) {
			violation = err
		}
	})
	testcheck.ExpectFailure(t, "A minute without CPU time makes commits ambiguous", violation)
}

func TestTransactionWhoseWriteWaitsBehindAnUploadEndsAtItsIdleTimeout(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const idleTimeout, uploadDuration = time.Second, 8 * time.Second
		cluster := startFakeCluster(t, "a")
		db := cluster.connect(t, Config{IdleTimeout: idleTimeout, SilenceTimeout: defaultSilenceTimeout})
		txn := beginTransaction(t, db)
		testcheck.RequireNoError(t, dropValue(txn.GetForUpdate(t.Context(), keyA)))

		// Only the frame of the upload is delayed, so a rollback on another connection arrives at once.
		cluster.nodes[0].delayNanoseconds.Store(int64(uploadDuration))
		go simulateProgressFrames(t.Context(), txn.steps.connection)
		go func() { _, _ = db.Put(t.Context(), keyB, make([]byte, 1<<20)) }()
		synctest.Wait()
		cluster.nodes[0].delayNanoseconds.Store(0)

		testcheck.RequireNoError(t, txn.Put(t.Context(), keyA, someValue))
		time.Sleep(uploadDuration / 2)
		requireEqual(t, "batch count during the upload", len(cluster.listRequests(isBatch)), 0)
		var violation error
		if len(cluster.listRequests(isRollback)) == 0 {
			violation = fmt.Errorf("no rollback has arrived %v after the last call, with idle_timeout=%v", uploadDuration/2, idleTimeout)
		}
		testcheck.ExpectFailure(t, "A Go transaction's write behind a slow transfer keeps its locks", violation)
	})
}
