package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

const (
	strandedAccountCount = 1000
	// strandingTime spreads the transfers, so that they do not overload the cluster.
	// It is well within the time that a coordinator works on one attempt.
	strandingTime = parakvv1.DefaultRequestTimeout * 2 / 5
	// minStrandingRate shortens strandingTime for few transfers.
	minStrandingRate = 500
	// settleTime lets the writes of the last transfers replicate.
	settleTime = 300 * time.Millisecond
)

// stranding is transfers that all go through one coordinator, whose injected
// faults keep it from finishing them.
type stranding struct {
	coordinator member
	db          *client.DB
	transfers   [][]history.Operation
	// attempts is complete once requests has been waited for.
	attempts []*attempt
	requests sync.WaitGroup
}

// newStranding also returns the ledger of the transfers, whose accounts the caller opens.
func newStranding(random *rand.Rand, keys keySpace, transferCount int) (*stranding, ledger) {
	s := &stranding{attempts: make([]*attempt, transferCount)}
	l := ledger{keySpace: keys, accountCount: strandedAccountCount, isAlwaysFunded: true}
	for number := range transferCount {
		s.transfers = append(s.transfers, l.generateTransfer(random, number, number))
	}
	return s, l
}

// prepareStranding opens accounts that no load uses, so that only the readers
// of a scenario wait for the stranded locks. It also returns the main load, whose
// clients avoid the coordinator for the same reason.
func (r *run) prepareStranding(ctx context.Context, transferCount int) (*stranding, *load, error) {
	coordinator, isRankedLast, err := r.selectStrandedCoordinator(ctx)
	if err != nil {
		return nil, nil, err
	}
	s, l := newStranding(r.random, keySpace{namespace: "stranded", partitions: r.partitions}, transferCount)
	s.coordinator = coordinator
	clients := r.clients
	var main *load
	err = runSteps(
		func() error { return r.openAccounts(ctx, l) },
		func() (err error) { s.db, err = r.connectToCoordinator(ctx, s.coordinator.Node); return err },
		func() (err error) {
			if !isRankedLast {
				clients, err = r.connectClients(ctx, r.listOtherNodes(s.coordinator.Node))
			}
			return err
		},
		func() (err error) { main, err = r.newMainLoad(ctx, clients); return err },
	)
	return s, main, err
}

// selectStrandedCoordinator returns a leaseholder, so that its failure includes a failover. If the
// cluster ranks its coordinators, that is the last of its zone, which clients use only under overload.
func (r *run) selectStrandedCoordinator(ctx context.Context) (node member, isRankedLast bool, err error) {
	node = sampleElement(r.random, r.partitions).replicas[0]
	description, err := r.cluster.Describe(ctx)
	zone, highestRank := node.Zone, uint32(0)
	for _, candidate := range description.GetNodes() {
		if candidate.Zone == zone && candidate.CoordinatorRank > highestRank {
			index := slices.IndexFunc(r.nodes, func(n localcluster.Node) bool { return n.Address == candidate.Address })
			node, highestRank = member{r.nodes[index], candidate.NodeId}, candidate.CoordinatorRank
		}
	}
	return node, highestRank > 0, err
}

// injectStranding keeps the transactions of the coordinators STAGING, and makes a
// fraction of them lose a write.
func (r *run) injectStranding(ctx context.Context, lostFraction float64, coordinators ...localcluster.Node) error {
	r.markNodesFaulty(coordinators...)
	return r.injectFaults(ctx, "strand transactions", coordinators, func(faults *localcluster.Faults) {
		faults.StrandTransactions, faults.LostWriteFraction = true, lostFraction
	})
}

// sendTransfers returns after at most strandingTime, when the last transfer has started.
func (s *stranding) sendTransfers(ctx context.Context, r *recorder) {
	start, interval := time.Now(), min(strandingTime/time.Duration(len(s.transfers)), time.Second/minStrandingRate)
	for index, operations := range s.transfers {
		time.Sleep(time.Until(start.Add(time.Duration(index) * interval)))
		s.requests.Go(func() {
			s.attempts[index], _ = r.commitBatch(ctx, s.db, operations)
			s.attempts[index].LostContact = true // The only node of s.db fails.
		})
	}
}

// strandTransfers sends the transfers, and returns once at least minCount
// of their records are STAGING at the same time, or else shortly before the first would time out.
func (r *run) strandTransfers(ctx context.Context, s *stranding, minCount int) (nodeTotals, error) {
	start := time.Now()
	s.sendTransfers(ctx, r.recorder)
	// After its deadline, the client's outcome query recovers a transaction.
	settledAt, deadline := time.Now().Add(settleTime), start.Add(parakvv1.DefaultRequestTimeout*4/5)
	totals, err := r.waitForNodes(ctx, "stranded transactions", func(t nodeTotals) bool {
		return (t.countStagingRecords(s.coordinator.id) >= minCount && time.Now().After(settledAt)) || time.Now().After(deadline)
	})
	r.report.StrandedCount = totals.countStagingRecords(s.coordinator.id)
	return totals, err
}

func requireStrandedCount(strandedCount, minCount int) error {
	if strandedCount >= minCount {
		return nil
	}
	return fmt.Errorf("stranded_count=%d, expected at least %d; on a saturated cluster, a coordinator admits fewer unfinished transactions", strandedCount, minCount)
}

// abandonRequests ends the requests that have no response as ambiguous, at their deadlines.
// A cancellation would make the client ask for their outcomes, and so recover them.
func (s *stranding) abandonRequests() {
	s.db.Close()
	s.requests.Wait()
}

// addStrandingMargin allows for transfers that lie within one group and so have
// no record.
func addStrandingMargin(minCount int) int { return minCount + minCount/50 + 10 }
