package server_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/network/certs/certstest"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

func TestRetryNeedsNoWriteGrantForWhatItReads(t *testing.T) {
	cluster := tlsCluster{authority: certstest.CreateAuthority(t)}
	cluster.nodeDirectory = cluster.authority.IssueIdentity(certs.RoleNode)
	writeGrants(t, cluster.nodeDirectory, "payments: {write: [transfer/], read: [rate/]}")
	cluster.Cluster = servertest.StartCluster(t, servertest.Options{TLSDirectory: cluster.nodeDirectory, ToleratesStalls: true})
	payments := cluster.connectClient(t, client.Config{TLSDirectory: cluster.issueNamedIdentity(t, certs.RoleWriter, "payments")})
	admin := cluster.connectClient(t, client.Config{TLSDirectory: cluster.authority.IssueIdentity(certs.RoleAdmin)})
	ctx, rateKey := t.Context(), []byte("rate/EUR")
	for name, test := range map[string]struct {
		// conflictCount is the number of conflicts after which the client locks.
		conflictCount int
		readRate      func(*client.Transaction) error
	}{
		"get": {1, func(txn *client.Transaction) error { return getError(txn.Get(ctx, rateKey)) }},
		"scan": {2, func(txn *client.Transaction) (failure error) {
			for _, err := range txn.Scan(ctx, client.Span{Start: []byte("rate/"), End: []byte("rate0")}, client.ScanOptions{}) {
				failure = errors.Join(failure, err)
			}
			return failure
		}},
	} {
		attemptCount := 0
		_, err := payments.RunTransaction(ctx, func(txn *client.Transaction) error {
			attemptCount++
			err := test.readRate(txn)
			if err == nil && attemptCount <= test.conflictCount {
				err = getError(admin.CommitBatch(ctx, client.Put(rateKey, fmt.Append(nil, name, attemptCount))))
			}
			if err != nil {
				return err
			}
			return txn.Put(ctx, []byte("transfer/"+name), nil)
		})
		if err != nil || attemptCount <= test.conflictCount {
			t.Errorf("read=%s has error=%v after attempt_count=%d, expected a commit after %d conflicts", name, err, attemptCount, test.conflictCount)
		}
	}
}
