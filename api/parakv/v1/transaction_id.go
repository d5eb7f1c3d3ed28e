package parakvv1

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// TimestampNodeBits is the number of low bits of a timestamp that hold a node
// ID. The other bits hold Unix microseconds.
const TimestampNodeBits = 12

const (
	transactionIDVersion     = 1
	transactionIDHeaderBytes = 1 + 8 + 8 + 8 + 4
	// An ID ends with a checksum. An ID that was cut or changed in storage would name
	// a transaction that never ran, and GetOutcome would report it as aborted.
	minTransactionIDBytes = transactionIDHeaderBytes + crc32.Size
)

// TransactionID is the decoded form of a transaction_id field. A client may
// build one from a GetClusterResponse instead of calling CreateTransactionId.
type TransactionID struct {
	ClusterID uint64
	// NodeID and Incarnation name the only process that may commit the transaction.
	NodeID      uint32
	Incarnation uint32
	// DeadlineMicroseconds is in cluster time. No write is evaluated after it.
	DeadlineMicroseconds uint64
	// Nonce is a random number.
	Nonce uint64
	// RecordKey locates the range that stores the transaction record.
	RecordKey []byte
}

// Encode returns the value for a transaction_id field.
func (id TransactionID) Encode() []byte {
	return id.AppendEncoded(make([]byte, 0, minTransactionIDBytes+len(id.RecordKey)))
}

// AppendEncoded appends the result of Encode to buffer.
func (id TransactionID) AppendEncoded(buffer []byte) []byte {
	encoded := append(buffer, transactionIDVersion) //nolint:gocritic // The checksum needs the original length.
	encoded = binary.BigEndian.AppendUint64(encoded, id.ClusterID)
	encoded = binary.BigEndian.AppendUint64(encoded, id.DeadlineMicroseconds<<TimestampNodeBits|uint64(id.NodeID))
	encoded = binary.BigEndian.AppendUint64(encoded, id.Nonce)
	encoded = binary.BigEndian.AppendUint32(encoded, id.Incarnation)
	encoded = append(encoded, id.RecordKey...)
	return binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded[len(buffer):]))
}

// DecodeTransactionID parses a transaction_id field. RecordKey aliases encoded.
func DecodeTransactionID(encoded []byte) (TransactionID, error) {
	if len(encoded) < minTransactionIDBytes || len(encoded) > minTransactionIDBytes+MaxKeyBytes {
		return TransactionID{}, fmt.Errorf("transaction_id has %d bytes, expected %d to %d",
			len(encoded), minTransactionIDBytes, minTransactionIDBytes+MaxKeyBytes)
	}
	if encoded[0] != transactionIDVersion {
		return TransactionID{}, fmt.Errorf("transaction_id has version=%d, expected %d", encoded[0], transactionIDVersion)
	}
	checksumOffset := len(encoded) - crc32.Size
	if actual, expected := binary.BigEndian.Uint32(encoded[checksumOffset:]), crc32.ChecksumIEEE(encoded[:checksumOffset]); actual != expected {
		return TransactionID{}, fmt.Errorf("transaction_id has checksum=%08x, expected %08x; it was truncated or changed", actual, expected)
	}
	deadline := binary.BigEndian.Uint64(encoded[9:])
	return TransactionID{
		ClusterID:            binary.BigEndian.Uint64(encoded[1:]),
		NodeID:               uint32(deadline & (1<<TimestampNodeBits - 1)),
		DeadlineMicroseconds: deadline >> TimestampNodeBits,
		Nonce:                binary.BigEndian.Uint64(encoded[17:]),
		Incarnation:          binary.BigEndian.Uint32(encoded[25:]),
		RecordKey:            encoded[transactionIDHeaderBytes:checksumOffset:checksumOffset],
	}, nil
}

// GetTransactionID returns the ID that the client gave to a batch or a step, or nil.
func (r *Request) GetTransactionID() []byte {
	if batch := r.GetCommitBatch(); batch != nil {
		return batch.TransactionId
	}
	return r.GetStep().GetTransactionId()
}
