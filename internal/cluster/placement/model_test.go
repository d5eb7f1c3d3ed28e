package placement

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const (
	modelKeyCount = 1 << 13
	keyDistance   = 1 << 32 / modelKeyCount
	roundInterval = 2 * time.Second
	// unchangedRoundCount is well above every delay of the planner.
	unchangedRoundCount = 12
	maxRoundCount       = 1000
)

// model is a cluster that carries out each directory one round after it was planned.
type model struct {
	*testing.T
	directory *directory.Directory
	planner   *Planner
	random    *rand.Rand
	now       time.Duration
	// keyBytes and keyLoads belong to keys that are evenly spread over the key space.
	keyBytes, keyLoads []float64
	voters             map[kv.GroupID][]kv.ReplicaID
	downNodes          []kv.NodeID
	incarnations       map[kv.NodeID]uint32
	// slowNode delays each handover of its groups until it is withdrawn. laggingNode is never a healthy voter.
	slowNode, laggingNode kv.NodeID
	// unreportedGroup has no leaseholder, unless it is zero.
	unreportedGroup kv.GroupID
	// storagePressures has the nodes that report one.
	storagePressures map[kv.NodeID]wire.StoragePressure
	// faultProbability is that of a cancelled handover, a lost update and a new planner.
	faultProbability float64
	copiedBytes      float64
	changeCount      int
	// maxReceiveCount is set if a scatter was under way when directory was planned.
	maxReceiveCount int
}

func newModel(t *testing.T, nodeCount, rangeCount, groupCount int) *model {
	layout := directory.Layout{RangeCount: rangeCount, GroupCount: groupCount}
	for index := range nodeCount {
		layout.Nodes = append(layout.Nodes, directory.Node{StoreID: uint64(index + 1), Address: fmt.Sprint(index + 1), Zone: string(rune('a' + index%3))})
	}
	m := &model{T: t, planner: &Planner{}, random: rand.New(rand.NewPCG(1, 1)), voters: map[kv.GroupID][]kv.ReplicaID{}, incarnations: map[kv.NodeID]uint32{}}
	var err error
	m.directory, err = directory.Build(layout)
	m.requireNoError(err)
	m.keyBytes, m.keyLoads = slices.Repeat([]float64{1 << 20}, modelKeyCount), slices.Repeat([]float64{50}, modelKeyCount)
	m.applyChanges()
	return m
}

