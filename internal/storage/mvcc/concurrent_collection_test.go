package mvcc

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

var collectionSeedCount = flag.Uint64("collection-seed-count", 1, "the seeds of TestConcurrentCollectionKeepsReadsThroughCrashesAndImports")

const (
	scheduleStepCount = 6000
	// retainedStepCount is the history that a collection keeps, and the lifetime of most inserted keys.
	retainedStepCount = 400
	stepsPerPhase     = 1500
)

var lastStepKey = []byte("last_step")

// writeSchedule is the writes of each step. The timestamp of a step is twice its number.
type writeSchedule struct {
	steps    [][]scannedRow
	versions map[string][]kv.Version
}

func getStepTimestamp(step int) hlc.Timestamp { return hlc.Timestamp(2 * max(step, 0)) }

// generateSchedule has a key whose history exceeds a table, keys that are deleted and
// created again, and inserted keys, most of which are deleted later.
func generateSchedule(random *rand.Rand) *writeSchedule {
	s := &writeSchedule{steps: make([][]scannedRow, scheduleStepCount+1), versions: map[string][]kv.Version{}}
	makeInsertedKey := func(step int) string { return fmt.Sprintf("%d/%d", step*7919%200, step) }
	for step := 1; step <= scheduleStepCount; step++ {
		addWrite := func(key string, exists bool) {
			version := kv.Version{Timestamp: getStepTimestamp(step)}
			if exists {
				version = makeVersion(version.Timestamp, fmt.Sprint(step, strings.Repeat("v", random.IntN(120))))
			}
			s.steps[step], s.versions[key] = append(s.steps[step], scannedRow{key, version}), append(s.versions[key], version)
		}
		if step%stepsPerPhase < stepsPerPhase/2 {
			addWrite("5", random.IntN(500) > 0 && step%stepsPerPhase != stepsPerPhase/2-1)
		}
		addWrite(strconv.Itoa(10+random.IntN(1+random.IntN(1000))), random.IntN(3) > 0)
		addWrite(makeInsertedKey(step), true)
		if step > retainedStepCount && step%8 != 0 {
			addWrite(makeInsertedKey(step-retainedStepCount), false)
		}
	}
	return s
}

func (s *writeSchedule) getVersion(key string, step int) kv.Version {
	versions := s.versions[key]
	if count := sort.Search(len(versions), func(index int) bool { return versions[index].Timestamp > getStepTimestamp(step) }); count > 0 && versions[count-1].Exists {
		return versions[count-1]
	}
	return kv.Version{}
}

func (s *writeSchedule) applyStep(session *Session, step int) {
	for _, write := range s.steps[step] {
		if write.version.Exists && !s.getVersion(write.key, step-1).Exists {
			session.Insert([]byte(write.key), write.version)
		} else {
			session.Put([]byte(write.key), write.version)
		}
	}
	session.PutMetadata(lastStepKey, []byte(strconv.Itoa(step)))
	session.Commit()
}

func (s *writeSchedule) checkKey(t *testing.T, session *Session, key string, step int) {
	actual, expected := session.Get([]byte(key), getStepTimestamp(step)), s.getVersion(key, step)
	if actual.Exists != expected.Exists || string(actual.Value) != string(expected.Value) {
		t.Fatalf("key=%q at step=%d has version=%+v, expected %+v", key, step, actual, expected)
	}
}

// checkStore requires that no collection raises the history horizon above step meanwhile.
func (s *writeSchedule) checkStore(t *testing.T, session *Session, step int) {
	rowCount := 0
	for key := range s.versions {
		if s.checkKey(t, session, key, step); s.getVersion(key, step).Exists {
			rowCount++
		}
	}
	session.Scan(kv.Span{}, getStepTimestamp(step), false, func([]byte, kv.Version) bool {
		rowCount--
		return true
	})
	requireEqual(t, "missing_row_count", rowCount, 0)
}

// collectingStore runs rounds of collection until it is closed, and can capture a crash before any write.
type collectingStore struct {
	*Session
	// mutex orders the start of a round with a change of completeStep, as an event loop does.
	mutex        sync.Mutex
	completeStep int
	// The write that lowers writesUntilCrash to zero sends the disk to crashes.
	writesUntilCrash atomic.Int64
	crashes          chan *vfs.MemFS
	closeStore       func()
}

