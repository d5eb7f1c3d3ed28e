package mvcc

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

const historyKeyCount = 6

// historyModel writes to a store with manual merges, and keeps every version that was not cleared.
type historyModel struct {
	collectedStore
	// versions are in ascending order of timestamp. The key of versions[index] is the byte index.
	versions [historyKeyCount][]kv.Version
	newest   hlc.Timestamp
}

func newHistoryModel(t *testing.T) *historyModel {
	store, session := openManualStore(t, vfs.NewMem(), 4<<10)
	store.SetSpaceUrgent(true)
	return &historyModel{collectedStore: collectedStore{Session: session, t: t}}
}

func (m *historyModel) putVersions(key byte, versionCount int, endsWithDeletion bool) {
	for index := range versionCount {
		m.newest++
		version := makeVersion(m.newest, fmt.Sprint(uint64(m.newest)))
		if endsWithDeletion && index == versionCount-1 {
			version = kv.Version{Timestamp: m.newest}
		}
		m.Put([]byte{key}, version)
		m.versions[key] = append(m.versions[key], version)
	}
}

// clearKeys writes one table per tier, whose bounds also cover the keys between those of keys.
func (m *historyModel) clearKeys(keys ...byte) {
	for _, key := range keys {
		m.ClearSpans([]kv.Span{kv.MakePointSpan([]byte{key})})
		m.versions[key] = nil
	}
	m.flushStore()
}

func (m *historyModel) checkScan(at hlc.Timestamp) {
	m.t.Helper()
	m.Commit()
	var actual, expected [historyKeyCount]string
	for key, versions := range m.versions {
		for _, version := range slices.Backward(versions) {
			if version.Timestamp <= at {
				expected[key] = string(version.Value)
				break
			}
		}
	}
	m.Scan(kv.Span{}, at, false, func(key []byte, version kv.Version) bool {
		actual[key[0]] = string(version.Value)
		return true
	})
	requireEqual(m.t, fmt.Sprintf("timestamp=%d has values", uint64(at)), actual, expected)
}

func TestMergeSkipsLongGarbageBetweenAClearedSpanAndALongHistory(t *testing.T) {
	for source := range tierCount {
		m := newHistoryModel(t)
		m.putVersions(1, 2*maxVisitedGarbageRows, false)
		horizon := m.newest
		m.putVersions(2, longHistoryVersionCount, false)
		if m.flushStore(); source != upperTier {
			mergeAllKeys(t, m.store, upperTier, source)
		}
		m.clearKeys(0, 3)
		m.runCollection(horizon, wholeStore)
		mergeAllKeys(t, m.store, source, lowerTier)
		requireEqual(t, "version_count", m.countRows(rowcodec.AllVersions), 1+longHistoryVersionCount)
		m.checkScan(horizon)
	}
}

func TestRandomMergesOfClearedSpansLongGarbageAndLongHistories(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m, random := newHistoryModel(t), rand.New(rand.NewPCG(seed, 0))
			selectKey := func() byte { return byte(random.IntN(historyKeyCount)) }
			selectReadTimestamp := func() hlc.Timestamp {
				horizon := m.GetHorizons().History
				return horizon + hlc.Timestamp(random.Uint64N(uint64(m.newest-horizon)+1))
			}
			for range 8 {
				for range 4 {
					m.putVersions(selectKey(), 1+random.IntN([]int{3, 2 * maxVisitedGarbageRows}[random.IntN(2)]), random.IntN(4) == 0)
					if random.IntN(2) == 0 {
						m.flushStore()
					}
				}
				if random.IntN(3) > 0 {
					m.clearKeys(selectKey(), selectKey())
				}
				if random.IntN(4) > 0 {
					m.runCollection(selectReadTimestamp(), wholeStore)
				}
				for range random.IntN(int(tierCount) + 1) {
					source := tier(random.IntN(int(tierCount)))
					mergeAllKeys(t, m.store, source, max(source, tier(random.IntN(int(tierCount)))))
					for _, at := range []hlc.Timestamp{m.GetHorizons().History, selectReadTimestamp(), m.newest} {
						m.checkScan(at)
					}
				}
			}
		})
	}
}
