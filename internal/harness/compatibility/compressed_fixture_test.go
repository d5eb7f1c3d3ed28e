package compatibility

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

func countCompressedTables(t *testing.T, dataDirectory, compressionName string) (tableCount int) {
	paths, err := filepath.Glob(filepath.Join(dataDirectory, "store", "*.sst"))
	testcheck.RequireNoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		testcheck.RequireNoError(t, err)
		reader, err := sstable.NewMemReader(content, sstable.ReaderOptions{Comparer: rowcodec.Comparer})
		testcheck.RequireNoError(t, err)
		properties, err := reader.ReadPropertiesBlock(t.Context(), nil)
		testcheck.RequireNoError(t, err)
		testcheck.RequireNoError(t, reader.Close())
		if properties.CompressionName == compressionName && properties.DataSize < properties.RawValueSize {
			tableCount++
		}
	}
	return tableCount
}

// TestEarlierDataDirectoriesOpenWhole covers these formats only if the fixture has them.
func TestFixtureV4ContainsCompressedTablesAndUnappliedLocks(t *testing.T) {
	dataDirectory := filepath.Join(extractArchive(t, filepath.Join("testdata", "v4", archiveName)), "node-1")
	tableCount, lockCount := countCompressedTables(t, dataDirectory, "Snappy"), 0
	visitLoggedCommands(t, dataDirectory, func(logged command.Command, isApplied bool) {
		if logged.GetKind() == command.KindLock && !isApplied {
			lockCount++
		}
	})
	if tableCount == 0 || lockCount == 0 {
		t.Errorf("compressed_table_count=%d and unapplied_lock_count=%d, expected both above 0", tableCount, lockCount)
	}
}

func TestFixtureOfDec039dContainsItsOwnTablesAndCompressedEntries(t *testing.T) {
	dataDirectory := filepath.Join(extractArchive(t, filepath.Join("testdata", "v4-release", archiveName)), "node-1")
	// Unlike Pebble's writer, package sstwriter does not name its compression.
	tableCount, entryCount := countCompressedTables(t, dataDirectory, ""), 0
	visitLoggedEntries(t, dataDirectory, func(entry, commands []byte, isApplied bool) {
		if len(commands) > len(entry) && !isApplied {
			entryCount++
		}
	})
	if tableCount == 0 || entryCount == 0 {
		t.Errorf("compressed_table_count=%d and unapplied_compressed_entry_count=%d, expected both above 0", tableCount, entryCount)
	}
}
