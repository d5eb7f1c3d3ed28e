package commit

import "github.com/lemonfield-pay/parakv/spec/search"

type violation uint8

const (
	noViolation violation = iota
	wrongResponse
	wrongResolution
	missingWrite
	wrongTimestamp
	repeatedWrite
)

var properties = [...]search.Property{
	wrongResponse:   "every definite response agrees with all earlier responses and resolutions",
	wrongResolution: "every lock is resolved as all earlier responses and resolutions say",
	missingWrite:    "a transaction commits only after all its writes are replicated",
	wrongTimestamp:  "the commit timestamp is the highest stamp of the replicated writes",
	repeatedWrite:   "a write is applied at most once",
}

// history records what has happened, for the properties. The protocol never reads it.
type history struct {
	replicatedWrites set[writeID]
	maxLockTimestamp timestamp
	// status is the outcome that a response or a resolution has revealed.
	status    status
	violation violation
}

func (h *history) require(holds bool, otherwise violation) {
	if !holds && h.violation == noViolation {
		h.violation = otherwise
	}
}

func (h *history) observeLock(id writeID, lockTimestamp timestamp) {
	h.require(!h.replicatedWrites.contains(id), repeatedWrite)
	h.replicatedWrites.add(id)
	h.maxLockTimestamp = max(h.maxLockTimestamp, lockTimestamp)
}

// observeOutcome records a commit, or an abort if commitTimestamp is zero. It
// reports a contradiction of an earlier outcome as onContradiction.
func (s *system) observeOutcome(commitTimestamp timestamp, onContradiction violation) {
	h, observed := &s.history, getFinalOutcome(commitTimestamp).status
	h.require(h.status == statusUnknown || h.status == observed, onContradiction)
	h.status = observed
	if observed == statusCommitted {
		h.require(h.replicatedWrites == s.getAllWrites(), missingWrite)
		h.require(commitTimestamp == h.maxLockTimestamp, wrongTimestamp)
	}
}

// respondToClient gives a final outcome to the client or to a caller of GetOutcome.
func (s *system) respondToClient(response outcome) {
	if response.status != statusExpired {
		s.observeOutcome(response.timestamp, wrongResponse)
	}
}

func getFinalOutcome(commitTimestamp timestamp) outcome {
	if commitTimestamp == 0 {
		return outcome{status: statusAborted}
	}
	return outcome{statusCommitted, commitTimestamp}
}
