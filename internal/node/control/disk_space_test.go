package control

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

func TestDiskReserveCoversLogSegmentsWithinAQuarterOfTheDisk(t *testing.T) {
	const storeWorkingSpaceBytes = 4 << 20
	for totalBytes, expected := range map[uint64]uint64{
		1 << 30:  storeWorkingSpaceBytes + 2*raftlog.DefaultSegmentBytes,
		64 << 20: 16 << 20,
	} {
		if reservedBytes := computeReservedBytes(storeWorkingSpaceBytes, totalBytes); reservedBytes != expected {
			t.Errorf("total_bytes=%d: reserved_bytes=%d, expected %d", totalBytes, reservedBytes, expected)
		}
	}
}
