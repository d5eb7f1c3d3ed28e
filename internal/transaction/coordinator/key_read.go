package coordinator

import (
	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const (
	// maxShareKeyCount keys take a leaseholder at most about 1 ms.
	maxShareKeyCount = 256
	// maxSentRemainderCount bounds what a read fetches beyond its size limit, to about that limit again.
	maxSentRemainderCount = 16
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
	// unsentRemainders are pending, and wait until sentRemainderCount permits them.
	unsentRemainders                            []*keyShare
	pendingCount, sentRemainderCount, byteCount int
}

// readKeys reads request.Keys from one snapshot. A fresh read takes the newest
// versions; if one is above the timestamp through which another share's response
// is valid, that share is read again at it. So there are at most two rounds.
func (r *reader) readKeys(request wire.Read, done func(keyReadResult)) {
	request.Reader = r.transaction
	r.restart = func() { r.readKeys(request, done) }
	k := &keyRead{reader: r, request: request, done: done, result: keyReadResult{versions: make([]kv.Version, len(request.Keys)), validFrom: request.Timestamp}}
	r.groupIndexes.reset()
	for position, key := range request.Keys {
		group := r.context.Directory.FindGroup(key)
		index, isNew := r.groupIndexes.getOrCreateIndex(int(group))
		if isNew {
			k.shares = append(k.shares, &keyShare{group: group})
		}
		share := k.shares[index]
		share.keys, share.positions = append(share.keys, key), append(share.positions, position)
	}
	for _, share := range k.shares {
		k.shares = append(k.shares, share.splitKeys(maxShareKeyCount, false)...)
	}
	k.startRound()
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

func (k *keyRead) readShare(share *keyShare) {
	if k.pendingCount, share.isPending = k.pendingCount+1, true; share.isRemainder {
		k.unsentRemainders = append(k.unsentRemainders, share)
		k.sendRemainders()
	} else {
		k.sendShare(share)
	}
}

func (k *keyRead) sendRemainders() {
	for ; len(k.unsentRemainders) > 0 && k.sentRemainderCount < maxSentRemainderCount; k.unsentRemainders = k.unsentRemainders[1:] {
		k.sentRemainderCount++
		k.sendShare(k.unsentRemainders[0])
	}
}

func (k *keyRead) sendShare(share *keyShare) {
	part := k.request
	part.Keys, part.IsBulk = share.keys, share.isRemainder
	if k.request.MaxValueBytes != nil {
		part.MaxValueBytes = make([]uint32, len(share.positions))
		for index, position := range share.positions {
			part.MaxValueBytes[index] = k.request.MaxValueBytes[position]
		}
	}
	call := startCall(k.reader, share.group, &part, func(response *wire.ReadResult) { k.handleResult(share, response) })
	if part.Reserve {
		call.OnNext = k.refreshShares
	}
}

func (k *keyRead) handleResult(share *keyShare, response *wire.ReadResult) {
	if response.QueueKey != nil {
		k.fail(newQueueFullError(response.QueueKey))
		return
	} else if response.IsShed {
		k.fail(newReadOverloadError())
		return
	}
	k.byteCount -= share.byteCount
	share.isPending, share.byteCount, share.validThrough = false, 0, response.ValidThrough
	k.result.validFrom = max(k.result.validFrom, response.ValidFrom)
	for index, version := range response.Versions {
		k.result.versions[share.positions[index]], k.result.validFrom = version, max(k.result.validFrom, version.Timestamp)
		share.byteCount += len(share.keys[index]) + len(version.Value)
	}
	k.byteCount += share.byteCount
	if !k.admitResult(share) {
		return
	}
	if share.isRemainder {
		k.sentRemainderCount--
	}
	for _, remainder := range share.splitKeys(len(response.Versions), true) {
		k.context.Metrics.Count(metrics.ReadRemainderSent)
		k.shares = append(k.shares, remainder)
		k.readShare(remainder)
	}
	k.sendRemainders()
	if k.pendingCount--; k.pendingCount == 0 {
		k.request.Fresh, k.request.Reserve, k.request.Timestamp = false, false, k.result.validFrom
		k.startRound()
	}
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
	return k.reserveReadBytes(share.byteCount)
}
