package directory

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
)

// fullChangeInterval is the number of versions after which a change carries the
// whole directory. It bounds the length of a ChangeLog.
const fullChangeInterval = 256

// changePageBytes limits a message with more than one change.
const changePageBytes = 16 << 20

// changeHeader precedes the fields of a directory whose Nodes, Groups and Ranges
// are only those that differ from the previous version, unless isFull is set.
// Nodes and Groups never lose an element, and a tombstone removes one of Ranges.
type changeHeader struct {
	version uint64
	isFull  bool
}

func (h *changeHeader) Code(c *codec.Codec) {
	codec.Uint(c, &h.version)
	c.Bool(&h.isFull)
}

func (h *changeHeader) follows(version uint64) bool {
	return h.version == version+1 || (h.isFull && h.version > version)
}

func encodeChange(fields *Directory, isFull bool) []byte {
	var c codec.Codec
	(&changeHeader{version: fields.Version, isFull: isFull}).Code(&c)
	fields.codeFields(&c)
	return c.Buffer()
}

// EncodeFullChange returns a change that turns any earlier version into d.
func (d *Directory) EncodeFullChange() []byte { return encodeChange(d, true) }

// EncodeChange returns the change that turns previous into its successor d.
func (d *Directory) EncodeChange(previous *Directory) []byte {
	if d.Version%fullChangeInterval == 0 {
		return d.EncodeFullChange()
	}
	fields := *d
	fields.Nodes = listChanged(previous.Nodes, d.Nodes, d.ActiveVersion, (*Node).Code)
	fields.Groups = listChanged(previous.Groups, d.Groups, d.ActiveVersion, (*Group).Code)
	fields.Ranges = listChangedRanges(previous.Ranges, d.Ranges)
	return encodeChange(&fields, false)
}

// listChangedRanges returns the ranges of next that are new or differ, and a
// tombstone for each start that only previous has.
func listChangedRanges(previous, next []Range) (changed []Range) {
	for len(previous) > 0 || len(next) > 0 {
		order := len(next) - len(previous)
		if len(previous) > 0 && len(next) > 0 {
			order = bytes.Compare(previous[0].Start, next[0].Start)
		}
		if order < 0 {
			changed = append(changed, Range{Start: previous[0].Start})
		} else if order > 0 || previous[0].ID != next[0].ID || previous[0].Group != next[0].Group || previous[0].Origin != next[0].Origin {
			changed = append(changed, next[0])
		}
		if order <= 0 {
			previous = previous[1:]
		}
		if order >= 0 {
			next = next[1:]
		}
	}
	return changed
}

// isTombstone reports whether r is the entry of a change that removes the boundary at r.Start.
func (r *Range) isTombstone() bool { return r.ID == 0 }

// listChanged returns the items of next that are new or encode differently.
func listChanged[T any](previous, next []T, version clusterversion.Version, codeItem func(*T, *codec.Codec)) []T {
	var changed []T
	var before, after codec.Codec
	before.SetClusterVersion(version)
	after.SetClusterVersion(version)
	for index := range previous {
		before.Reset(before.Buffer()[:0])
		after.Reset(after.Buffer()[:0])
		codeItem(&previous[index], &before)
		if codeItem(&next[index], &after); !bytes.Equal(before.Buffer(), after.Buffer()) {
			changed = append(changed, next[index])
		}
	}
	return append(changed, next[len(previous):]...)
}

