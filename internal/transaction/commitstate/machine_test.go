package commitstate

import (
	"slices"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const lockTimestamp = 7

// history is what a coordinator and the groups know, apart from the Machine.
type history struct {
	sentCount, replicatedCount int
	isCommitRequested          bool
	// mayCommit is set once a message was sent that can commit the transaction.
	mayCommit, isLastPrepareSent, isFenced bool
	recordStatus                           wire.Status
	// The coordinator owes the Machine an event for each of these.
	isDeciding, isResolving, isReporting bool
	areCallsCancelled                    bool
	responseCount, releaseCount          int
}

func (h *history) listEvents(m *Machine) (events []Event) {
	const maxPrepareCount = 3
	if !h.areCallsCancelled && m.GetState().CanAbort() {
		events = append(events, Event{Kind: AbortRequested})
		if h.replicatedCount < h.sentCount {
			events = append(events, Event{Kind: PrepareReplicated, Timestamp: lockTimestamp}, Event{Kind: PrepareFenced})
		}
		if h.sentCount < maxPrepareCount && (!h.isCommitRequested || h.replicatedCount < h.sentCount) && !m.isOneEntry {
			events = append(events, Event{Kind: PreparesSent, PrepareCount: 1})
		}
		switch {
		case m.isOneEntry:
			events = append(events, Event{Kind: OneEntrySplit})
		case !h.isCommitRequested:
			events = append(events, Event{Kind: CommitRequested})
		case !h.isLastPrepareSent && h.sentCount == 0:
			events = append(events, Event{Kind: OneEntrySent, PrepareCount: 1}, Event{Kind: FirstRoundSent, PrepareCount: 1}, Event{Kind: RecordStaged, PrepareCount: 2})
		case !h.isLastPrepareSent:
			events = append(events, Event{Kind: FirstRoundSent}, Event{Kind: RecordStaged, PrepareCount: 1})
		}
	}
	if h.isDeciding {
		events = append(events, Event{Kind: RecordResponded}, Event{Kind: RecordResponded, Status: wire.StatusExpired},
			Event{Kind: RecordResponded, Status: wire.StatusCommitted, Timestamp: lockTimestamp})
		if h.responseCount == 0 {
			events = append(events, Event{Kind: RecordResponded, Status: wire.StatusAborted})
		}
	}
	if h.isResolving {
		events = append(events, Event{Kind: ResolutionFinished})
	}
	if h.isReporting {
		events = append(events, Event{Kind: AbortReported})
	}
	return events
}

func (h *history) recordEvent(event Event) {
	h.sentCount += event.PrepareCount
	switch event.Kind {
	case CommitRequested:
		h.isCommitRequested = true
	case RecordStaged, OneEntrySent, FirstRoundSent:
		h.isLastPrepareSent, h.mayCommit = true, event.Kind != FirstRoundSent
	case PrepareReplicated:
		h.replicatedCount++
	case PrepareFenced:
		h.isFenced = true
	case RecordResponded:
		h.isDeciding, h.recordStatus = false, event.Status
	case ResolutionFinished:
		h.isResolving = false
	case AbortReported:
		h.isReporting = false
	default:
	}
}

// recordAction reports whether the action keeps the invariants.
func (h *history) recordAction(action Action) bool {
	isAbortCertain := !h.mayCommit || h.isFenced || h.recordStatus == wire.StatusAborted
	isReplicated := h.isLastPrepareSent && h.replicatedCount == h.sentCount
	switch action {
	case CancelCalls, FreePrepares:
		h.areCallsCancelled = true
		return action == CancelCalls || isReplicated
	case DecideCommit, DecideAbort:
		h.isDeciding, h.mayCommit = true, true
		return action == DecideAbort || isReplicated
	case NotifyAbort:
		return isAbortCertain
	case ResolveLocks:
		h.isResolving = true
		return isAbortCertain || h.recordStatus == wire.StatusCommitted
	case RespondCommitted:
		h.responseCount++
		return h.recordStatus == wire.StatusCommitted || (h.mayCommit && isReplicated)
	case RespondAmbiguous:
		h.responseCount++
		return h.mayCommit && h.recordStatus != wire.StatusCommitted && h.recordStatus != wire.StatusAborted
	case ReportAbort:
		h.responseCount, h.isReporting = h.responseCount+1, true
		return isAbortCertain
	case Release:
		h.releaseCount++
		return !h.isDeciding && !h.isResolving
	}
	return true
}

func TestEveryOrderOfEventsKeepsTheInvariantsAndEndsWithOneResponse(t *testing.T) {
	finalStates := map[State]int{}
	var exploreEvents func(m Machine, h history, trace []Event)
	exploreEvents = func(m Machine, h history, trace []Event) {
		events := h.listEvents(&m)
		if len(events) == 0 {
			finalStates[m.GetState()]++
			if h.responseCount != 1 || h.releaseCount != 1 || !m.IsReleased() || (m.GetState() == Committed && m.GetTimestamp() != lockTimestamp) {
				t.Fatalf("events=%+v end with machine=%+v history=%+v, expected one response and one release", trace, m, h)
			}
		}
		for _, event := range events {
			next, nextHistory, outbox := m, h, Outbox{}
			next.Step(event, &outbox)
			nextHistory.recordEvent(event)
			for _, action := range outbox.ListActions() {
				if !nextHistory.recordAction(action) {
					t.Fatalf("event=%+v after %+v has the unsafe action=%d", event, trace, action)
				}
			}
			exploreEvents(next, nextHistory, append(slices.Clip(trace), event))
		}
	}
	exploreEvents(Machine{}, history{}, nil)
	if len(finalStates) != 3 || min(finalStates[Committed], finalStates[Aborted], finalStates[Ambiguous]) == 0 {
		t.Fatalf("final_states=%v, expected committed, aborted and ambiguous", finalStates)
	}
}

func TestContradictingEventPanics(t *testing.T) {
	committed := Machine{state: Committed, timestamp: lockTimestamp}
	for name, test := range map[string]struct {
		machine Machine
		event   Event
	}{
		"abort after the commit":           {committed, Event{Kind: AbortRequested}},
		"aborted record after the commit":  {committed, Event{Kind: RecordResponded, Status: wire.StatusAborted}},
		"another commit timestamp":         {committed, Event{Kind: RecordResponded, Status: wire.StatusCommitted, Timestamp: lockTimestamp + 1}},
		"raised timestamp after staging":   {Machine{state: Staged}, Event{Kind: TimestampRaised}},
		"acknowledgement without Prepare":  {Machine{}, Event{Kind: PrepareReplicated}},
		"definite error of a staged write": {Machine{state: Staged}, Event{Kind: AbortReported}},
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("Step returned, expected a panic")
				}
			}()
			test.machine.Step(test.event, &Outbox{})
		})
	}
}
