package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/replication/copyprogress"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// The progress of a copy is a row of metadata. It follows the rows of its streams and of the applied
// entries in the write buffer, so those are durable whenever it is.

// v0.1.1 would serve the rows of the parts that it finds under its prefix, although they may be unchecked, or
// have keys that a key list omits. With other prefixes, it copies them again after a rollback.
const copyProgressPrefix, checkProgressPrefix = "copy-streams/", "copy-check/"

// legacyProgressPrefix is that of v0.1.1.
const legacyProgressPrefix = "copy/"

// A flush saves the progress. Each adds a sorted run, so the interval grows by half within these bounds. A crash then
// loses at most a third of the time, and a node that restarts often saves often.
const minProgressSaveInterval, maxProgressSaveInterval = 250 * time.Millisecond, 8 * time.Second

// progressSaver spaces the flushes that the copies of one event loop request.
type progressSaver struct {
	hasUnsavedProgress   bool
	nextSaveAt, interval time.Duration
}

// makeMetadataKey returns the key of one of the replica's rows of metadata.
func (r *Replica) makeMetadataKey(prefix string) []byte {
	return fmt.Appendf(nil, "%s%d/%d", prefix, r.group, r.id)
}

// readMetadata leaves value unchanged if the replica has no row with prefix.
func (r *Replica) readMetadata(prefix string, value codec.Value) error {
	key := r.makeMetadataKey(prefix)
	stored, found, err := r.host.config.Store.GetMetadata(key)
	if found && err == nil {
		err = codec.Decode(stored, value)
	}
	if err != nil {
		return fmt.Errorf("metadata with key=%q: %w", key, err)
	}
	return nil
}

func (l *Loader) restoreCopyProgress() (err error) {
	for _, r := range l.replicas {
		if r.rowGaps != nil {
			err = errors.Join(err, r.readMetadata(copyProgressPrefix, &r.receiver.progress), r.readMetadata(checkProgressPrefix, &r.receiver.checker.progress), r.discardOutdatedCheck())
		}
	}
	return err
}

// discardOutdatedCheck restarts the comparison if v0.1.1 has imported rows since, whose key lists may have deleted compared ones.
func (r *Replica) discardOutdatedCheck() error {
	key := r.makeMetadataKey(legacyProgressPrefix)
	_, found, err := r.host.config.Store.GetMetadata(key)
	if found {
		r.deleteProgress(&r.receiver.checker.progress)
		r.host.session.DeleteMetadata(key)
	}
	return err
}

// listPendingParts returns the keys outside excluded whose rows the replica may still lack.
func (r *Replica) listPendingParts(excluded ...rowcodec.Bounds) []copyprogress.Part {
	return r.listUnfinishedParts(&r.receiver.progress, excluded...)
}

// listUnfinishedParts takes the progress of the streams or of the comparison. A gain of keys resets it.
func (r *Replica) listUnfinishedParts(progress *copyprogress.Progress, excluded ...rowcodec.Bounds) []copyprogress.Part {
	gainID := r.state.GetOwnership().GainID
	if progress.GainID != gainID {
		r.deleteProgress(progress)
		progress.GainID = gainID
	}
	var complete hlc.Timestamp
	if gainID == r.rowGaps.gainID {
		complete = r.rowGaps.complete // It says nothing about keys that were gained later.
	}
	return progress.ListPendingParts(r.rowGaps.getLastIndex(), complete, excluded...)
}

func (r *Replica) makeProgressKey(progress *copyprogress.Progress) []byte {
	if progress == &r.receiver.checker.progress {
		return r.makeMetadataKey(checkProgressPrefix)
	}
	return r.makeMetadataKey(copyProgressPrefix)
}

// recordCopiedPart takes the applied index of the part's source.
func (r *Replica) recordCopiedPart(part copyprogress.Part, sourceIndex uint64) {
	progress := &r.receiver.progress
	progress.SourceIndex = max(progress.SourceIndex, sourceIndex)
	r.recordPart(progress, part)
}

func (r *Replica) recordCheckedPart(part copyprogress.Part) {
	r.recordPart(&r.receiver.checker.progress, part)
}

func (r *Replica) recordPart(progress *copyprogress.Progress, part copyprogress.Part) {
	progress.AddPart(part)
	r.host.session.PutMetadata(r.makeProgressKey(progress), r.host.encode(progress))
	if len(r.listUnfinishedParts(progress)) > 0 {
		r.host.snapshots.saver.hasUnsavedProgress = true
	}
}

func (r *Replica) deleteCopyProgress() {
	r.deleteProgress(&r.receiver.progress)
	r.deleteProgress(&r.receiver.checker.progress)
}

func (r *Replica) deleteProgress(progress *copyprogress.Progress) {
	if progress.HasParts() {
		r.host.session.DeleteMetadata(r.makeProgressKey(progress))
	}
	*progress = copyprogress.Progress{}
}

func (h *Host) saveCopyProgressIfDue() {
	if s := &h.snapshots.saver; s.hasUnsavedProgress && h.context.Now >= s.nextSaveAt {
		s.interval = min(max(s.interval*3/2, minProgressSaveInterval), maxProgressSaveInterval)
		s.hasUnsavedProgress, s.nextSaveAt = false, h.context.Now+s.interval
		h.requestStoreFlush()
	}
}
