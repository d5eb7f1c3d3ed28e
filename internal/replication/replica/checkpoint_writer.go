package replica

import (
	"sync"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// checkpointBytesPerPass bounds how long capturing checkpoints delays other events.
const checkpointBytesPerPass = 16 << 10

// A large checkpoint is postponed unless it fits the disk beside the merge that frees its predecessor, because its locks may be
// released soon. The log grows meanwhile, so from maxCheckpointPostponementCount on, it only has to fit by itself.
const (
	checkpointRetryInterval        = time.Second
	maxCheckpointPostponementCount = 60
)

// pendingCheckpoint was captured on the loop, and is encoded and stored by a worker.
type pendingCheckpoint struct {
	checkpoint
	replica *Replica
	// copyCount copies must fit the disk. The worker otherwise sets isPostponed.
	copyCount   int
	isPostponed bool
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
	switch {
	case p.isSuperseded:
	case p.replica.group != kv.SystemGroupID && len(encoded) > maxCatchUpWindowBytes && !p.replica.host.config.Store.HasSpaceFor(uint64(p.copyCount*len(encoded))):
		p.isPostponed = true
	default:
		p.replica.putCheckpoint(session, encoded)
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
	if len(h.postponedCheckpoints) > 0 && h.context.Now >= h.checkpointRetryAt {
		h.checkpointQueue, h.postponedCheckpoints = append(h.checkpointQueue, h.postponedCheckpoints...), nil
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
		if pending.copyCount = 2; r.checkpointPostponementCount >= maxCheckpointPostponementCount {
			pending.copyCount = 1
		}
		pending.state, pending.capture = nil, r.state.CaptureState()
		r.pendingCheckpoint, r.needsCheckpoint = pending, false
		captured, byteCount = append(captured, pending), byteCount+pending.capture.CountCopiedBytes()
		if unapplied := r.log.GetEntriesAfter(r.appliedIndex); len(unapplied) > 0 && r.checkpointPostponementCount > 0 {
			r.needsCheckpoint = true // The first attempt has appended them.
		} else if len(unapplied) > 0 {
			r.appendRecord(unapplied)
		}
	}
	if len(captured) > 0 {
		h.storeCheckpoints(captured)
	} else if done := h.onCheckpointed; done != nil && len(h.postponedCheckpoints) == 0 {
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
			if pending.replica.pendingCheckpoint = nil; pending.isPostponed {
				h.postponeCheckpoint(pending.replica)
			} else {
				pending.replica.checkpointPostponementCount = 0
			}
		}
		if h.isStoringCheckpoints = false; cap(h.checkpointBuffer) > maxRetainedBufferBytes {
			h.checkpointBuffer = nil
		}
	})
}

// postponeCheckpoint also flushes the store, because the other replicas' checkpoints may free space.
func (h *Host) postponeCheckpoint(r *Replica) {
	r.checkpointPostponementCount++
	h.postponedCheckpoints, h.checkpointRetryAt = append(h.postponedCheckpoints, r), h.context.Now+checkpointRetryInterval
	h.runAfterFlush(func() {})
}
