package mvcc

import (
	"cmp"
	"errors"
	"time"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

const (
	// backgroundBatchRows bounds how long background work holds the write buffer's
	// mutex, which every event loop needs.
	backgroundBatchRows  = 128
	backgroundBatchBytes = 64 << 10
	// pacingInterval is the work after which a paced task sleeps.
	pacingInterval = 500 * time.Microsecond
)

// ErrSpansCleared reports that ClearSpans was called after an import
// began, so that its keys may have changed their owner.
var ErrSpansCleared = errors.New("spans were cleared meanwhile")

// backgroundWriter commits the rows of an import.
type backgroundWriter struct {
	writebuffer.Batch
	store *Store
	// clearCount is Store.clearCount when the work began.
	clearCount uint64
	// requiredHorizons, if set, must still be the store's at each commit.
	requiredHorizons *Horizons
}

func (s *Store) newBackgroundWriter() backgroundWriter {
	return backgroundWriter{store: s, clearCount: s.clearCount.Load()}
}

func (w *backgroundWriter) commitIfFull() error {
	if w.CountOperations() < backgroundBatchRows && w.GetSmallRowBytes() < backgroundBatchBytes {
		return nil
	}
	return w.commitOperations()
}

func (w *backgroundWriter) commitOperations() error {
	return w.store.commitInBackground(&w.Batch, w.checkPrecondition)
}

func (w *backgroundWriter) checkPrecondition() error {
	if w.store.clearCount.Load() != w.clearCount {
		return ErrSpansCleared
	}
	if w.requiredHorizons != nil && w.store.GetHorizons() != *w.requiredHorizons {
		return ErrHorizonsChanged
	}
	return nil
}

// commitInBackground empties rows. It waits while the write buffer is full, which
// leaves the room up to the stall limit to the loops. precondition is as in commitBatch.
func (s *Store) commitInBackground(rows *writebuffer.Batch, precondition func() error) error {
	if rows.CountOperations() == 0 {
		return nil
	}
	defer rows.ResetOperations()
	if buffer := s.buffers.Load().Active; buffer.IsFull() {
		s.waitUntilSealed(buffer)
	}
	if s.latch.GetContext().Err() != nil {
		return cmp.Or(s.latch.GetError(), errCanceled)
	}
	return s.commitBatch(rows, precondition)
}

// pacer limits a background task to a share of one core and of the disk. It works
// in short intervals, so that a goroutine that needs its core does not wait.
type pacer struct {
	// getSleepFactor returns the time asleep per time at work.
	getSleepFactor func() time.Duration
	resumedAt      time.Time
}

func (p *pacer) sleepIfDue() {
	if p.resumedAt.IsZero() {
		p.resumedAt = time.Now()
	} else if worked := time.Since(p.resumedAt); worked >= pacingInterval {
		// A long interval was a wait, for example for a flush.
		time.Sleep(min(worked, 10*pacingInterval) * p.getSleepFactor())
		p.resumedAt = time.Now()
	}
}
