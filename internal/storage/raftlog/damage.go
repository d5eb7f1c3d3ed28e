package raftlog

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// damageMarkerName is an empty file that outlives the erasure of a damaged batch.
const damageMarkerName = "DAMAGED"

// isDamagedTail reports whether a power loss cannot explain what follows the last
// valid batch of a segment, which ends at offset.
func (r *recovery) isDamagedTail(number segmentNumber, data []byte, offset int) bool {
	tail := data[min(offset, len(data)):]
	header, found := decodeBatchHeader(tail, r.logID)
	hasInvalidBody := found && header.start == r.nextStart
	if number <= r.lastLegacyNumber {
		// Without sector checksums, a torn batch counts as damaged too.
		hasPartialHeader := !found && len(tail) >= batchHeaderBytes &&
			(binary.LittleEndian.Uint64(tail) == r.logID || (r.nextStart != 0 && Position(binary.LittleEndian.Uint64(tail[8:])) == r.nextStart))
		return hasInvalidBody || hasPartialHeader
	}
	checkedBytes := sectorBytes
	if hasInvalidBody {
		checkedBytes = countStoredBytes(header.limitBatchBytes(len(tail)))
	}
	return hasDamagedSector(tail[:min(checkedBytes, len(tail))], r.getPrewrittenBytes(number)-int64(offset))
}

// getPrewrittenBytes returns zero for the log's first segment, which starts empty.
func (r *recovery) getPrewrittenBytes(number segmentNumber) int64 {
	if number == 1 {
		return 0
	}
	return r.segmentBytes
}

// isTruncated reports whether a segment that may have held the log's end has lost bytes.
func (r *recovery) isTruncated() bool {
	return slices.ContainsFunc(r.segments[r.activeIndex:min(r.activeIndex+2, len(r.segments))], func(s *segment) bool {
		return s.sizeBytes%sectorBytes != 0 || s.sizeBytes < r.getPrewrittenBytes(s.number)
	})
}

func (d directory) markDamaged() error {
	if err := d.createFile(damageMarkerName, func(vfs.File) error { return nil }); err != nil {
		return err
	}
	return d.sync()
}

// IsDamaged reports whether an Open since the last ClearDamage has found damage at the
// log's end that a power loss cannot explain. The log may then lack synced records.
func (l *Log) IsDamaged() bool {
	d := l.segments.directory
	_, err := d.fs.Stat(d.getPath(damageMarkerName))
	return !errors.Is(err, os.ErrNotExist)
}

// ClearDamage resets IsDamaged, once the caller has durably recorded the damage.
func (l *Log) ClearDamage() error {
	d := l.segments.directory
	if err := d.removeIfPresent(damageMarkerName); err != nil {
		return err
	}
	return d.sync()
}
