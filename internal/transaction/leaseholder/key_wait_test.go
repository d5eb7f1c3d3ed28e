package leaseholder_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// lockKeys replicates one put for each of keyCount keys, and returns a fresh read of them all.
func (g *testGroup) lockKeys(keyCount int, isOpen bool) (read *wire.Read, prepares []*wire.Prepare, lockTimestamps []hlc.Timestamp) {
	read = &wire.Read{Fresh: true}
	for index := range keyCount {
		prepare := g.makePrepare(makePut(fmt.Sprintf("key/%03d", index), "new"))
		prepare.IsUnstaged = isOpen
		read.Keys, prepares, lockTimestamps = append(read.Keys, prepare.Writes[0].Key), append(prepares, prepare), append(lockTimestamps, g.replicatePrepare(prepare))
	}
	return read, prepares, lockTimestamps
}

func TestReadSearchesAllItsKeysOnlyAfterItsLastWait(t *testing.T) {
	for _, isInTransaction := range []bool{false, true} {
		g := startGroup(t)
		read, prepares, lockTimestamps := g.lockKeys(100, false)
		if isInTransaction {
			read.Reader = &g.makePrepare(makePut("other", "1")).Transaction
		}
		call := g.sendRequest(read)
		for index, prepare := range slices.Backward(prepares) {
			g.requirePending(call)
			g.reportCommit(prepare, lockTimestamps[index])
		}
		versions := requireResponse[*wire.ReadResult](g, call).Versions
		requireEqual(t, "version_count", len(versions), len(prepares))
		for _, version := range versions {
			requireEqual(t, "value", string(version.Value), "new")
		}
		requireEqual(t, "read_rechecked", g.loop.Metrics.GetEventCounts()["read_rechecked"], 1)
	}
}

// The first promises cover only an earlier read. If the later one asked each writer in turn, it would need a round trip for each key.
func TestWokenReadAsksAllOpenWritersAgain(t *testing.T) {
	g := startGroup(t)
	g.loop.Now += time.Millisecond
	read, _, _ := g.lockKeys(10, true)
	answerPushes := func() {
		pushes := g.pushes
		g.pushes = nil
		for _, push := range pushes {
			g.leaseholder.HandleProgress(&wire.Progress{ID: push.ID, Timestamp: push.ReadTimestamp})
		}
	}
	g.sendRequest(read)
	g.loop.Now += time.Millisecond
	later := g.sendRequest(read)
	answerPushes()
	g.requirePending(later)
	answerPushes()
	g.requireReadValue(later, "")
}
