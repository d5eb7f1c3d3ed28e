package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
	"github.com/lemonfield-pay/parakv/internal/transaction/leaseholder"
)

func TestWorkerDoesNotOverwriteALaterCheckpoint(t *testing.T) {
	store, err := mvcc.Open(mvcc.Options{Directory: "store", FS: vfs.NewMem(), CacheBytes: 1 << 20})
	testcheck.RequireNoError(t, err)
	defer func() { testcheck.RequireNoError(t, store.Close()) }()
	var runWorker func()
	context := &eventloop.Context{Metrics: metrics.New(), RunInBackground: func(work, done func()) { runWorker = func() { work(); done() } }}
	host := NewHost(Config{Store: store, Services: &leaseholder.Services{Context: context}})
	defer host.Close()
	initial := makeCheckpoint()
	r := &Replica{host: host, context: context, state: initial.state, membership: initial.membership}
	host.replicas = []*Replica{r}
	advanceReplica := func() {
		r.appliedIndex, r.needsCheckpoint = r.appliedIndex+1, true
		r.log.ResetTo(r.appliedIndex, 1)
	}
	for _, isSuperseded := range []bool{true, false} {
		advanceReplica()
		expectedIndex, isDone := r.appliedIndex, false
		host.StartCheckpoint(func() { isDone = true })
		host.CommitWrites()
		if advanceReplica(); isSuperseded {
			r.writeCheckpoint()
			expectedIndex = r.appliedIndex
		}
		if host.CommitWrites(); isDone {
			t.Fatalf("superseded=%t: the checkpoint was done before its worker ran", isSuperseded)
		}
		runWorker()
		host.CommitWrites()
		encoded, _, err := store.GetMetadata(makeCheckpointKey(r.group))
		testcheck.RequireNoError(t, err)
		stored := newEmptyCheckpoint()
		testcheck.RequireNoError(t, codec.Decode(encoded, stored))
		if !isDone || stored.appliedIndex != expectedIndex {
			t.Errorf("superseded=%t: done=%t applied_index=%d, expected true and %d", isSuperseded, isDone, stored.appliedIndex, expectedIndex)
		}
	}
}
