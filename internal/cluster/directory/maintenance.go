package directory

import (
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// maxHistoryHoldCount limits the unexpired holds of a cluster.
const maxHistoryHoldCount = 64

// Maintenance is the state of the backups, exports and restores in progress.
type Maintenance struct {
	HistoryHolds []HistoryHold
	// RestoreID is the backup whose restore is unfinished, or zero. The cluster
	// serves only that restore, so that no client sees a part of a backup.
	RestoreID uint64
	// EndedRestoreID is the last RestoreID. It keeps a delayed request from closing
	// the cluster again.
	EndedRestoreID uint64
	// HistoryStart is when that restore ended. A read below it is rejected, because
	// it would return only a part of the backup. Its low bits are GetNodeIDOffset, also
	// in a cluster without a restore, whose other bits are zero.
	HistoryStart hlc.Timestamp
	// RestoreParts belongs to RestoreID, or to EndedRestoreID if that is zero.
	RestoreParts RestoreParts
	// RestoredThrough belongs to the same restore, and is zero unless that has reached RestoreStageReplay. It is
	// parakvv1.UnfinishedReplay until the cluster has exactly the source cluster's commits through a timestamp, and then that.
	RestoredThrough hlc.Timestamp
}

// HistoryHold keeps Timestamp readable until ExpiresAt. The expiry bounds the
// garbage that a killed backup retains.
type HistoryHold struct {
	ID                   uint64
	Timestamp, ExpiresAt hlc.Timestamp
	// Duration is the time from the latest renewal to ExpiresAt. It is zero before format 4.
	Duration time.Duration
}

func (h HistoryHold) isExpired(now hlc.Timestamp, step hlc.Step) bool {
	return h.ExpiresAt <= step.DiscountTime(now, h.Duration)
}

func (m *Maintenance) code(c *codec.Codec, version uint8) {
	codec.Slice(c, &m.HistoryHolds, func(hold *HistoryHold, c *codec.Codec) {
		codec.Fixed(c, &hold.ID)
		codec.Fixed(c, &hold.Timestamp)
		codec.Fixed(c, &hold.ExpiresAt)
		if version >= 4 {
			codec.Int(c, &hold.Duration)
		}
	})
	codec.Fixed(c, &m.RestoreID)
	codec.Fixed(c, &m.EndedRestoreID)
	if version >= 2 {
		codec.Fixed(c, &m.HistoryStart)
	}
	if version >= 5 {
		codec.Uint(c, &m.RestoreParts.Count)
		codec.Fixed(c, &m.RestoreParts.FinishedMask)
	}
	if version >= 6 {
		codec.Fixed(c, &m.RestoredThrough)
		codec.Fixed(c, &m.RestoreParts.Until)
	}
}

// GetRestoreState returns a value that changes with each start and each end of a restore, and with the node ID offset.
func (m *Maintenance) GetRestoreState() uint64 { return m.RestoreID ^ uint64(m.HistoryStart) }

// IsEqual reports whether both have the same holds and restore.
func (m *Maintenance) IsEqual(other *Maintenance) bool {
	return m.RestoreID == other.RestoreID && m.EndedRestoreID == other.EndedRestoreID && m.HistoryStart == other.HistoryStart &&
		m.RestoreParts == other.RestoreParts && m.RestoredThrough == other.RestoredThrough && slices.Equal(m.HistoryHolds, other.HistoryHolds)
}

// FindHistoryHold returns the hold with id, or the zero value.
func (m *Maintenance) FindHistoryHold(id uint64) HistoryHold {
	for _, hold := range m.HistoryHolds {
		if hold.ID == id {
			return hold
		}
	}
	return HistoryHold{}
}

// GetHistoryHorizon returns the lowest timestamp that must be readable at now. The time that step skipped does not count.
func (d *Directory) GetHistoryHorizon(now hlc.Timestamp, step hlc.Step) hlc.Timestamp {
	horizon := subtractRetention(step.DiscountTime(now, d.Settings.HistoryRetention), d.Settings.HistoryRetention)
	for _, hold := range d.Maintenance.HistoryHolds {
		if !hold.isExpired(now, step) {
			horizon = min(horizon, hold.Timestamp)
		}
	}
	return max(horizon, d.Maintenance.HistoryStart)
}

// DescribeHistoryHolds returns the number of unexpired holds, and the age of the oldest timestamp among them.
func (d *Directory) DescribeHistoryHolds(now hlc.Timestamp, step hlc.Step) (holdCount int, maxAge time.Duration) {
	for _, hold := range d.Maintenance.HistoryHolds {
		if !hold.isExpired(now, step) {
			holdCount, maxAge = holdCount+1, max(maxAge, now.Sub(hold.Timestamp))
		}
	}
	return holdCount, maxAge
}

// GetOutcomeHorizon returns the lowest deadline whose outcome must be stored at now.
func (d *Directory) GetOutcomeHorizon(now hlc.Timestamp) hlc.Timestamp {
	return subtractRetention(now, d.Settings.OutcomeRetention)
}

// subtractRetention returns zero instead of a timestamp before the Unix epoch.
func subtractRetention(now hlc.Timestamp, retention time.Duration) hlc.Timestamp {
	if now.Sub(0) <= retention {
		return 0
	}
	return now.Add(-retention)
}

// NewHistoryExpiredError returns the error for a timestamp below GetHistoryHorizon.
func (d *Directory) NewHistoryExpiredError(timestamp, now hlc.Timestamp) *parakvv1.Error {
	if timestamp < d.Maintenance.HistoryStart {
		return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_HISTORY_EXPIRED,
			"read_timestamp=%d is below history_start=%d, when the restore of backup_id=%016x ended; a backup has no old versions",
			timestamp, d.Maintenance.HistoryStart, d.Maintenance.EndedRestoreID)
	}
	return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_HISTORY_EXPIRED,
		"read_timestamp=%d is %v old, which exceeds history_retention=%v", timestamp, now.Sub(timestamp), d.Settings.HistoryRetention)
}

