package backup

import (
	"fmt"
	"maps"
	"sync"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// startGrowth splits the ranges and doubles the nodes. The result reports whether
// every node has a lease and ranges were handed over.
func (c testCluster) startGrowth() (isGrown func() bool) {
	connection, err := c.Pool.GetConnection(c.nodes.Endpoints[0])
	testcheck.RequireNoError(c.t, err)
	request := &parakvv1.SplitRangesRequest{}
	for index := range 255 {
		request.Keys = append(request.Keys, []byte{byte(index + 1)})
	}
	_, err = parakvv1.NewPlacementClient(connection).SplitRanges(c.t.Context(), request)
	testcheck.RequireNoError(c.t, err)
	for range 3 {
		_, err := c.nodes.AddNode()
		testcheck.RequireNoError(c.t, err)
	}
	return func() bool {
		var handoverCount, leaseholderCount uint64
		for _, status := range c.Pool.GetStatuses(c.t.Context(), c.nodes.Endpoints) {
			handoverCount += status.GetEventCounts()[metrics.HandoverAccepted.String()]
			leaseholderCount += min(uint64(status.GetLeasedRangeCount()), 1)
		}
		return handoverCount > 0 && int(leaseholderCount) == len(c.nodes.Endpoints)
	}
}

func TestWritesAndBackupsAreExactWhileRangesSplitAndMove(t *testing.T) {
	source, rows, spanning := startCluster(t, servertest.Options{RangeCount: 6}), makeRandomRows(3000), t.TempDir()
	source.putRows(rows)
	source.interruptBackup(spanning, 500, smallFiles)
	initialRows := maps.Clone(rows)
	writer := &bulk.Writer{Cluster: source.Cluster}
	isGrown := source.startGrowth()
	for round, deadline := 0, time.Now().Add(hangTimeout); round == 0 || !isGrown(); round++ {
		if time.Now().After(deadline) {
			t.Fatalf("timeout=%s expired before the cluster grew", hangTimeout)
		}
		var added []bulk.Row
		for index := range 256 {
			added = append(added, bulk.Row{Key: fmt.Appendf([]byte{byte(index)}, "round%d", round), Value: make([]byte, 300)})
			rows[string(added[index].Key)] = string(added[index].Value)
		}
		testcheck.RequireNoError(t, writer.WriteRows(t.Context(), added))
		checkBackupRows(t, source.createBackup(t.TempDir()), rows)
	}
	// This backup began before the growth, so the old versions moved with their ranges.
	saved := source.createBackup(spanning)
	checkBackupRows(t, saved, initialRows)

	target := startCluster(t, servertest.Options{RangeCount: 6})
	growOnce := sync.OnceFunc(func() { target.startGrowth() })
	target.OnProgress = func(bulk.Progress) { growOnce() }
	testcheck.RequireNoError(t, saved.Restore(t.Context(), target.Cluster))
	target.checkRows(initialRows)
}

func checkBackupRows(t *testing.T, saved *Source, expected map[string]string) {
	t.Helper()
	actual := map[string]string{}
	for _, file := range saved.files {
		_, err := readDataFile(t.Context(), saved.store, file.number, saved.Identity, func(b *block) error {
			for _, row := range b.rows {
				actual[string(row.Key)] = string(row.Value)
			}
			return nil
		})
		testcheck.RequireNoError(t, err)
	}
	if !maps.Equal(actual, expected) {
		t.Fatalf("the backup's %d rows differ from the expected %d", len(actual), len(expected))
	}
}
