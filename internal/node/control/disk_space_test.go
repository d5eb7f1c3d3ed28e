package control

import (
	"math"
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
	} {
		space := diskSpace{freeBytes: test.freeBytes, reservedBytes: 240, unflushedBytes: test.unflushedBytes}
		if pressure := space.computePressure(test.wasFull); pressure != test.expected {
			t.Errorf("%+v: pressure=%d", test, pressure)
		}
	}
}

func TestDeletesUseHalfOfTheSpaceAboveTheMargin(t *testing.T) {
	const reservedBytes, marginBytes = 1600, 100
	baseline := storedBaseline(math.MaxUint64)
	for index, step := range []struct {
		freeBytes, storedBytes uint64
		expected               wire.StoragePressure
	}{
		{freeBytes: 900, storedBytes: 4000, expected: wire.PressureDiskFull},
		{freeBytes: 800, storedBytes: 5000, expected: wire.PressureDiskExhausted},
		{freeBytes: marginBytes + 200, storedBytes: 5000, expected: wire.PressureDiskExhausted},
		{freeBytes: marginBytes + 150, storedBytes: 5050, expected: wire.PressureDiskExhausted},
		{freeBytes: marginBytes + 149, storedBytes: 5051, expected: wire.PressureDiskScarce},
		{freeBytes: marginBytes + 100, storedBytes: 5100, expected: wire.PressureDiskScarce},
		{freeBytes: marginBytes + 99, storedBytes: 5101, expected: wire.PressureDiskCritical},
		{freeBytes: marginBytes - 1, storedBytes: 5201, expected: wire.PressureDiskCritical},
		{freeBytes: marginBytes + 600, storedBytes: 4600, expected: wire.PressureDiskExhausted},
		{freeBytes: marginBytes + 299, storedBytes: 4901, expected: wire.PressureDiskCritical},
		{freeBytes: marginBytes - 1, storedBytes: 4600, expected: wire.PressureDiskDepleted},
	} {
		space := diskSpace{freeBytes: step.freeBytes, reservedBytes: reservedBytes}
		space.growthBytes = baseline.measureGrowth(space, step.storedBytes)
		if pressure := space.computePressure(true); pressure != step.expected {
			t.Errorf("step_index=%d: pressure=%d, expected %d", index, pressure, step.expected)
		}
	}
}

func TestGrowthOfTheLogStartsADiskCheck(t *testing.T) {
	monitor := DiskMonitor{nextCheckAt: diskCheckInterval, maxUnflushedBytes: minCheckpointBytes}
	for unflushedBytes, expected := range map[uint64]bool{minCheckpointBytes - 1: false, minCheckpointBytes: true} {
		if isDue := monitor.isCheckDue(diskCheckInterval/4, unflushedBytes); isDue != expected {
			t.Errorf("is_due=%t with unflushed_bytes=%d", isDue, unflushedBytes)
		}
	}
}
