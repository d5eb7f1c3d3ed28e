package replica

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
	"github.com/lemonfield-pay/parakv/internal/transaction/leaseholder"
)

// The shared log is truncated after the checkpoint, so an entry that is not appended again is lost.
func TestCheckpointAfterTheRowsOfASnapshotKeepsTheUnappliedEntries(t *testing.T) {
	store, err := mvcc.Open(mvcc.Options{Directory: "store", FS: vfs.NewMem(), CacheBytes: 1 << 20})
	testcheck.RequireNoError(t, err)
	defer func() { testcheck.RequireNoError(t, store.Close()) }()
	var record logRecord
	context := &eventloop.Context{Metrics: metrics.New(), RunInBackground: func(func(), func()) {}}
	host := NewHost(Config{Store: store, Services: &leaseholder.Services{Context: context}, AppendLog: func(encoded []byte) raftlog.Position {
		testcheck.RequireNoError(t, codec.Decode(encoded, &record))
		return 1
	}})
	defer host.Close()
	initial := makeCheckpointWithRowGaps()
	_, r := makeLoader()
	r.host, r.context, r.state, r.membership, r.rowGaps = host, context, initial.state, initial.membership, initial.rowGaps
	host.replicas = []*Replica{r}
	r.log.AppendEntries(makeRecord(3, 11, 12).entries)

	r.closeRowGaps()
	host.StartCheckpoint(func() {})
	host.CommitWrites()
	if record.firstIndex != 11 || len(record.entries) != 2 {
		t.Errorf("first_index=%d entry_count=%d, expected 11 and 2", record.firstIndex, len(record.entries))
	}
}

func TestResponsesOfAnInstallationKeepTheirOrder(t *testing.T) {
	host := &Host{}
	r, other := &Replica{host: host}, &Replica{host: host}
	ofSnapshot, ofEntry, ofOther := &raftpb.Message{}, &raftpb.Message{}, &raftpb.Message{}
	r.receiver.heldResponses = []*raftpb.Message{ofSnapshot}
	host.unsynced = []unsyncedResponses{{replica: other, messages: []*raftpb.Message{ofOther}}, {replica: r, messages: []*raftpb.Message{ofEntry}}}

	if held := r.takeHeldResponses(); !slices.Equal(held, []*raftpb.Message{ofSnapshot, ofEntry}) {
		t.Errorf("held_count=%d, expected the responses to the snapshot and the entry, in that order", len(held))
	}
	// Nil would mark an append of a steady period.
	if remaining := host.unsynced[1].messages; remaining == nil || len(remaining) > 0 || len(host.unsynced[0].messages) != 1 {
		t.Errorf("unsynced=%+v, expected only the other replica's message", host.unsynced)
	}
}
