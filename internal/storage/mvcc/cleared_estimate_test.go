package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func TestEstimateOfClearedSpansSurvivesTheirMerges(t *testing.T) {
	for name, spans := range map[string][]kv.Span{
		"one span":  {{Start: []byte{0x20}, End: []byte{0xa0}}},
		"two spans": {{Start: []byte{0x10}, End: []byte{0x50}}, {Start: []byte{0xb0}, End: []byte{0xf0}}},
	} {
		t.Run(name, func(t *testing.T) {
			store, session := openSessionWithoutMerges(t, Options{Directory: "store", FS: vfs.NewMem(), MemtableBytes: 1 << 20})
			newScaledLedger(1000).writeTransfers(session, 10_000, false)
			requireNoError(t, store.Flush())
			mergeIntoLowerTier(t, store, upperTier)
			getVersionBytes := func() float64 { return store.getLayout().sections[lowerSection].byteCount }
			liveBytes := getVersionBytes() / 2
			session.ClearSpans(spans)
			session.Commit()
			requireNoError(t, store.Flush())
			for mergeCount := 0; getVersionBytes() > 1.1*liveBytes; mergeCount++ {
				garbage, err := store.estimateGarbage(store.getLayout(), nil)
				requireNoError(t, err)
				expected := getVersionBytes() - liveBytes
				if garbage.byteCount < expected/2 || garbage.byteCount > 2*expected || garbage.denseBytes == 0 || mergeCount > 100 {
					t.Fatalf("garbage_bytes=%.0f dense_bytes=%.0f after merge_count=%d, expected about %.0f", garbage.byteCount, garbage.denseBytes, mergeCount, expected)
				}
				_, err = store.mergeGarbage(store.getLayout(), garbage)
				requireNoError(t, err)
			}
		})
	}
}
