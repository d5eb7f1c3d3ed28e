package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestGarbageIsDenseByItsBytes(t *testing.T) {
	for name, test := range map[string]struct {
		// Each overwritten key has liveKeyCount other keys of liveBytes beside it.
		oldBytes, newBytes, liveBytes, liveKeyCount int
		isDense                                     bool
	}{
		"small rows among large ones":     {8, 8, 500, 1, false},
		"large rows among small ones":     {2000, 2000, 8, 10, true},
		"small rows overwrite large ones": {2000, 8, 0, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			store, session := openSessionWithoutMerges(t, Options{Directory: "store", FS: vfs.NewMem()})
			for round, valueBytes := range []int{test.oldBytes, test.newBytes} {
				// Equal bounds put both tables into one interval.
				session.Insert(nil, makeVersion(1, "first"))
				session.Insert([]byte{0xff}, makeVersion(1, "last"))
				for index := range 200 {
					session.Put([]byte{byte(index)}, makeVersion(hlc.Timestamp(1+round), testcheck.MakeRandomText(index, valueBytes)))
					for liveIndex := range round * test.liveKeyCount {
						session.Insert([]byte{byte(index), byte(liveIndex)}, makeVersion(2, testcheck.MakeRandomText(index, test.liveBytes)))
					}
				}
				session.Commit()
				requireNoError(t, store.Flush())
			}
			garbage, err := store.estimateGarbage(store.getLayout(), &collectionPlan{horizons: Horizons{History: 3}})
			requireNoError(t, err)
			requireEqual(t, "is_dense", garbage.denseBytes > float64(store.getLayout().byteCount)/2, test.isDense)
		})
	}
}
