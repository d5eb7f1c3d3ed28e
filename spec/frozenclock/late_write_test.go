package frozenclock

import "testing"

// A client has sent a write, which stays in transit for any time. The client may report the commit as ambiguous, after which
// any read must be final. The cluster is one process, so it knows all that any node does. It serves one read before the write arrives.

const maxClientMessageCount = 3

// clientMessage is zero unless it is in transit.
type clientMessage struct {
	history     history
	followsRead bool
}

type writeExecution struct {
	client, cluster history
	inTransit       [maxClientMessageCount]clientMessage
	sentCount       int
	// isLateRead is set if the read began after the report, so that the write must not commit.
	hasReported, hasServedRead, isLateRead, hasWrite bool
	// knowsOfRead is set once the client has a message that follows the read, and hasRoundTrip once the cluster has a later one from the client.
	knowsOfRead, hasRoundTrip bool
}

func listWriteSuccessors(e writeExecution) (successors []writeExecution) {
	addStep := func(isEnabled bool, step func(next *writeExecution)) {
		if isEnabled {
			next := e
			step(&next)
			successors = append(successors, next)
		}
	}
	addStep(!e.hasReported, func(next *writeExecution) {
		next.client, next.hasReported = e.client.appendEvent("reports an ambiguous commit"), true
	})
	addStep(!e.hasServedRead, func(next *writeExecution) {
		next.cluster, next.hasServedRead, next.isLateRead = e.cluster.appendEvent("serves the read"), true, e.hasReported
	})
	addStep(e.hasServedRead && !e.hasWrite, func(next *writeExecution) {
		next.cluster, next.hasWrite = e.cluster.appendEvent("receives the write"), true
	})
	addStep(true, func(next *writeExecution) {
		next.cluster = e.cluster.appendEvent("sends")
		next.client, next.knowsOfRead = e.client.appendEvent("receives", next.cluster), e.hasServedRead
	})
	addStep(e.sentCount < maxClientMessageCount, func(next *writeExecution) {
		next.client, next.sentCount = e.client.appendEvent("sends"), e.sentCount+1
		next.inTransit[e.sentCount] = clientMessage{history: next.client, followsRead: e.knowsOfRead}
	})
	for index, message := range e.inTransit {
		addStep(message.history != 0, func(next *writeExecution) {
			next.cluster, next.hasRoundTrip = e.cluster.appendEvent("receives", message.history), e.hasRoundTrip || message.followsRead
			next.inTransit[index] = clientMessage{}
		})
	}
	return successors
}

func TestWriteAfterAReadCommitsSafelyOnlyAfterARoundTripToItsClient(t *testing.T) {
	const maxStepCount = 9
	initial, isUnsafe := writeExecution{client: 1}, map[history]bool{}
	// The report is one further step.
	for e := range listExecutions(initial, maxStepCount+1, listWriteSuccessors) {
		isUnsafe[e.cluster] = isUnsafe[e.cluster] || e.isLateRead
	}
	countsByRoundTrip := map[bool]int{}
	for e := range listExecutions(initial, maxStepCount, listWriteSuccessors) {
		if !e.hasWrite || e.hasReported {
			continue
		}
		if isUnsafe[e.cluster] == e.hasRoundTrip {
			t.Fatalf("is_unsafe=%t in execution=%+v", isUnsafe[e.cluster], e)
		}
		countsByRoundTrip[e.hasRoundTrip]++
	}
	t.Logf("execution_counts_by_round_trip=%v", countsByRoundTrip)
	if len(countsByRoundTrip) != 2 {
		t.Fatalf("execution_counts_by_round_trip=%v, expected executions with and without one", countsByRoundTrip)
	}
}
