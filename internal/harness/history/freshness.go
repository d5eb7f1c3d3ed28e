package history

import (
	"cmp"
	"slices"
)

// freshnessChecker holds, per key, the highest commit timestamps acknowledged so far.
type freshnessChecker struct {
	*checker
	newestWrites *maximumTree
	// newestOverwrites leaves out adds. Two adds do not conflict, so they may be
	// ordered against real time.
	newestOverwrites []Timestamp
}

// checkFreshness requires every access to a key to be ordered after the
// conflicting writes that were acknowledged before the access began.
func (c *checker) checkFreshness() {
	keyCount := len(c.keys.sorted)
	f := &freshnessChecker{c, newMaximumTree(keyCount), make([]Timestamp, keyCount)}
	var events timeline
	for _, t := range c.writers {
		events.addAction(t.acknowledged, phaseCompletion, func() { f.acknowledgeWrites(t) })
	}
	for _, t := range c.transactions {
		if len(t.Operations) > 0 && (t.committed || t.FailedCondition != nil) {
			events.addAction(t.Invoked, phaseInvocation, func() { f.checkOperations(t) })
		}
		for _, read := range t.reads {
			if !read.Historical {
				events.addAction(read.Invoked, phaseInvocation, func() { f.checkRead(t, read) })
			}
		}
	}
	events.runActions()
}

func (f *freshnessChecker) acknowledgeWrites(t *transaction) {
	for key, operation := range t.walkOperations() {
		if operation.isWrite() {
			f.newestWrites.setTimestamp(key, max(t.timestamp, f.newestWrites.getTimestamp(key)))
		}
		if operation.isOverwrite() {
			f.newestOverwrites[key] = max(t.timestamp, f.newestOverwrites[key])
		}
	}
}

func (f *freshnessChecker) checkOperations(t *transaction) {
	if t.committed {
		for key, operation := range t.walkOperations() {
			newest := f.newestWrites.getTimestamp(key)
			if operation.Type == OperationAdd {
				newest = f.newestOverwrites[key]
			}
			f.compareTimestamps(t, "the commit", t.timestamp, key, newest)
		}
		return
	}
	var overwritten keySet
	for index, operation := range t.Operations[:t.FailedCondition.OperationIndex+1] {
		key := t.operationKeys[index]
		if operation.isConditional() && !overwritten.containsKey(key) {
			f.compareTimestamps(t, "the failed condition", t.FailedCondition.ReadTimestamp, key, f.newestWrites.getTimestamp(key))
		}
		if operation.isOverwrite() {
			overwritten.addPoint(key)
		}
	}
}

func (f *freshnessChecker) checkRead(t *transaction, read indexedRead) {
	var staleKeys []int
	if read.Scan != nil {
		staleKeys = f.newestWrites.appendKeysAbove(nil, f.keys.findScanInterval(read), read.Timestamp)
	} else {
		for _, key := range read.rowKeys {
			if f.newestWrites.getTimestamp(key) > read.Timestamp {
				staleKeys = append(staleKeys, key)
			}
		}
	}
	if len(staleKeys) == 0 {
		return
	}
	// A transaction repeats what it has already read or written.
	for candidate, known := range f.walkReads(t) {
		if candidate.Read == read.Read {
			staleKeys = slices.DeleteFunc(staleKeys, known.containsKey)
			break
		}
	}
	for _, key := range staleKeys {
		f.compareTimestamps(t, "a read", read.Timestamp, key, f.newestWrites.getTimestamp(key))
	}
}

func (f *freshnessChecker) compareTimestamps(t *transaction, access string, timestamp Timestamp, key int, newest Timestamp) {
	if newest <= timestamp {
		return
	}
	position, _ := slices.BinarySearchFunc(f.writers, newest, func(w *transaction, target Timestamp) int { return cmp.Compare(w.timestamp, target) })
	writer := f.writers[position]
	f.addViolation(KindFreshness, t, "%s at timestamp=%d precedes the write of key=%q by transaction=%d at commit_timestamp=%d, acknowledged earlier at %v",
		access, timestamp, f.keys.sorted[key], writer.index, newest, writer.acknowledged)
}
