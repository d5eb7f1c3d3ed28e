package workload

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/lemonfield-pay/parakv/client"
)

// statementEntryCount is the most entries that a statement lists.
const statementEntryCount = 20

// recentEntries holds the highest transfer numbers of an account, each plus 1, in descending
// order. Unused elements are 0. maxStatementDuration keeps the numbers within 32 bits.
type recentEntries [statementEntryCount]uint32

func (e *recentEntries) addTransfer(number transferNumber) {
	value := uint32(number + 1)
	if index := slices.IndexFunc(e[:], func(other uint32) bool { return other < value }); index >= 0 {
		copy(e[index+1:], e[index:])
		e[index] = value
	}
}

// statement is the balance and the recent entries of one account in one snapshot.
type statement struct {
	balanceRead
	snapshotTimestamp client.Timestamp
	entries           recentEntries
}

func (l *Load) runStatement(ctx context.Context, r request) {
	result := statement{balanceRead: l.beginRead(r)}
	err := l.ledger.readStatement(ctx, l.clients.getClient(r.sequence), &result)
	l.recorder.recordQuery(latencyStatement, r.intendedStart, l.GetElapsedTime(), err == nil)
	if err == nil {
		r.chunk.addStatement(result)
	} else if !IsTransient(err) {
		l.violations.addViolation("a statement failed unexpectedly: %v", err)
	}
}

// readStatement reads a balance and the entries of its account in one snapshot.
func (l *ledger) readStatement(ctx context.Context, db *client.DB, result *statement) error {
	balanceKey, entrySpan := l.makeKey(makeBalanceID(result.owner)), client.MakePrefixSpan(l.appendEntryPrefix(nil, result.owner))
	snapshot, err := db.OpenSnapshot(ctx, []client.Span{client.MakePrefixSpan(balanceKey), entrySpan})
	if err != nil {
		return err
	}
	row, err := snapshot.Get(ctx, balanceKey)
	if err != nil {
		return err
	}
	result.snapshotTimestamp, result.timestamp = snapshot.GetTimestamp(), row.CommitTimestamp
	if result.balance, err = parseBalance(result.owner, row); err != nil {
		return err
	}
	return l.readEntries(entrySpan, snapshot.Scan(ctx, entrySpan, client.ScanOptions{Reverse: true, Limit: statementEntryCount}), result)
}

// readEntries validates the rows of a failed scan too, so that a transient error cannot hide a wrong row.
func (l *ledger) readEntries(entrySpan client.Span, scan iter.Seq2[client.Row, error], result *statement) error {
	rows := make([]client.Row, 0, statementEntryCount)
	for row, err := range scan {
		if err != nil {
			return cmp.Or(l.parseEntries(entrySpan, rows, result), err)
		}
		// parseEntries rejects the first row beyond the limit, so a scan without an end fails too.
		if rows = append(rows, row); len(rows) > statementEntryCount {
			break
		}
	}
	return l.parseEntries(entrySpan, rows, result)
}

// parseEntries sets result.entries. Its error has the request and every raw row, because transfer numbers
// alone do not tell a wrong order from a wrong key.
func (l *ledger) parseEntries(entrySpan client.Span, rows []client.Row, result *statement) error {
	for index, row := range rows {
		id, isOwn := l.parseKey(row.Key)
		var buffer [maxValueBytes]byte
		var expected string
		switch {
		case index == statementEntryCount:
			expected = "the end of the scan"
		case !isOwn || !bytes.HasPrefix(row.Key, entrySpan.Start) || id.getTransfer() >= math.MaxUint32:
			expected = "a key of this run and account"
		case row.CommitTimestamp > result.timestamp:
			expected = fmt.Sprintf("a commit up to that of the balance, commit_timestamp=%d", result.timestamp)
		case !bytes.Equal(row.Value, l.appendRowValue(buffer[:0], id)):
			expected = "the value of its key"
		case index > 0 && bytes.Compare(row.Key, rows[index-1].Key) >= 0:
			expected = "a lower key"
		default:
			result.entries[index] = uint32(id.getTransfer() + 1)
			continue
		}
		var rawRows []byte
		for _, row := range rows {
			rawRows = fmt.Appendf(rawRows, " %x=%q@%d", row.Key, row.Value, row.CommitTimestamp)
		}
		return fmt.Errorf("row %d of account=%d is wrong, expected %s; the reverse scan of start=%x end=%x at timestamp=%d returned%s",
			index, result.owner, expected, entrySpan.Start, entrySpan.End, result.snapshotTimestamp, rawRows)
	}
	return nil
}

// checkStatement requires the replay to be at the timestamp of the statement's snapshot.
func (c *checker) checkStatement(s *statement) {
	c.checkRead("a statement", s.balanceRead)
	if expected := c.recentEntries[s.owner]; s.entries != expected {
		c.violations.addViolation("the statement of account=%d at timestamp=%d has the wrong entries: 1-based transfers=%d, expected %d",
			s.owner, s.snapshotTimestamp, s.entries, expected)
	}
}
