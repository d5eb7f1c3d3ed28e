package node

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

// runPrefix precedes the incarnation of each run in the store's metadata. No run is
// deleted, because a peer that has been down may know any of them as the latest.
const runPrefix = "node/run/"

// readRunHistory returns the recorded runs in order.
func readRunHistory(store *mvcc.Store) (runs []wire.Run, err error) {
	err = store.ScanMetadata([]byte(runPrefix), func(_, value []byte) error {
		runs = append(runs, wire.Run{})
		return codec.Decode(value, &runs[len(runs)-1])
	})
	return runs, err
}

// computeInheritedEnds returns raftlog.Options.InheritedEnds for the result of readRunHistory. The ID before the first run is zero.
func computeInheritedEnds(runs []wire.Run) map[uint64]raftlog.Position {
	ends, lowestStart := map[uint64]raftlog.Position{}, uint64(math.MaxUint64)
	for index, run := range slices.Backward(runs) {
		var previousID uint64
		if index > 0 {
			previousID = runs[index-1].ID
		}
		lowestStart = min(lowestStart, run.LogPosition)
		ends[previousID] = raftlog.Position(lowestStart)
	}
	return ends
}

// writeRun commits this run together with its incarnation. No peer may learn of the run before a flush.
func (c *controlLoop) writeRun() {
	run := &c.node.run
	c.session.PutMetadata(binary.BigEndian.AppendUint32([]byte(runPrefix), run.Incarnation), codec.Append(nil, run))
	c.writeIdentity()
}

// discontinuityIDKey holds the latest wire.Run.DiscontinuityID. It is durable before the run, because
// a start that is interrupted in between has already replaced the evidence of the discontinuity.
const discontinuityIDKey = "node/discontinuity-id"

func readDiscontinuityID(store *mvcc.Store) (uint64, error) {
	value, _, err := store.GetMetadata([]byte(discontinuityIDKey))
	id, _ := binary.Uvarint(value) // It is zero without the key.
	return id, err
}

// advanceDiscontinuityID uses the wall clock, to also exceed the IDs that a rollback has erased. The caller commits the session.
func (c *controlLoop) advanceDiscontinuityID() {
	run := &c.node.run
	run.DiscontinuityID = uint64(max(int64(run.DiscontinuityID)+1, c.node.environment.ReadWallClock().UnixMilli()))
	c.session.PutMetadata([]byte(discontinuityIDKey), binary.AppendUvarint(nil, run.DiscontinuityID))
}
