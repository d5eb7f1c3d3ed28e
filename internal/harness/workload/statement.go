package workload

import (
	"bytes"
	"context"
	"fmt"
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
	entryCount := 0
	var previousKey []byte
	for row, err := range snapshot.Scan(ctx, entrySpan, client.ScanOptions{Reverse: true, Limit: statementEntryCount}) {
		if err != nil {
			return err
		}
		id, isOwn := l.parseKey(row.Key)
		var buffer [maxValueBytes]byte
		if !isOwn || entryCount == statementEntryCount || !bytes.HasPrefix(row.Key, entrySpan.Start) ||
			row.CommitTimestamp > result.timestamp || !bytes.Equal(row.Value, l.appendRowValue(buffer[:0], id)) {
			return fmt.Errorf("row %d of account=%d has key=%q, value=%q and commit_timestamp=%d, expected one of its entries up to commit_timestamp=%d",
				entryCount, result.owner, row.Key, row.Value, row.CommitTimestamp, result.timestamp)
		}
		if id.getTransfer() >= math.MaxUint32 || (previousKey != nil && bytes.Compare(row.Key, previousKey) >= 0) {
			return fmt.Errorf("row %d of account=%d has key=%x after previous_key=%x, expected a lower key of this run", entryCount, result.owner, row.Key, previousKey)
		}
		previousKey = row.Key
		result.entries[entryCount] = uint32(id.getTransfer() + 1)
		entryCount++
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
