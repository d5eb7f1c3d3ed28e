package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

func TestLargeClusterWithOneGroupRepairsIt(t *testing.T) {
	d := newModel(t, 60, 1, 1).directory
	lost := d.Groups[1].Replicas[0].Node()
	if next := ReplaceLostReplicas(d, reportHealth(map[kv.NodeID]Health{lost: HealthLost}), nil); next == nil || countReplicas(next)[lost] > 0 {
		t.Fatalf("the replicas of node %d were not replaced", lost)
	}
}

func TestSilentTargetOfAMoveIsReplacedOnceItsSourceIsLost(t *testing.T) {
	const source, target, replacement = 1, 4, 7
	m := newModel(t, 3, 1, 1)
	m.addNodes("aaaa")
	m.directory = m.directory.MakeSuccessor()
	group := &m.directory.Groups[1]
	group.Replicas = slices.Clone(group.Replicas)
	group.Replicas[slices.Index(group.Replicas, group.FindReplica(source))] = kv.MakeReplicaID(target, m.directory.Version)
	m.downNodes = []kv.NodeID{source, target, 5, 6}
	health := map[kv.NodeID]Health{source: HealthLost, target: HealthUnknown, 5: HealthUnknown, 6: HealthUnknown}
	if next := ReplaceLostReplicas(m.directory, reportHealth(health), m.takeLoadReport()); next.Groups[1].FindReplica(replacement) == 0 {
		t.Fatalf("replicas=%v, expected one on node %d", next.Groups[1].Replicas, replacement)
	}
}

func TestDecommissionFinishesBesideANodeThatRefusesHandovers(t *testing.T) {
	for _, leaving := range []kv.NodeID{4, 5} {
		m := newModel(t, 6, 120, 0)
		m.slowNode = 5
		m.requireNoError(m.setNodeState(leaving, directory.NodeDecommissioning))
		m.runUntilDecommissioned(leaving)
	}
}

func TestDecommissionOfANodeThatStaysBehindFinishes(t *testing.T) {
	m := newModel(t, 6, 120, 0)
	m.laggingNode = 5
	m.requireNoError(m.setNodeState(m.laggingNode, directory.NodeDecommissioning))
	m.runUntilDecommissioned(m.laggingNode)
}

func (m *model) runUntilDecommissioned(node kv.NodeID) {
	m.Helper()
	for roundCount := 0; m.directory.FindNode(node).State != directory.NodeDecommissioned; roundCount++ {
		if m.runRound(roundInterval); roundCount == maxRoundCount {
			m.Fatalf("node %d has replica_count=%d after round_count=%d", node, countReplicas(m.directory)[node], roundCount)
		}
	}
}

func TestPauseStopsARebalanceThatIsUnderWay(t *testing.T) {
	for _, groupCount := range []int{0, 24} {
		m := newModel(t, 3, 240, groupCount)
		for m.addNodes("abc"); m.copiedBytes == 0; {
			m.runRound(roundInterval)
		}
		m.applyChanges()
		m.directory = m.directory.MakeSuccessor()
		m.directory.Settings.IsBalancingPaused = true
		copiedBytes := m.copiedBytes
		if m.runUntilConverged(); m.copiedBytes != copiedBytes {
			t.Errorf("group_count=%d: copied_bytes=%.0f after the pause, expected 0", groupCount, m.copiedBytes-copiedBytes)
		}
		m.directory = m.directory.MakeSuccessor()
		m.directory.Settings.IsBalancingPaused = false
		m.runUntilConverged()
		m.requireBalanced()
	}
}

func TestDrainingLeaseholderHasACandidateBesideTwoDecommissions(t *testing.T) {
	m := newModel(t, 6, 120, 0)
	m.requireNoError(m.setNodeState(2, directory.NodeDecommissioning))
	m.requireNoError(m.setNodeState(3, directory.NodeDecommissioning))
	m.requireNoError(m.setNodeState(1, directory.NodeDraining))
	if candidates := m.directory.ListLeaseCandidates(kv.SystemGroupID); len(candidates) == 0 || hasNode(candidates, 1) {
		t.Fatalf("candidates=%v, expected the replicas on nodes 2 and 3", candidates)
	}
}

func TestDecommissionBypassesASilentReceiver(t *testing.T) {
	for _, silent := range []kv.NodeID{4, 5} {
		m := newModel(t, 3, 240, 0)
		m.addNodes("aa")
		m.runUntilConverged()
		m.downNodes = []kv.NodeID{silent}
		m.requireNoError(m.setNodeState(1, directory.NodeDecommissioning))
		m.runUntilConverged()
		m.requireReplicaCount(1, 0)
	}
}

// Each temporary group takes up to three copies, and all of them start at one leaseholder.
func TestSmallRangesOfOneGroupSpreadWithinSeconds(t *testing.T) {
	m := newModel(t, 3, 128, 1)
	m.keyBytes, m.keyLoads = slices.Repeat([]float64{16}, modelKeyCount), make([]float64, modelKeyCount)
	m.directory.Settings.FixedGroupCount = 0
	m.addNodes("abcbc")
	m.runBusyRounds(25 * time.Second)
	m.requireEven("leased_ranges", "abc", getLeasedRanges, 0.15)
	changeCount := m.changeCount
	m.runUntilConverged()
	if m.changeCount != changeCount {
		t.Errorf("change_count=%d after time=25s, expected 0", m.changeCount-changeCount)
	}
}
