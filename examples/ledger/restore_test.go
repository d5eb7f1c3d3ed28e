package main

import (
	"slices"
	"testing"
	"time"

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
	f.requireCommit(f.Transfer(f.ctx, "b", "alice", "bob", 30))
	f.requireNoError(f.updateStatements(f.ctx))
	// The backup has no line for this hold, and the restored feed does not deliver it.
	f.requireCommit(f.PlaceHold(f.ctx, "a", "alice", 50, time.Hour))
	_, err := backup.Create(f.ctx, f.connectForBulk(f.cluster.Endpoints), objectstore.Directory(directory), backup.CreateOptions{})
	f.requireNoError(err)
	f.requireNoError(f.updateStatements(f.ctx))
	expected, err := f.GetStatement(f.ctx, "alice", 0)
	f.requireNoError(err)
	saved, err := backup.Verify(f.ctx, objectstore.Directory(directory), 1, nil)
	f.requireNoError(err)
	target := f.connectForBulk(startCluster(t).Endpoints)
	f.requireNoError(saved.Restore(f.ctx, target))
	f.DB = target.DB
	f.requireNoError(f.updateStatements(f.ctx))
	if actual, err := f.GetStatement(f.ctx, "alice", 0); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("statement=%+v error=%v, expected %+v", actual, err, expected)
	}
	// A capture validates its read of the restored hold.
	f.requireCommit(f.CaptureHold(f.ctx, "c", "a", "shop", 40))
	f.requireBalances(map[string]int64{"alice": 30, "bob": 30, "shop": 40}, 0)
}
