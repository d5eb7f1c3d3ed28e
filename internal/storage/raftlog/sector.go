package raftlog

import (
	"bytes"
	"slices"
)

// Each sector of a segment is a payload and its CRC32C, also where no batch is. A torn
// write leaves every sector with its old or its new contents, and both are valid. An
// invalid sector, which includes one of zeros, is therefore damage.
const (
	// sectorBytes is the unit that a power loss writes either whole or not at all.
	sectorBytes        = 512
	sectorPayloadBytes = sectorBytes - checksumBytes
)

var emptySector = appendChecksum(make([]byte, sectorPayloadBytes))

func countSectors(payloadBytes int) int {
	return (payloadBytes + sectorPayloadBytes - 1) / sectorPayloadBytes
}

// countStoredBytes returns the length of the result of encodeSectors.
func countStoredBytes(payloadBytes int) int {
	return roundUpToBlock(countSectors(payloadBytes) * sectorBytes)
}

// fillWithEmptySectors returns data, whose length is a multiple of sectorBytes.
func fillWithEmptySectors(data []byte) []byte {
	for offset := 0; offset < len(data); offset += sectorBytes {
		copy(data[offset:], emptySector)
	}
	return data
}

// encodeSectors divides payload into sectors in its own buffer, and pads those to a block.
func encodeSectors(payload []byte) []byte {
	sectorCount, storedBytes := countSectors(len(payload)), countStoredBytes(len(payload))
	data := slices.Grow(payload, storedBytes-len(payload))[:storedBytes]
	clear(data[len(payload) : sectorCount*sectorPayloadBytes])
	for index := sectorCount - 1; index >= 0; index-- {
		target := data[index*sectorBytes:][:sectorPayloadBytes]
		copy(target, data[index*sectorPayloadBytes:])
		appendChecksum(target)
	}
	fillWithEmptySectors(data[sectorCount*sectorBytes:])
	return data
}

// decodeSectors returns at least payloadBytes of the payload of data, unless data ends
// first. It overwrites buffer, and verifies nothing, because a batch has its own checksums.
func decodeSectors(buffer, data []byte, payloadBytes int) []byte {
	payload := slices.Grow(buffer[:0], payloadBytes+sectorPayloadBytes)
	for offset := 0; offset < len(data) && len(payload) < payloadBytes; offset += sectorBytes {
		payload = append(payload, data[offset:min(offset+sectorPayloadBytes, len(data))]...)
	}
	return payload
}

// hasDamagedSector reports whether a torn write cannot explain data. Past its first
// prewrittenBytes the file has grown, so an unwritten sector has zeros there.
func hasDamagedSector(data []byte, prewrittenBytes int64) bool {
	for offset := 0; offset < len(data); offset += sectorBytes {
		sector := data[offset:min(offset+sectorBytes, len(data))]
		if !hasValidChecksum(sector) && (int64(offset) < prewrittenBytes || len(bytes.TrimLeft(sector, "\x00")) > 0) {
			return true
		}
	}
	return false
}
