package coordinator

import (
	"cmp"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

const (
	// maxShareKeyCount keys take a leaseholder at most about 1 ms.
	maxShareKeyCount = 256
	// A share in the bulk lane requests 1/keysPerCreditPiece of a piece for each key, until a value has needed more.
	keysPerCreditPiece = 512
	// spareCreditFactor is the credit of a read of unknown size, in bulk results. On an idle loop, any value fits.
	spareCreditFactor = 2
	// A get is overdue after 1/overdueTimeoutDivisor of the time that it had when it entered the bulk lane.
	// Without the mark of background work, it yields for at most maxUnmarkedYieldTime.
	overdueTimeoutDivisor = 4
	maxUnmarkedYieldTime  = 100 * time.Millisecond
)

// keyReadResult is a snapshot that holds at every timestamp from validFrom
// through validThrough.
type keyReadResult struct {
	versions                []kv.Version
	validFrom, validThrough hlc.Timestamp
}

// keyShare is the part of a multi-key read that one request to a group serves.
type keyShare struct {
	group        kv.GroupID
	keys         [][]byte
	positions    []int
	validThrough hlc.Timestamp
	byteCount    int
	// bound is the wire.Read.Bound of the pending request.
	bound hlc.Timestamp
	// isRemainder is set for keys that a result had no room for.
	isPending, isRemainder bool
}

// splitKeys keeps the first keyCount keys, and returns shares of that size for the others.
func (s *keyShare) splitKeys(keyCount int, isRemainder bool) (others []*keyShare) {
	for first := keyCount; first < len(s.keys); first += keyCount {
		end := min(first+keyCount, len(s.keys))
		others = append(others, &keyShare{group: s.group, keys: s.keys[first:end], positions: s.positions[first:end], isRemainder: isRemainder})
	}
	if keyCount < len(s.keys) {
		s.keys, s.positions = s.keys[:keyCount], s.positions[:keyCount]
	}
	return others
}

// keyRead is one run of readKeys.
type keyRead struct {
	*reader
	request wire.Read
	done    func(keyReadResult)
	result  keyReadResult
	shares  []*keyShare
	// unsentShares are pending, and wait for a reservation of memory.
	unsentShares            []*keyShare
	pendingCount, byteCount int
	// largestValueBytes is the size of the largest value that a result had, or had no room for.
	largestValueBytes int
}

// readKeys reads request.Keys from one snapshot. A fresh read takes the newest
// versions; if one is above the timestamp through which another share's response
// is valid, that share is read again. So there are at most two rounds.
func (r *reader) readKeys(request wire.Read, done func(keyReadResult)) {
	request.Reader, request.PassesOpenWriters = r.transaction, r.passesOpenWriters
	k := &keyRead{reader: r, request: request, done: done, result: keyReadResult{versions: make([]kv.Version, len(request.Keys)), validFrom: request.Timestamp}}
	k.shares = k.partitionKeys(request.Keys, func(index int) int { return index })
	for _, share := range k.shares {
		k.shares = append(k.shares, share.splitKeys(maxShareKeyCount, false)...)
	}
	k.startRound()
}

// partitionKeys returns one share per group. getPosition maps an index of keys to one of the request's keys.
func (k *keyRead) partitionKeys(keys [][]byte, getPosition func(index int) int) (shares []*keyShare) {
	k.groupIndexes.reset()
	for keyIndex, key := range keys {
		group := k.context.Directory.FindGroup(key)
		index, isNew := k.groupIndexes.getOrCreateIndex(int(group))
		if isNew {
			shares = append(shares, &keyShare{group: group})
		}
		share := shares[index]
		share.keys, share.positions = append(share.keys, key), append(share.positions, getPosition(keyIndex))
	}
	return shares
}

// rerouteShare replaces a pending share after a handover. The other shares continue, and this one keeps
// its bound. A new read would also wait for all locks that were taken while this one waited.
func (k *keyRead) rerouteShare(moved *keyShare, bound hlc.Timestamp) {
	k.shares = slices.DeleteFunc(k.shares, func(share *keyShare) bool { return share == moved })
	k.pendingCount, k.byteCount = k.pendingCount-1, k.byteCount-moved.byteCount
	for _, share := range k.partitionKeys(moved.keys, func(index int) int { return moved.positions[index] }) {
		share.bound, share.isRemainder = cmp.Or(bound, moved.bound), moved.isRemainder
		k.shares = append(k.shares, share)
		k.readShare(share)
	}
}

func (k *keyRead) startRound() {
	k.result.validThrough = hlc.MaxTimestamp
	for _, share := range k.shares {
		if share.validThrough != 0 && share.validThrough >= k.result.validFrom {
			k.result.validThrough = min(k.result.validThrough, share.validThrough)
			continue
		}
		if share.validThrough != 0 {
			k.context.Metrics.Count(metrics.ReadSecondRound)
		}
		k.readShare(share)
	}
	if len(k.shares) == 0 {
		k.result.validThrough = max(k.request.Timestamp, k.context.Clock.Now())
	}
	if k.pendingCount == 0 {
		k.done(k.result)
	}
}

// refreshShares follows the turn of a read that waits for a reservation, and will return the version of the holder's
// commit. The other shares are read again during that commit, so that no second round keeps the next transaction waiting.
func (k *keyRead) refreshShares() {
	for _, share := range k.shares {
		if !share.isPending {
			k.readShare(share)
		}
	}
}

func (k *keyRead) isBulk(share *keyShare) bool {
	return k.isBackground || share.isRemainder || len(k.request.Keys) > maxShareKeyCount
}

func (k *keyRead) readShare(share *keyShare) {
	k.pendingCount, share.isPending = k.pendingCount+1, true
	if k.hasEnded {
		return
	}
	if !k.isBulk(share) || (len(k.unsentShares) == 0 && k.tryReserve()) {
		k.sendShare(share)
		return
	}
	k.unsentShares = append(k.unsentShares, share)
	if len(k.unsentShares) == 1 {
		k.waitForReservation(k.sendUnsentShares)
	}
}

func (k *keyRead) sendUnsentShares(isReserved bool) {
	if !isReserved {
		k.fail(newReadOverloadError())
		return
	}
	for _, share := range k.unsentShares {
		k.sendShare(share)
	}
	k.unsentShares = nil
}

// chooseResultBytes returns the wire.Read.MaxResultBytes of share, and its credit or nil.
func (k *keyRead) chooseResultBytes(share *keyShare) (int, *router.Credit) {
	var byteCount int
	switch {
	case k.request.MaxValueBytes != nil:
		return 0, nil // The values are truncated.
	case k.isBulk(share):
		valueBytes := max(k.largestValueBytes, k.context.PieceBytes/keysPerCreditPiece, 1)
		byteCount = max(min(len(share.keys)*valueBytes, k.router.GetBulkResultBytes()), valueBytes)
	case k.router.HasSpareCredit():
		byteCount = spareCreditFactor * k.router.GetBulkResultBytes()
	default:
		return k.context.GetSmallResultBytes(), nil
	}
	return byteCount, k.makeCredit(byteCount)
}

func (k *keyRead) computeYieldTime() time.Duration {
	yieldTime := (k.deadline - k.context.Now) / overdueTimeoutDivisor
	if k.isBackground {
		return yieldTime
	}
	return min(yieldTime, maxUnmarkedYieldTime)
}

func (k *keyRead) sendShare(share *keyShare) {
	if k.flow.OverdueAt == 0 && k.isBulk(share) {
		k.flow.OverdueAt = k.context.Now + k.computeYieldTime()
	}
	part := k.request
	maxBytes, credit := k.chooseResultBytes(share)
	part.Keys, part.Bound, part.MaxResultBytes = share.keys, share.bound, uint32(maxBytes)
	part.IsBulk, part.IsBackground = k.isBulk(share), k.isBulk(share) && k.caller != nil
	if k.request.MaxValueBytes != nil {
		part.MaxValueBytes = make([]uint32, len(share.positions))
		for index, position := range share.positions {
			part.MaxValueBytes[index] = k.request.MaxValueBytes[position]
		}
	}
	call := k.sendRequest(share.group, &part, credit, func(response wire.Message) {
		switch response := response.(type) {
		case *wire.ReadResult:
			k.handleResult(share, response)
		case *router.Moved:
			k.rerouteShare(share, response.ReadBound)
		default:
			k.fail(k.newReadError(share.group, response))
		}
	})
	if part.Reserve {
		call.OnNext = k.refreshShares
	}
}

func (k *keyRead) handleResult(share *keyShare, response *wire.ReadResult) {
	if response.QueueKey != nil {
		k.fail(newQueueFullError(response.QueueKey))
		return
	}
	k.largestValueBytes = max(k.largestValueBytes, int(response.OmittedValueBytes))
	if len(response.Versions) == 0 {
		k.context.Metrics.Count(metrics.ReadRemainderSent)
		k.pendingCount, share.isRemainder = k.pendingCount-1, true
		k.readShare(share)
		return
	}
	k.byteCount -= share.byteCount
	share.isPending, share.bound, share.byteCount, share.validThrough = false, 0, 0, response.ValidThrough
	k.result.validFrom = max(k.result.validFrom, response.ValidFrom)
	for index, version := range response.Versions {
		k.result.versions[share.positions[index]], k.result.validFrom = version, max(k.result.validFrom, version.Timestamp)
		share.byteCount += len(share.keys[index]) + len(version.Value)
		k.largestValueBytes = max(k.largestValueBytes, len(version.Value))
	}
	k.byteCount += share.byteCount
	k.chargeResult(k.isBulk(share), len(response.Versions), share.byteCount)
	if !k.admitResult(share) {
		return
	}
	for _, remainder := range share.splitKeys(len(response.Versions), true) {
		k.context.Metrics.Count(metrics.ReadRemainderSent)
		k.shares = append(k.shares, remainder)
		k.readShare(remainder)
	}
	if k.pendingCount--; k.pendingCount == 0 {
		k.request.Fresh, k.request.Reserve, k.request.Timestamp = false, false, k.chooseRoundTimestamp()
		k.startRound()
	}
}

// chooseRoundTimestamp returns the timestamp of the second round. validFrom is usually a writer's commit timestamp,
// so a transaction takes the lowest validThrough from there on instead, which was issued for it alone.
func (k *keyRead) chooseRoundTimestamp() hlc.Timestamp {
	var lowest hlc.Timestamp
	if k.transaction != nil && k.confirming == nil {
		for _, share := range k.shares {
			if share.validThrough >= k.result.validFrom && (lowest == 0 || share.validThrough < lowest) {
				lowest = share.validThrough
			}
		}
	}
	return max(lowest, k.result.validFrom)
}

// admitResult fails the read and returns false if the result of share exceeds a limit.
func (k *keyRead) admitResult(share *keyShare) bool {
	if k.confirming != nil {
		failure := k.confirming.reserveBytes(share.byteCount)
		if failure != nil {
			k.context.Metrics.Count(metrics.RequestShed)
			k.fail(failure)
		}
		return failure == nil
	}
	if failure := parakvv1.CheckLimit("read_bytes", k.byteCount, parakvv1.MaxReadBytes); failure != nil {
		k.fail(failure)
		return false
	}
	if !k.holdRows(share.byteCount) {
		k.fail(newReadOverloadError())
		return false
	}
	return true
}
