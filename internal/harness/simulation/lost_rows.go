package simulation

import (
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// LoseRows crashes the node and marks its store as the server does after damage to
// a table that it cannot repair.
func (h *Host) LoseRows() {
	h.Crash(CrashProcess)
	h.cluster.tracer.writeLine("%v lose rows", h)
	h.damage = damageCertain
	if err := mvcc.MarkRowsLost(mvcc.Options{Directory: storeDirectory, FS: h.disk.store}); err != nil {
		h.cluster.recordFailure("mark the rows of %v as lost: %w", h, err)
	}
}

// ClearRows durably deletes the rows of span from the running node's store, without a mark.
func (h *Host) ClearRows(span kv.Span) {
	h.EditStore(func(session *mvcc.Session) { session.ClearSpans([]kv.Span{span}) })
}
