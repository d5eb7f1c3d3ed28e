package replica

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

// A replica whose node has proof of continuity has forgotten nothing since the previous
// start, so it counts at once unless it was unconfirmed then. A start without proof
// therefore leaves marks in the store's metadata, which later starts obey:
const (
	// unconfirmedPrefix starts the key of each replica that needs confirmation. Its value is empty or a wire.LogLoss.
	unconfirmedPrefix = "unconfirmed/"
	// discontinuityKey is permanent, because the node may have forgotten a whole replica.
	discontinuityKey = "unconfirmed/node"
)

// unsyncedConfirmation is a mark that may be deleted once the log is durable up to position.
type unsyncedConfirmation struct {
	key      []byte
	position raftlog.Position
}

// MarkDiscontinuity makes every replica need confirmation. It precedes Finish, and the
// caller flushes the store before it lets the log replace its evidence.
func (l *Loader) MarkDiscontinuity(session *mvcc.Session, loss wire.LogLoss) {
	l.hasDiscontinuity = true
	session.PutMetadata([]byte(discontinuityKey), nil)
	for _, r := range l.replicas {
		r.isMarkedUnconfirmed, r.markedLoss = true, max(r.markedLoss, loss)
		session.PutMetadata(r.makeUnconfirmedKey(), binary.AppendUvarint(nil, uint64(r.markedLoss)))
	}
	session.Commit()
}

// HasDiscontinuity reports whether any start of the node has lacked proof of continuity.
func (l *Loader) HasDiscontinuity() bool { return l.hasDiscontinuity }

// SetDiscontinuity passes the result of Loader.HasDiscontinuity, before Loader.Finish.
func (h *Host) SetDiscontinuity(hasDiscontinuity bool) { h.hasDiscontinuity = hasDiscontinuity }

func (l *Loader) restoreUnconfirmedMarks(store *mvcc.Store) error {
	marks, err := readMarks(store, unconfirmedPrefix)
	_, l.hasDiscontinuity = marks[discontinuityKey]
	for _, r := range l.replicas {
		loss, isMarked := marks[string(r.makeUnconfirmedKey())]
		r.isMarkedUnconfirmed, r.markedLoss = isMarked, wire.LogLoss(loss)
	}
	return err
}

// readMarks returns the integer at each metadata key with prefix. An empty value is zero.
func readMarks(store *mvcc.Store, prefix string) (map[string]uint64, error) {
	marks := map[string]uint64{}
	err := store.ScanMetadata([]byte(prefix), func(key, value []byte) error {
		marks[string(key)], _ = binary.Uvarint(value)
		return nil
	})
	return marks, err
}

func (r *Replica) makeUnconfirmedKey() []byte {
	return fmt.Appendf(nil, "%s%d/%d", unconfirmedPrefix, r.group, r.id)
}

// markNewReplica precedes the replica's first checkpoint. A rolled-back node creates a
// replica a second time, under the ID with which it has voted and acknowledged before.
func (r *Replica) markNewReplica() {
	if r.isMarkedUnconfirmed = r.host.hasDiscontinuity; r.isMarkedUnconfirmed {
		r.host.session.PutMetadata(r.makeUnconfirmedKey(), nil)
	}
}

// scheduleUnmarking waits for the log, because the entries and the term that confirm
// the replica may not be durable yet.
func (r *Replica) scheduleUnmarking() {
	r.isMarkedUnconfirmed = false
	r.recordConfirmingRuns()
	r.host.unsyncedConfirmations = append(r.host.unsyncedConfirmations, unsyncedConfirmation{r.makeUnconfirmedKey(), r.logPosition})
	r.activate() // The loop runs again even if the log is durable already.
}

func (h *Host) deleteSyncedMarks() {
	remaining := h.unsyncedConfirmations[:0]
	for _, c := range h.unsyncedConfirmations {
		if c.position > h.durablePosition {
			remaining = append(remaining, c)
		} else {
			h.session.DeleteMetadata(c.key)
		}
	}
	if len(remaining) < len(h.unsyncedConfirmations) {
		h.unsyncedConfirmations = remaining
		h.requestStoreFlush()
	}
}

func (h *Host) requestStoreFlush() { h.runAfterFlush(func() {}) }

// resynchronization lasts from a restart with proof of continuity until the replica's log has
// reached that of another confirmed voter. It does not keep the replica from counting.
// But the other two voters may have committed entries during its absence, so it cannot
// vouch that a peer's disk has lost none.
type resynchronization struct {
	nextQueryAt time.Duration
	// target is nil until a confirmed voter has reported.
	target *logEnd
}

func (r *Replica) startResynchronization() {
	r.resynchronization = &resynchronization{}
	r.context.Liveness.CountRestartingReplica(1)
	if r.host.hasDiscontinuity {
		r.lastUncertainTerm = r.term // An earlier confirmation has raised the term at least to that one.
	}
}

func (r *Replica) endResynchronization() {
	if r.resynchronization != nil {
		r.resynchronization = nil
		r.context.Liveness.CountRestartingReplica(-1)
	}
}

// tickResynchronization reports whether the replica needs another tick.
func (r *Replica) tickResynchronization() bool {
	s := r.resynchronization
	if s == nil {
		return false
	}
	if r.leadership != nil || (s.target != nil && !r.getLogEnd().isBefore(*s.target)) {
		r.endResynchronization()
		return false
	}
	if now := r.context.Now; now >= s.nextQueryAt {
		for _, id := range r.listAllVoters() {
			if r.isReachablePeer(id) {
				s.nextQueryAt = now + logQueryInterval
				r.sendLogQuery(id)
			}
		}
	}
	// A change in liveness reactivates a replica that reaches no voter.
	return r.context.Now < s.nextQueryAt
}

// observeReport keeps the lowest end, because each covers all that was committed before the restart.
func (s *resynchronization) observeReport(report logReport) {
	s.nextQueryAt = report.receivedAt + logReportLifetime
	if report.isConfirmed && (s.target == nil || report.end.isBefore(*s.target)) {
		s.target = &report.end
	}
}