// ReplaceHistoryHold returns a successor that has hold instead of any with its ID,
// and no expired hold. An expired hold therefore releases its ID.
func (d *Directory) ReplaceHistoryHold(hold HistoryHold, now hlc.Timestamp, step hlc.Step) (*Directory, *parakvv1.Error) {
	next := d.MakeSuccessor()
	holds := slices.DeleteFunc(slices.Clone(d.Maintenance.HistoryHolds), func(other HistoryHold) bool {
		return other.ID == hold.ID || other.isExpired(now, step)
	})
	if !hold.isExpired(now, step) {
		if hold.Timestamp < d.GetHistoryHorizon(now, step) {
			return nil, d.NewHistoryExpiredError(hold.Timestamp, now)
		}
		holds = append(holds, hold)
	}
	next.Maintenance.HistoryHolds = holds
	return next, parakvv1.CheckLimit("history_hold_count", len(holds), maxHistoryHoldCount)
}

// SetRestore returns a successor that is closed for the restore, or open.
func (d *Directory) SetRestore(restoreID uint64, isClosed bool, now hlc.Timestamp) (*Directory, *parakvv1.Error) {
	if current := d.Maintenance.RestoreID; current != 0 && current != restoreID {
		return nil, parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_CONDITION_FAILED,
			"the cluster holds an unfinished restore of backup_id=%016x, not of backup_id=%016x", current, restoreID)
	}
	next := d.MakeSuccessor()
	switch {
	case !isClosed:
		next.Maintenance.RestoreID, next.Maintenance.EndedRestoreID = 0, restoreID
		if d.Maintenance.RestoredThrough == parakvv1.UnfinishedReplay {
			next.Maintenance.RestoredThrough = 0
		}
		// A repeated request must not expire the snapshots that were opened since.
		if d.Maintenance.RestoreID != 0 {
			next.Maintenance.HistoryStart = d.makeHistoryStart(restoreID, now)
		}
	case restoreID == d.Maintenance.EndedRestoreID:
		return nil, newEndedRestoreError(restoreID)
	case d.Maintenance.RestoreID == 0:
		next.Maintenance.RestoreID, next.Maintenance.RestoreParts, next.Maintenance.RestoredThrough = restoreID, RestoreParts{}, 0
		next.putValue(restoredAgeTimeSubject, 0)
	}
	return next, nil
}

// MarkRestoreProvisional makes the closing of an unpublished successor, which has recorded
// its command, provisional until the next command of RestoreSubject.
func (d *Directory) MarkRestoreProvisional() { d.putCommand(provisionalRestoreSubject) }

// IsRestoreProvisional reports whether no caller has been told of the closing, so the restore has written no row.
func (d *Directory) IsRestoreProvisional() bool {
	version := d.getCommandVersion(provisionalRestoreSubject)
	return version != 0 && version == d.getCommandVersion(RestoreSubject)
}

// ConfirmRestore returns a successor whose closing is not provisional.
func (d *Directory) ConfirmRestore() *Directory {
	next := d.MakeSuccessor()
	next.putCommand(RestoreSubject)
	return next
}

// RevertProvisionalRestore returns a successor with the restore state from before the provisional closing.
func (d *Directory) RevertProvisionalRestore() *Directory {
	next := d.MakeSuccessor()
	next.Maintenance.RestoreID = 0
	next.putCommand(RestoreSubject)
	return next
}
