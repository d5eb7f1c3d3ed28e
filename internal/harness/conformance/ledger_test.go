package conformance

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

const (
	ledgerWorkerCount = 4
	// phaseTransferCount is what each worker commits before a fault, during it, and after it.
	phaseTransferCount = 12
	// phaseTimeout is below callTimeout, so a call that waits for a failed node instead of failing over exceeds it.
	phaseTimeout = callTimeout / 2
)

type nodeAction func(*localcluster.Cluster, context.Context, []localcluster.Node) error

func TestLedgerIsExactWhileANodeIsPaused(t *testing.T) {
	runNodeFault(t, (*localcluster.Cluster).Pause, (*localcluster.Cluster).Resume)
}

func TestLedgerIsExactWhileANodeIsDead(t *testing.T) {
	runNodeFault(t, (*localcluster.Cluster).Kill, (*localcluster.Cluster).Restart)
}

func TestLedgerIsExactWhileANodeIsIsolated(t *testing.T) {
	runNodeFault(t, isolateNodes, healPartition)
}

func isolateNodes(cluster *localcluster.Cluster, ctx context.Context, nodes []localcluster.Node) error {
	return cluster.Partition(ctx, nodes, false)
}

func healPartition(cluster *localcluster.Cluster, ctx context.Context, _ []localcluster.Node) error {
	return cluster.Heal(ctx)
}

func TestLedgerIsExactBehindALossyProxy(t *testing.T) {
	runCases(t, map[string]conformanceCase{"loss": func(e environment) {
		random := rand.New(rand.NewPCG(1, 2))
		run := e.connectThroughProxy(callTimeout, func(message proto.Message) error {
			if (isCommitRequest(message) || isCommitResponse(message)) && random.IntN(10) == 0 {
				return errLost
			}
			return nil
		})
		checkLedger(e, run, func() {}, func() {})
	}})
}

func runNodeFault(t *testing.T, injectFault, repairFault nodeAction) {
	cluster := startCluster(t)
	for index, subject := range implementations {
		t.Run(subject.name, func(t *testing.T) {
			e := environment{t, cluster, subject, binary(subject.name + "/")}
			nodes := []localcluster.Node{cluster.ListNodes()[index%len(cluster.ListNodes())]}
			checkLedger(e, e.connectDirectly(),
				func() { checkNoError(t, injectFault(cluster, t.Context(), nodes)) },
				func() {
					checkNoError(t, repairFault(cluster, t.Context(), nodes))
					checkNoError(t, cluster.WaitUntilReady(t.Context()))
				})
		})
	}
}

// ledgerLoad transfers 1 at a time without idempotency keys, so that a repeated or lost commit changes the balances.
type ledgerLoad struct {
	mutex sync.Mutex
	// responsesByWorker has every response so far.
	responsesByWorker [ledgerWorkerCount][]response
}

func (l *ledgerLoad) runWorker(ctx context.Context, index int, run driver, transfer request) {
	for ctx.Err() == nil {
		received := run(transfer)
		l.mutex.Lock()
		l.responsesByWorker[index] = append(l.responsesByWorker[index], received)
		l.mutex.Unlock()
	}
}

func (l *ledgerLoad) countResponses(index int) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.responsesByWorker[index])
}

// waitForPhase returns once every worker has phaseTransferCount more responses.
func (l *ledgerLoad) waitForPhase(t testing.TB, description string) {
	var initialCounts [ledgerWorkerCount]int
	for index := range initialCounts {
		initialCounts[index] = l.countResponses(index)
	}
	deadline := time.Now().Add(phaseTimeout)
	for index, initialCount := range initialCounts {
		for l.countResponses(index) < initialCount+phaseTransferCount {
			if time.Now().After(deadline) {
				t.Fatalf("worker=%d made no progress %s within timeout=%s", index, description, phaseTimeout)
			}
			time.Sleep(5 * time.Millisecond)
		}
	}
}

// checkLedger requires that the balances, and a feed that runs meanwhile, have exactly the acknowledged transfers.
func checkLedger(e environment, run driver, injectFault, repairFault func()) {
	source, target, endMarker := e.prefix+"a", e.prefix+"b", e.prefix+"end"
	start := e.runRequest(run, makeBatch(makePut(source, "0"), makePut(target, "0"))).Timestamp
	feed := make(chan response, 1)
	go func() {
		feed <- run(request{Call: "changes", Start: e.prefix, End: e.prefix + "z", Timestamp: start, Keys: []binary{endMarker}})
	}()
	ctx, stopWorkers := context.WithCancel(e.Context())
	defer stopWorkers()
	var load ledgerLoad
	var workers sync.WaitGroup
	for index := range ledgerWorkerCount {
		transfer := makeCommit([]string{"batch", "transaction"}[index%2],
			operation{Type: "add", Key: source, Delta: "-1", AllowNegative: true}, operation{Type: "add", Key: target, Delta: "1"})
		workers.Go(func() { load.runWorker(ctx, index, run, transfer) })
	}
	load.waitForPhase(e, "before the fault")
	injectFault()
	load.waitForPhase(e, "during the fault")
	repairFault()
	load.waitForPhase(e, "after the fault")
	stopWorkers()
	workers.Wait()

	commits := slices.Concat(load.responsesByWorker[:]...)
	slices.SortFunc(commits, func(a, b response) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	var expectedFeed [][]row
	for index, commit := range commits {
		e.checkEqual("the error of a transfer", commit.Error, callError{})
		total := binary(strconv.Itoa(index + 1))
		expectedFeed = append(expectedFeed, []row{{source, "-" + total, true, commit.Timestamp}, {target, total, true, commit.Timestamp}})
	}
	total := binary(strconv.Itoa(len(commits)))
	e.checkValues([]binary{source, target}, "-"+total, total)
	end := e.runRequest(run, makeBatch(makePut(endMarker, ""))).Timestamp
	received := <-feed
	e.checkEqual("the error of the feed", received.Error, callError{})
	e.checkEqual("the feed", received.Transactions, append(expectedFeed, []row{{endMarker, "", true, end}}))
}
