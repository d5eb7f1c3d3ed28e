package compatibility

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// TestEarlierDataDirectoriesOpenWhole covers the change feed's format only if the fixture has it.
func TestFixtureV7ContainsChangeRows(t *testing.T) {
	directory := extractArchive(t, filepath.Join("testdata", "v7", archiveName))
	paths, err := filepath.Glob(filepath.Join(directory, "node-1", "store", "*.sst"))
	testcheck.RequireNoError(t, err)
	tableCount := 0
	for _, path := range paths {
		content, err := os.ReadFile(path)
		testcheck.RequireNoError(t, err)
		reader, err := sstable.NewMemReader(content, sstable.ReaderOptions{Comparer: rowcodec.Comparer})
		testcheck.RequireNoError(t, err)
		rows, err := reader.NewIter(sstable.NoTransforms, nil, rowcodec.AllChanges.Upper, sstable.AssertNoBlobHandles)
		testcheck.RequireNoError(t, err)
		if rows.SeekGE(rowcodec.AllChanges.Lower, 0) != nil {
			tableCount++
		}
		testcheck.RequireNoError(t, rows.Close())
		testcheck.RequireNoError(t, reader.Close())
	}
	if tableCount == 0 {
		t.Errorf("none of table_count=%d tables has a change row", len(paths))
	}
}
