package groupstate

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

func TestScanPassesOnNoRowOutsideItsSpan(t *testing.T) {
	state, span := openState(t), kv.Span{Start: []byte("m"), End: []byte("z")}
	misplaced := []Row{{Key: []byte("a"), Version: kv.Version{Exists: true}}}
	testcheck.CheckPanicText(t, func() {
		state.Scan(mvcc.MakeUnlimitedPiece(), span, hlc.MaxTimestamp, true, misplaced, func(key []byte, _ kv.Version) bool {
			t.Errorf("visited key=%q, expected none", key)
			return true
		})
	}, "found key=61")
}
