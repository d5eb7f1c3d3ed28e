package raftlog

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// The manifest file, with little-endian integers:
//
//	magic (4) | format version (4) | log ID (8) | start position (8) | repeated segment number (8) | CRC32C (4)
//
// Every format version keeps the magic, the version and the checksum in place.
const (
	manifestMagic       = "PKVL"
	formatVersion       = 1
	manifestPrefixBytes = 8
	manifestHeaderBytes = 24
)

type manifest struct {
	logID    uint64
	start    Position // of the oldest retained batch
	segments []segmentNumber
}

func (m manifest) encode() []byte {
	data := binary.LittleEndian.AppendUint32([]byte(manifestMagic), formatVersion)
	data = binary.LittleEndian.AppendUint64(data, m.logID)
	data = binary.LittleEndian.AppendUint64(data, uint64(m.start))
	for _, number := range m.segments {
		data = binary.LittleEndian.AppendUint64(data, uint64(number))
	}
	return appendChecksum(data)
}

func decodeManifest(data []byte) (manifest, error) {
	if len(data) < manifestPrefixBytes+checksumBytes || !bytes.HasPrefix(data, []byte(manifestMagic)) || !hasValidChecksum(data) {
		return manifest{}, fmt.Errorf("%w: manifest with size_bytes=%d has an invalid magic or checksum", ErrCorrupt, len(data))
	}
	if version := binary.LittleEndian.Uint32(data[len(manifestMagic):]); version != formatVersion {
		return manifest{}, fmt.Errorf("format_version=%d differs from supported_version=%d", version, formatVersion)
	}
	listBytes := len(data) - manifestHeaderBytes - checksumBytes
	if listBytes < 0 || listBytes%8 != 0 {
		return manifest{}, fmt.Errorf("%w: manifest has invalid size_bytes=%d", ErrCorrupt, len(data))
	}
	decoded := manifest{logID: binary.LittleEndian.Uint64(data[8:]), start: Position(binary.LittleEndian.Uint64(data[16:]))}
	for offset := 0; offset < listBytes; offset += 8 {
		decoded.segments = append(decoded.segments, segmentNumber(binary.LittleEndian.Uint64(data[manifestHeaderBytes+offset:])))
	}
	return decoded, nil
}
