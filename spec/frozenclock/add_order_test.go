package frozenclock

import "testing"

// A transfer adds to a key of addGroup, and writes one of otherGroup. Just before its Prepare, otherGroup has served a read
// at a timestamp without a bound, so the transfer commits above that. A later add from an unrelated coordinator asks only
// addGroup. Its timestamp is therefore above the transfer's only if the history of addGroup depends on the read's timestamp.

const (
	coordinator = iota
	addGroup
	otherGroup
	processCount
)

type transferProcess struct {
	history history
	// hasPrepare is set once the process has heard of the transfer. delayCount is the longest chain of messages since its start.
	hasPrepare bool
	delayCount int
	// preparedGroups has a bit for each group that the process knows to have the Prepare.
	preparedGroups uint8
}

type transferExecution struct {
	processes     [processCount]transferProcess
	readTimestamp int
}

// listTransferSuccessors lets any process send to any other, also before the transfer has reached it.
func listTransferSuccessors(e transferExecution) (successors []transferExecution) {
	for senderID := range e.processes {
		for receiverID := range e.processes {
			if senderID == receiverID {
				continue
			}
			next := e
			sender, receiver := &next.processes[senderID], &next.processes[receiverID]
			sender.history = sender.history.appendEvent("sends to", receiverID)
			successors = append(successors, next) // The message is lost, or still in transit.
			if sender.hasPrepare {
				if receiverID == otherGroup && !receiver.hasPrepare {
					receiver.history = receiver.history.appendEvent("serves a read at", e.readTimestamp)
				}
				receiver.hasPrepare, receiver.delayCount = true, max(receiver.delayCount, sender.delayCount+1)
				receiver.preparedGroups |= sender.preparedGroups | 1<<receiverID
			}
			receiver.history = receiver.history.appendEvent("receives", sender.history)
			successors = append(successors, next)
		}
	}
	return successors
}

func TestAcknowledgementThatOrdersLaterAddsNeedsThreeMessageDelays(t *testing.T) {
	const maxStepCount, bothGroups = 5, 1<<addGroup | 1<<otherGroup
	var executions []transferExecution
	// readTimestamps has a bit for each read timestamp with which addGroup can have a history.
	readTimestamps := map[history]int{}
	for _, readTimestamp := range []int{1, 2} {
		initial := transferExecution{readTimestamp: readTimestamp}
		for id := range initial.processes {
			initial.processes[id] = transferProcess{history: history(id), hasPrepare: id == coordinator}
		}
		for e := range listExecutions(initial, maxStepCount, listTransferSuccessors) {
			executions = append(executions, e)
			readTimestamps[e.processes[addGroup].history] |= readTimestamp
		}
	}
	isUnsafe := map[history]bool{}
	for _, e := range executions {
		if readTimestamps[e.processes[addGroup].history] != e.readTimestamp {
			isUnsafe[e.processes[coordinator].history] = true
		}
	}
	minCommitDelayCount, minSafeDelayCount := maxStepCount, maxStepCount
	for _, e := range executions {
		if p := e.processes[coordinator]; p.preparedGroups&bothGroups == bothGroups {
			minCommitDelayCount = min(minCommitDelayCount, p.delayCount)
			if !isUnsafe[p.history] {
				minSafeDelayCount = min(minSafeDelayCount, p.delayCount)
			}
		}
	}
	t.Logf("execution_count=%d", len(executions))
	if minCommitDelayCount != 2 || minSafeDelayCount != 3 {
		t.Fatalf("min_commit_delay_count=%d min_safe_delay_count=%d, expected 2 and 3", minCommitDelayCount, minSafeDelayCount)
	}
}
