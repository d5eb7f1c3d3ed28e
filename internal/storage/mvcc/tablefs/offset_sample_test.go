package tablefs

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

func TestOffsetSampleOfLongKeysIsBoundedAndCoversItsTable(t *testing.T) {
	var table objstorage.MemObj
	writer := sstable.NewWriter(&table, sstable.WriterOptions{Comparer: rowcodec.Comparer, TableFormat: PebbleFormat.MaxTableFormat()})
	var err error
	for index := range 250 {
		err = errors.Join(err, writer.Set(rowcodec.AppendVersionKey(nil, fmt.Appendf(nil, "%04000d", index), 1), nil))
	}
	err = errors.Join(err, writer.Close())
	err = errors.Join(err, useTableReader(vfs.NewMemFile(table.Data()), func(reader *sstable.Reader) error {
		sample, err := ReadOffsetSample(reader, math.MaxInt)
		if err != nil {
			return err
		}
		properties, err := reader.ReadPropertiesBlock(t.Context(), nil)
		if byteCount := sample.EstimateBytes(rowcodec.AllVersions); len(sample.keys) > maxSampledKeyBytes || byteCount != properties.DataSize {
			t.Errorf("key_bytes=%d and estimated_bytes=%d for data_bytes=%d", len(sample.keys), byteCount, properties.DataSize)
		}
		return err
	}))
	if err != nil {
		t.Fatal(err)
	}
}
