package workload

import (
	"bytes"

	"github.com/lemonfield-pay/parakv/client"
)

// checkRows compares stored rows with the final state. It requires
// checkResponses to have run, and is safe for concurrent use.
func (c *checker) checkRows(ids []keyID, rows []client.Row) {
	var expectedValue []byte
	for index, id := range ids {
		row := rows[index]
		if id.getRow() == rowBalance {
			if balance, err := parseBalance(id.getAccount(), row); err != nil {
				c.violations.addViolation("the final check: %v", err)
			} else {
				c.checkBalance("the final check", id.getAccount(), balance, row.CommitTimestamp)
			}
			continue
		}
		responses := c.responses.getResponses(id.getTransfer())
		timestamp, committed := responses.findCommit()
		switch {
		case !committed && row.Exists:
			c.violations.addViolation("%s exists with commit_timestamp=%d, but the answer was %q", id, row.CommitTimestamp, responses[0].outcome)
		case !committed:
		case !row.Exists:
			c.violations.addViolation("%s is missing, but the transfer committed at commit_timestamp=%d", id, timestamp)
		case row.CommitTimestamp != timestamp:
			c.violations.addViolation("%s has commit_timestamp=%d, expected %d", id, row.CommitTimestamp, timestamp)
		default:
			if expectedValue = c.ledger.appendRowValue(expectedValue[:0], id); !bytes.Equal(row.Value, expectedValue) {
				c.violations.addViolation("%s has value=%x, expected %x", id, row.Value, expectedValue)
			}
		}
	}
}
