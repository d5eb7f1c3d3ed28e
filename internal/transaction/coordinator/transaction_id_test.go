package coordinator

import (
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// Another stored nonce would make the outcomes in existing stores read as aborted.
func TestStoredNonceOfAnIDIsStable(t *testing.T) {
	for incarnation, expected := range map[uint32]uint64{3: 5, 1<<30 | 3: 0x3a790c31bddf743a} {
		if nonce := ConvertFromClientID(parakvv1.TransactionID{Incarnation: incarnation, Nonce: 5}).ID.Nonce; nonce != expected {
			t.Errorf("incarnation=%d has stored_nonce=%#x, expected %#x", incarnation, nonce, expected)
		}
	}
}
