package mvcc

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/pointread"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/tablefs"
)

// tableFixturePath is a store with one table of versions, which has a paged index, timestamp bounds and an overwrite summary.
const (
	tableFixturePath     = "testdata/paged-table"
	tableFixtureKeyCount = 100
)

var writesTableFixture = flag.Bool("write-table-fixture", false, "create "+tableFixturePath)

func visitFixtureVersions(visit func(key []byte, version kv.Version)) {
	for index := range tableFixtureKeyCount {
		for _, timestamp := range []hlc.Timestamp{10, 20} {
			visit(fmt.Appendf(nil, "key-%03d", index), makeVersion(timestamp, fmt.Sprint(index, timestamp, strings.Repeat("v", 9000))))
		}
	}
}

func writeTableFixture(t *testing.T) {
	requireNoError(t, os.RemoveAll(tableFixturePath))
	store := openStoreWithoutMerges(t, Options{Directory: tableFixturePath})
	session := store.NewSession()
	visitFixtureVersions(session.Put)
	session.Commit()
	session.Close()
	requireNoError(t, errors.Join(store.Flush(), store.Close()))
}

func TestStoredTableWithPagedIndexStaysReadable(t *testing.T) {
	if *writesTableFixture {
		writeTableFixture(t)
	}
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS(tableFixturePath)))
	store, session := openSessionWithoutMerges(t, Options{Directory: directory})
	visitFixtureVersions(func(key []byte, expected kv.Version) {
		requireEqual(t, "version", session.Get(key, expected.Timestamp), expected)
	})
	var bounds pointread.TimestampBounds
	var overwrites overwriteSummary
	for _, table := range store.getLayout().tables {
		if table.tier != upperTier {
			continue
		}
		requireNoError(t, tablefs.UseTableReader(vfs.Default, vfs.Default.PathJoin(directory, table.fileName), func(reader *sstable.Reader, _ int64) error {
			properties, err := reader.ReadPropertiesBlock(t.Context(), nil)
			requireEqual(t, "has_paged_index", properties.IndexPartitions > 1, true)
			_, boundsErr := tablefs.DecodeProperty(&properties, pointread.TimestampsPropertyName, &bounds)
			_, overwritesErr := tablefs.DecodeProperty(&properties, overwritesPropertyName, &overwrites)
			return errors.Join(err, boundsErr, overwritesErr)
		}))
	}
	requireEqual(t, "timestamp_bounds", bounds, pointread.TimestampBounds{Oldest: 10, Newest: 20})
	requireEqual(t, "overwritten_row_count", overwrites.rowCount, tableFixtureKeyCount)
}
