package mvcc

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/writebuffer"
)

func TestOpenRemovesTheTablesOfAnInterruptedFlush(t *testing.T) {
	fs := vfs.NewMem()
	store := openSmallStore(t, fs)
	session := store.NewSession()
	session.Put([]byte("key"), makeVersion(1, "value"))
	session.Commit()
	session.Close()
	waitUntilFilterLoaded(store)
	store.sealActiveBuffer()
	_, err := store.writeTables(store.buffers.Load().Sealed)
	requireNoError(t, err)
	requireNoError(t, store.Close())

	store, session = openTestSession(t, fs)
	requireEqual(t, "version", session.Get([]byte("key"), hlc.MaxTimestamp), kv.Version{})
	names, err := fs.List(store.options.Directory)
	requireNoError(t, err)
	requireEqual(t, "has_staged_table", strings.Contains(strings.Join(names, " "), tablefs.StagedTablePrefix), false)
}

func TestLargeAndSmallValuesShareABuffer(t *testing.T) {
	store, session := openTestSession(t, vfs.NewMem())
	var expected []scannedRow
	for index, valueBytes := range []int{1, 1 << 20, 2, writebuffer.LargeRowBytes - 30, writebuffer.LargeRowBytes, 3, writebuffer.MaxChunkBytes, writebuffer.MaxChunkBytes, 4} {
		row := scannedRow{fmt.Sprint(index), makeVersion(1, strings.Repeat(fmt.Sprint(index), valueBytes))}
		session.Put([]byte(row.key), row.version)
		expected = append(expected, row)
	}
	for range 2 {
		for _, row := range expected {
			requireEqual(t, "is_equal", string(session.Get([]byte(row.key), 1).Value) == string(row.version.Value), true)
		}
		requireEqual(t, "row_count", len(collectRows(t, exportAllChunks(t, store, 0, 1<<20))), len(expected))
		requireNoError(t, store.Flush())
	}
}

func TestFlushesArePacedUnlessTheDiskIsFull(t *testing.T) {
	const pieceCount = 9
	for isUrgent, expected := range map[bool]time.Duration{false: pieceCount * time.Second, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			store, path, start := newStore(Options{}), filepath.Join(t.TempDir(), "000001.sst"), time.Now()
			store.SetSpaceUrgent(isUrgent)
			store.background.isRunning.Store(true)
			store.pace.bytesPerSecond = tablefs.PieceBytes
			file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			file = tablefs.NewPacedFile(file, store.waitForFlushWrite)
			for _, byteCount := range []int{100, (pieceCount+1)*tablefs.PieceBytes - 100} {
				_, err = file.Write(make([]byte, byteCount))
				requireNoError(t, err)
			}
			requireNoError(t, file.Close())
			requireEqual(t, "duration", time.Since(start), expected)
			info, err := os.Stat(path)
			requireNoError(t, err)
			requireEqual(t, "file_bytes", info.Size(), (pieceCount+1)*tablefs.PieceBytes)
		})
	}
}
