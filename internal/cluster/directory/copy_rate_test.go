package directory

import "testing"

func TestRowsGetAShareOfOnlyAHighCopyLimit(t *testing.T) {
	for limit, expected := range map[uint64]uint64{1 << 20: 1 << 20, 100 << 20: 32 << 20, defaultCopyBytesPerSecond: 32 << 20, 4 << 30: 256 << 20} {
		if actual := (&Settings{CopyBytesPerSecond: limit}).GetRowCopyBytesPerSecond(); actual != expected {
			t.Errorf("copy_bytes_per_second=%d: row_bytes_per_second=%d, expected %d", limit, actual, expected)
		}
	}
}
