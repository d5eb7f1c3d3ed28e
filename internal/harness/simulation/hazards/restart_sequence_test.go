package hazards

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
)

var (
	runsAllSequences = flag.Bool("all-sequences", false, "run every kind of stop in every restart sequence, instead of a random one")
	sequenceCount    = flag.Int("sequence-count", 16, "the number of random restart sequences on 9 nodes")
)

// settledDelay lets the running nodes notice a stop and commit without the stopped one.
const settledDelay = time.Second

// stopKinds leave a node's disk untouched.
var stopKinds = []struct {
	name string
	stop func(*simulation.Host, *rand.Rand)
}{
	{"kill", func(host *simulation.Host, _ *rand.Rand) { host.Crash(simulation.CrashProcess) }},
	{"pause", func(host *simulation.Host, _ *rand.Rand) { host.Pause() }},
	{"stop", func(host *simulation.Host, random *rand.Rand) {
		if host.Stop(); random.IntN(2) == 0 {
			host.Reboot()
		}
	}},
}

// sequenceStep stops its host in the way of stopKinds[kindIndex] if it runs, and otherwise starts or resumes it.
type sequenceStep struct{ hostIndex, kindIndex int }

// listRestartSequences returns the sequences of stepCount steps on three hosts, up to their
// symmetry. Each stop is of the first kindCount kinds.
func listRestartSequences(prefix []sequenceStep, stepCount, kindCount int) (sequences [][]sequenceStep) {
	if len(prefix) == stepCount {
		return [][]sequenceStep{prefix}
	}
	var isDown [3]bool
	usedCount := 0
	for _, step := range prefix {
		isDown[step.hostIndex], usedCount = !isDown[step.hostIndex], max(usedCount, step.hostIndex+1)
	}
	for hostIndex := range min(usedCount+1, len(isDown)) {
		for kindIndex := 0; kindIndex == 0 || (kindIndex < kindCount && !isDown[hostIndex]); kindIndex++ {
			sequences = append(sequences, listRestartSequences(append(slices.Clip(prefix), sequenceStep{hostIndex, kindIndex}), stepCount, kindCount)...)
		}
	}
	return sequences
}

func TestTwoOfThreeNodesServeAfterEverySequenceOfSixSteps(t *testing.T) {
	t.Parallel()
	kindCount := 1
	if *runsAllSequences {
		kindCount = len(stopKinds)
	}
	for index, steps := range listRestartSequences(nil, 6, kindCount) {
		t.Run(strconv.Itoa(index), func(t *testing.T) {
			random := rand.New(rand.NewPCG(*seed, uint64(index)))
			for stepIndex := 0; stepIndex < len(steps) && !*runsAllSequences; stepIndex++ {
				steps[stepIndex].kindIndex = random.IntN(len(stopKinds))
			}
			runSequenceSteps(t, 3, steps, random)
		})
	}
}

func TestGroupsWithTwoRunningNodesServeAfterRandomSequences(t *testing.T) {
	t.Parallel()
	const nodeCount, stepCount = 9, 14
	for index := range *sequenceCount {
		t.Run(strconv.Itoa(index), func(t *testing.T) {
			random := rand.New(rand.NewPCG(*seed, uint64(index)))
			steps := make([]sequenceStep, stepCount)
			for stepIndex := range steps {
				steps[stepIndex] = sequenceStep{random.IntN(nodeCount), random.IntN(len(stopKinds))}
			}
			runSequenceSteps(t, nodeCount, steps, random)
		})
	}
}

// The last node to lose power still hears from the other node of the dead one's zone, which is in other groups.
func TestContactIsJudgedPerGroup(t *testing.T) {
	q := startRestartSequence(t, 4, *seed)
	defer q.cluster.Close()
	dead, second, last := q.cluster.Hosts[0], q.cluster.Hosts[1], q.cluster.Hosts[2]
	for _, host := range []*simulation.Host{dead, second, last} {
		crashHosts(host)
		q.runFor(separationPeriod)
	}
	q.restartHosts(second, last)
	q.isDown[dead] = true
	q.requireMajoritiesToCommit()
}

// restartSequence adds 1 to each key ten times a second, through its own node if that runs.
type restartSequence struct {
	*script
	keys   []string
	adds   map[string][]call
	isDown map[*simulation.Host]bool
}

// startRestartSequence creates two groups per node, with one key each. The caller closes the
// cluster, because a testing.T keeps its cleanups, and with them thousands of clusters.
func startRestartSequence(t *testing.T, nodeCount int, seed uint64) *restartSequence {
	return startRestartSequenceWith(t, simulation.Config{Seed: seed, NodeCount: nodeCount})
}

