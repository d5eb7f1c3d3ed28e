package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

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

func TestLargeRequestKeepsNoTransactionOnASilentNodeBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	cluster := startFakeCluster(t, "a", "b")
	db, balancer := connectThroughLoadBalancer(t, cluster)
	connection := findConnection(db, balancer.address)
	connection.mutex.Lock()
	connection.largeSentBytes = 8 << 20
	connection.mutex.Unlock()
	cluster.nodes[0].silent.Store(true)
	balancer.backend.Store(cluster.nodes[1])
	ctx, cancel := context.WithTimeout(t.Context(), 2*db.config.SilenceTimeout)
	defer cancel()
	_, err := db.RunTransaction(ctx, func(txn *Transaction) error { return dropValue(txn.Get(ctx, keyA)) })
	testcheck.ExpectFailure(t, "Behind a load balancer, a large request keeps interactive transactions on a silent node", err)
}
