package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// version is the state of a key and the commit timestamp that produced it.
type version struct {
	content
	timestamp Timestamp
}

// store is the expected state of all keys at one point of the serial order.
type store struct {
	keys     *keyIndex
	versions []version
	// existing is non-zero for the keys that exist.
	existing *maximumTree
}

// claim is a statement of a transaction about the state at one timestamp.
type claim struct {
	kind        Kind
	timestamp   Timestamp
	transaction *transaction
	// readCount is the number of reads that a KindSnapshot claim covers.
	readCount int
}

// checkReplay executes the committed writers in timestamp order and compares
// every read and condition with the state at its timestamp.
func (c *checker) checkReplay() {
	keyCount := len(c.keys.sorted)
	state := &store{c.keys, make([]version, keyCount), newMaximumTree(keyCount)}
	pending := &view{store: state, writes: map[int]content{}}
	claims := c.collectClaims()
	for _, writer := range c.writers {
		for ; len(claims) > 0 && claims[0].timestamp < writer.timestamp; claims = claims[1:] {
			c.checkClaim(pending, claims[0])
		}
		c.checkClaim(pending, claim{kind: KindCommit, timestamp: writer.timestamp, transaction: writer})
		for key, written := range pending.writes {
			state.putVersion(key, version{written, writer.timestamp})
		}
	}
	for _, remaining := range claims {
		c.checkClaim(pending, remaining)
	}
}

// collectClaims returns all claims but the commits of writers, in timestamp order.
func (c *checker) collectClaims() []claim {
	var claims []claim
	for _, t := range c.transactions {
		for index, read := range t.Reads {
			timestamp := read.Timestamp
			if index+1 < len(t.Reads) && t.Reads[index+1].Timestamp == timestamp {
				continue
			}
			// A read that moves the timestamp implies that all earlier reads still hold.
			snapshot := claim{KindSnapshot, timestamp, t, index + 1}
			if t.committed && t.hasWrites {
				// The state at the commit timestamp already includes the transaction's writes.
				snapshot.timestamp = min(timestamp, t.timestamp-1)
			}
			claims = append(claims, snapshot)
		}
		if t.FailedCondition != nil {
			claims = append(claims, claim{kind: KindCondition, timestamp: t.FailedCondition.ReadTimestamp, transaction: t})
		}
		if t.committed && !t.hasWrites && (t.timestamp != 0 || len(t.Operations) > 0) {
			claims = append(claims, claim{kind: KindCommit, timestamp: t.timestamp, transaction: t})
		}
	}
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Compare(a.timestamp, b.timestamp) })
	return claims
}

// checkClaim leaves the writes that it executed in pending.
func (c *checker) checkClaim(pending *view, claimed claim) {
	pending.discardWrites()
	t := claimed.transaction
	if pending.commitHorizon = 0; claimed.kind == KindCommit {
		pending.commitHorizon = t.HistoryHorizon
	}
	var problem string
	switch claimed.kind {
	case KindCondition:
		problem = pending.describeWrongFailure(t)
	case KindSnapshot:
		reads := t.reads[:claimed.readCount]
		problem, _ = pending.executeSteps(t, reads[len(reads)-1].OperationCount, reads)
	default:
		var failed *FailedCondition
		if problem, failed = pending.executeSteps(t, len(t.Operations), t.reads); failed != nil {
			problem = "committed, but " + describeFailure(t.Operations, failed)
		}
		problem = cmp.Or(problem, pending.describeWrongBalances(t))
	}
	if problem != "" {
		c.addViolation(claimed.kind, t, "at timestamp=%d: %s", claimed.timestamp, problem)
	}
}

func (s *store) putVersion(key int, written version) {
	if written.exists != s.versions[key].exists {
		var flag Timestamp
		if written.exists {
			flag = 1
		}
		s.existing.setTimestamp(key, flag)
	}
	s.versions[key] = written
}

// view is the store as one transaction sees it, with its own writes on top.
type view struct {
	store  *store
	writes map[int]content
	// commitHorizon is set while the reads are checked at their transaction's commit.
	commitHorizon Timestamp
}

func (v *view) discardWrites() {
	// Clearing costs time proportional to the largest size that the map ever had.
	const maxReusedWriteCount = 64
	if len(v.writes) > maxReusedWriteCount {
		v.writes = map[int]content{}
	}
	clear(v.writes)
}

