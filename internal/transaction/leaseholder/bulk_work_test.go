package leaseholder_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/bulkshare"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const largeValueBytes = 1 << 20

var largeValue = strings.Repeat("x", largeValueBytes)

func makeLimitedRead(maxResultBytes uint32, keys ...string) *wire.Read {
	read := &wire.Read{Fresh: true, MaxResultBytes: maxResultBytes}
	for _, key := range keys {
		read.Keys = append(read.Keys, []byte(key))
	}
	return read
}

func (g *testGroup) runBulkTasks() {
	g.loop.Bulk.RunTasks(g.loop.Now, func() time.Duration { return g.loop.Now })
}

func TestReadEndsAtItsByteLimitAndBeforeALargerValue(t *testing.T) {
	g := startGroup(t)
	g.commitWrites(makePut("alice", "12345"), makePut("bob", largeValue))
	for _, test := range []struct {
		read                            *wire.Read
		versionCount, omittedValueBytes int
	}{
		{makeLimitedRead(4, "alice"), 0, 5},
		{makeLimitedRead(5, "alice", "alice"), 1, 0},
		{makeLimitedRead(largeValueBytes-1, "alice", "bob", "alice"), 1, largeValueBytes},
		{makeLimitedRead(largeValueBytes, "bob"), 1, 0},
	} {
		result := requireResponse[*wire.ReadResult](g, g.sendRequest(test.read))
		requireEqual(t, "version_count", len(result.Versions), test.versionCount)
		requireEqual(t, "omitted_value_bytes", int(result.OmittedValueBytes), test.omittedValueBytes)
	}
}

func TestBurstOfLargeReadsThatWaitedForALockIsLimited(t *testing.T) {
	g := startGroup(t)
	writer := g.makePrepare(makePut("alice", largeValue))
	commitTimestamp := g.replicatePrepare(writer)
	expired := g.sendRequest(makeLimitedRead(largeValueBytes, "alice"))
	g.loop.Now += time.Second
	g.leaseholder.Tick()
	small, recent := g.sendRequest(makeLimitedRead(1024, "alice")), g.sendRequest(makeLimitedRead(largeValueBytes, "alice"))
	g.reportCommit(writer, commitTimestamp)
	requireEqual(t, "version_count after the end of the credit", len(requireResponse[*wire.ReadResult](g, expired).Versions), 0)
	requireEqual(t, "version_count without credit", len(requireResponse[*wire.ReadResult](g, small).Versions), 0)
	requireEqual(t, "version_count with credit", len(requireResponse[*wire.ReadResult](g, recent).Versions), 1)
}

func TestPausedReadNeedsTheLeaseWhenItResumes(t *testing.T) {
	g := startGroup(t)
	g.commitWrites(makePut("alice", "1"))
	read := makeLimitedRead(0, strings.Split(strings.Repeat("alice,", 200)+"bob", ",")...)
	read.Fresh, read.Timestamp, read.IsBackground = false, g.loop.Clock.Now(), true
	paused := g.sendRequest(read)
	g.requirePending(paused)
	requireEqual(t, "background task_count", g.loop.Bulk.CountTasks(bulkshare.Background), 1)
	g.hasLease = false
	g.runBulkTasks()
	requireResponse[*wire.Redirect](g, paused)
}
