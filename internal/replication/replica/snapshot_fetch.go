package replica

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/replication/flowcontrol"
)

const (
	// fetchTimeout is how long the sender may not respond. Its response follows the
	// chunk, which may be one row of the maximum size on a slow link.
	fetchTimeout = 30 * time.Second
	// minRowReadTimeout is how long the sender may read one chunk of rows before another source is asked.
	// It doubles each time, so that a stream from equally slow sources finishes.
	minRowReadTimeout = 5 * time.Second
	// stateQueueDelay exceeds TargetQueueDelay, because commits may wait for a state.
	stateQueueDelay = 20 * time.Millisecond
	// loopWaitFactor covers a message's wait for a busy loop, which is up to two batches of varying length.
	loopWaitFactor = 3
	// A source is busy from a loop delay of busySourceDelay. Each loop then fetches at most
	// maxBusyStreamCount long streams of rows from it.
	busySourceDelay    = time.Millisecond
	maxBusyStreamCount = 2
	// A loop bounds its batches, so from saturatedSourceDelay a request may also wait in its sockets, for up to maxSocketWait.
	saturatedSourceDelay = 4 * time.Millisecond
	maxSocketWait        = time.Second
	// saturatedChunkFactor multiplies the limit of a chunk meanwhile, because one is in flight per round trip.
	saturatedChunkFactor = 8
)

// snapshotFetch requests the chunks of a stream, one at a time. It repeats the latest
// request, which has no data, as a probe. It asks for a chunk again only if the response
// to a probe arrives first, so no delay of the link duplicates data.
type snapshotFetch struct {
	replica *Replica
	// request is the latest, and rows is set if the stream has rows.
	request                                       wire.SnapshotRequest
	rows                                          *wire.RowRequest
	window                                        flowcontrol.Window
	startedAt, requestedAt, probedAt, respondedAt time.Duration
	// isWaiting is set until the requested chunk arrives, and isThrottled while the next request is not yet due.
	isWaiting, isThrottled, isEnded bool
	// sourceDelay is the loop delay in the latest chunk.
	sourceDelay   time.Duration
	receivedBytes int
	// exporterID is that of the first accepted chunk of rows, or zero.
	exporterID uint64
}

// newFetch returns a fetch without a stream.
func (r *Replica) newFetch(source kv.ReplicaID) *snapshotFetch {
	return &snapshotFetch{replica: r, request: wire.SnapshotRequest{From: r.id, To: source}, isEnded: true}
}

// startStream follows newFetch or endStream. The window stays that of the previous stream.
func (f *snapshotFetch) startStream(streamID uint64, rows *wire.RowRequest) {
	scheduler, now := &f.replica.host.snapshots, f.replica.context.Now
	f.request = wire.SnapshotRequest{From: f.request.From, To: f.request.To, StreamID: streamID, TargetBytes: flowcontrol.InitialWindowBytes}
	f.rows, f.exporterID, f.isWaiting, f.isEnded = rows, 0, false, false
	f.startedAt, f.probedAt, f.respondedAt = now, now, now
	if !slices.Contains(scheduler.fetches, f) {
		scheduler.fetches = append(scheduler.fetches, f)
	}
	f.requestNextChunk()
}

func (f *snapshotFetch) isActive() bool { return f != nil && !f.isEnded }

// mayRequestChunk lets the log go first. An installation applies the rest of the backlog at once.
func (f *snapshotFetch) mayRequestChunk() bool {
	return !f.replica.hasLargeBacklog() && (f.rows == nil || (f.replica.mayRequestRows() && !f.isWaitingForOtherStreams()))
}

// isWaitingForOtherStreams bounds the CPU time that rows take from a busy source. It also completes the
// streams in turn, first those of the groups whose leases then move here, which relieves the source.
func (f *snapshotFetch) isWaitingForOtherStreams() bool {
	if f.receivedBytes < f.replica.host.config.SnapshotChunkBytes {
		return false
	}
	precedingCount, isSourceBusy, isOlder, isPreferred := 0, false, true, f.replica.isPreferredLeaseholder()
	for _, other := range f.replica.host.snapshots.fetches {
		if other == f {
			isOlder = false
		} else if other.isActive() && other.rows != nil && other.request.To.Node() == f.request.To.Node() {
			if isOtherPreferred := other.replica.isPreferredLeaseholder(); (isOtherPreferred == isPreferred && isOlder) || (isOtherPreferred && !isPreferred) {
				precedingCount, isSourceBusy = precedingCount+1, isSourceBusy || (other.sourceDelay >= busySourceDelay && !other.isThrottled)
			}
		}
	}
	return isSourceBusy && precedingCount >= maxBusyStreamCount
}

// getTargetDelay returns what the stream may add to the round trip. A move yields to the load of
// both loops, unless that alone exceeds the target: it would then never leave a saturated node.
// A repair does not yield, because that load lasts until the replica can take leases.
func (f *snapshotFetch) getTargetDelay() time.Duration {
	loopWait := loopWaitFactor * (f.sourceDelay + f.replica.host.config.GetLoopDelay())
	switch {
	case f.relievesSaturatedSource():
		return maxSocketWait
	case f.rows == nil:
		return stateQueueDelay + loopWait
	case f.replica.isRepair():
		return flowcontrol.TargetQueueDelay + loopWait
	default:
		return max(flowcontrol.TargetQueueDelay, loopWait)
	}
}

func (f *snapshotFetch) relievesSaturatedSource() bool {
	return f.sourceDelay >= saturatedSourceDelay && f.replica.isRepair()
}

