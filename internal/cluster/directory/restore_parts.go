package directory

import (
	"fmt"
	"math"
	"math/bits"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// RestoreParts is the progress of a restore that several processes share. It is zero for a single process.
type RestoreParts struct {
	Count uint32
	// FinishedMask has bit i set once the rows of the part with index i equal the backup.
	FinishedMask uint64
	// Until is as in parakvv1.RecordRestorePartsRequest.
	Until uint64
}

// AddRestoreParts returns a successor that has the finished parts of both. Their counts must agree,
// because each count divides the backup differently.
// So must Until, because the last part alone replays the changes. A repeated request succeeds after the restore has ended.
func (d *Directory) AddRestoreParts(restoreID uint64, parts RestoreParts) (*Directory, *parakvv1.Error) {
	if parts.Count < 1 || parts.Count > parakvv1.MaxRestorePartCount || bits.Len64(parts.FinishedMask) > int(parts.Count) {
		return nil, parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT,
			"part_count=%d finished_part_mask=%#x, expected 1 to %d parts and one bit for each", parts.Count, parts.FinishedMask, parakvv1.MaxRestorePartCount)
	}
	current := d.Maintenance.RestoreParts
	merged := RestoreParts{Count: parts.Count, FinishedMask: current.FinishedMask | parts.FinishedMask, Until: parts.Until}
	isRunning := d.Maintenance.RestoreID == restoreID && !d.IsRestoreProvisional()
	isRepeated := d.Maintenance.RestoreID == 0 && d.Maintenance.EndedRestoreID == restoreID && merged == current
	if restoreID == 0 || (!isRunning && !isRepeated) {
		return nil, parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_CONDITION_FAILED, "the cluster is not closed for restore_id=%016x", restoreID)
	}
	if current.Count != 0 && current.Count != parts.Count {
		return nil, parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_CONDITION_FAILED,
			"the restore began with part_count=%d, not %d; keep that count, or run one command without --part", current.Count, parts.Count)
	}
	if current.Count != 0 && current.Until != parts.Until {
		return nil, parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_CONDITION_FAILED,
			"the restore began with %s, not with %s; keep that, or run one command without --part", describeUntil(current.Until), describeUntil(parts.Until))
	}
	next := d.MakeSuccessor()
	next.Maintenance.RestoreParts = merged
	return next, nil
}

func describeUntil(until uint64) string {
	switch until {
	case 0:
		return "neither --until nor --follow"
	case math.MaxUint64:
		return "--follow"
	default:
		return fmt.Sprintf("--until=%d", until)
	}
}
