package raftlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// A batch is a header and a body, in the payload of the sectors of whole blocks. In format
// version 1, sectors have no checksum. Integers are little-endian.
//
//	header: log ID (8) | start position (8) | body length (8) | body CRC32C (4) | header CRC32C (4)
//	body:   repeated record length (4) | record
const (
	blockBytes        = 4096
	batchHeaderBytes  = 32
	recordHeaderBytes = 4
	checksumBytes     = 4
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// appendChecksum appends the checksum of data to data.
func appendChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(data, computeChecksum(data))
}

// hasValidChecksum reports whether data is a result of appendChecksum.
func hasValidChecksum(data []byte) bool {
	length := len(data) - checksumBytes
	return length >= 0 && computeChecksum(data[:length]) == binary.LittleEndian.Uint32(data[length:])
}

func roundUpToBlock(byteCount int) int {
	return (byteCount + blockBytes - 1) / blockBytes * blockBytes
}

type batchHeader struct {
	start        Position
	bodyBytes    uint64
	bodyChecksum uint32
}

// limitBatchBytes returns the size of the header and of at most maxBodyBytes of the body.
func (h batchHeader) limitBatchBytes(maxBodyBytes int) int {
	return batchHeaderBytes + int(min(h.bodyBytes, uint64(maxBodyBytes)))
}

// appendRecord adds record to an unfinished batch, which may be empty.
func appendRecord(batch, record []byte) []byte {
	if len(batch) == 0 {
		batch = append(batch, make([]byte, batchHeaderBytes)...)
	}
	batch = binary.LittleEndian.AppendUint32(batch, uint32(len(record)))
	return append(batch, record...)
}

// finishBatch fills in the header of a non-empty batch and returns its blocks.
func finishBatch(batch []byte, logID uint64, start Position) []byte {
	body := batch[batchHeaderBytes:]
	header := binary.LittleEndian.AppendUint64(batch[:0], logID)
	header = binary.LittleEndian.AppendUint64(header, uint64(start))
	header = binary.LittleEndian.AppendUint64(header, uint64(len(body)))
	header = binary.LittleEndian.AppendUint32(header, computeChecksum(body))
	appendChecksum(header)
	return encodeSectors(batch)
}

// decodeBatchHeader reports whether data starts with an intact header of the log logID.
func decodeBatchHeader(data []byte, logID uint64) (batchHeader, bool) {
	if len(data) < batchHeaderBytes || binary.LittleEndian.Uint64(data) != logID || !hasValidChecksum(data[:batchHeaderBytes]) {
		return batchHeader{}, false
	}
	return batchHeader{
		start:        Position(binary.LittleEndian.Uint64(data[8:])),
		bodyBytes:    binary.LittleEndian.Uint64(data[16:]),
		bodyChecksum: getBodyChecksum(data),
	}, true
}

func getBodyChecksum(header []byte) uint32 { return binary.LittleEndian.Uint32(header[24:]) }

// decodeBody returns the body of the batch at the beginning of data and reports
// whether it matches header.
func decodeBody(data []byte, header batchHeader) (body []byte, intact bool) {
	data = data[batchHeaderBytes:]
	if header.bodyBytes > uint64(len(data)) {
		return nil, false
	}
	body = data[:header.bodyBytes]
	return body, computeChecksum(body) == header.bodyChecksum
}

// decodeRecord splits a batch body after its first record.
func decodeRecord(body []byte) (record, remainder []byte, err error) {
	if len(body) < recordHeaderBytes {
		return nil, nil, fmt.Errorf("%w: remaining_bytes=%d is less than a record header", ErrCorrupt, len(body))
	}
	length, body := binary.LittleEndian.Uint32(body), body[recordHeaderBytes:]
	if uint64(length) > uint64(len(body)) {
		return nil, nil, fmt.Errorf("%w: record_bytes=%d exceeds remaining_bytes=%d", ErrCorrupt, length, len(body))
	}
	return body[:length], body[length:], nil
}
