package workload

import (
	"bytes"
	"cmp"
	"sync/atomic"

	"github.com/lemonfield-pay/parakv/client"
)

// chunkSummary is all that the final check keeps of a responseChunk.
type chunkSummary struct {
	outcomes [chunkTransferCount]outcome
	// digest is the sum of hashRow over the rows of the committed transfers, minus that
	// over the stored rows. It is 0 if all of them exist with their commit timestamps.
	digest atomic.Uint64
	// expiringDigest is the share of the expiringRowCount rows that have an expiry rule, and firstCommit the lowest of their timestamps.
	expiringDigest   uint64
	expiringRowCount int64
	firstCommit      client.Timestamp
	// mayHaveExpired is set if digest leaves out those rows.
	mayHaveExpired bool
}

func hashRow(id keyID, timestamp client.Timestamp) uint64 {
	return mixBits(mixBits(uint64(id)+1) + uint64(timestamp))
}

// summarizeChunk requires the chunks in order.
func (c *checker) summarizeChunk(chunk *responseChunk) {
	summary, digest := new(chunkSummary), uint64(0)
	var ids []keyID
	for index := range chunk.transfers {
		responses := &chunk.transfers[index]
		if summary.outcomes[index] = responses.getOutcome(); summary.outcomes[index] == outcomeNotSubmitted {
			continue
		}
		terms, _ := c.ledger.deriveTerms(chunk.firstNumber + transferNumber(index))
		ids = c.ledger.appendRowIDs(ids[:0], terms)
		c.keyCount += len(ids)
		if timestamp, committed := responses.findCommit(); committed {
			for _, id := range ids {
				digest += hashRow(id, timestamp)
				if c.ledger.isExpiring(id) {
					summary.expiringDigest += hashRow(id, timestamp)
					summary.expiringRowCount++
					summary.firstCommit = min(cmp.Or(summary.firstCommit, timestamp), timestamp)
				}
			}
		}
	}
	summary.digest.Store(digest)
	c.summaries = append(c.summaries, summary)
	c.transferCount += len(chunk.transfers)
}

func (c *checker) getOutcome(number transferNumber) outcome {
	return c.summaries[number/chunkTransferCount].outcomes[number%chunkTransferCount]
}

// isSubmitted reports whether the run sent a request that could have written id.
func (c *checker) isSubmitted(id keyID) bool {
	return id.getRow() == rowBalance || c.getOutcome(id.getTransfer()) != outcomeNotSubmitted
}

// checkStoredRow compares an existing row with the final state. It must be called once for
// each row of the run, after finishReplay, and is safe for concurrent use.
func (c *checker) checkStoredRow(id keyID, row client.Row) {
	if !c.ledger.containsKey(id, c.transferCount) {
		c.violations.addViolation("key=%x exists, but the run never wrote it", row.Key)
		return
	}
	if id.getRow() == rowBalance {
		c.isBalanceChecked[id.getAccount()] = true
		c.checkFinalBalance(id.getAccount(), row)
		return
	}
	if result := c.getOutcome(id.getTransfer()); result != outcomeCommitted {
		c.violations.addViolation("%s exists with commit_timestamp=%d, but the response was %q", id, row.CommitTimestamp, result)
		return
	}
	if c.mayHaveExpired(id) {
		c.expiredRowCount.Add(-1)
	} else {
		c.summaries[id.getTransfer()/chunkTransferCount].digest.Add(-hashRow(id, row.CommitTimestamp))
	}
	var buffer [maxValueBytes]byte
	if expected := c.ledger.appendRowValue(buffer[:0], id); !bytes.Equal(row.Value, expected) {
		c.violations.addViolation("%s has value=%x, expected %x", id, row.Value, bytes.Clone(expected))
	}
}

func (c *checker) checkFinalBalance(owner account, row client.Row) {
	if balance, err := parseBalance(owner, row); err != nil {
		c.violations.addViolation("the final check: %v", err)
	} else {
		c.checkBalance("the final check", owner, balance, row.CommitTimestamp)
	}
}

// checkCompleteness follows the last checkStoredRow. It reports missing balances, and
// returns the committed rows of each chunk whose digest differs, for explainMismatch.
// Every such chunk is a violation, so the list is cut to what the messages can describe.
func (c *checker) checkCompleteness() (mismatches [][]keyID) {
	for owner, isChecked := range c.isBalanceChecked {
		if !isChecked {
			c.checkFinalBalance(account(owner), client.Row{})
		}
	}
	for chunkIndex, summary := range c.summaries {
		if summary.digest.Load() == 0 {
			continue
		}
		if len(mismatches) == maxViolationMessageCount {
			c.reportMismatch(transferNumber(chunkIndex * chunkTransferCount))
			continue
		}
		var ids []keyID
		for index, result := range summary.outcomes {
			if result == outcomeCommitted {
				terms, _ := c.ledger.deriveTerms(transferNumber(chunkIndex*chunkTransferCount + index))
				ids = c.ledger.appendRowIDs(ids, terms)
			}
		}
		mismatches = append(mismatches, ids)
	}
	return mismatches
}

// explainMismatch adds at least one violation. rows are the stored rows of one element of
// checkCompleteness's result.
func (c *checker) explainMismatch(ids []keyID, rows []client.Row) {
	isExplained := false
	var receipt client.Row
	for index, id := range ids {
		row := rows[index]
		if id.getRow() == rowIdempotency {
			receipt = row
		}
		switch {
		case c.mayHaveExpired(id):
			continue
		case !row.Exists:
			c.violations.addViolation("%s is missing, but the transfer committed", id)
		case receipt.Exists && row.CommitTimestamp != receipt.CommitTimestamp:
			c.violations.addViolation("%s has commit_timestamp=%d, but its idempotency key has %d", id, row.CommitTimestamp, receipt.CommitTimestamp)
		default:
			continue
		}
		isExplained = true
	}
	if !isExplained {
		c.reportMismatch(ids[0].getTransfer() / chunkTransferCount * chunkTransferCount)
	}
}

func (c *checker) reportMismatch(firstNumber transferNumber) {
	c.violations.addViolation("a row of transfers %d to %d was absent or differs from its acknowledged commit timestamp",
		firstNumber, firstNumber+chunkTransferCount-1)
}
