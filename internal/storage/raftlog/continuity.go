package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"os"
	"slices"
)

// A log is continuous if it ends with the last batch that the previous run made durable.
// Only evidence outside the log's volume can prove that, because a snapshot has everything on it:
//
//   - A word of shared memory has that batch. It outlives the process, but not a reboot. It suffices only
//     after a run without a RunRecord. A record that is out of reach would later vouch for a snapshot.
//   - The RunRecord in the host's storage names the run. Its end is exact until a reboot, and
//     a lower bound afterwards. Each sync updates both before it reports its result.
//   - After a reboot, the recorded run must have stopped cleanly. That writes a file with the last batch,
//     and the ID and change time of each segment and of the end marker. Restoring a file changes those.
const cleanStopName = "STOPPED"

// unrecordedRunMask inverts the shared word of a run that has no RunRecord.
const unrecordedRunMask = math.MaxUint64

// Continuity is what Open has concluded about the batches of the previous run.
type Continuity uint8

const (
	// ContinuityUnknown means that the host has a record of the run but not of its last batch, as after a power loss.
	ContinuityUnknown Continuity = iota
	// ContinuityProven means that the log has every batch whose sync had finished.
	ContinuityProven
	// ContinuityBroken means that the log was changed from outside, or another copy has run.
	ContinuityBroken
	// ContinuityUnrecorded means that the host has no record of the log, or only one from before it ran elsewhere.
	// The log may thus be a clone of any age.
	ContinuityUnrecorded
)

// batchID identifies a batch by its end and its checksum. That of an empty log is zero.
type batchID uint64

func makeBatchID(end Position, bodyChecksum uint32) batchID {
	return batchID(end)<<32 | batchID(bodyChecksum)
}

// GetContinuity returns the conclusion of Open. It does not cover IsDamaged and IsCopyOf.
func (l *Log) GetContinuity() Continuity { return l.continuity }

// IsBehindRunRecord reports whether the log's latest run had synced more than the log has.
func (l *Log) IsBehindRunRecord() bool { return l.isBehindRunRecord }

// IsSuperseded reports whether the host has run a later or diverged copy of the log.
func (l *Log) IsSuperseded() bool { return l.isSuperseded }

// checkContinuity takes the log's last two batches, because a run can stop between the
// write of a batch and the end of its sync.
func (l *Log) checkContinuity(lastBatches [2]batchID, previousRunID uint64, inheritedEnds map[uint64]Position) (Continuity, error) {
	shared, hasSharedWord := l.sharedMemory.ReadWord(l.segments.logID)
	record, hasRecord := l.hostStorage.ReadRecord(l.segments.logID)
	isOtherRun := hasRecord && !slices.Contains(record.RunIDs[:], previousRunID)
	isOutdatedRecord := isOtherRun && record.isInherited(inheritedEnds)
	l.isSuperseded = isOtherRun && !isOutdatedRecord
	l.isBehindRunRecord = !l.isSuperseded && l.durableEnd < record.End
	isContinuous := false
	switch {
	case l.durableEnd < record.End:
	case hasSharedWord && slices.Contains(lastBatches[:], batchID(shared^unrecordedRunMask)):
		isContinuous, l.sharedWordMask = true, unrecordedRunMask
	case hasSharedWord && !slices.Contains(lastBatches[:], batchID(shared)):
	case hasSharedWord && previousRunID == 0: // An earlier release wrote no record.
		isContinuous = true
	case !hasRecord || isOutdatedRecord:
		return ContinuityUnrecorded, nil
	case l.isSuperseded:
	case record.MayBeCopy:
		return ContinuityUnrecorded, nil
	case hasSharedWord || record.IsFromThisBoot:
		isContinuous = true
	default:
		recorded, _, err := l.segments.directory.readDurably(cleanStopName, math.MaxInt64)
		if errors.Is(err, os.ErrNotExist) {
			return ContinuityUnknown, nil
		} else if err != nil {
			return ContinuityUnknown, err
		}
		isContinuous = slices.ContainsFunc(lastBatches[:], func(last batchID) bool {
			current, areFilesIdentified := l.encodeCleanStop(last)
			return areFilesIdentified && bytes.Equal(recorded, current)
		})
	}
	if isContinuous {
		return ContinuityProven, nil
	}
	return ContinuityBroken, nil
}

// isInherited reports whether every later run of the log started with all that the recorded run had synced.
func (r RunRecord) isInherited(inheritedEnds map[uint64]Position) bool {
	return slices.ContainsFunc(r.RunIDs[:], func(id uint64) bool {
		end, isAncestor := inheritedEnds[id]
		return isAncestor && r.End <= end
	})
}

// encodeCleanStop requires that no other goroutine uses the log. areFilesIdentified is false
// if the ID or the change time of a file is unknown, in which case data proves nothing.
func (l *Log) encodeCleanStop(last batchID) (data []byte, areFilesIdentified bool) {
	d, names := l.segments.directory, []string{endMarkerName}
	for _, s := range l.segments.list {
		names = append(names, s.number.formatName())
	}
	areFilesIdentified = true
	data = binary.LittleEndian.AppendUint64(nil, uint64(last))
	for _, name := range names {
		fileID, changeTime := d.readFileID(d.getPath(name)), d.readChangeTime(d.getPath(name))
		areFilesIdentified = areFilesIdentified && fileID != UnknownFileID && changeTime != unknownChangeTime
		data = binary.LittleEndian.AppendUint64(data, fileID)
		data = binary.LittleEndian.AppendUint64(data, uint64(changeTime))
	}
	return data, areFilesIdentified
}
