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
