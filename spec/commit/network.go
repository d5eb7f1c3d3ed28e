package commit

import "fmt"

type requestKind uint8

const (
	kindNone requestKind = iota
	kindPrepare
	kindQuery
	kindInspect
	kindDecide
	// kindCreateRecord is the two-round protocol's Decide, which carries the record.
	kindCreateRecord
	kindResolve
	kindCleanup
	// kindReplay is only proposed. It delays the response to a repeated Prepare.
	kindReplay
	// kindRejection is only proposed. It is the fence of a Prepare that gives way to another transaction.
	kindRejection
	// kindRevocation is only proposed. It aborts and fences a proposed Prepare.
	kindRevocation
)

// request is a message to a leaseholder, or the command that it proposes for it.
// The command of a Query or an Inspect is a fence.
type request struct {
	kind  requestKind
	write writeID
	// timestamp is the commit timestamp, or the lock timestamp of a proposed Prepare.
	timestamp timestamp
}

func (r request) String() string {
	name := [...]string{"None", "Prepare", "Query", "Inspect", "Decide", "Decide with record", "Resolve", "Cleanup", "replay", "refusal", "revocation"}[r.kind]
	switch r.kind {
	case kindPrepare, kindReplay, kindRejection:
		return fmt.Sprintf("%s(write=%d stamp=%d)", name, r.write, r.timestamp)
	case kindDecide, kindCreateRecord, kindResolve:
		return fmt.Sprintf("%s(commit_timestamp=%d)", name, r.timestamp)
	default:
		return name
	}
}

// network holds every request that was ever sent. Each may arrive any number of
// times, at any time, also after its sender has ended.
type network struct {
	prepares                         set[writeID]
	decides, createRecords, resolves set[timestamp]
	hasCleanup                       bool
}

// listDelayedDeliveries delivers requests without a response to any call.
func (s system) listDelayedDeliveries(steps *stepList) {
	for id := range s.network.prepares.iterateValues() {
		s.listPrepareDeliveries(noCaller, id, steps)
	}
	for at := range s.network.decides.iterateValues() {
		s.deliverRequest(noCaller, recordGroup, request{kind: kindDecide, timestamp: at}, steps)
	}
	for at := range s.network.createRecords.iterateValues() {
		s.deliverRequest(noCaller, recordGroup, request{kind: kindCreateRecord, timestamp: at}, steps)
	}
	if s.network.hasCleanup {
		s.deliverRequest(noCaller, recordGroup, request{kind: kindCleanup}, steps)
	}
	for id := range s.getAllGroups().iterateValues() {
		// Any group may get a Resolve, because any leaseholder may have asked for the outcome.
		for at := range s.network.resolves.iterateValues() {
			s.deliverRequest(noCaller, id, request{kind: kindResolve, timestamp: at}, steps)
		}
		// A fence may arrive anywhere, which covers every delayed Query and Inspect.
		s.deliverRequest(noCaller, id, request{kind: kindInspect}, steps)
	}
}

// listPrepareDeliveries delivers a Prepare at each reading of the leaseholder's clock,
// and with stamp zero, which makes the leaseholder reject it if it is new.
func (s system) listPrepareDeliveries(caller processID, id writeID, steps *stepList) {
	for lockTimestamp := timestamp(0); lockTimestamp <= maxTimestamp; lockTimestamp++ {
		if lockTimestamp != 0 || s.protocol != oneEntryCommit {
			s.deliverRequest(caller, s.writes[id].group, request{kindPrepare, id, lockTimestamp}, steps)
		}
	}
}

// deliverRequest adds the step in which a leaseholder evaluates a request. A call
// with a proposed entry is not repeated, since only one response would count.
func (s system) deliverRequest(caller processID, to groupID, r request, steps *stepList) {
	for _, e := range s.groups[to].proposed {
		if caller != noCaller && e.caller == caller && e.write == r.write {
			return
		}
	}
	if s.countProposed() == s.maxProposedCount {
		return
	}
	isSpontaneous := r.kind == kindInspect && !s.isSwept()
	s.evaluateRequest(to, entry{request: r, caller: caller})
	switch {
	case caller == noCaller:
		steps.AddFault(s.state, "group %d evaluates %v, whose response is lost", to, r)
	case isSpontaneous:
		steps.AddFault(s.state, "group %d evaluates %v from %v, for GetOutcome or a false suspicion", to, r, caller)
	default:
		steps.Add(s.state, "group %d evaluates %v from %v", to, r, caller)
	}
}
