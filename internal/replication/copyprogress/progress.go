package copyprogress

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

const formatVersion = 1

// Progress is the parts of rowcodec.AllRows that were copied. The zero value has none.
type Progress struct {
	// GainID is the group's latest gain of keys when the parts were copied. They say nothing about later ones.
	GainID kv.HandoverID
	// SourceIndex is the highest entry that a source had applied when it provided a part.
	SourceIndex uint64
	// parts are sorted and disjoint.
	parts []Part
}

// Part is an interval of keys that has the rows of all entries up to GapIndex, and every version below Complete.
type Part struct {
	Keys     rowcodec.Bounds
	GapIndex uint64
	Complete hlc.Timestamp
}

// Code implements codec.Value.
func (p *Progress) Code(c *codec.Codec) {
	c.Version("copy progress", formatVersion)
	codec.Uint(c, &p.GainID)
	codec.Uint(c, &p.SourceIndex)
	var previousEnd []byte
	codec.Slice(c, &p.parts, func(part *Part, c *codec.Codec) {
		part.Keys.Code(c)
		codec.Uint(c, &part.GapIndex)
		codec.Uint(c, &part.Complete)
		if !part.Keys.IsRowInterval() || rowcodec.CompareKeys(previousEnd, part.Keys.Lower) > 0 {
			c.Fail("the part with lower=%x and upper=%x is no interval of rows above previous_end=%x", part.Keys.Lower, part.Keys.Upper, previousEnd)
		}
		previousEnd = part.Keys.Upper
	})
}

// HasParts reports whether any stream has finished.
func (p *Progress) HasParts() bool { return len(p.parts) > 0 }

// GetLowestComplete returns the lowest Complete of the parts, of which there must be one.
func (p *Progress) GetLowestComplete() hlc.Timestamp {
	return slices.MinFunc(p.parts, func(left, right Part) int { return cmp.Compare(left.Complete, right.Complete) }).Complete
}

// AddPart replaces what was known about its keys.
func (p *Progress) AddPart(added Part) {
	parts := append(removeKeys(p.parts, added.Keys), added)
	slices.SortFunc(parts, func(left, right Part) int { return rowcodec.CompareKeys(left.Keys.Lower, right.Keys.Lower) })
	p.parts = parts[:1]
	for _, next := range parts[1:] {
		if last := &p.parts[len(p.parts)-1]; last.GapIndex == next.GapIndex && bytes.Equal(last.Keys.Upper, next.Keys.Lower) {
			last.Keys.Upper, last.Complete = next.Keys.Upper, min(last.Complete, next.Complete)
		} else {
			p.parts = append(p.parts, next)
		}
	}
}

// ListPendingParts returns, in key order, the keys outside excluded that may lack rows of the entries up to
// gapIndex. complete applies to the keys that were never copied.
func (p *Progress) ListPendingParts(gapIndex uint64, complete hlc.Timestamp, excluded ...rowcodec.Bounds) (pending []Part) {
	rest := rowcodec.AllRows
	for _, part := range p.parts {
		pending = append(pending, Part{Keys: rowcodec.Bounds{Lower: rest.Lower, Upper: part.Keys.Lower}, Complete: complete})
		if part.GapIndex < gapIndex {
			pending = append(pending, part)
		}
		rest.Lower = part.Keys.Upper
	}
	pending = slices.DeleteFunc(append(pending, Part{Keys: rest, Complete: complete}), func(part Part) bool { return part.Keys.IsEmpty() })
	for _, keys := range excluded {
		pending = removeKeys(pending, keys)
	}
	return pending
}

func removeKeys(parts []Part, removed rowcodec.Bounds) (remaining []Part) {
	for _, part := range parts {
		for _, outside := range []rowcodec.Bounds{{Lower: rowcodec.AllRows.Lower, Upper: removed.Lower}, {Lower: removed.Upper, Upper: rowcodec.AllRows.Upper}} {
			if keys := part.Keys.Intersect(outside); !keys.IsEmpty() {
				remaining = append(remaining, Part{Keys: keys, GapIndex: part.GapIndex, Complete: part.Complete})
			}
		}
	}
	return remaining
}
