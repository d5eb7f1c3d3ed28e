package replica

import (
	"fmt"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/replication/copyprogress"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// The progress of a copy is a row of metadata. It follows the rows of its streams and of the applied
// entries in the write buffer, so those are durable whenever it is.

const copyProgressPrefix = "copy/"

// A flush saves the progress. Each adds a sorted run, so the interval doubles within these bounds. A node that
// restarts often therefore saves often.
const minProgressSaveInterval, maxProgressSaveInterval = 250 * time.Millisecond, 8 * time.Second

// progressSaver spaces the flushes that the copies of one event loop request.
type progressSaver struct {
	hasUnsavedProgress   bool
	nextSaveAt, interval time.Duration
}

func (r *Replica) makeCopyProgressKey() []byte {
	return fmt.Appendf(nil, "%s%d/%d", copyProgressPrefix, r.group, r.id)
}

func (l *Loader) restoreCopyProgress(store *mvcc.Store) error {
	for _, r := range l.replicas {
		if r.rowGaps == nil {
			continue
		}
		stored, found, err := store.GetMetadata(r.makeCopyProgressKey())
		if found && err == nil {
			err = codec.Decode(stored, &r.receiver.progress)
		}
		if err != nil {
			return fmt.Errorf("copy progress of group %d: %w", r.group, err)
		}
	}
	return nil
}

// listPendingParts returns the keys outside excluded whose rows the replica may still lack.
func (r *Replica) listPendingParts(excluded ...rowcodec.Bounds) []copyprogress.Part {
	gainID := r.state.GetOwnership().GainID
	if r.receiver.progress.GainID != gainID {
		r.deleteCopyProgress()
		r.receiver.progress.GainID = gainID
	}
	var complete hlc.Timestamp
	if gainID == r.rowGaps.gainID {
		complete = r.rowGaps.complete // It says nothing about keys that were gained later.
	}
	return r.receiver.progress.ListPendingParts(r.rowGaps.getLastIndex(), complete, excluded...)
}

// recordCopiedPart takes the applied index of the part's source.
func (r *Replica) recordCopiedPart(part copyprogress.Part, sourceIndex uint64) {
	progress := &r.receiver.progress
	progress.AddPart(part)
	progress.SourceIndex = max(progress.SourceIndex, sourceIndex)
	r.host.session.PutMetadata(r.makeCopyProgressKey(), r.host.encode(progress))
	if len(r.listPendingParts()) > 0 {
		r.host.snapshots.saver.hasUnsavedProgress = true
	}
}

func (r *Replica) deleteCopyProgress() {
	if r.receiver.progress.HasParts() {
		r.host.session.DeleteMetadata(r.makeCopyProgressKey())
	}
	r.receiver.progress = copyprogress.Progress{}
}

func (h *Host) saveCopyProgressIfDue() {
	if s := &h.snapshots.saver; s.hasUnsavedProgress && h.context.Now >= s.nextSaveAt {
		s.interval = min(max(2*s.interval, minProgressSaveInterval), maxProgressSaveInterval)
		s.hasUnsavedProgress, s.nextSaveAt = false, h.context.Now+s.interval
		h.requestStoreFlush()
	}
}
