package directory

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// Handover asks the source group to pass Spans to the target group. The target's
// log decides whether it is accepted or cancelled.
type Handover struct {
	ID             kv.HandoverID
	Source, Target kv.GroupID
	// Spans are sorted and disjoint, and consist of whole ranges.
	Spans []kv.Span
	// IsUrgent is set if the handover relieves an overloaded node. It then also runs beside a slow replica.
	IsUrgent bool
}

// Code implements codec.Value.
func (h *Handover) Code(c *codec.Codec) { h.code(c, formatVersion) }

func (h *Handover) code(c *codec.Codec, version uint8) {
	codec.Uint(c, &h.ID)
	codec.Uint(c, &h.Source)
	codec.Uint(c, &h.Target)
	codec.Slice(c, &h.Spans, (*kv.Span).Code)
	if version >= 6 {
		c.Bool(&h.IsUrgent)
	}
}

// GetGenerationSum returns a number that changes exactly when a key changes its group.
func (d *Directory) GetGenerationSum() uint64 { return d.generationSum }

// FindHandover returns the pending handover whose source or target is group, or nil.
func (d *Directory) FindHandover(group kv.GroupID) *Handover {
	for index := range d.Handovers {
		if h := &d.Handovers[index]; h.Source == group || h.Target == group {
			return h
		}
	}
	return nil
}

// FinishHandover removes the group's pending handover with the ID from a
// successor, and reports whether there was one.
func (d *Directory) FinishHandover(group kv.GroupID, id kv.HandoverID, isAccepted bool) bool {
	finished := d.FindHandover(group)
	if finished == nil || finished.ID != id {
		return false
	}
	if isAccepted {
		d.assignRanges(finished)
	}
	d.Handovers = slices.DeleteFunc(slices.Clone(d.Handovers), func(h Handover) bool { return h.Source == finished.Source })
	return true
}

// AmendRoutes returns a directory of the same Version that routes the spans of
// the group's pending handover to its target, which must have accepted it. It
// returns d if there is no such handover or d already routes that way. A node
// can therefore follow a handover without the system group.
func (d *Directory) AmendRoutes(group kv.GroupID, accepted kv.HandoverID) *Directory {
	h := d.FindHandover(group)
	if h == nil || h.ID != accepted || d.Groups[group].Generation == accepted {
		return d
	}
	amended := *d
	amended.Groups = slices.Clone(d.Groups)
	amended.assignRanges(h)
	return &amended
}

func (d *Directory) assignRanges(h *Handover) {
	if d.Groups[h.Source].Generation == h.ID {
		return
	}
	d.Groups[h.Source].Generation, d.Groups[h.Target].Generation = h.ID, h.ID
	d.Ranges = slices.Clone(d.Ranges)
	for _, span := range h.Spans {
		for index, end := d.FindRangeIndexes(span); index < end; index++ {
			d.Ranges[index].Group = h.Target
		}
	}
	d.buildIndexes()
}

// AppendGroupsSince appends the groups that now have a part of the range that
// contained key at an earlier directory version. That range lies between the nearest
// boundaries that have existed since then. After a merge they enclose more, so there may be further groups.
//
// If version is later than d, that range may be a merge of several of d. They were then in one group,
// so the group that d has for key either still has all of them, or has lost keys since d and responds with Moved.
func (d *Directory) AppendGroupsSince(groups []kv.GroupID, key []byte, version uint64) []kv.GroupID {
	index := d.FindRangeIndex(key)
	for index > 0 && d.Ranges[index].SplitVersion > version {
		index--
	}
	groups = append(groups, d.Ranges[index].Group)
	for index++; index < len(d.Ranges) && d.Ranges[index].SplitVersion > version; index++ {
		groups = append(groups, d.Ranges[index].Group)
	}
	return groups
}