// ApplyChanges returns the directory after those of changes that follow d in
// sequence, or d if none does. The result aliases changes. d may be the zero value.
func (d *Directory) ApplyChanges(changes [][]byte) (*Directory, error) {
	next := Directory{Version: d.Version}
	nodes, groups, ranges := slices.Clone(d.Nodes), slices.Clone(d.Groups), d.Ranges
	var changedRanges []Range
	for _, change := range changes {
		c, header := codec.NewDecoder(change), changeHeader{}
		if header.Code(c); c.Err() == nil && !header.follows(next.Version) {
			continue
		}
		next = Directory{}
		if next.codeFields(c); c.Err() == nil && (len(c.Buffer()) > 0 || next.Version != header.version) {
			c.Fail("directory change version=%d has trailing_bytes=%d and inner_version=%d", header.version, len(c.Buffer()), next.Version)
		}
		if c.Err() != nil {
			return nil, c.Err()
		}
		if header.isFull {
			nodes, groups, ranges, changedRanges = next.Nodes, next.Groups, next.Ranges, nil
			continue
		}
		for _, node := range next.Nodes {
			nodes = putItem(nodes, int(node.ID)-1, node)
		}
		for _, group := range next.Groups {
			groups = putItem(groups, int(group.ID), group)
		}
		changedRanges = append(changedRanges, next.Ranges...)
	}
	if next.Version == d.Version {
		return d, nil
	}
	next.Nodes, next.Groups, next.Ranges = nodes, groups, applyRangeChanges(ranges, changedRanges)
	if problem := next.describeInconsistency(); problem != "" {
		return nil, fmt.Errorf("%w: directory version=%d: %s", codec.ErrMalformed, next.Version, problem)
	}
	if problem := d.describeDivergence(&next); problem != "" {
		return nil, fmt.Errorf("%w: version=%d cannot follow version=%d: %s", ErrDivergentHistory, next.Version, d.Version, problem)
	}
	next.buildIndexes()
	return &next, nil
}

func putItem[T any](items []T, index int, item T) []T {
	if index < 0 || index >= len(items) {
		return append(items, item)
	}
	items[index] = item
	return items
}

// applyRangeChanges returns ranges after changed. Of equal starts, the last in changed counts.
func applyRangeChanges(ranges, changed []Range) []Range {
	if len(changed) == 0 {
		return ranges
	}
	compareStarts := func(left, right Range) int { return bytes.Compare(left.Start, right.Start) }
	slices.SortStableFunc(changed, compareStarts)
	merged := make([]Range, 0, len(ranges)+len(changed))
	for position, r := range changed {
		if position+1 < len(changed) && compareStarts(r, changed[position+1]) == 0 {
			continue
		}
		index, found := slices.BinarySearchFunc(ranges, r, compareStarts)
		merged, ranges = append(merged, ranges[:index]...), ranges[index:]
		if !r.isTombstone() {
			merged = append(merged, r)
		}
		if found {
			ranges = ranges[1:]
		}
	}
	return append(merged, ranges...)
}

// ChangeLog holds consecutive encoded changes since the latest full one. The
// zero value follows the first directory of a cluster.
type ChangeLog struct {
	changes [][]byte
	// version is that of the last change.
	version uint64
}

// GetVersion returns the directory version after the last change.
func (l *ChangeLog) GetVersion() uint64 { return max(l.version, initialVersion) }

// AppendChange keeps change if it follows the log, and returns its index.
func (l *ChangeLog) AppendChange(change []byte) (index int, isAppended bool) {
	c, header := codec.NewDecoder(change), changeHeader{}
	header.Code(c)
	if c.Err() != nil || (!header.follows(l.GetVersion()) && (!header.isFull || len(l.changes) > 0)) {
		return 0, false
	}
	if header.isFull {
		l.changes = nil
	}
	l.changes, l.version = append(l.changes, change), header.version
	return len(l.changes) - 1, true
}

// ListChangesSince returns the changes that bring a directory of version up to
// date. Any goroutine may keep them.
func (l *ChangeLog) ListChangesSince(version uint64) [][]byte {
	missingCount := min(l.version-min(version, l.version), uint64(len(l.changes)))
	return slices.Clip(l.changes[len(l.changes)-int(missingCount):])
}

// CountBytes returns the size of the changes.
func (l *ChangeLog) CountBytes() (byteCount int) {
	for _, change := range l.changes {
		byteCount += len(change)
	}
	return byteCount
}

// LimitChanges returns the prefix of changes that one message carries: at least one
// change, if there is any. The receiver requests the remainder.
func LimitChanges(changes [][]byte) [][]byte {
	byteCount := 0
	for index, change := range changes {
		if byteCount += len(change); index > 0 && byteCount > changePageBytes {
			return changes[:index]
		}
	}
	return changes
}

// Code implements codec.Value.
func (l *ChangeLog) Code(c *codec.Codec) {
	codec.Uint(c, &l.version)
	c.BytesSlice(&l.changes)
}