func (m *model) requireNoError(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

func makeModelKey(index int) []byte {
	return binary.BigEndian.AppendUint32(nil, uint32(index)*keyDistance)
}

func (m *model) addNodes(zones string) {
	for _, zone := range zones {
		number := len(m.directory.Nodes) + 1
		var err error
		_, m.directory, err = AdmitNode(m.directory, uint64(number), fmt.Sprint(number), string(zone))
		m.requireNoError(err)
	}
}

func (m *model) setNodeState(id kv.NodeID, state directory.NodeState) error {
	next, err := SetNodeState(m.takeLoadReport(), id, state)
	if err == nil {
		m.directory = next
	}
	return err
}

// findMiddleKey returns nil if one part would get less than a fifth.
func findMiddleKey(values []float64, firstIndex int) (total float64, key []byte) {
	for _, value := range values {
		total += value
	}
	lower, bestPart, bestOffset := 0.0, total/5, 0
	for offset, value := range values {
		if part := min(lower, total-lower); part > bestPart {
			bestOffset, bestPart = offset, part
		}
		lower += value
	}
	if bestOffset == 0 {
		return total, nil
	}
	return total, makeModelKey(firstIndex + bestOffset)
}

func (m *model) measureRanges() (statistics []wire.RangeStatistics) {
	d, first := m.directory, 0
	for index, r := range d.Ranges {
		end := first + sort.Search(modelKeyCount-first, func(offset int) bool {
			return index+1 < len(d.Ranges) && binary.BigEndian.Uint32(d.Ranges[index+1].Start) <= uint32(first+offset)*keyDistance
		})
		bytes, sizeKey := findMiddleKey(m.keyBytes[first:end], first)
		load, loadKey := findMiddleKey(m.keyLoads[first:end], first)
		statistics = append(statistics, wire.RangeStatistics{
			Range: r.ID, Group: r.Group, Bytes: uint64(bytes), KeysPerSecond: uint64(load * (0.97 + 0.06*m.random.Float64())), SizeSplitKey: sizeKey, LoadSplitKey: loadKey,
		})
		statistics[index].IsMergeCandidate = d.IsMergeCandidate(index, uint64(bytes))
		if loadKey != nil && load > minLoadDeviation {
			statistics[index].LoadQuantiles = listModelQuantiles(m.keyLoads[first:end], first, load)
		}
		first = end
	}
	return statistics
}

func (m *model) takeLoadReport() *LoadReport {
	d, reports := m.directory, map[kv.NodeID]*wire.NodeReport{}
	for _, node := range d.Nodes {
		if !node.Retired && !slices.Contains(m.downNodes, node.ID) {
			reports[node.ID] = &wire.NodeReport{Incarnation: m.incarnations[node.ID], StoragePressure: m.storagePressures[node.ID]}
		}
	}
	for _, group := range d.Groups {
		voters := m.voters[group.ID]
		healthy := slices.DeleteFunc(slices.Clone(voters), func(id kv.ReplicaID) bool { return reports[id.Node()] == nil || id.Node() == m.laggingNode })
		if len(healthy) >= 2 && (group.ID == 0 || group.ID != m.unreportedGroup) {
			report := reports[healthy[0].Node()]
			report.Groups = append(report.Groups, wire.GroupReport{Group: group.ID, Voters: voters, HealthyVoters: healthy})
		}
	}
	byGroup := map[kv.GroupID][]wire.RangeStatistics{}
	for _, s := range m.measureRanges() {
		byGroup[s.Group] = append(byGroup[s.Group], s)
	}
	for _, report := range reports {
		var statistics []wire.RangeStatistics
		for _, group := range report.Groups {
			statistics = append(statistics, byGroup[group.Group]...)
		}
		AddStatistics(report, statistics)
	}
	return NewLoadReport(d, reports)
}

// applyChanges also checks the rules that hold for every directory.
func (m *model) applyChanges() {
	m.Helper()
	d := m.directory
	m.requireNoError(codec.Decode(codec.Append(nil, d), &directory.Directory{}))
	groupBytes, receiveCounts := map[kv.GroupID]float64{}, map[kv.NodeID]float64{}
	for _, statistics := range m.measureRanges() {
		groupBytes[statistics.Group] += float64(statistics.Bytes)
	}
	for _, group := range d.Groups {
		zones, newCount := map[string]bool{}, 0
		for _, id := range group.Replicas {
			zones[d.FindNode(id.Node()).Zone] = true
			if voters := m.voters[group.ID]; voters != nil && !slices.Contains(voters, id) {
				newCount, m.copiedBytes = newCount+1, m.copiedBytes+groupBytes[group.ID]
				if receiveCounts[id.Node()] >= float64(max(1, m.maxReceiveCount)) && d.Settings.FixedGroupCount == 0 {
					m.Fatalf("node %d starts a copy beside copy_count=%.2f, expected fewer than %d", id.Node(), receiveCounts[id.Node()], max(1, m.maxReceiveCount))
				}
				// A copy below 16 MiB counts as a fraction, and at least as an eighth.
				receiveCounts[id.Node()] += min(max(groupBytes[group.ID]/(16<<20), 0.125), 1)
			}
		}
		if !group.IsRemoved() && (len(zones) != directory.ReplicaCount || newCount > 1) {
			m.Fatalf("group %d is in %d zones and has %d new replicas, expected 3 and at most 1", group.ID, len(zones), newCount)
		}
		m.voters[group.ID] = group.Replicas
	}
	if len(d.Handovers) > 0 {
		m.directory = d.MakeSuccessor()
		for _, h := range d.Handovers {
			m.directory.FinishHandover(h.Source, h.ID, m.random.Float64() >= m.faultProbability && !hasNode(d.Groups[h.Source].Replicas, m.slowNode))
		}
	}
}

// runUntilConverged fails if the planner never stops.
func (m *model) runUntilConverged() {
	m.Helper()
	for roundCount, unchangedCount := 0, 0; unchangedCount < unchangedRoundCount; roundCount, unchangedCount = roundCount+1, unchangedCount+1 {
		if roundCount == maxRoundCount {
			m.Fatalf("the layout still changes after round_count=%d: %v", roundCount, m.getLayout())
		}
		if m.random.Float64() < m.faultProbability/4 {
			m.planner, unchangedCount = &Planner{}, 0
		}
		if m.runRound(roundInterval) {
			unchangedCount = 0
		}
	}
}

// runRound reports whether the directory changed or the planner tried to change it.
func (m *model) runRound(interval time.Duration) (isActive bool) {
	m.Helper()
	m.now += interval
	loadReport := m.takeLoadReport()
	m.applyChanges()
	before := codec.Append(nil, loadReport.Directory)
	if m.maxReceiveCount = 0; m.planner.scatter != nil {
		m.maxReceiveCount = scatterCopyFactor
	}
	next, err := m.planner.Plan(loadReport, nil, m.now)
	m.requireNoError(err)
	if !slices.Equal(before, codec.Append(nil, loadReport.Directory)) {
		m.Fatal("the published directory was modified")
	}
	isActive = next != nil || loadReport.Directory != m.directory
	if next != nil && loadReport.Directory == m.directory && m.random.Float64() >= m.faultProbability {
		m.directory = next
		m.changeCount++
	}
	return isActive
}

func (m *model) getLayout() *parakvv1.Layout {
	layout := m.takeLoadReport().DescribeLayout()
	layout.Nodes = slices.DeleteFunc(layout.Nodes, func(node *parakvv1.NodeLayout) bool { return node.State != parakvv1.NodeState_NODE_STATE_ACTIVE })
	return layout
}

func getLeasedRanges(node *parakvv1.NodeLayout) float64 { return float64(node.LeasedRangeCount) }
func getStoredBytes(node *parakvv1.NodeLayout) float64  { return float64(node.StoredBytes) }
func getLoad(node *parakvv1.NodeLayout) float64         { return float64(node.KeysPerSecond) }

// requireEven compares the nodes of the zones.
func (m *model) requireEven(name, zones string, getValue func(*parakvv1.NodeLayout) float64, tolerance float64) {
	m.Helper()
	var values []float64
	total := 0.0
	for _, node := range m.getLayout().Nodes {
		if slices.Contains([]rune(zones), rune(node.Zone[0])) {
			values, total = append(values, getValue(node)), total+getValue(node)
		}
	}
	if mean := total / float64(len(values)); math.Max(slices.Max(values)-mean, mean-slices.Min(values)) > tolerance*mean {
		m.Errorf("%s=%.0f in zones=%s, expected within %.0f%% of %.0f", name, values, zones, 100*tolerance, mean)
	}
}

// requireBalanced is for equal zones.
func (m *model) requireBalanced() {
	m.Helper()
	layout := m.getLayout()
	if maxTripleCount := len(layout.Nodes) / 3 * 5 / 4; int(layout.TripleCount) > maxTripleCount || layout.GroupCount != layout.DesiredGroupCount {
		m.Errorf("triple_count=%d group_count=%d, expected at most %d and %d", layout.TripleCount, layout.GroupCount, maxTripleCount, layout.DesiredGroupCount)
	}
	m.requireEven("stored_bytes", "abc", getStoredBytes, 0.15)
	if !directory.IsLargeCluster(len(layout.Nodes)/3) || m.planner.leaseMode == leaseModeSpread {
		m.requireEven("leased_ranges", "abc", getLeasedRanges, 0.15)
	} else {
		m.requireGathered()
	}
}

// requireGathered expects one leaseholder per triple, in equal zones, with even ranges.
func (m *model) requireGathered() {
	m.Helper()
	layout := m.getLayout()
	tripleCount := len(layout.Nodes) / 3
	leaseholders := slices.DeleteFunc(layout.Nodes, func(node *parakvv1.NodeLayout) bool { return node.LeasedGroupCount == 0 })
	if len(leaseholders) != tripleCount {
		m.Fatalf("leaseholder_count=%d, expected %d", len(leaseholders), tripleCount)
	}
	zoneCounts, meanRangeCount := map[string]int{}, float64(layout.RangeCount)/float64(tripleCount)
	for _, node := range leaseholders {
		if zoneCounts[node.Zone]++; zoneCounts[node.Zone] > (tripleCount+2)/3 {
			m.Errorf("zone %s has more than a third of leaseholder_count=%d", node.Zone, tripleCount)
		}
		if math.Abs(getLeasedRanges(node)-meanRangeCount) > 0.15*meanRangeCount {
			m.Errorf("node %d has leased_range_count=%d, expected within 15%% of %.0f", node.NodeId, node.LeasedRangeCount, meanRangeCount)
		}
	}
}

func (m *model) setTripleLoad(keysPerSecond float64) {
	m.keyLoads = slices.Repeat([]float64{keysPerSecond * float64(len(m.directory.Nodes)/3) / modelKeyCount}, modelKeyCount)
}
