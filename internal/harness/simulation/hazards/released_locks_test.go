package hazards

import (
	"fmt"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

func TestFullDiskFreesTheLocksOfARolledBackTransaction(t *testing.T) {
	const valueCount, valueBytes = 8, 256 << 10
	s := startScriptWith(t, simulation.Config{CheckpointLogBytes: valueBytes})
	host := s.awaitLeaseholder(bob).Host
	large := s.beginTransaction(s.coordinator, bob)
	for index := range valueCount {
		large.submitWrites(makePut(fmt.Sprint(bob, index), testcheck.MakeRandomText(index, valueBytes)))
	}
	s.awaitLockCount(bob, valueCount)
	s.setFreeDiskBytes(simulation.FullDiskFreeBytes, host)
	lockedBytes := host.CountTableBytes()
	requireBelow(s, "value_bytes", valueBytes, lockedBytes)
	large.submitRollback().awaitSuccess()
	s.awaitLockCount(bob, 0)
	s.runFor(stepTimeout) // The idle log reaches this small CheckpointLogBytes after 20 s.
	requireBelow(s, "table_bytes", host.CountTableBytes(), lockedBytes/2)
}
