package restart

import (
	"fmt"
	"hash/maphash"
	"testing"
)

// This model has no protocol. A node stores every event that it has had and every history that it
// has received, which is all that any protocol can know. If a rollback leaves faultyNode and laggingNode
// with the histories of an execution without a fault, no protocol can wait after one and serve after the other.

const maxStepCount = 5

var historySeed = maphash.MakeSeed()

type historyNode struct {
	history   uint64
	isStopped bool
	// hasLaterEvent is set if history includes an event of faultyNode that followed the copy.
	hasLaterEvent bool
}

func (n *historyNode) appendEvent(event string) {
	n.history = maphash.String(historySeed, fmt.Sprint(n.history, event))
}

type execution struct {
	nodes [nodeCount]historyNode
	// copied is an earlier state of faultyNode's whole machine, or zero.
	copied historyNode
}

// view is all that faultyNode and laggingNode have when the former starts and the third node is unreachable.
type view struct{ faultyHistory, laggingHistory uint64 }

func (e execution) listSuccessors() (successors []execution) {
	for id, n := range e.nodes {
		events := []string{"starts"}
		if !n.isStopped {
			events = []string{"stops cleanly", "is killed"}
		}
		for _, event := range events {
			next := e
			next.nodes[id].isStopped = !n.isStopped
			successors = append(successors, next.recordEvent(id, event))
		}
		for senderID, sender := range e.nodes {
			if senderID == id || sender.isStopped {
				continue
			}
			next := e.recordEvent(senderID, fmt.Sprint("sends to ", id))
			successors = append(successors, next) // The message is lost.
			if !n.isStopped {
				next.nodes[id].hasLaterEvent = n.hasLaterEvent || next.nodes[senderID].hasLaterEvent
				successors = append(successors, next.recordEvent(id, fmt.Sprint("receives ", next.nodes[senderID].history)))
			}
		}
	}
	if e.copied == (historyNode{}) {
		e.copied = e.nodes[faultyNode]
		successors = append(successors, e)
	}
	return successors
}

func (e execution) recordEvent(id int, event string) execution {
	n := &e.nodes[id]
	n.appendEvent(event)
	n.hasLaterEvent = n.hasLaterEvent || (id == faultyNode && e.copied != historyNode{})
	return e
}

func listExecutions() map[execution]bool {
	var initial execution
	for id := range initial.nodes {
		initial = initial.recordEvent(id, fmt.Sprint("is node ", id))
	}
	executions, frontier := map[execution]bool{initial: true}, []execution{initial}
	for range maxStepCount {
		var reached []execution
		for _, e := range frontier {
			for _, next := range e.listSuccessors() {
				if !executions[next] {
					executions[next], reached = true, append(reached, next)
				}
			}
		}
		frontier = reached
	}
	return executions
}

func TestRollbackOfAMachineIsDetectableExactlyIfTheLaggingNodeHasALaterEvent(t *testing.T) {
	executions, intactViews := listExecutions(), map[view]bool{}
	for e := range executions {
		if e.nodes[faultyNode].isStopped {
			intactViews[view{e.nodes[faultyNode].history, e.nodes[laggingNode].history}] = true
		}
	}
	type rollbackKind struct{ isCopyOfStoppedNode, isDetectable bool }
	counts := map[rollbackKind]int{}
	for e := range executions {
		// The third node may have committed an entry with the part of the history that the rollback erases.
		if !e.nodes[getThirdNode(faultyNode, laggingNode)].hasLaterEvent {
			continue
		}
		restored, lagging := e.copied, e.nodes[laggingNode]
		if !restored.isStopped {
			restored.appendEvent("is killed")
		}
		isDetectable := !intactViews[view{restored.history, lagging.history}]
		if isDetectable != lagging.hasLaterEvent {
			t.Fatalf("is_detectable=%t in execution=%+v", isDetectable, e)
		}
		counts[rollbackKind{e.copied.isStopped, isDetectable}]++
	}
	if t.Logf("execution_count=%d rollback_counts=%+v", len(executions), counts); len(counts) != 4 {
		t.Fatalf("kind_count=%d, expected 4", len(counts))
	}
}
