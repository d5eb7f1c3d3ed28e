package replica

import (
	"sync"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// checkpointBytesPerPass bounds how long capturing checkpoints delays other events.
const checkpointBytesPerPass = 16 << 10

// pendingCheckpoint was captured on the loop, and is encoded and stored by a worker.
type pendingCheckpoint struct {
	checkpoint
	replica *Replica
	// mutex orders the worker's write before a later one of the loop, or cancels it.
	mutex        sync.Mutex
	isSuperseded bool
}

// supersedeCheckpoint must precede each write of the replica's checkpoint key on the loop.
func (r *Replica) supersedeCheckpoint() {
	if pending := r.pendingCheckpoint; pending != nil {
		r.context.Metrics.Count(metrics.CheckpointSuperseded)
		pending.mutex.Lock()
		defer pending.mutex.Unlock()
		pending.isSuperseded = true
	}
}

func (p *pendingCheckpoint) storeUnlessSuperseded(session *mvcc.Session, encoded []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isSuperseded {
		session.PutMetadata(makeCheckpointKey(p.replica.group), encoded)
		session.Commit()
	}
}

// StartCheckpoint makes the shared log's present records unnecessary: each
// replica writes its state to the store and appends its unapplied entries again.
// Once done was called, a store flush and a log sync complete that.
func (h *Host) StartCheckpoint(done func()) {
	h.onCheckpointed = done
	for _, r := range h.replicas {
		if r.needsCheckpoint {
			h.checkpointQueue = append(h.checkpointQueue, r)
		}
	}
}

// continueCheckpoint requires that the session has committed the rows of all applied entries.
func (h *Host) continueCheckpoint() {
	if h.isStoringCheckpoints {
		return
	}
	var captured []*pendingCheckpoint
	for byteCount := 0; len(h.checkpointQueue) > 0 && byteCount < checkpointBytesPerPass; {
		r := h.checkpointQueue[0]
		h.checkpointQueue = h.checkpointQueue[1:]
		if r.isDestroyed || !r.isInitialized() || r.pendingCheckpoint != nil {
			continue
		}
		r.trimTermBoundaries()
		pending := &pendingCheckpoint{checkpoint: r.getCheckpoint(), replica: r}
		pending.state, pending.capture = nil, r.state.CaptureState()
		r.pendingCheckpoint, r.needsCheckpoint = pending, false
		r.recordStoredLocks(pending.capture.CountCopiedBytes())
		captured, byteCount = append(captured, pending), byteCount+pending.capture.CountCopiedBytes()
		if unapplied := r.log.GetEntriesAfter(r.appliedIndex); len(unapplied) > 0 {
			r.appendRecord(unapplied)
		}
	}
	if len(captured) > 0 {
		h.storeCheckpoints(captured)
	} else if done := h.onCheckpointed; done != nil {
		h.onCheckpointed, h.checkpointQueue = nil, nil
		done()
	}
}

func (h *Host) storeCheckpoints(captured []*pendingCheckpoint) {
	h.isStoringCheckpoints = true
	h.context.RunInBackground(func() {
		session := h.config.Store.NewSession()
		defer session.Close()
		for _, pending := range captured {
			h.checkpointBuffer = codec.Append(h.checkpointBuffer[:0], &pending.checkpoint)
			pending.storeUnlessSuperseded(session, h.checkpointBuffer)
		}
	}, func() {
		for _, pending := range captured {
			pending.capture.ReleaseCapture()
			pending.replica.pendingCheckpoint = nil
		}
		if h.isStoringCheckpoints = false; cap(h.checkpointBuffer) > maxRetainedBufferBytes {
			h.checkpointBuffer = nil
		}
	})
}
