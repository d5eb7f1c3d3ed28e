package chaos

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/harness/history"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

// majorityLoss is a period in which some partitions have faults on a majority of their replicas.
type majorityLoss struct {
	interval
	isLostByPrefix map[string]bool
}

// markNodesFaulty counts the nodes as out of contact until markNodesHealthy.
func (r *run) markNodesFaulty(nodes ...localcluster.Node) {
	r.faultyNodes = append(excludeNodes(r.faultyNodes, nodes), nodes...)
	loss := majorityLoss{interval{r.readClock(), unboundedEnd}, map[string]bool{}}
	for _, p := range r.partitions {
		if 2*p.countReplicasOn(r.faultyNodes...) > len(p.replicas) {
			loss.isLostByPrefix[p.prefix] = true
		}
	}
	if len(loss.isLostByPrefix) > 0 {
		r.majorityLosses = append(r.majorityLosses, loss)
	}
}

func (r *run) markNodesHealthy() {
	r.faultyNodes = nil
	for index := range r.majorityLosses {
		r.majorityLosses[index].end = min(r.majorityLosses[index].end, r.readClock())
	}
}

// hasLostMajority reports whether a group with a key of the attempt had no majority while the attempt ran.
// The client fails over, so the fault of its node alone is no lost contact.
func (r *recorder) hasLostMajority(a *attempt) bool {
	return slices.ContainsFunc(r.majorityLosses, func(loss majorityLoss) bool {
		isLost := func(key string) bool { return loss.isLostByPrefix[key[:prefixBytes]] }
		return loss.overlaps(interval{a.Invoked, a.Completed}) &&
			(slices.ContainsFunc(listKeys(a.Operations), isLost) ||
				slices.ContainsFunc(a.Reads, func(read history.Read) bool { return read.Scan != nil && isLost(read.Scan.Start) }))
	})
}

// listExcusedPeriods returns the periods in which a request to any range may fail. During a
// majority loss, undecidable transactions keep their locks in healthy groups too.
func (r *run) listExcusedPeriods() []interval {
	periods := slices.Clone(r.excusedPeriods)
	for _, loss := range r.majorityLosses {
		periods = append(periods, loss.interval)
	}
	return periods
}

// beginExcusedPeriod permits failed requests, but no ambiguous ones, until endExcusedPeriods.
func (r *run) beginExcusedPeriod() {
	r.excusedPeriods = append(r.excusedPeriods, interval{r.readClock(), unboundedEnd})
}

func (r *run) endExcusedPeriods() {
	for index := range r.excusedPeriods {
		r.excusedPeriods[index].end = min(r.excusedPeriods[index].end, r.readClock())
	}
}

// checkAvailability requires a response to every request of the run outside the excused periods.
func (r *run) checkAvailability() {
	for _, l := range r.loads {
		l.requireService(interval{0, unboundedEnd}, r.listExcusedPeriods()...)
	}
}
