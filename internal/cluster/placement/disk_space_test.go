package placement

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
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

// planBesideBlockedCopy lists the system group's replica of node 3 on a node whose disk then fills,
// and returns the node that the next round lists instead.
func planBesideBlockedCopy(t *testing.T, decommissioned kv.NodeID, lostNodes ...kv.NodeID) kv.NodeID {
	const full = 6
	m := newModel(t, 9, 240, 0)
	m.runUntilConverged()
	if decommissioned != 0 {
		m.requireNoError(m.setNodeState(decommissioned, directory.NodeDecommissioning))
	}
	m.directory, m.downNodes = m.directory.MakeSuccessor(), lostNodes
	system := &m.directory.Groups[kv.SystemGroupID]
	system.Replicas = []kv.ReplicaID{system.FindReplica(1), system.FindReplica(2), kv.MakeReplicaID(full, m.directory.Version)}
	m.setStoragePressure(full, wire.PressureDiskFull)
	for range unchangedRoundCount {
		m.now += roundInterval
		next, err := m.planner.Plan(m.takeLoadReport(), lostNodes, m.now)
		m.requireNoError(err)
		m.directory = cmp.Or(next, m.directory)
	}
	replicas := m.directory.Groups[kv.SystemGroupID].Replicas
	return replicas[slices.IndexFunc(replicas, func(id kv.ReplicaID) bool { return m.directory.AreInOneZone(id.Node(), full) })].Node()
}

func TestCopyToADiskThatFillsGetsAnotherReceiver(t *testing.T) {
	for name, nodes := range map[string]struct{ actual, expected kv.NodeID }{
		"decommission":                 {planBesideBlockedCopy(t, 3), 9},
		"repair":                       {planBesideBlockedCopy(t, 0, 3), 9},
		"decommission in another zone": {planBesideBlockedCopy(t, 2), 3},
		"balancing":                    {planBesideBlockedCopy(t, 0), 6},
	} {
		if nodes.actual != nodes.expected {
			t.Errorf("%s: node %d is listed, expected node %d", name, nodes.actual, nodes.expected)
		}
	}
}

func TestCopyToASilentNodeGetsAnotherReceiver(t *testing.T) {
	const leaving, silent, other = 3, 6, 9
	m := newModel(t, 9, 240, 0)
	m.requireNoError(m.setNodeState(leaving, directory.NodeDecommissioning))
	m.directory, m.downNodes = m.directory.MakeSuccessor(), []kv.NodeID{silent}
	system := &m.directory.Groups[kv.SystemGroupID]
	system.Replicas = []kv.ReplicaID{system.FindReplica(1), system.FindReplica(2), kv.MakeReplicaID(silent, m.directory.Version)}
	for _, expected := range []kv.NodeID{silent, other} {
		for range 4 {
			m.now += roundInterval
			next, err := m.planner.Plan(m.takeLoadReport(), nil, m.now)
			m.requireNoError(err)
			m.directory = cmp.Or(next, m.directory)
		}
		if replicas := m.directory.Groups[kv.SystemGroupID].Replicas; !hasNode(replicas, expected) {
			t.Fatalf("replicas=%v after %v, expected one on node %d", replicas, m.now, expected)
		}
	}
}

func TestDrainIsRefusedIfItWouldLeaveNoMajorityForPuts(t *testing.T) {
	const drained = 1
	for _, test := range []struct {
		fullNodes []kv.NodeID
		isRefused bool
	}{{[]kv.NodeID{2}, true}, {[]kv.NodeID{drained}, false}, {[]kv.NodeID{drained, 2}, false}, {[]kv.NodeID{2, 3}, false}} {
		m := newModel(t, 3, 240, 0)
		m.storagePressures = map[kv.NodeID]wire.StoragePressure{}
		for _, node := range test.fullNodes {
			m.storagePressures[node] = wire.PressureDiskFull
		}
		if _, err := SetNodeState(m.takeLoadReport(), drained, directory.NodeDraining); (err != nil) != test.isRefused {
			t.Errorf("%+v: error=%v", test, err)
		}
	}
}

func TestDecommissionIsRefusedIfNoReceiverHasDiskSpace(t *testing.T) {
	const leaving, full = 3, 6
	m := newModel(t, 6, 240, 0)
	m.setStoragePressure(full, wire.PressureDiskFull)
	if err := m.setNodeState(leaving, directory.NodeDecommissioning); err == nil {
		t.Fatal("the decommission was accepted without a receiver")
	}
	m.addNodes("c")
	m.requireNoError(m.setNodeState(leaving, directory.NodeDecommissioning))
	m.runUntilConverged()
	m.requireReplicaCount(leaving, 0)
}

func TestBlockedCopyIsCancelledFromANodeAboveTheReplicaLimit(t *testing.T) {
	const leaving, source, full = 2, 3, 6
	m := newModel(t, 3, 240, 90)
	m.addNodes("abcabcabcabcabc")
	m.requireNoError(m.setNodeState(leaving, directory.NodeDecommissioning))
	m.directory = m.directory.MakeSuccessor()
	system := &m.directory.Groups[kv.SystemGroupID]
	system.Replicas = []kv.ReplicaID{system.FindReplica(1), system.FindReplica(leaving), kv.MakeReplicaID(full, m.directory.Version)}
	m.setStoragePressure(full, wire.PressureDiskFull)
	for range unchangedRoundCount {
		m.now += roundInterval
		next, err := m.planner.Plan(m.takeLoadReport(), nil, m.now)
		m.requireNoError(err)
		m.directory = cmp.Or(next, m.directory)
	}
	if replicas := m.directory.Groups[kv.SystemGroupID].Replicas; !hasNode(replicas, source) {
		t.Fatalf("replicas=%v, expected one on node %d", replicas, source)
	}
}