func openCollectingStore(t *testing.T, fs *vfs.MemFS) *collectingStore {
	s, linkGuard := &collectingStore{crashes: make(chan *vfs.MemFS, 1)}, &linkGuardFS{FS: fs}
	options := makeSmallOptions(errorfs.Wrap(linkGuard, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && s.writesUntilCrash.Add(-1) == 0 {
			linkGuard.mutex.Lock()
			defer linkGuard.mutex.Unlock()
			s.crashes <- fs.CrashClone(vfs.CrashCloneCfg{})
		}
		return nil
	})))
	options.CacheBytes, options.KeyFilterBytes = 1<<20, 64<<10
	store, err := Open(options)
	requireNoError(t, err)
	store.SetSpaceUrgent(true)
	s.Session = store.NewSession()
	var isClosed atomic.Bool
	var rounds sync.WaitGroup
	rounds.Go(func() {
		for ; !isClosed.Load(); time.Sleep(10 * time.Millisecond) {
			s.mutex.Lock()
			collection := store.StartCollection(getStepTimestamp(s.completeStep-retainedStepCount), 0)
			owner := CompleteSpans{wholeStore.Spans, getStepTimestamp(s.completeStep)}
			s.mutex.Unlock()
			if store.Flush() != nil || collection.PublishSpans([]CompleteSpans{owner}) != nil {
				return // Close reports the failure.
			}
		}
	})
	s.closeStore = sync.OnceFunc(func() {
		isClosed.Store(true)
		rounds.Wait()
		s.Close()
		requireNoError(t, store.Close())
	})
	t.Cleanup(s.closeStore)
	return s
}

// setCompleteStep takes zero while rows are missing.
func (s *collectingStore) setCompleteStep(step int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.completeStep = step; step == 0 {
		s.InterruptCollection(wholeStore.Spans)
	}
}

// restartAfterCrash checks the crashed disk, and replays the steps that it lacks.
func restartAfterCrash(t *testing.T, schedule *writeSchedule, crashed *vfs.MemFS, lastStep int) *collectingStore {
	s := openCollectingStore(t, crashed)
	stored, _, err := s.store.GetMetadata(lastStepKey)
	requireNoError(t, err)
	durableStep, err := strconv.Atoi(string(stored))
	requireNoError(t, err)
	waitUntilFilterLoaded(s.store)
	for step := durableStep + 1; step <= lastStep; step++ {
		schedule.applyStep(s.Session, step)
	}
	schedule.checkStore(t, s.Session, lastStep)
	schedule.checkStore(t, s.Session, int(s.GetHorizons().History/2))
	return s
}

// The two stores take turns. One skips a part of the phase and imports it while it applies the
// rest, and the other crashes. Merges, flushes, builds of the key filter and imports run concurrently.
func TestConcurrentCollectionKeepsReadsThroughCrashesAndImports(t *testing.T) {
	for seed := range *collectionSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			schedule := generateSchedule(random)
			source, lagging := openCollectingStore(t, vfs.NewCrashableMem()), openCollectingStore(t, vfs.NewCrashableMem())
			for firstStep := 1; firstStep < scheduleStepCount; firstStep += stepsPerPhase {
				lastStep := firstStep + stepsPerPhase - 1
				runLaggingPhase(t, schedule, source, lagging, firstStep, firstStep+random.IntN(stepsPerPhase))
				schedule.checkStore(t, lagging.Session, lastStep)
				for deadline := time.Now().Add(time.Minute); source.store.TakeCollectedCount() == 0; time.Sleep(time.Millisecond) {
					if time.Now().After(deadline) {
						t.Fatalf("no version was collected in the phase that ends at step=%d", lastStep)
					}
				}

				source.writesUntilCrash.Store(1 + random.Int64N(100))
				for len(source.crashes) == 0 {
					schedule.applyStep(source.Session, lastStep)
					time.Sleep(time.Millisecond)
				}
				source.closeStore()
				source, lagging = lagging, restartAfterCrash(t, schedule, <-source.crashes, lastStep)
			}
		})
	}
}

// runLaggingPhase makes lagging skip the steps before resumedStep.
func runLaggingPhase(t *testing.T, schedule *writeSchedule, source, lagging *collectingStore, firstStep, resumedStep int) {
	since := getStepTimestamp(firstStep - 1)
	var imports sync.WaitGroup
	defer imports.Wait()
	for step := firstStep; step < firstStep+stepsPerPhase; step++ {
		for _, write := range schedule.steps[step] {
			schedule.checkKey(t, source.Session, write.key, step-1)
			schedule.checkKey(t, source.Session, write.key, max(step-retainedStepCount, 0))
		}
		schedule.applyStep(source.Session, step)
		source.setCompleteStep(step)
		if step == resumedStep {
			lagging.setCompleteStep(0)
			exporter := source.store.NewExporter(ExportSource{Spans: wholeStore.Spans, Threshold: getStepTimestamp(step)}, makeWholeRequest(since))
			importer := lagging.store.NewImport(makeWholeRequest(since), ImportTarget{Complete: since})
			imports.Go(func() {
				defer exporter.Close()
				defer importer.Discard()
				for isDone := false; !isDone; {
					chunk, isLast, err := exporter.ReadChunk(nil, 4<<10)
					if err == nil {
						importer.PrepareChunk(chunk)
						_, err = importer.Run()
					}
					if isDone = isLast || err != nil; err != nil {
						t.Error(err)
					}
				}
			})
		}
		if step >= resumedStep {
			schedule.applyStep(lagging.Session, step)
		}
	}
}
