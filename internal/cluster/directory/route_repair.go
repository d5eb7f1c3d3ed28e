package directory

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// OwnedSpans is the keys that a group serves according to its own log, which is the authority on them.
type OwnedSpans struct {
	Group      kv.GroupID
	Generation kv.HandoverID
	// LastHandoverID is the latest handover in the log, accepted or not.
	LastHandoverID kv.HandoverID
	IsFrozen       bool
	Spans          []kv.Span
}

// Code implements codec.Value.
func (o *OwnedSpans) Code(c *codec.Codec) {
	codec.Uint(c, &o.Group)
	codec.Uint(c, &o.Generation)
	codec.Uint(c, &o.LastHandoverID)
	c.Bool(&o.IsFrozen)
	codec.Slice(c, &o.Spans, (*kv.Span).Code)
}

// IsComparableWith reports whether d must agree with owner. Only a freeze or an accepted handover
// changes the keys of a group, so a handover that waits for its replicas does not prevent the comparison.
func (d *Directory) IsComparableWith(owner *OwnedSpans) bool {
	if !d.isDataGroup(owner.Group) || owner.IsFrozen || d.Version < uint64(owner.LastHandoverID) {
		return false
	}
	generation := d.Groups[owner.Group].Generation
	return generation == owner.Generation || (generation < owner.Generation && d.FindHandover(owner.Group) == nil)
}

// RepairRoutes makes a successor route the spans of owners to their groups, and reports whether
// that changed it. IsComparableWith must hold for its predecessor and each owner.
func (d *Directory) RepairRoutes(owners []OwnedSpans) (isChanged bool) {
	d.restoreBoundaries(owners)
	d.Ranges = slices.Clone(d.Ranges)
	for _, owner := range owners {
		for _, span := range owner.Spans {
			for index, end := d.FindRangeIndexes(span); index < end; index++ {
				if d.Ranges[index].Group != owner.Group && span.Covers(d.GetRangeSpan(index)) && !d.isInHandover(index) {
					d.Ranges[index].Group = owner.Group
					isChanged = true
				}
			}
		}
	}
	d.buildIndexes()
	for _, owner := range owners {
		// A leaseholder trusts the routes of a directory that has its generation.
		_, foreign := kv.MakeSpanSet(owner.Spans).Partition(d.GetGroupSpans(owner.Group))
		if len(foreign) == 0 && d.Groups[owner.Group].Generation != owner.Generation {
			d.Groups[owner.Group].Generation = owner.Generation
			isChanged = true
		}
	}
	d.buildIndexes()
	return isChanged
}

// restoreBoundaries splits the ranges in which a span of owners starts or ends. A misrouted range may have merged with a neighbor.
func (d *Directory) restoreBoundaries(owners []OwnedSpans) {
	var keys [][]byte
	for _, owner := range owners {
		for _, span := range owner.Spans {
			for _, key := range [][]byte{span.Start, span.End} {
				if len(key) > 0 && d.Ranges[d.FindRangeIndex(key)].Group != owner.Group {
					keys = append(keys, key)
				}
			}
		}
	}
	// At the limit of ranges, verification keeps reporting the difference.
	_, _ = d.AddBoundaries(BoundaryBySize, keys...)
}

func (d *Directory) isInHandover(rangeIndex int) bool {
	pending := d.FindHandover(d.Ranges[rangeIndex].Group)
	return pending != nil && slices.ContainsFunc(pending.Spans, func(span kv.Span) bool { return span.Contains(d.Ranges[rangeIndex].Start) })
}
