package parakvv1

import "encoding/binary"

// ReadNonce returns the nonce of a transaction_id field without validating the ID.
func ReadNonce(encoded []byte) (nonce uint64, found bool) {
	const nonceOffset = 1 + 8 + 8
	if len(encoded) < minTransactionIDBytes {
		return 0, false
	}
	return binary.BigEndian.Uint64(encoded[nonceOffset:]), true
}

// ReadNodeID returns the node of a transaction_id field without validating the ID, or 0 if the field is too short.
func ReadNodeID(encoded []byte) uint32 {
	const deadlineOffset = 1 + 8
	if len(encoded) < minTransactionIDBytes {
		return 0
	}
	return uint32(binary.BigEndian.Uint64(encoded[deadlineOffset:]) & (1<<TimestampNodeBits - 1))
}
