package workload

import (
	"cmp"

	"github.com/lemonfield-pay/parakv/client"
)

// outcome is what a client was told about one submission of a transfer.
type outcome uint8

const (
	outcomeNotSubmitted outcome = iota
	outcomeCommitted
	// outcomeFoundCommitted is a commit by this submission or by the other one. It results from
	// an ambiguous attempt without a transaction ID.
	outcomeFoundCommitted
	outcomeDuplicate
	outcomeInsufficientFunds
	// outcomeFailed is any other definite failure, such as a timeout.
	outcomeFailed
	outcomeAmbiguous
	outcomeCount
)

func (o outcome) String() string {
	return [outcomeCount]string{"not submitted", "committed", "found committed", "duplicate", "insufficient funds", "failed", "ambiguous"}[o]
}

type response struct {
	// timestamp is that of the commit, or of the snapshot behind a rejection.
	timestamp client.Timestamp
	outcome   outcome
}

func (r response) isCommit() bool {
	return r.outcome == outcomeCommitted || r.outcome == outcomeFoundCommitted
}

// transferResponses holds the responses to a transfer and to its duplicate.
type transferResponses [2]response

// findCommit returns the commit timestamp of the first committed submission.
func (a *transferResponses) findCommit() (client.Timestamp, bool) {
	for _, response := range a {
		if response.isCommit() {
			return response.timestamp, true
		}
	}
	return 0, false
}

// hasTwoCommits reports whether the responses cannot describe one commit.
func (a *transferResponses) hasTwoCommits() bool {
	areBothDirect := a[0].outcome == outcomeCommitted && a[1].outcome == outcomeCommitted
	return a[0].isCommit() && a[1].isCommit() && (areBothDirect || a[0].timestamp != a[1].timestamp)
}

// getOutcome returns the outcome that decides whether the transfer's rows exist.
func (a *transferResponses) getOutcome() outcome {
	if _, committed := a.findCommit(); committed {
		return outcomeCommitted
	}
	return cmp.Or(a[kindTransfer].outcome, a[kindDuplicate].outcome)
}

// balanceRead is the result of reading one balance under load.
type balanceRead struct {
	owner   account
	balance int64
	// timestamp is the commit timestamp of the row.
	timestamp client.Timestamp
	// acknowledged is the newest commit to the account that was acknowledged
	// before the read began.
	acknowledged client.Timestamp
}

// balanceSummary condenses all balances. The total shows whether money is
// conserved, and the checksum whether each account has its own share.
type balanceSummary struct {
	total    int64
	checksum uint64
}

func (s *balanceSummary) addAmount(owner account, amount int64) {
	s.total += amount
	s.checksum += uint64(amount) * (mixBits(uint64(owner)+1) | 1)
}

// auditSnapshot is the result of reading all balances at one timestamp.
type auditSnapshot struct {
	timestamp client.Timestamp
	summary   balanceSummary
}
