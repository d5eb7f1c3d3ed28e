package mvcc

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// hasValueInFile reads the whole files of the live tables, with their excised parts.
func hasValueInFile(t *testing.T, store *Store, fs *vfs.MemFS, value string) bool {
	for path := range store.listLiveTables() {
		if bytes.Contains(storeFiles{t: t, fs: fs}.readFile(path), []byte(value)) {
			return true
		}
	}
	return false
}

// prepareSweep makes values searchable in the files, and removes all pacing.
func prepareSweep(store *Store) {
	store.options.MergesSynchronously, store.options.DisablesCompression = true, true
	store.SuspendFlushPacing()
}

// sweepOnce reports whether there was a step.
func sweepOnce(t *testing.T, store *Store) (readBytes int, hasStep bool) {
	step, err := store.selectSweepStep(store.getLayout(), store.getCollectionPlan())
	requireNoError(t, err)
	if step.table == nil {
		return 0, false
	}
	readBytes, err = store.runSweepStep(store.getLayout(), step)
	requireNoError(t, err)
	return readBytes, true
}

// Partial merges leave copies of the value in several files, and its deletion in any tier.
func TestOneValueLeavesEveryFileOfAnIdleStore(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 0))
			store, session := openManualStore(t, fs, 16<<10, prepareSweep)
			key, secret := []byte{0x80}, testcheck.MakeRandomText(-1, 40)
			mergeAroundKey := func() {
				for source := range lowerTier {
					if random.IntN(4) > 0 {
						span := kv.Span{Start: []byte{0x7f - byte(random.IntN(3))}, End: []byte{0x81 + byte(random.IntN(3))}}
						_, err := store.newMergeStep(source, source+1).mergeBounds(rowcodec.MakeBounds(rowcodec.KeyspaceVersion, span))
						requireNoError(t, err)
					}
				}
			}
			session.Put(key, makeVersion(makeTimestamp(1), secret))
			flushRandomRows(t, session, random, 200)
			mergeAroundKey()
			session.Put(key, kv.Version{Timestamp: makeTimestamp(2), Exists: seed%2 == 0})
			flushRandomRows(t, session, random, 200)
			mergeAroundKey()
			requireEqual(t, "has_value before the horizon", hasValueInFile(t, store, fs, secret), true)
			requireNoError(t, store.StartCollection(makeTimestamp(3), 0).PublishSpans([]CompleteSpans{wholeStore}))
			if seed%4 < 2 {
				sweepOnce(t, store)
				fs = fs.CrashClone(vfs.CrashCloneCfg{})
				store, _ = openManualStore(t, fs, 16<<10, prepareSweep)
				requireNoError(t, store.StartCollection(makeTimestamp(3), 0).PublishSpans([]CompleteSpans{wholeStore}))
			}
			store.mergeWhileDue()
			requireEqual(t, "has_value", hasValueInFile(t, store, fs, secret), false)
		})
	}
}

// Each step of the sweep is followed by more garbage in lower keys than it can merge.
func TestSweepDropsTheOldestGarbageWithinTwoPasses(t *testing.T) {
	fs, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 1))
	store, session := openManualStore(t, fs, 16<<10, prepareSweep)
	key, secret := []byte{0xf0}, testcheck.MakeRandomText(-1, 40)
	session.Put(key, makeVersion(makeTimestamp(1), secret))
	flushRandomRows(t, session, random, 1000)
	mergeAllKeys(t, store, upperTier, lowerTier)
	session.Put(key, kv.Version{Timestamp: makeTimestamp(2)})
	totalReadBytes := 0
	for second := 3; hasValueInFile(t, store, fs, secret); second++ {
		for index := range uint16(20) {
			session.Put(binary.BigEndian.AppendUint16(nil, index<<11), makeVersion(makeTimestamp(second), testcheck.MakeRandomText(second, 100)))
		}
		session.Commit()
		requireNoError(t, store.Flush())
		mergeAllKeys(t, store, upperTier, firstMiddleTier)
		_, err := store.mergeSection(store.getLayout(), metadataSection)
		requireNoError(t, err)
		requireNoError(t, store.StartCollection(makeTimestamp(second+1), 0).PublishSpans([]CompleteSpans{wholeStore}))
		readBytes, hasStep := sweepOnce(t, store)
		totalReadBytes += readBytes
		if !hasStep || uint64(totalReadBytes) > 2*store.getLayout().byteCount {
			t.Fatalf("has_step=%t after read_bytes=%d of stored_bytes=%d, and the value is still stored", hasStep, totalReadBytes, store.getLayout().byteCount)
		}
	}
}

func TestSweepTakesABusyUpperTierOnlyAfterItsDelay(t *testing.T) {
	store, session := openManualStore(t, vfs.NewMem(), 16<<10)
	for range minMergeHeight {
		session.Put([]byte("key"), kv.Version{Timestamp: makeTimestamp(1)})
		session.Commit()
		requireNoError(t, store.Flush())
	}
	for _, isOverdue := range []bool{false, true} {
		horizon := makeTimestamp(2)
		if isOverdue {
			horizon = horizon.Add(busyUpperTierDelay)
		}
		step, err := store.selectSweepStep(store.getLayout(), &collectionPlan{horizons: Horizons{History: horizon}})
		requireNoError(t, err)
		requireEqual(t, "has_step", step.table != nil, isOverdue)
	}
}

func TestFirstPlanSweepsOnlyTheFilesThatWereExcisedBeforeTheStart(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store, session := openManualStore(t, fs, 16<<10, prepareSweep)
	store.mergeWhileDue() // Open requests that.
	flushRandomRows(t, session, rand.New(rand.NewPCG(1, 1)), 200)
	_, err := store.newMergeStep(upperTier, lowerTier).mergeBounds(rowcodec.MakeBounds(rowcodec.KeyspaceVersion, kv.Span{Start: []byte{0x70}, End: []byte{0x90}}))
	requireNoError(t, err)
	restarted, _ := openManualStore(t, fs.CrashClone(vfs.CrashCloneCfg{}), 16<<10, prepareSweep)
	for _, candidate := range []*Store{store, restarted} {
		step, err := candidate.selectSweepStep(candidate.getLayout(), &collectionPlan{})
		requireNoError(t, err)
		requireEqual(t, "removes_file", step.removesFile, candidate == restarted)
	}
}
