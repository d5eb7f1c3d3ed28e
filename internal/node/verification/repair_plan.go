package verification

import (
	"bytes"
	"maps"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/transaction/dispute"
)

// Choice is the operator's decision on differences that the replicas cannot decide.
type Choice uint8

const (
	// KeepNeither leaves such differences unresolved.
	KeepNeither Choice = iota
	// KeepRows restores a row on the replicas that lack it. Of different values, it selects the one that two replicas have.
	KeepRows
	// KeepDeletions deletes a row from the replicas that have it.
	KeepDeletions
)

// Resolution applies a Choice to the keys of Spans.
type Resolution struct {
	Choice Choice
	Spans  kv.SpanSet
}

// Difference is a row on which the replicas disagree, and that was not repaired.
type Difference struct {
	Group kv.GroupID
	// Key is the key of a version, or the record key of an outcome.
	Key       []byte
	Timestamp hlc.Timestamp
	// HasConflictingValues is set if Nodes store different values. Otherwise the other
	// replicas have either missed the row, or deleted it and collected the deletion.
	HasConflictingValues bool
	// Nodes have the row. It is empty if the present replicas agree, and a former one differed from them.
	Nodes []kv.NodeID
}

// listing is the rows that one replica has in a page.
type listing struct {
	node kv.NodeID
	rows []mvcc.StoredRow
	// deletionHorizon is at or above every deletion that the replica's store has collected.
	deletionHorizon hlc.Timestamp
	// A version below keptBelow that no other listing has is unresolved without a dispute (V14).
	keptBelow hlc.Timestamp
}

// repairPlan makes the listings of one page equal, as far as that is safe.
type repairPlan struct {
	window     mvcc.Window
	resolution Resolution
	listings   []listing
	// additions has the rows for each listing, in key order. A deletion thus precedes the versions that it hides.
	additions [][]mvcc.StoredRow
	// isIncomplete is set for each listing with an addition that follows from no Choice.
	isIncomplete []bool
	unresolved   []Difference
	// unresolvedDisputes apply to every replica, and repairDisputes to each listing until it has its additions.
	unresolvedDisputes []dispute.Dispute
	repairDisputes     [][]dispute.Dispute
	agreed             agreedVersion
	// hasKeptRows is set if a row of unresolved has no dispute.
	hasKeptRows bool
	// rowCount and byteCount cover the rows that any replica has, except base versions that are deletions.
	rowCount, byteCount uint64
}

// rowCopies has the row of each listing, or nil. They share a Pebble key, or are the base versions of one key.
type rowCopies []*mvcc.StoredRow

// planRepair compares the rows below the Pebble key end. agreed is that of the previous page's plan, or zero.
func planRepair(window mvcc.Window, end []byte, listings []listing, resolution Resolution, agreed agreedVersion) *repairPlan {
	plan := &repairPlan{
		window: window, resolution: resolution, listings: listings, agreed: agreed,
		additions: make([][]mvcc.StoredRow, len(listings)), repairDisputes: make([][]dispute.Dispute, len(listings)),
		isIncomplete: make([]bool, len(listings)),
	}
	copiesByKey := map[string]rowCopies{}
	for index, listed := range listings {
		for _, row := range listed.rows {
			if rowcodec.CompareKeys(row.Key, end) >= 0 {
				break
			}
			alignedKey := string(window.AlignKey(row.Key))
			if copiesByKey[alignedKey] == nil {
				copiesByKey[alignedKey] = make(rowCopies, len(listings))
			}
			copiesByKey[alignedKey][index] = &row
		}
	}
	compareKeys := func(left, right string) int { return rowcodec.CompareKeys([]byte(left), []byte(right)) }
	for _, alignedKey := range slices.SortedFunc(maps.Keys(copiesByKey), compareKeys) {
		plan.compareCopies(copiesByKey[alignedKey])
	}
	return plan
}

func (p *repairPlan) compareCopies(copies rowCopies) {
	newest := copies.findNewest()
	key, _ := rowcodec.DecodeRowKey(newest.Key) // Decoding the listing has validated it.
	if len(newest.Value) > 0 || !p.window.IsBaseVersion(key) {
		p.rowCount++
		p.byteCount += uint64(len(newest.Key) + len(newest.Value))
	}
	choice := KeepNeither
	if p.resolution.Spans.Contains(key.Key) {
		choice = p.resolution.Choice
	}
	unresolvedCount, additionCounts := len(p.unresolved), make([]int, len(p.additions))
	for index, rows := range p.additions {
		additionCounts[index] = len(rows)
	}
	switch {
	case copies.hasConflictingValue(newest):
		if majority := copies.findMajority(newest.Key); majority != nil && choice == KeepRows {
			p.addWhereDifferent(copies, *majority)
		} else {
			p.addUnresolved(copies, newest)
		}
	case !p.window.IsBaseVersion(key):
		p.addWhereDifferent(copies, *newest)
	case len(newest.Value) == 0:
		p.compareWithDeletion(copies, newest, key, choice)
	case !p.mayHaveCollectedDeletion(copies, key.Timestamp) || choice == KeepRows:
		p.addWhereDifferent(copies, *newest)
	case choice == KeepDeletions:
		p.addDeletion(copies, rowcodec.AppendVersionKey(nil, key.Key, key.Timestamp+1))
	default:
		p.addUnresolved(copies, newest)
	}
	for index, rows := range p.additions {
		p.isIncomplete[index] = p.isIncomplete[index] || choice == KeepNeither && len(rows) > additionCounts[index]
	}
	isUnresolved := len(p.unresolved) > unresolvedCount
	// Replicas collect a deletion at different times, so one may still have that of a kept row.
	isCollectableDeletion := len(newest.Value) == 0 && p.window.IsBaseVersion(key) && choice == KeepNeither
	if (isUnresolved || isCollectableDeletion) && p.isKeptRow(copies, key.Timestamp) {
		p.hasKeptRows = p.hasKeptRows || isUnresolved
		return
	}
	p.observeRow(newest.Key, key, isUnresolved, additionCounts)
}

