package replica

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/cluster/liveness"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/replication/flowcontrol"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

// startRowFetches returns a Host of node 3 that fetches the rows of each data group from node 2.
func startRowFetches(t *testing.T, sourceDelay time.Duration) *Host {
	d, err := directory.Build(directory.Layout{ClusterID: 1, RangeCount: 6, Nodes: []directory.Node{
		{StoreID: 1, Address: "host:1", Zone: "a"}, {StoreID: 2, Address: "host:2", Zone: "b"}, {StoreID: 3, Address: "host:3", Zone: "c"},
	}})
	testcheck.RequireNoError(t, err)
	tracker := liveness.NewTracker(liveness.Config{NodeID: 3, ReadMonotonic: func() time.Duration { return 0 }})
	h := &Host{
		context: &eventloop.Context{Directory: d, Liveness: tracker},
		config:  Config{SnapshotChunkBytes: 1 << 20, GetLoopDelay: func() time.Duration { return 0 }},
	}
	for _, group := range d.Groups[kv.SystemGroupID+1:] {
		r := &Replica{host: h, context: h.context, group: group.ID, id: group.FindReplica(3), membership: membership{Voters: group.Replicas}}
		h.snapshots.fetches = append(h.snapshots.fetches, &snapshotFetch{
			replica: r, rows: &wire.RowRequest{}, request: wire.SnapshotRequest{To: group.FindReplica(2)}, sourceDelay: sourceDelay, receivedBytes: 1 << 20,
		})
	}
	return h
}

func TestBusySourceFirstSendsTheRowsOfThePreferredLeaseholder(t *testing.T) {
	for _, sourceDelay := range []time.Duration{0, busySourceDelay} {
		for _, f := range startRowFetches(t, sourceDelay).snapshots.fetches {
			expected := sourceDelay > 0 && f.replica.context.Directory.Groups[f.replica.group].Replicas[0] != f.replica.id
			if actual := f.isWaitingForOtherStreams(); actual != expected {
				t.Errorf("group=%d source_delay=%v: is_waiting=%v, expected %v", f.replica.group, sourceDelay, actual, expected)
			}
		}
	}
}

func TestRepairFromASaturatedSourceSurvivesTheBacklogInItsSockets(t *testing.T) {
	const socketWait = 250 * time.Millisecond
	f := startRowFetches(t, 8*time.Millisecond).snapshots.fetches[0]
	for range 16 {
		f.window.ObserveDelay(socketWait, f.getTargetDelay(), f.getMaxChunkBytes())
	}
	if actual, expected := f.window.GetByteCount(), 8<<20; actual != expected {
		t.Errorf("chunk_bytes=%d with socket_wait=%v, expected %d", actual, socketWait, expected)
	}
}

func TestMoveYieldsToABusySourceButNotToASaturatedOne(t *testing.T) {
	const sourceDelay = 8 * time.Millisecond
	f := startRowFetches(t, sourceDelay).snapshots.fetches[0]
	if actual := f.getTargetDelay(); actual < flowcontrol.TargetQueueDelay+2*sourceDelay {
		t.Errorf("target_delay=%v for a voter, expected at least two batches of %v more than %v", actual, sourceDelay, flowcontrol.TargetQueueDelay)
	}
	if f.replica.membership.Voters = nil; f.getTargetDelay() < 2*sourceDelay {
		t.Errorf("target_delay=%v for a learner, expected at least two batches of %v", f.getTargetDelay(), sourceDelay)
	}
	if f.sourceDelay = busySourceDelay; f.getTargetDelay() != flowcontrol.TargetQueueDelay {
		t.Errorf("target_delay=%v for a learner with a busy source, expected %v", f.getTargetDelay(), flowcontrol.TargetQueueDelay)
	}
}