func (f *snapshotFetch) getMaxChunkBytes() int {
	if f.rows != nil && f.relievesSaturatedSource() {
		return saturatedChunkFactor * f.replica.host.config.SnapshotChunkBytes
	}
	return f.replica.host.config.SnapshotChunkBytes
}

// requestNextChunk may leave the request to a later tick.
func (f *snapshotFetch) requestNextChunk() {
	if f.isThrottled = !f.mayRequestChunk(); f.isThrottled {
		return
	}
	f.request.Index, f.request.Attempt, f.request.Rows = f.request.Index+1, 0, nil
	if f.request.TargetBytes = uint32(min(f.window.GetByteCount(), f.getMaxChunkBytes())); f.request.Index == 1 {
		f.request.Rows, f.respondedAt = f.rows, f.replica.context.Now
	}
	f.isWaiting, f.requestedAt = true, f.replica.context.Now
	f.sendRequest()
}

func (f *snapshotFetch) sendRequest() {
	f.probedAt = f.replica.context.Now
	f.replica.send(f.request.To, &f.request)
}

// endStream releases the sender. isComplete acknowledges the last chunk.
func (f *snapshotFetch) endStream(isComplete bool) {
	if !f.isActive() {
		return
	}
	if f.isEnded, f.request.TargetBytes = true, 0; isComplete {
		f.request.Index++
	}
	f.sendRequest()
}

// acceptChunk reports whether the message has the data of the latest request.
func (f *snapshotFetch) acceptChunk(chunk *wire.SnapshotChunk) bool {
	if !f.isActive() || chunk.From != f.request.To || chunk.StreamID != f.request.StreamID {
		return false
	}
	h, now := f.replica.host, f.replica.context.Now
	switch f.respondedAt = now; {
	case chunk.Type == wire.ChunkRefused:
		f.isEnded = true
	case f.exporterID != 0 && chunk.ExporterID != f.exporterID:
		// A repeated first request has restarted a stream that the sender had lost. Its chunks can end at other keys.
		f.endStream(false)
	case !f.isWaiting || chunk.Index != f.request.Index:
	case chunk.Type == wire.ChunkPending:
		f.endIfSourceIsStalled()
	case chunk.Type == wire.ChunkSent:
		if chunk.Attempt == f.request.Attempt {
			f.request.Attempt, f.requestedAt = f.request.Attempt+1, now
			f.sendRequest()
		}
	default:
		f.exporterID = chunk.ExporterID
		f.isWaiting, f.sourceDelay, f.receivedBytes = false, chunk.LoopDelay, f.receivedBytes+len(chunk.Data)
		if roundTrip := now - f.requestedAt - chunk.ReadDuration; chunk.Attempt == f.request.Attempt && roundTrip >= 0 {
			f.window.ObserveDelay(h.delayMeter.MeasureQueueDelay(chunk.From.Node(), roundTrip, h.context.Now), f.getTargetDelay(), f.getMaxChunkBytes())
		}
		h.context.Metrics.Add(metrics.SnapshotByteReceived, uint64(len(chunk.Data)))
		return true
	}
	return false
}

func (f *snapshotFetch) endIfSourceIsStalled() {
	r := f.replica
	if timeout := minRowReadTimeout << r.receiver.stalledFetchCount; f.rows != nil && r.context.Now-f.requestedAt >= timeout && len(r.listRowSources()) > 1 {
		r.context.Logger.Warn("the source of a snapshot reads no rows; asking another", "group", r.group, "source", f.request.To.Node(), "timeout", timeout)
		r.receiver.stalledFetchCount++
		f.endStream(false)
	}
}

// isWithinGracePeriod reports whether a stream of rows still waits for a suspected peer, whose latest message arrived
// at receivedAt. The next stream would repeat this one, so the period is half of the time that would be lost.
func isWithinGracePeriod(startedAt, receivedAt, now time.Duration) bool {
	return now-receivedAt < min((receivedAt-startedAt)/2, senderTimeout)
}

// isSenderLost includes a source of rows that has left the group, because its node no longer responds for it.
func (f *snapshotFetch) isSenderLost() bool {
	context := f.replica.context
	if f.rows != nil && !f.replica.membership.hasVote(f.request.To) {
		return true
	}
	return context.Liveness.IsSuspected(f.request.To.Node()) && (f.rows == nil || !isWithinGracePeriod(f.startedAt, f.respondedAt, context.Now))
}

// isSourceRemoved reports whether the source of rows has left the group and has missed a probe.
// Its node is not suspected, but a destroyed replica responds to nothing.
func (f *snapshotFetch) isSourceRemoved() bool {
	return f.rows != nil && f.replica.context.Now-f.respondedAt > 2*streamProbeInterval && !slices.Contains(f.replica.listAllVoters(), f.request.To)
}

func (h *Host) tickFetches() {
	now := h.context.Now
	h.snapshots.fetches = slices.DeleteFunc(h.snapshots.fetches, func(f *snapshotFetch) bool { return f.isEnded })
	for _, f := range h.snapshots.fetches {
		// A source would refuse the probe of a stream whose first request is throttled.
		isKnownToSource := f.rows == nil || f.request.Index > 0
		switch {
		case isKnownToSource && now-f.respondedAt >= fetchTimeout || f.isSenderLost() || f.isSourceRemoved():
			f.endStream(false)
		case f.isThrottled && now-f.requestedAt >= fetchTimeout && f.replica.lacksSpaceForRows() && f.replica.getStoragePressure(f.replica.id).IsDiskFull():
			f.endStream(false) // The stream keeps the source from removing tables.
		case f.isThrottled && f.mayRequestChunk():
			f.requestNextChunk()
		case isKnownToSource && now-f.probedAt >= streamProbeInterval:
			f.sendRequest()
		}
	}
	h.saveCopyProgressIfDue()
}
