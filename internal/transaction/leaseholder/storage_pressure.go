package leaseholder

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const (
	// bulkPrepareBytes is the size of rows from which a Prepare waits for a backlog.
	bulkPrepareBytes = 32 << 10
	// rowOverheadBytes is about what a write buffer adds to a key and its value.
	rowOverheadBytes = 64
	// criticalDiskTimeout is how long deletions wait for a flush or a merge to end wire.PressureDiskCritical.
	criticalDiskTimeout = 3 * time.Second
)

// applyStoragePressure reports whether it ended a Prepare that the stores of a majority
// cannot take. Deletions free space only after the history retention and use some until then,
// so they pass except at wire.PressureDiskCritical.
func (l *Leaseholder) applyStoragePressure(r *request, prepare *wire.Prepare) bool {
	pressure, node := l.replica.FindStoragePressure()
	if pressure != wire.PressureDiskCritical {
		l.criticalDiskDeadline = 0
	} else if l.criticalDiskDeadline == 0 || l.Context.Now >= l.criticalDiskDeadline+criticalDiskTimeout {
		// Only a Prepare samples the pressure, so an old deadline may belong to an earlier shortage.
		l.criticalDiskDeadline = l.Context.Now + criticalDiskTimeout
	}
	switch pressure {
	case wire.PressureDiskFull, wire.PressureDiskExhausted, wire.PressureDiskCritical:
		hasEffect := func(effect kv.Effect) bool {
			return slices.ContainsFunc(prepare.Writes, func(write kv.Write) bool { return write.Effect == effect })
		}
		isDeletionBlocked := pressure == wire.PressureDiskCritical && hasEffect(kv.EffectDelete)
		if hasEffect(kv.EffectPut) || hasEffect(kv.EffectAdd) || (isDeletionBlocked && l.Context.Now >= l.criticalDiskDeadline) {
			l.Context.Metrics.Count(metrics.WriteRejectedDiskFull)
			l.finishRequest(r, &wire.PrepareResult{Status: wire.PrepareDiskFull, FullNode: node})
			return true
		}
		if isDeletionBlocked {
			l.Context.Metrics.Count(metrics.WriteDelayed)
			l.finishRequest(r, nil)
			return true
		}
	case wire.PressureBacklog:
		byteCount := 0
		for index := range prepare.Writes {
			byteCount += len(prepare.Writes[index].Key) + len(prepare.Writes[index].Value) + rowOverheadBytes
		}
		if byteCount >= bulkPrepareBytes {
			// The coordinator sends it again. That slows a bulk load to the pace of the
			// disk before a full write buffer would block a loop.
			l.Context.Metrics.Count(metrics.WriteDelayed)
			l.finishRequest(r, nil)
			return true
		}
	case wire.PressureNone:
	}
	return false
}
