package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/parity"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

func TestTableThatMatchesOnlyAForeignParityIsDamaged(t *testing.T) {
	files := createStoreFiles(t, 3)
	damaged := files.findLargestTable()
	other := files.listPaths(func(path string) bool { return tablefs.IsTableName(path) && path != damaged })[0]
	for _, suffix := range []string{"", parity.FileSuffix} {
		requireNoError(t, vfs.Copy(files.fs, other+suffix, damaged+suffix))
	}
	for _, cause := range []error{files.readAllRows(), tablefs.NewTableError(damaged, ErrCorrupt)} {
		_, err := RepairTables(files.options, cause)
		requireErrorIs(t, err, ErrCorrupt)
	}
}
