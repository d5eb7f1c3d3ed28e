package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// sectorBytes is the unit that a power loss writes either whole or not at all.
	sectorBytes = 512
	// damageMarkerName is an empty file that outlives the erasure of a damaged batch.
	damageMarkerName = "DAMAGED"
)

// isDamagedHeader reports whether data, which starts with no valid header, has part of
// the header of the batch at start. A header lies in one sector, so it is never torn.
func isDamagedHeader(data []byte, logID uint64, start Position) bool {
	if len(data) < batchHeaderBytes {
		return false
	}
	return binary.LittleEndian.Uint64(data) == logID || (start != 0 && Position(binary.LittleEndian.Uint64(data[8:])) == start)
}

// isDamagedBody reports whether a torn write cannot explain the invalid body of the
// batch with which data, the rest of a segment, starts. A torn batch has a sector with
// the segment's previous contents: zeros, or unknown bytes if it was recycled.
func isDamagedBody(data []byte, header batchHeader) bool {
	if header.bodyBytes > uint64(len(data)-batchHeaderBytes) {
		return false // isTruncated decides.
	}
	batchBytes := batchHeaderBytes + int(header.bodyBytes)
	if batchBytes <= sectorBytes || hasSingleBitError(data[batchHeaderBytes:batchBytes], header.bodyChecksum) {
		return true
	}
	remainder := data[min(roundUpToBlock(batchBytes), len(data)):]
	if len(remainder) == 0 || !isZero(remainder) {
		return false
	}
	for offset := sectorBytes; offset < batchBytes; offset += sectorBytes {
		if isZero(data[offset : offset+sectorBytes]) {
			return false
		}
	}
	return true
}

func isZero(data []byte) bool { return len(bytes.TrimLeft(data, "\x00")) == 0 }

// hasSingleBitError reports whether flipping one bit gives body the expected checksum.
// A CRC is linear, so the change depends only on the bit's distance from the end.
func hasSingleBitError(body []byte, expected uint32) bool {
	syndrome, change := computeChecksum(body)^expected, uint32(1)
	for range 8 * len(body) {
		if change = change>>1 ^ crc32.Castagnoli*(change&1); change == syndrome {
			return true
		}
	}
	return false
}

// isTruncated reports whether a segment that may have held the log's end has lost bytes.
// Every segment but the log's first is pre-written with segmentBytes.
func (r *recovery) isTruncated(segmentBytes int64) bool {
	return slices.ContainsFunc(r.segments[r.activeIndex:min(r.activeIndex+2, len(r.segments))], func(s *segment) bool {
		return s.sizeBytes%sectorBytes != 0 || (s.number > 1 && s.sizeBytes < segmentBytes)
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
	if err := d.fs.Remove(d.getPath(damageMarkerName)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return d.sync()
}
