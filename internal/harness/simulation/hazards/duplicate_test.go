package hazards

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// Each copy locks the keys whose leaseholders are in its own zone first.
func TestOlderOfTwoConcurrentCopiesCommitsInOneRound(t *testing.T) {
	s := startScript(t)
	coordinators := s.cluster.Hosts[6:]
	makeInsertions := func(number int) (insertions operations) {
		for _, prefix := range []string{alice, audit, batch, bob, carol} {
			insertions = append(insertions, makePutIfAbsent(fmt.Sprintf("%s/%d", prefix, number), "row"))
		}
		recordIndex := number % len(insertions)
		return slices.Concat(insertions[recordIndex:], insertions[:recordIndex])
	}
	var singleTime, duplicatedTime time.Duration
	const pairCount = 30
	for number := range pairCount {
		single := s.submitBatch(coordinators[number%3], makeInsertions(pairCount+number)...)
		single.requireCommit()
		singleTime += single.Completed - single.Submitted
		s.runFor(quietPeriod)

		winner, loser := s.submitBatch(coordinators[number%3], makeInsertions(number)...), s.submitBatch(coordinators[(number+1)%3], makeInsertions(number)...)
		if winner.awaitResponse().GetError() != nil {
			winner, loser = loser, winner
		}
		winner.requireCommit()
		loser.requireError(reasonConditionFailed)
		duplicatedTime += winner.Completed - winner.Submitted
		s.runFor(quietPeriod)
	}
	s.requireEventCount("transaction_wounded", 0)
	requireBelow(s, "total_latency", duplicatedTime, singleTime*5/4)
}
