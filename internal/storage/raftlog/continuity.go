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
// Two records of that batch cannot return to an earlier state together with the log:
//
//   - A word of shared memory outlives the process, but not a reboot. Each sync updates it
//     before it reports its result.
//   - A clean stop writes a file that also has the ID and change time of each segment and of
//     the end marker. Restoring any of them changes those, except by a snapshot of the volume.
//     The shared word therefore takes precedence.
//
// After a reboot, only the run number in the host's storage exposes such a snapshot.
const cleanStopName = "STOPPED"

// Continuity is what Open has concluded about the batches of the previous run.
type Continuity uint8

const (
	// ContinuityUnknown means that no record of the last batch exists, as after a power loss.
	ContinuityUnknown Continuity = iota
	// ContinuityProven means that the log has every batch whose sync had finished.
	ContinuityProven
	// ContinuityBroken means that the log was changed from outside, or another copy has run.
	ContinuityBroken
)

// batchID identifies a batch by its end and its checksum. That of an empty log is zero.
type batchID uint64

func makeBatchID(end Position, bodyChecksum uint32) batchID {
	return batchID(end)<<32 | batchID(bodyChecksum)
}

// countBytesAfter returns the distance from end to the batch's end, which must be within 2 GiB.
func (id batchID) countBytesAfter(end Position) int32 { return int32(uint32(id>>32) - uint32(end)) }

// GetContinuity returns the conclusion of Open. It does not cover IsDamaged and IsCopyOf.
func (l *Log) GetContinuity() Continuity { return l.continuity }

// checkContinuity takes the log's last two batches, because a run can stop between the
// write of a batch and the end of its sync.
func (l *Log) checkContinuity(lastBatches [2]batchID) (Continuity, error) {
	var isContinuous bool
	if shared, found := l.sharedMemory.ReadWord(l.segments.logID); found {
		isContinuous = slices.Contains(lastBatches[:], batchID(shared))
	} else {
		recorded, _, err := l.segments.directory.readDurably(cleanStopName, math.MaxInt64)
		if errors.Is(err, os.ErrNotExist) {
			return ContinuityUnknown, nil
		} else if err != nil {
			return ContinuityUnknown, err
		}
		isContinuous = slices.ContainsFunc(lastBatches[:], func(last batchID) bool { return bytes.Equal(recorded, l.encodeCleanStop(last)) })
	}
	if isContinuous {
		return ContinuityProven, nil
	}
	return ContinuityBroken, nil
}

// encodeCleanStop requires that no other goroutine uses the log.
func (l *Log) encodeCleanStop(last batchID) []byte {
	d, names := l.segments.directory, []string{endMarkerName}
	for _, s := range l.segments.list {
		names = append(names, s.number.formatName())
	}
	data := binary.LittleEndian.AppendUint64(nil, uint64(last))
	for _, name := range names {
		data = binary.LittleEndian.AppendUint64(data, d.readFileID(d.getPath(name)))
		data = binary.LittleEndian.AppendUint64(data, uint64(d.readChangeTime(d.getPath(name))))
	}
	return data
}
