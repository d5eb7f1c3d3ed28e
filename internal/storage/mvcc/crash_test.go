package mvcc

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const rowsPerBatch = 3

var batchCountKey = []byte("batch_count")

// commitNumberedBatch commits rows and metadata that checkBatchPrefix recognizes.
// Every 50th batch is larger than the write buffer.
func commitNumberedBatch(session *Session, batchNumber int) {
	value := make([]byte, 500)
	if batchNumber%50 == 0 {
		value = make([]byte, 30<<10)
	}
	for rowIndex := range rowsPerBatch {
		key := fmt.Appendf(nil, "%d/%d", rowIndex, batchNumber)
		session.Put(key, kv.Version{Timestamp: hlc.Timestamp(batchNumber), Exists: true, Value: value})
	}
	session.PutMetadata(batchCountKey, []byte(strconv.Itoa(batchNumber)))
	session.Commit()
}

// checkBatchPrefix requires that fs holds exactly the batches from 1 to some
// number that is at least flushedCount.
func checkBatchPrefix(t *testing.T, fs vfs.FS, flushedCount int) {
	t.Helper()
	store, session := openTestSession(t, fs)
	value, found, err := store.GetMetadata(batchCountKey)
	requireNoError(t, err)
	batchCount := 0
	if found {
		batchCount, err = strconv.Atoi(string(value))
		requireNoError(t, err)
	}
	if batchCount < flushedCount {
		t.Fatalf("batch_count=%d is below flushed_count=%d", batchCount, flushedCount)
	}
	rowCount := 0
	session.Scan(kv.Span{}, hlc.MaxTimestamp, false, func(key []byte, version kv.Version) bool {
		if version.Timestamp > hlc.Timestamp(batchCount) {
			t.Fatalf("key=%q is from a batch after batch_count=%d", key, batchCount)
		}
		rowCount++
		return true
	})
	requireEqual(t, "row_count", rowCount, batchCount*rowsPerBatch)
}

// linkGuardFS keeps Link apart from CrashClone. MemFS.Link takes a read lock
// twice, so the two can deadlock.
type linkGuardFS struct {
	vfs.FS
	mutex sync.Mutex
}

func (fs *linkGuardFS) Link(oldName, newName string) error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.FS.Link(oldName, newName)
}

func TestCrashKeepsFlushedBatchesAndAPrefixOfTheRest(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	fs := vfs.NewCrashableMem()
	linkGuard := &linkGuardFS{FS: fs}
	store, first := openTestSession(t, linkGuard)
	sessions := []*Session{first, store.NewSession()}
	defer sessions[1].Close()
	flushedCount := 0
	for batchNumber := 1; batchNumber <= 400; batchNumber++ {
		commitNumberedBatch(sessions[batchNumber%len(sessions)], batchNumber)
		isFlushed := random.IntN(30) == 0
		if isFlushed {
			requireNoError(t, store.Flush())
			flushedCount = batchNumber
		}
		if isFlushed || batchNumber%15 == 1 {
			crash := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}
			linkGuard.mutex.Lock()
			crashed := fs.CrashClone(crash)
			linkGuard.mutex.Unlock()
			checkBatchPrefix(t, crashed, flushedCount)
		}
	}
}

// TestAnyFailedWriteIsReportedOrHarmless fails each write operation in turn,
// once: during Open, flushes, compactions and manifest updates.
func TestAnyFailedWriteIsReportedOrHarmless(t *testing.T) {
	reportedCount := 0
	for failingIndex := int64(1); ; failingIndex++ {
		var writeCount atomic.Int64
		fs := vfs.NewCrashableMem()
		flushedCount, err := flushNumberedBatches(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && writeCount.Add(1) == failingIndex {
				return errorfs.ErrInjected
			}
			return nil
		})))
		if err != nil {
			requireStorageError(t, err, errorfs.ErrInjected)
			reportedCount++
		}
		checkBatchPrefix(t, fs.CrashClone(vfs.CrashCloneCfg{}), flushedCount)
		if writeCount.Load() < failingIndex {
			break
		}
	}
	if reportedCount < 30 {
		t.Fatalf("reported_count=%d, expected at least 30", reportedCount)
	}
}

// flushNumberedBatches reopens the store once, because that switches manifests.
func flushNumberedBatches(fs vfs.FS) (flushedCount int, err error) {
	for _, batchCount := range []int{2, 8} {
		store, err := Open(makeSmallOptions(fs))
		if err != nil {
			return flushedCount, err
		}
		session := store.NewSession()
		for flushedCount < batchCount && catchPanic(func() { commitNumberedBatch(session, flushedCount+1) }) == nil && store.Flush() == nil {
			flushedCount++
		}
		session.Close()
		if err := store.Close(); err != nil {
			return flushedCount, err
		}
	}
	return flushedCount, nil
}
