package control

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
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

func TestDiskPressureCountsUnflushedBytes(t *testing.T) {
	for _, test := range []struct {
		freeBytes, unflushedBytes uint64
		wasFull                   bool
		expected                  wire.StoragePressure
	}{
		{freeBytes: 250, expected: wire.PressureNone},
		{freeBytes: 250, wasFull: true, expected: wire.PressureDiskFull},
		{freeBytes: 300, wasFull: true, expected: wire.PressureNone},
		{freeBytes: 200, expected: wire.PressureDiskFull},
		{freeBytes: 100, expected: wire.PressureDiskExhausted},
		{freeBytes: 500, unflushedBytes: 200, expected: wire.PressureBacklog},
		{freeBytes: 500, unflushedBytes: 480, expected: wire.PressureDiskExhausted},
		{freeBytes: 100, unflushedBytes: 40, expected: wire.PressureDiskExhausted},
		{freeBytes: 100, unflushedBytes: 41, expected: wire.PressureDiskCritical},
	} {
		space := diskSpace{freeBytes: test.freeBytes, reservedBytes: 240, unflushedBytes: test.unflushedBytes}
		if pressure := space.computePressure(test.wasFull); pressure != test.expected {
			t.Errorf("%+v: pressure=%d", test, pressure)
		}
	}
}
