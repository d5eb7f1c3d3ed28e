package raftlog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
)

// The manifest file, with little-endian integers:
//
//	magic (4) | format version (4) | log ID (8) | start position (8) | last legacy segment number (8) |
//	repeated segment number (8) | CRC32C (4)
//
// Version 1 has no last legacy segment number, since all its segments are legacy.
// Every format version keeps the magic, the version and the checksum in place.
const (
	manifestMagic       = "PKVL"
	formatVersion       = 2
	manifestPrefixBytes = 8
	manifestHeaderBytes = 24
)

type manifest struct {
	logID    uint64
	start    Position // of the oldest retained batch
	segments []segmentNumber
	// lastLegacyNumber is the highest number of a segment in format version 1, or zero.
	lastLegacyNumber segmentNumber
}

func (m manifest) encode() []byte {
	data := binary.LittleEndian.AppendUint32([]byte(manifestMagic), formatVersion)
	data = binary.LittleEndian.AppendUint64(data, m.logID)
	data = binary.LittleEndian.AppendUint64(data, uint64(m.start))
	data = binary.LittleEndian.AppendUint64(data, uint64(m.lastLegacyNumber))
	for _, number := range m.segments {
		data = binary.LittleEndian.AppendUint64(data, uint64(number))
	}
	return appendChecksum(data)
}

func decodeManifest(data []byte) (manifest, error) {
	if len(data) < manifestPrefixBytes+checksumBytes || !bytes.HasPrefix(data, []byte(manifestMagic)) || !hasValidChecksum(data) {
		return manifest{}, fmt.Errorf("%w: manifest with size_bytes=%d has an invalid magic or checksum", ErrCorrupt, len(data))
	}
	version := binary.LittleEndian.Uint32(data[len(manifestMagic):])
	if version < 1 || version > formatVersion {
		return manifest{}, fmt.Errorf("format_version=%d, expected 1 to %d", version, formatVersion)
	}
	listBytes := len(data) - manifestHeaderBytes - checksumBytes
	if listBytes < 0 || (version > 1 && listBytes == 0) || listBytes%8 != 0 {
		return manifest{}, fmt.Errorf("%w: manifest has invalid size_bytes=%d", ErrCorrupt, len(data))
	}
	decoded := manifest{logID: binary.LittleEndian.Uint64(data[8:]), start: Position(binary.LittleEndian.Uint64(data[16:]))}
	for offset := 0; offset < listBytes; offset += 8 {
		decoded.segments = append(decoded.segments, segmentNumber(binary.LittleEndian.Uint64(data[manifestHeaderBytes+offset:])))
	}
	if version > 1 {
		decoded.lastLegacyNumber, decoded.segments = decoded.segments[0], decoded.segments[1:]
	} else if len(decoded.segments) > 0 {
		decoded.lastLegacyNumber = slices.Max(decoded.segments)
	}
	return decoded, nil
}
