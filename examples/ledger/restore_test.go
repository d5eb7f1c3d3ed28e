package main

import (
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
)

func (f *fixture) connectForBulk(endpoints []string) *bulk.Cluster {
	pool := &adminclient.Pool{}
	f.t.Cleanup(pool.Close)
	cluster, err := bulk.Connect(f.ctx, bulk.Config{Client: client.Config{Endpoints: endpoints}, Pool: pool})
	f.requireNoError(err)
	f.t.Cleanup(func() { cluster.Close() })
	return cluster
}

func TestRestoredLedgerHasTheSameStatement(t *testing.T) {
	f, directory := startFixture(t), t.TempDir()
	// Both request IDs sort before that of the deposit.
	f.requireCommit(f.Transfer(f.ctx, "b", "alice", "bob", 30))
	f.requireCommit(f.PlaceHold(f.ctx, "a", "alice", 50))
	expected, err := f.GetStatement(f.ctx, "alice")
	f.requireNoError(err)
	_, err = backup.Create(f.ctx, f.connectForBulk(f.cluster.Endpoints), objectstore.Directory(directory), backup.CreateOptions{})
	f.requireNoError(err)
	saved, err := backup.Verify(f.ctx, objectstore.Directory(directory), 1, nil)
	f.requireNoError(err)
	target := f.connectForBulk(startCluster(t).Endpoints)
	f.requireNoError(saved.Restore(f.ctx, target))
	f.DB = target.DB
	if actual, err := f.GetStatement(f.ctx, "alice"); err != nil || !slices.Equal(actual.Entries, expected.Entries) {
		t.Errorf("statement=%+v error=%v, expected %+v", actual, err, expected)
	}
	// A capture validates its read of the restored hold.
	f.requireCommit(f.CaptureHold(f.ctx, "c", "a", "shop", 40))
	f.requireBalances(map[string]int64{"alice": 30, "bob": 30, "shop": 40}, 0)
}

func TestStatementMergesEntriesWithoutAnOrder(t *testing.T) {
	f := startFixture(t)
	f.requireCommit(f.Transfer(f.ctx, "a", "alice", "bob", 30))
	// One commit gives both entries the same timestamp, as a version 1 backup does.
	_, err := f.DB.CommitBatch(f.ctx, client.Put([]byte(entryPrefix+"alice/a"), []byte("-30")), client.Put([]byte(entryPrefix+"alice/deposit"), []byte("100")))
	f.requireNoError(err)
	f.requireCommit(f.Transfer(f.ctx, "b", "alice", "bob", 5))
	statement, err := f.GetStatement(f.ctx, "alice")
	if err != nil || len(statement.Entries) != 2 || statement.Entries[0].Balance != 70 || statement.Entries[1].Balance != 65 {
		t.Errorf("statement=%+v error=%v, expected the balances 70 and 65", statement, err)
	}
}
