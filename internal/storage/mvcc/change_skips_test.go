package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

func TestChangePageEndsAfterFewLargeValuesOfOtherSpans(t *testing.T) {
	const valueBytes = 1 << 20
	const passedCount = maxSkipsPerChunk * valueBytesPerSkip / valueBytes
	store := openSmallStore(t, vfs.NewMem())
	session := store.NewSession()
	defer store.Close()
	defer session.Close()
	for period := range rowcodec.ChangePeriod(2 * passedCount) {
		session.PutChange([]byte("a"), makeVersion((period+1).GetStart(), string(make([]byte, valueBytes))))
	}
	page, err := session.NewChangeReader().ReadPage(ChangeQuery{Spans: []kv.Span{{Start: []byte("b")}}, After: 1, Through: hlc.MaxTimestamp - 1, MaxBytes: valueBytes})
	requireNoError(t, err)
	if expected := rowcodec.ChangePeriod(passedCount+1).GetStart() - 1; page.Through != expected || page.SkipCount < maxSkipsPerChunk {
		t.Errorf("through=%d skip_count=%d, expected through=%d and skip_count of at least %d", page.Through, page.SkipCount, expected, maxSkipsPerChunk)
	}
}