func (v *view) getVersion(key int) version {
	if written, found := v.writes[key]; found {
		return version{content: written}
	}
	return v.store.versions[key]
}

// executeSteps runs the first operationCount operations of t and reads in order. It returns a description
// of the first wrong read, and the first failed operation.
func (v *view) executeSteps(t *transaction, operationCount int, reads []indexedRead) (problem string, failed *FailedCondition) {
	operations, readIndex := t.Operations[:operationCount], 0
	for index := 0; index <= len(operations); index++ {
		for ; readIndex < len(reads) && reads[readIndex].OperationCount == index; readIndex++ {
			if wrong := v.describeWrongRead(reads[readIndex]); wrong != "" && problem == "" {
				problem = fmt.Sprintf("read=%d %s", readIndex, wrong)
			}
		}
		if index == len(operations) {
			break
		}
		key := t.operationKeys[index]
		before := v.getVersion(key)
		after, failure := operations[index].applyTo(before.content)
		if failure != "" && failed == nil {
			failed = &FailedCondition{OperationIndex: index, Failure: failure, Exists: before.exists, Value: before.value}
			if before.exists {
				failed.CommitTimestamp = before.timestamp
			}
		}
		if operations[index].isWrite() {
			v.writes[key] = after
		}
	}
	return problem, failed
}

func (v *view) describeWrongRead(read indexedRead) string {
	keys := v.store.keys
	for index, row := range read.Rows {
		expected := v.getVersion(read.rowKeys[index])
		if !expected.exists && row.CommitTimestamp == 0 && expected.timestamp <= max(read.HistoryHorizon, v.commitHorizon) {
			expected.timestamp = 0
		}
		if (version{row.getContent(), row.CommitTimestamp}) != expected {
			return fmt.Sprintf("returned key=%q value=%v commit_timestamp=%d, expected value=%v commit_timestamp=%d",
				row.Key, row.getContent(), row.CommitTimestamp, expected.content, expected.timestamp)
		}
	}
	if read.Scan == nil {
		return ""
	}
	expectedKeys := v.listExistingKeys(keys.findScanInterval(read))
	if read.Scan.Reverse {
		slices.Reverse(expectedKeys)
	}
	for position, key := range expectedKeys {
		if position == len(read.Rows) || read.rowKeys[position] != key {
			return fmt.Sprintf("lacks key=%q at row=%d of scan=%+v", keys.sorted[key], position, *read.Scan)
		}
	}
	if len(read.Rows) > len(expectedKeys) {
		return fmt.Sprintf("has the extra key=%q in scan=%+v", read.Rows[len(expectedKeys)].Key, *read.Scan)
	}
	return ""
}

func (v *view) listExistingKeys(covered interval) []int {
	keys := v.store.existing.appendKeysAbove(nil, covered, 0)
	if len(v.writes) == 0 {
		return keys
	}
	for key := range v.writes {
		if covered.first <= key && key < covered.end {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return slices.DeleteFunc(slices.Compact(keys), func(key int) bool { return !v.getVersion(key).exists })
}

func (v *view) describeWrongFailure(t *transaction) string {
	operations, reported := t.Operations, t.FailedCondition
	_, expected := v.executeSteps(t, reported.OperationIndex+1, nil)
	if expected == nil {
		return fmt.Sprintf("reported that %s, but the operation succeeds", describeFailure(operations, reported))
	}
	valueMatches := reported.Value == expected.Value || (reported.ValueTruncated && strings.HasPrefix(expected.Value, reported.Value))
	if reported.OperationIndex != expected.OperationIndex || reported.Failure != expected.Failure || reported.Exists != expected.Exists || !valueMatches {
		return fmt.Sprintf("reported that %s, expected that %s", describeFailure(operations, reported), describeFailure(operations, expected))
	}
	if reported.CommitTimestamp != expected.CommitTimestamp {
		return fmt.Sprintf("reported that %s with commit_timestamp=%d, expected %d", describeFailure(operations, reported), reported.CommitTimestamp, expected.CommitTimestamp)
	}
	return ""
}

func describeFailure(operations []Operation, failed *FailedCondition) string {
	return fmt.Sprintf("operation=%d on key=%q fails with %s at value=%v",
		failed.OperationIndex, operations[failed.OperationIndex].Key, failed.Failure, content{failed.Value, failed.Exists})
}