// isKeptRow reports whether only the listings of waiting copies have the key, and may have kept its version at timestamp against a key list.
func (p *repairPlan) isKeptRow(copies rowCopies, timestamp hlc.Timestamp) bool {
	for index, row := range copies {
		if row != nil && len(row.Value) > 0 && timestamp >= p.listings[index].keptBelow {
			return false
		}
	}
	return true
}

// compareWithDeletion handles a key whose newest base version is a deletion. One that directly
// follows a version was inferred from the key list of a snapshot, whose source may have lacked the row.
func (p *repairPlan) compareWithDeletion(copies rowCopies, deletion *mvcc.StoredRow, key rowcodec.RowKey, choice Choice) {
	deletedKey := rowcodec.AppendVersionKey(nil, key.Key, key.Timestamp-1)
	index := slices.IndexFunc(copies, func(row *mvcc.StoredRow) bool { return hasKey(row, deletedKey) && len(row.Value) > 0 })
	switch {
	case index < 0 || choice == KeepDeletions:
		p.addDeletion(copies, deletion.Key)
	case choice == KeepRows:
		// The version returns above the deletion, and reads still report its commit timestamp.
		version, _ := rowcodec.DecodeVersionRow(copies[index].Key, copies[index].Value)
		if version.OriginalTimestamp == 0 {
			version.OriginalTimestamp = version.Timestamp
		}
		p.addWhereDifferent(copies, mvcc.StoredRow{Key: rowcodec.AppendVersionKey(nil, key.Key, key.Timestamp+1), Value: rowcodec.AppendVersionValue(nil, version)})
	default:
		p.addUnresolved(copies, copies[index])
	}
}

// mayHaveCollectedDeletion reports whether a replica may lack the version at timestamp because it was deleted.
// One with an older version cannot, because a deletion is collected only after all versions below it.
func (p *repairPlan) mayHaveCollectedDeletion(copies rowCopies, timestamp hlc.Timestamp) bool {
	for index, row := range copies {
		if row == nil && p.listings[index].deletionHorizon > timestamp {
			return true
		}
	}
	return false
}

func (p *repairPlan) addWhereDifferent(copies rowCopies, expected mvcc.StoredRow) {
	for index, row := range copies {
		if !isEqual(row, &expected) {
			p.additions[index] = append(p.additions[index], expected)
		}
	}
}

// addDeletion hides the base versions that are not deletions themselves.
func (p *repairPlan) addDeletion(copies rowCopies, deletionKey []byte) {
	for index, row := range copies {
		if row != nil && len(row.Value) > 0 {
			p.additions[index] = append(p.additions[index], mvcc.StoredRow{Key: deletionKey})
		}
	}
}

func (p *repairPlan) addUnresolved(copies rowCopies, disputed *mvcc.StoredRow) {
	key, _ := rowcodec.DecodeRowKey(disputed.Key)
	difference := Difference{Key: bytes.Clone(key.Key), Timestamp: key.Timestamp, HasConflictingValues: copies.hasConflictingValue(disputed)}
	for index, row := range copies {
		if hasKey(row, disputed.Key) {
			difference.Nodes = append(difference.Nodes, p.listings[index].node)
		}
	}
	p.unresolved = append(p.unresolved, difference)
}

func (p *repairPlan) countAdditions() (rowCount int) {
	for _, rows := range p.additions {
		rowCount += len(rows)
	}
	return rowCount
}

func (c rowCopies) findNewest() (newest *mvcc.StoredRow) {
	for _, row := range c {
		if row != nil && (newest == nil || rowcodec.CompareKeys(row.Key, newest.Key) < 0) {
			newest = row
		}
	}
	return newest
}

func (c rowCopies) hasConflictingValue(reference *mvcc.StoredRow) bool {
	return slices.ContainsFunc(c, func(row *mvcc.StoredRow) bool { return hasKey(row, reference.Key) && !isEqual(row, reference) })
}

// findMajority returns a row with key that two voters store, or nil. A learner's row is only a copy of one of theirs.
func (c rowCopies) findMajority(key []byte) *mvcc.StoredRow {
	voters := c[:min(len(c), directory.ReplicaCount)]
	for index, row := range voters {
		if hasKey(row, key) && slices.ContainsFunc(voters[index+1:], func(other *mvcc.StoredRow) bool { return isEqual(other, row) }) {
			return row
		}
	}
	return nil
}

func hasKey(row *mvcc.StoredRow, key []byte) bool { return row != nil && bytes.Equal(row.Key, key) }

func isEqual(row, expected *mvcc.StoredRow) bool {
	return hasKey(row, expected.Key) && bytes.Equal(row.Value, expected.Value)
}
