package directory

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// ErrDivergentHistory reports a later version that does not descend from a directory.
var ErrDivergentHistory = errors.New("the directory belongs to another history")

// Abandonment is the first change after an operator has abandoned Nodes. It follows the latest
// version of every remaining node, so a directory that has reached Version without it is lost.
type Abandonment struct {
	Version uint64
	// HistoryID is from MakeHistoryID. That of an earlier release is random and odd.
	HistoryID uint64
	Nodes     []kv.NodeID
}

// Code implements codec.Value.
func (a *Abandonment) Code(c *codec.Codec) {
	codec.Uint(c, &a.Version)
	codec.Fixed(c, &a.HistoryID)
	codec.UintSlice(c, &a.Nodes)
}

// MakeHistoryID returns an even ID that is not zero. Its high bits are the time of abandonedAt, and the others are from random.
func MakeHistoryID(abandonedAt hlc.Timestamp, random uint64) uint64 {
	return uint64(hlc.MakeTimestamp(max(abandonedAt.Microseconds(), 1), uint32(random)&hlc.MaxNodeID&^1))
}

// GetAbandonmentTime returns the time of the latest abandonment by the remaining clocks, or zero.
// A lost commit may be above it, but then fails CheckTimestampOrigin.
func (d *Directory) GetAbandonmentTime() hlc.Timestamp {
	if len(d.Abandonments) == 0 {
		return 0
	}
	latest := d.getValue(abandonmentTimeSubject)
	for _, abandonment := range d.Abandonments {
		latest = max(latest, abandonment.GetRecordedTime())
	}
	return latest
}

// GetRecordedTime returns the time in HistoryID, or zero for a record of v0.1.1 or an earlier release.
func (a *Abandonment) GetRecordedTime() hlc.Timestamp {
	if !a.hasTime() {
		return 0
	}
	return hlc.Timestamp(a.HistoryID | hlc.MaxNodeID)
}

func (a *Abandonment) hasTime() bool { return a.HistoryID%2 == 0 }

func (d *Directory) isUndated(a Abandonment) bool {
	return (!a.hasTime() || a.Version < d.getCommandVersion(finalizationSubject)) && a.Version > d.getCommandVersion(abandonmentDatingSubject)
}

// HasUndatedAbandonment reports whether GetAbandonmentTime omits an Abandonment, because v0.1.1 or an earlier release has recorded it,
// or a finalization has asked for a new date.
func (d *Directory) HasUndatedAbandonment() bool {
	return slices.ContainsFunc(d.Abandonments, d.isUndated)
}

// DateAbandonments returns a successor in which every undated abandonment precedes now, or nil if there is none.
func (d *Directory) DateAbandonments(now hlc.Timestamp) *Directory {
	if !d.HasUndatedAbandonment() {
		return nil
	}
	next := d.MakeSuccessor()
	next.putValue(abandonmentTimeSubject, max(now, d.GetAbandonmentTime()))
	next.putCommand(abandonmentDatingSubject)
	next.advanceNodeIDOffset()
	return next
}

// GetLateAbandonmentTime returns the time at which the records of v0.1.1 were dated, or zero. Feeds may have passed such an abandonment long before.
func (d *Directory) GetLateAbandonmentTime() hlc.Timestamp {
	if stored := d.getValue(lateTimeSubject); stored != 0 {
		return stored - 1
	}
	return d.getValue(abandonmentTimeSubject)
}

// HasLateAbandonmentTime reports whether GetLateAbandonmentTime covers every record of v0.1.1.
func (d *Directory) HasLateAbandonmentTime() bool {
	return d.getValue(lateTimeSubject) != 0 || !d.HasUndatedAbandonment()
}

// HasAbandonmentOfEarlierRelease reports whether v0.2.0 or an earlier release has recorded the latest abandonment.
func (d *Directory) HasAbandonmentOfEarlierRelease() bool {
	return d.GetHistoryID(d.Version) != d.GetHistoryID(d.getCommandVersion(offsetRecordSubject))
}