func startRestartSequenceWith(t *testing.T, config simulation.Config) *restartSequence {
	t.Parallel()
	q := &restartSequence{keys: []string{alice}, adds: map[string][]call{}, isDown: map[*simulation.Host]bool{}}
	nodeCount := config.NodeCount
	for number := 1; number < 2*nodeCount; number++ {
		config.SplitKeys = append(config.SplitKeys, fmt.Sprintf("key%02d", number))
	}
	q.keys, config.GroupCount, config.Settings.IsBalancingPaused = append(q.keys, config.SplitKeys...), 2*nodeCount, true
	cluster, err := simulation.NewCluster(config)
	if err != nil {
		t.Fatal(err)
	}
	q.script = &script{T: t, cluster: cluster, observer: cluster.Hosts[0]}
	q.waitUntilConverged()
	for _, key := range q.keys {
		q.submitBatch(q.observer, makePut(key, "0")).requireCommit()
	}
	return q
}

// runSequenceSteps follows each step at once, after a part of settledDelay, or after all
// of it. After the latter and at the end, each group with two running nodes must commit.
func runSequenceSteps(t *testing.T, nodeCount int, steps []sequenceStep, random *rand.Rand) {
	q := startRestartSequence(t, nodeCount, random.Uint64())
	defer q.cluster.Close()
	var descriptions []string
	defer func() { t.Log(strings.Join(descriptions, ", ")) }()
	for index, step := range steps {
		host, action := q.cluster.Hosts[step.hostIndex], "start"
		if q.isDown[host] = !q.isDown[host]; q.isDown[host] {
			action = stopKinds[step.kindIndex].name
			stopKinds[step.kindIndex].stop(host, random)
		} else {
			host.Resume()
			host.Restart()
		}
		delay := []time.Duration{0, time.Duration(random.Int64N(int64(settledDelay))), settledDelay, settledDelay}[random.IntN(4)]
		descriptions = append(descriptions, fmt.Sprintf("%s %v delay=%v", action, host, delay))
		if q.runUnderLoad(delay); delay == settledDelay || index == len(steps)-1 {
			q.requireMajoritiesToCommit()
		}
	}
	q.healFaults()
	q.requireEveryAcknowledgedAdd()
}

func (q *restartSequence) runUnderLoad(duration time.Duration) {
	const interval = 100 * time.Millisecond
	for end := q.cluster.Now() + duration; q.cluster.Now() < end; q.runFor(min(interval, end-q.cluster.Now())) {
		for index, key := range q.keys {
			if host := q.cluster.Hosts[index%len(q.cluster.Hosts)]; !q.isDown[host] {
				q.submitAdd(host, key)
			}
		}
	}
}

func (q *restartSequence) submitAdd(host *simulation.Host, key string) call {
	add := q.submitRequest(host, &parakvv1.Request{Body: &parakvv1.Request_CommitBatch{CommitBatch: &parakvv1.CommitBatchRequest{Operations: operations{makeAdd(key, 1)}}}})
	q.adds[key] = append(q.adds[key], add)
	return add
}

func (q *restartSequence) requireMajoritiesToCommit() {
	for _, key := range q.keys {
		leader, firstFollower, secondFollower := q.getInitialMembers(key)
		running := slices.DeleteFunc([]*simulation.Host{leader, firstFollower, secondFollower}, func(host *simulation.Host) bool { return q.isDown[host] })
		if len(running) >= 2 {
			q.waitUntil("the group of "+key+" commits", func() bool { return q.submitAdd(running[0], key).awaitResponse().GetCommitBatch() != nil })
		}
	}
}

func (q *restartSequence) requireEveryAcknowledgedAdd() {
	q.runFor(quietPeriod) // The observer's next probe ends the outages that it has seen.
	for _, key := range q.keys {
		acknowledgedCount := 0
		for _, add := range q.adds[key] {
			if add.Response.GetCommitBatch() != nil {
				acknowledgedCount++
			}
		}
		sum, err := strconv.Atoi(string(q.submitGet(key).awaitSuccess().GetGet().Rows[0].Value))
		if q.requireSuccess(err); sum < acknowledgedCount || sum > len(q.adds[key]) {
			q.Fatalf("key=%s has sum=%d, expected %d to %d", key, sum, acknowledgedCount, len(q.adds[key]))
		}
	}
}
