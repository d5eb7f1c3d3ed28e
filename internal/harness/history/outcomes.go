package history

import (
	"cmp"
	"slices"
	"time"
)

type keyValue struct{ key, value string }

// resolveOutcomes decides which transactions committed, and fills c.writers.
func (c *checker) resolveOutcomes(outcomeRetention time.Duration) {
	var undecided []*transaction
	for _, t := range c.transactions {
		if t.Result == ResultAmbiguous && !t.LostContact {
			c.addViolation(KindAmbiguity, t, "the result at completed=%v is ambiguous, but contact was not lost", t.Completed)
		}
		if !c.mergeResponses(t, outcomeRetention) {
			undecided = append(undecided, t)
		}
	}
	c.inferCommits(undecided)
	var commits []*transaction
	for _, t := range c.transactions {
		if t.committed && (t.hasWrites || t.timestamp != 0) {
			commits = append(commits, t)
		}
	}
	slices.SortStableFunc(commits, func(a, b *transaction) int { return cmp.Compare(a.timestamp, b.timestamp) })
	for position, t := range commits {
		if t.hasWrites {
			c.writers = append(c.writers, t)
		}
		if t.timestamp == 0 {
			c.addViolation(KindTimestamp, t, "commit_timestamp=0")
		} else if position > 0 && commits[position-1].timestamp == t.timestamp {
			c.addViolation(KindTimestamp, t, "transaction=%d also has commit_timestamp=%d", commits[position-1].index, t.timestamp)
		}
	}
	c.report.CommittedCount = len(c.writers)
}

// mergeResponses combines the result with the GetOutcome responses and reports
// whether any of them was definite.
func (c *checker) mergeResponses(t *transaction, outcomeRetention time.Duration) (decided bool) {
	decided = t.Result != ResultAmbiguous
	if t.Result == ResultCommitted {
		t.committed, t.timestamp, t.acknowledged = true, t.CommitTimestamp, t.Completed
	}
	if !t.hasWrites {
		// The store keeps no outcome for a transaction without an effect.
		return true
	}
	for _, response := range t.Responses {
		committed := response.Outcome == OutcomeCommitted
		switch {
		case response.Outcome == OutcomeExpired:
			if age := response.Completed - t.Invoked; age < outcomeRetention {
				c.addViolation(KindOutcome, t, "the outcome expired at age=%v, within outcome_retention=%v", age, outcomeRetention)
			}
		case !decided:
			decided = true
			t.committed, t.timestamp, t.acknowledged = committed, response.CommitTimestamp, response.Completed
		case committed != t.committed || (committed && response.CommitTimestamp != t.timestamp):
			c.addViolation(KindOutcome, t, "GetOutcome returned %s with commit_timestamp=%d, but another response was committed=%t with commit_timestamp=%d",
				response.Outcome, response.CommitTimestamp, t.committed, t.timestamp)
		default:
			t.acknowledged = min(t.acknowledged, response.Completed)
		}
	}
	return decided
}

// inferCommits marks an undecided transaction as committed if a read saw a
// value that only it can have put.
func (c *checker) inferCommits(undecided []*transaction) {
	if len(undecided) == 0 {
		return
	}
	authors := map[keyValue]*transaction{}
	for _, t := range undecided {
		for _, operation := range t.Operations {
			if operation.isPut() {
				authors[keyValue{operation.Key, operation.Value}] = t
			}
		}
	}
	// An add can produce any integer, so a value at its key identifies no author.
	addedKeys := map[string]bool{}
	for _, t := range c.transactions {
		if !t.committed && t.Result != ResultAmbiguous {
			continue
		}
		for _, operation := range t.Operations {
			if written := (keyValue{operation.Key, operation.Value}); operation.isPut() && authors[written] != t {
				delete(authors, written)
			} else if operation.Type == OperationAdd {
				addedKeys[operation.Key] = true
			}
		}
	}
	for _, reader := range c.transactions {
		for _, read := range reader.Reads {
			for _, row := range read.Rows {
				author := authors[keyValue{row.Key, row.Value}]
				if author == nil || addedKeys[row.Key] || !row.Exists || row.CommitTimestamp == 0 {
					continue
				}
				if !author.committed {
					author.committed, author.timestamp, author.acknowledged = true, row.CommitTimestamp, read.Completed
					c.report.InferredCount++
				}
				author.acknowledged = min(author.acknowledged, read.Completed)
			}
		}
	}
}
