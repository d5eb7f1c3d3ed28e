package verification

import (
	"encoding/hex"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// The expected bytes are those that v0.1.1 encodes. It drops a message with any more.
func TestMessagesForV011HaveNoSuffix(t *testing.T) {
	pageRequest := &mvcc.PageRequest{Window: mvcc.Window{Ceiling: 9}, Start: mvcc.StartOfRows, End: mvcc.StartOfRows, LastDeadline: 9, MaxBytes: 64}
	page := &mvcc.Page{End: mvcc.StartOfRows, RowCount: 2, FirstKeyTimestamp: 7}
	for expected, message := range map[string]codec.Value{
		"03ffffffffffffffffff010000000000":                 &request{group: 3, generation: capabilityProbe},
		"030501000000000902030002030009400000000000":       &request{group: 3, generation: 5, page: pageRequest},
		"010000000000000000000000000100010203000002000000": &response{incarnation: 1, isServed: true, page: page},
	} {
		if actual := hex.EncodeToString(codec.Append(nil, message)); actual != expected {
			t.Errorf("encoding=%s, expected %s", actual, expected)
		}
	}
}
