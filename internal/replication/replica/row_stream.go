package replica

import (
	"errors"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/replication/copyprogress"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// A stream of rows is the unit of progress, and keeps the source from removing tables. So it has the bytes
// of about targetStreamDuration, within these multiples of Config.SnapshotChunkBytes.
const (
	targetStreamDuration = time.Second
	minStreamDivisor     = 16
	maxStreamChunkCount  = 64
	// freeBytesPerStreamByte keeps the staged tables of all streams within a part of the disk.
	freeBytesPerStreamByte = 64
)

// rowSource is a replica from which another one imports streams of rows, one after the other.
type rowSource struct {
	fetch *snapshotFetch
	// streamBytes is the size of the next stream.
	streamBytes int
	// part is what the present stream completes if it reaches the end of its keys.
	part     copyprogress.Part
	importer *mvcc.Import
	// chunk is a copy of the latest one, whose message is borrowed.
	chunk []byte
	// isImporting is set while a worker has importer. isCancelled discards its result.
	isImporting, isCancelled bool
}

func (h *Host) makeExportRequest(rows *wire.RowRequest) mvcc.ExportRequest {
	return mvcc.ExportRequest{
		Keys: rowcodec.Bounds{Lower: rows.LowerKey, Upper: rows.UpperKey}, Since: rows.Since, AppliedBounds: rows.ListAppliedBounds(), ListsKeys: rows.ListsKeys,
		MaxBytes: min(int(rows.MaxBytes), maxStreamChunkCount*h.config.SnapshotChunkBytes), MinTableBytes: h.config.SnapshotChunkBytes / 2,
	}
}

// startRowStream requests the start of pending. Only a replica that had rows before is likely to need key lists.
func (r *Replica) startRowStream(source *rowSource, pending copyprogress.Part, requiresKeyLists bool) {
	h := r.host
	maxBytes := min(uint64(source.streamBytes), max(h.config.Store.EstimateFreeBytes()/freeBytesPerStreamByte, uint64(h.config.SnapshotChunkBytes)))
	rows := &wire.RowRequest{
		Gaps: r.rowGaps.gaps, Generation: r.state.GetOwnership().GetGeneration(), Since: pending.Complete,
		LowerKey: pending.Keys.Lower, UpperKey: pending.Keys.Upper, MaxBytes: uint32(maxBytes),
		ListsKeys: requiresKeyLists || pending.Complete > 0 || r.rowGaps.spans.CountSpans() > 0,
	}
	// The rows that another group wrote before a gain can have any timestamp.
	if r.state.GetOwnership().GainID == r.rowGaps.gainID {
		rows.AddAppliedBounds(r.rowGaps.appliedBounds)
	}
	source.part = copyprogress.Part{Keys: pending.Keys, GapIndex: r.rowGaps.getLastIndex(), Complete: r.state.GetCompleteTimestamp()}
	target := mvcc.ImportTarget{Complete: r.rowGaps.complete, IncompleteSpans: r.getGainedSpans(), KeepsUnlistedKey: r.makeUnlistedKeyFilter()}
	source.importer = h.config.Store.NewImport(h.makeExportRequest(rows), target)
	r.receiver.rowGeneration = rows.Generation
	source.fetch.startStream(uint64(r.context.Clock.Now()), rows)
}

// importRows requests the next chunk once the store has taken this one, so a stream
// slows down to the pace of the disk and never blocks the loop. data is nil for a repetition.
func (r *Replica) importRows(source *rowSource, data []byte, sourceIndex uint64) {
	f, importer := source.fetch, source.importer
	// A pending ClearSpans must precede the rows, and a later one ends the import.
	r.host.session.Commit()
	if len(data) > 0 {
		source.chunk = append(source.chunk[:0], data...)
	}
	importer.PrepareChunk(source.chunk[:len(data)])
	if !r.hasAppliedKnownHandovers() {
		f.endStream(false)
		return
	}
	r.chargeCopyRate(len(data), 0)
	source.isImporting = true
	var end []byte
	var err error
	byteCount := len(data)
	importChunk := func() {
		r.host.config.WaitForCopy(byteCount)
		end, err = importer.Run()
	}
	r.context.RunInBackground(importChunk, func() {
		source.isImporting = false
		if failure, hasFailed := errors.AsType[*mvcc.StorageError](err); hasFailed {
			panic(failure)
		}
		r.chargeCopyRate(0, importer.TakeBufferedBytes())
		switch {
		case source.isCancelled:
			r.removeEndedSources()
		case errors.Is(err, mvcc.ErrSpansCleared):
			r.importRows(source, nil, sourceIndex)
		case errors.Is(err, mvcc.ErrKeyListsRequired) && f.isActive():
			f.endStream(false)
			r.startRowStream(source, copyprogress.Part{Keys: source.part.Keys, Complete: f.rows.Since}, true)
		case errors.Is(err, mvcc.ErrKeyListsRequired), errors.Is(err, mvcc.ErrNoSpaceForTables):
			f.endStream(false)
		case err != nil:
			r.refuseStream(f, err)
		case end != nil:
			r.finishRowStream(source, end, sourceIndex)
		case f.isActive():
			f.requestNextChunk()
		}
	})
}

// chargeCopyRate delays the next chunks of all moves. bufferedBytes were charged before, as receivedBytes.
func (r *Replica) chargeCopyRate(receivedBytes, bufferedBytes int) {
	if r.isDestroyed || r.isRepair() {
		return
	}
	settings, scheduler := &r.context.Directory.Settings, &r.host.snapshots
	seconds := float64(receivedBytes-bufferedBytes)/float64(settings.CopyBytesPerSecond) + float64(bufferedBytes)/float64(settings.GetRowCopyBytesPerSecond())
	scheduler.rateLimitedUntil = max(scheduler.rateLimitedUntil, r.context.Now) + time.Duration(seconds*float64(time.Second))
}

// finishRowStream continues with the same source, which keeps its window and its place among the loop's fetches.
func (r *Replica) finishRowStream(source *rowSource, end []byte, sourceIndex uint64) {
	f, chunkBytes := source.fetch, r.host.config.SnapshotChunkBytes
	r.context.Metrics.Add(metrics.SnapshotBlockReused, uint64(source.importer.CountReusedBlocks()))
	source.part.Keys.Upper, source.importer = end, nil
	r.recordCopiedPart(source.part, sourceIndex)
	r.receiver.checker.observeStream(f.request.To)
	if !f.isActive() {
		return
	}
	f.endStream(true)
	// The installation does not count: it takes about as long for a small stream, which would then stay small.
	if duration := f.requestedAt - f.startedAt; duration < targetStreamDuration {
		source.streamBytes = min(2*source.streamBytes, maxStreamChunkCount*chunkBytes)
	} else if duration > 3*targetStreamDuration {
		source.streamBytes = max(source.streamBytes/2, chunkBytes/minStreamDivisor)
	}
	if pending, found := r.selectPendingPart(source); found {
		r.startRowStream(source, pending, false)
	}
}