// EndPositionsOfEarlierReleases ends every feed position, because a feed may have passed the abandonment of HasAbandonmentOfEarlierRelease
// on nodes of v0.1.1. d is a successor that is not published yet, and whose version excludes that release.
func (d *Directory) EndPositionsOfEarlierReleases() {
	if !d.HasUndatedAbandonment() {
		d.putValue(lateTimeSubject, d.GetLateAbandonmentTime()+1)
	}
	// A converted time has no node bits, so it needs a date that follows the end of every node's feeds.
	d.putValue(abandonmentDatingSubject, 0)
	d.putCommand(finalizationSubject)
}

// EndEarlierTimestamps completes the unpublished result of RecordAbandonment.
func (d *Directory) EndEarlierTimestamps() {
	if d.advanceNodeIDOffset() {
		d.putCommand(offsetRecordSubject)
	}
}

// HasAbandonmentTime reports whether GetAbandonmentTime covers an abandonment of node.
func (d *Directory) HasAbandonmentTime(node kv.NodeID) bool {
	return slices.ContainsFunc(d.Abandonments, func(a Abandonment) bool { return !d.isUndated(a) && slices.Contains(a.Nodes, node) })
}

// RecordAbandonment returns the successor of d that has abandoned nodes.
func (d *Directory) RecordAbandonment(nodes []kv.NodeID, historyID uint64) *Directory {
	next := d.MakeSuccessor()
	next.Abandonments = append(slices.Clip(d.Abandonments), Abandonment{Version: next.Version, HistoryID: historyID, Nodes: nodes})
	return next
}

// ListAbandonedNodes returns the nodes of all Abandonments.
func (d *Directory) ListAbandonedNodes() (nodes []kv.NodeID) {
	for _, abandonment := range d.Abandonments {
		nodes = append(nodes, abandonment.Nodes...)
	}
	return nodes
}

// HasAbandonedNode reports whether node is among ListAbandonedNodes.
func (d *Directory) HasAbandonedNode(node kv.NodeID) bool {
	return slices.ContainsFunc(d.Abandonments, func(a Abandonment) bool { return slices.Contains(a.Nodes, node) })
}

// GetHistoryID returns the HistoryID of the latest abandonment up to version, or zero.
func (d *Directory) GetHistoryID(version uint64) uint64 {
	for _, abandonment := range slices.Backward(d.Abandonments) {
		if abandonment.Version <= version {
			return abandonment.HistoryID
		}
	}
	return 0
}

// DivergesFrom reports whether the directory with version and historyID is known to be
// neither an ancestor nor a descendant of d.
func (d *Directory) DivergesFrom(version, historyID uint64) bool {
	// Only a later version may have an abandonment that d lacks.
	return d.GetHistoryID(version) != historyID && (version <= d.Version || d.HasHistoryID(historyID))
}

// HasHistoryID reports whether d or one of its ancestors has historyID.
func (d *Directory) HasHistoryID(historyID uint64) bool {
	return historyID == 0 || slices.ContainsFunc(d.Abandonments, func(a Abandonment) bool { return a.HistoryID == historyID })
}

// describeDivergence returns why next cannot descend from d, or an empty string. A node that
// adopted it could delete rows, or miss a replica that it has destroyed. The checks after the
// first are for a rollback that passes undetected, and so starts no new history ID.
func (d *Directory) describeDivergence(next *Directory) string {
	if actual, expected := next.GetHistoryID(d.Version), d.GetHistoryID(d.Version); actual != expected {
		return fmt.Sprintf("it descends from history_id=%016x, expected %016x", actual, expected)
	}
	if len(next.Nodes) < len(d.Nodes) || len(next.Groups) < len(d.Groups) {
		return fmt.Sprintf("it has node_count=%d and group_count=%d, expected at least %d and %d", len(next.Nodes), len(next.Groups), len(d.Nodes), len(d.Groups))
	}
	for index := range d.Nodes {
		if before, after := &d.Nodes[index], &next.Nodes[index]; before.StoreID != after.StoreID || (before.Retired && !after.Retired) {
			return fmt.Sprintf("it reuses node_id=%d", before.ID)
		}
	}
	for index := range d.Groups {
		if before, after := &d.Groups[index], &next.Groups[index]; after.Generation < before.Generation || (before.IsRemoved() && !after.IsRemoved()) {
			return fmt.Sprintf("it reverts a handover or the removal of group_id=%d", before.ID)
		}
	}
	return ""
}
