package placement

import (
	"fmt"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// setStoragePressure ends the pressure of all other nodes. An exhausted node is never a healthy voter.
func (m *model) setStoragePressure(node kv.NodeID, pressure wire.StoragePressure) {
	m.storagePressures, m.laggingNode = map[kv.NodeID]wire.StoragePressure{node: pressure}, 0
	if pressure == wire.PressureDiskExhausted {
		m.laggingNode = node
	}
}

func (m *model) requireReplicaCount(node kv.NodeID, expected int) {
	m.Helper()
	if actual := countReplicas(m.directory)[node]; actual != expected {
		m.Fatalf("node %d has replica_count=%d, expected %d", node, actual, expected)
	}
}

func TestAddedNodesGetDataBesideAnExhaustedDisk(t *testing.T) {
	for _, exhausted := range []kv.NodeID{1, 2, 3} {
		for _, groupCount := range []int{0, 12} {
			t.Run(fmt.Sprintf("node=%d,group_count=%d", exhausted, groupCount), func(t *testing.T) {
				m := newModel(t, 3, 240, groupCount)
				m.setStoragePressure(exhausted, wire.PressureDiskExhausted)
				m.addNodes("abc")
				m.runUntilConverged()
				m.requireReplicaCount(exhausted, 0)
				m.requireEven("stored_bytes", m.directory.FindNode(exhausted+1).Zone, getStoredBytes, 0.15)

				m.setStoragePressure(exhausted, wire.PressureDiskFull)
				m.runUntilConverged()
				m.requireReplicaCount(exhausted, 0)

				m.setStoragePressure(exhausted, wire.PressureNone)
				m.runUntilConverged()
				m.requireEven("stored_bytes", "abc", getStoredBytes, 0.15)
			})
		}
	}
}

func TestBrieflyExhaustedDiskMovesNoReplica(t *testing.T) {
	m := newModel(t, 6, 240, 0)
	m.runUntilConverged()
	replicaCount := countReplicas(m.directory)[3]
	for range unchangedRoundCount {
		for _, pressure := range []wire.StoragePressure{wire.PressureDiskExhausted, wire.PressureDiskFull} {
			m.setStoragePressure(3, pressure)
			m.runRound(roundInterval)
		}
	}
	m.requireReplicaCount(3, replicaCount)
}

func TestExhaustedNodeMovesNoReplicaToAFullDisk(t *testing.T) {
	const exhausted, full = 3, 6
	m := newModel(t, 6, 240, 12)
	m.setStoragePressure(exhausted, wire.PressureDiskExhausted)
	m.storagePressures[full] = wire.PressureDiskFull
	replicaCounts := countReplicas(m.directory)
	m.runUntilConverged()
	m.requireReplicaCount(exhausted, replicaCounts[exhausted])
	m.addNodes("c")
	m.runUntilConverged()
	m.requireReplicaCount(exhausted, 0)
	m.requireReplicaCount(full, replicaCounts[full])
}

func TestRepairPrefersADiskWithSpace(t *testing.T) {
	const lost, full = 3, 7
	m := newModel(t, 6, 240, 0)
	m.addNodes("c")
	m.setStoragePressure(full, wire.PressureDiskFull)
	m.directory = ReplaceLostReplicas(m.directory, reportHealth(map[kv.NodeID]Health{lost: HealthLost}), m.takeLoadReport())
	m.requireReplicaCount(lost, 0)
	m.requireReplicaCount(full, 0)
}
