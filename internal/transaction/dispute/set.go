package dispute

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// The limits of a Set keep it within one message and one row of metadata.
const (
	MaxDisputeCount = 16 << 10
	maxKeyBytes     = 2 << 20
)

// Dispute is one version, change or outcome that may be wrong, or an interval with several.
type Dispute struct {
	Keys rowcodec.Bounds
	// Oldest and Newest bound the timestamps of the rows.
	Oldest, Newest hlc.Timestamp
	// Through is the highest timestamp at which a read can depend on the versions. A later one finds a version that all replicas have.
	Through hlc.Timestamp
	// MemberDigest identifies the compared replicas. It is zero if disputes with different ones were joined.
	MemberDigest uint64
}

// MakeOutcomeDispute takes the well-formed Pebble key of an outcome with that deadline, and copies it.
func MakeOutcomeDispute(rowKey []byte, deadline hlc.Timestamp) Dispute {
	return Dispute{Keys: makeOutcomeBounds(rowKey), Oldest: deadline, Newest: deadline}
}

// makeOutcomeBounds returns an interval that has no other key of an outcome.
func makeOutcomeBounds(rowKey []byte) rowcodec.Bounds {
	keys := rowcodec.Bounds{Lower: bytes.Clone(rowKey), Upper: bytes.Clone(rowKey)}
	// The last byte is the length of the suffix, and the others are a big-endian number.
	for index := len(rowKey) - 2; index >= rowcodec.SplitKey(rowKey); index-- {
		keys.Upper[index]++
		if keys.Upper[index] != 0 {
			return keys
		}
	}
	keys.Upper = rowcodec.MakePrefixSuccessor(rowcodec.GetPrefix(rowKey))
	return keys
}

// MakeDispute takes the well-formed Pebble key of a version or a change, and copies it.
func MakeDispute(rowKey []byte, through hlc.Timestamp) Dispute {
	timestamp, successor := rowcodec.GetVersionTimestamp(rowKey), rowcodec.MakePrefixSuccessor(rowcodec.GetPrefix(rowKey))
	if timestamp > 0 {
		successor = bytes.Clone(rowKey)
		binary.BigEndian.PutUint64(successor[rowcodec.SplitKey(rowKey):], ^uint64(timestamp-1))
	}
	return Dispute{Keys: rowcodec.Bounds{Lower: bytes.Clone(rowKey), Upper: successor}, Oldest: timestamp, Newest: timestamp, Through: through}
}

// Code implements codec.Value.
func (d *Dispute) Code(c *codec.Codec) {
	codeBounds(&d.Keys, c)
	codec.Uint(c, &d.Oldest)
	codec.Uint(c, &d.Newest)
	codec.Uint(c, &d.Through)
	codec.Fixed(c, &d.MemberDigest)
}

// codeBounds copies the decoded keys, because a Set outlives its message.
func codeBounds(keys *rowcodec.Bounds, c *codec.Codec) {
	keys.Code(c)
	if !c.IsDecoding() {
		return
	}
	isPebbleKey := func(key []byte) bool { return rowcodec.SplitKey(key) >= 2 }
	if !isPebbleKey(keys.Lower) || !isPebbleKey(keys.Upper) || keys.IsEmpty() {
		c.Fail("lower=%.200x and upper=%.200x are not ascending Pebble keys", keys.Lower, keys.Upper)
	}
	keys.Lower, keys.Upper = bytes.Clone(keys.Lower), bytes.Clone(keys.Upper)
}

func (d *Dispute) isEqual(other Dispute) bool {
	return d.Oldest == other.Oldest && d.Newest == other.Newest && d.Through == other.Through && d.MemberDigest == other.MemberDigest &&
		bytes.Equal(d.Keys.Lower, other.Keys.Lower) && bytes.Equal(d.Keys.Upper, other.Keys.Upper)
}

// joinDispute takes a dispute that does not start before d.
func (d *Dispute) joinDispute(next Dispute) {
	d.Keys.Upper = rowcodec.ChooseHigherKey(d.Keys.Upper, next.Keys.Upper)
	d.Oldest, d.Newest, d.Through = min(d.Oldest, next.Oldest), max(d.Newest, next.Newest), max(d.Through, next.Through)
	if d.MemberDigest != next.MemberDigest {
		d.MemberDigest = 0
	}
}

// Update is the result of the comparison of some rows.
type Update struct {
	// In Compared, the replicas with MemberDigest have equal rows up to the timestamp Ceiling, except for Added.
	// Decided are the parts that a repair or an operator has made right. Both lists are sorted and disjoint.
	Compared, Decided []rowcodec.Bounds
	MemberDigest      uint64
	Ceiling           hlc.Timestamp
	Added             []Dispute
}

// Code implements codec.Value.
func (u *Update) Code(c *codec.Codec) {
	codec.Slice(c, &u.Compared, codeBounds)
	codec.Slice(c, &u.Decided, codeBounds)
	codec.Fixed(c, &u.MemberDigest)
	codec.Uint(c, &u.Ceiling)
	codec.Slice(c, &u.Added, (*Dispute).Code)
}

// IsOrphaned reports whether d outlasts the agreement of u's replicas, because a former one may have had the right version.
// A disputed change or outcome needs no decision, since it expires.
func (u *Update) IsOrphaned(d Dispute) bool {
	return d.MemberDigest != u.MemberDigest && d.Keys.Overlaps(rowcodec.AllVersions)
}

// appendRemaining appends the parts of d that u does not end.
func (u *Update) appendRemaining(disputes []Dispute, d Dispute) []Dispute {
	ended := u.Compared
	if d.Newest > u.Ceiling {
		ended = nil
	} else if u.IsOrphaned(d) {
		ended = u.Decided
	}
	first := sort.Search(len(ended), func(index int) bool { return rowcodec.CompareKeys(ended[index].Upper, d.Keys.Lower) > 0 })
	for _, covered := range ended[first:] {
		if !covered.Overlaps(d.Keys) {
			break
		}
		before := d
		before.Keys.Upper, d.Keys.Lower = covered.Lower, covered.Upper
		if !before.Keys.IsEmpty() {
			disputes = append(disputes, before)
		}
		if d.Keys.IsEmpty() {
			return disputes
		}
	}
	return append(disputes, d)
}

// Set is the disputes of one replica.
type Set struct {
	// disputes are sorted and disjoint.
	disputes []Dispute
}

// Code implements codec.Value.
func (s *Set) Code(c *codec.Codec) {
	codec.Slice(c, &s.disputes, (*Dispute).Code)
	if c.IsDecoding() && c.Err() == nil {
		s.disputes = sortDisputes(s.disputes)
	}
}

// IsEmpty reports whether no row is disputed.
func (s Set) IsEmpty() bool { return len(s.disputes) == 0 }

// ListDisputes returns a slice that the caller must not change.
func (s Set) ListDisputes() []Dispute { return s.disputes }

// ApplyUpdate returns a new Set.
func (s Set) ApplyUpdate(update Update) (updated Set, hasChanged bool) {
	disputes := make([]Dispute, 0, len(s.disputes)+len(update.Added))
	for _, d := range s.disputes {
		disputes = update.appendRemaining(disputes, d)
	}
	disputes = sortDisputes(append(disputes, update.Added...))
	for len(disputes) > MaxDisputeCount || countKeyBytes(disputes) > maxKeyBytes {
		disputes = joinNearestDisputes(disputes)
	}
	return Set{disputes}, !slices.EqualFunc(disputes, s.disputes, func(left, right Dispute) bool { return left.isEqual(right) })
}

// sortDisputes joins those that overlap, in place.
func sortDisputes(disputes []Dispute) []Dispute {
	slices.SortFunc(disputes, func(left, right Dispute) int { return rowcodec.CompareKeys(left.Keys.Lower, right.Keys.Lower) })
	sorted := disputes[:0]
	for _, d := range disputes {
		if last := len(sorted) - 1; last >= 0 && sorted[last].Keys.Overlaps(d.Keys) {
			sorted[last].joinDispute(d)
		} else {
			sorted = append(sorted, d)
		}
	}
	return sorted
}

func countKeyBytes(disputes []Dispute) (byteCount int) {
	for _, d := range disputes {
		byteCount += len(d.Keys.Lower) + len(d.Keys.Upper)
	}
	return byteCount
}

// joinNearestDisputes closes, in place, the quarter of the gaps whose two ends have the longest common prefix.
// So the disputes of one kind of key, such as "transfer/", do not spread to another.
func joinNearestDisputes(disputes []Dispute) []Dispute {
	type gap struct{ nextIndex, commonBytes int }
	gaps := make([]gap, len(disputes)-1)
	for index := range gaps {
		left, right, commonBytes := disputes[index].Keys.Upper, disputes[index+1].Keys.Lower, 0
		for commonBytes < min(len(left), len(right)) && left[commonBytes] == right[commonBytes] {
			commonBytes++
		}
		gaps[index] = gap{nextIndex: index + 1, commonBytes: commonBytes}
	}
	slices.SortStableFunc(gaps, func(left, right gap) int { return cmp.Compare(right.commonBytes, left.commonBytes) })
	joinsPrevious := make([]bool, len(disputes))
	for _, closed := range gaps[:len(gaps)/4+1] {
		joinsPrevious[closed.nextIndex] = true
	}
	joined := disputes[:0]
	for index, d := range disputes {
		if joinsPrevious[index] {
			joined[len(joined)-1].joinDispute(d)
		} else {
			joined = append(joined, d)
		}
	}
	return joined
}

func (s Set) findOverlapping(keys rowcodec.Bounds) []Dispute {
	rest := s.disputes[sort.Search(len(s.disputes), func(index int) bool { return rowcodec.CompareKeys(s.disputes[index].Keys.Upper, keys.Lower) > 0 }):]
	return rest[:sort.Search(len(rest), func(index int) bool { return rowcodec.CompareKeys(rest[index].Keys.Lower, keys.Upper) >= 0 })]
}

// SelectOverlapping returns the disputes that overlap keys.
func (s Set) SelectOverlapping(keys rowcodec.Bounds) Set { return Set{s.findOverlapping(keys)} }

// ListMissing returns the disputes of other that s does not have in the same form.
func (s Set) ListMissing(other Set) []Dispute {
	return slices.DeleteFunc(slices.Clone(other.disputes), func(d Dispute) bool {
		return slices.ContainsFunc(s.findOverlapping(d.Keys), d.isEqual)
	})
}

// FindKey returns the first key in span whose version at timestamp may be wrong.
func (s Set) FindKey(span kv.Span, timestamp hlc.Timestamp) (key []byte, found bool) {
	if s.IsEmpty() || span.IsEmpty() {
		return nil, false
	}
	keys := rowcodec.MakeBounds(rowcodec.KeyspaceVersion, span)
	for _, d := range s.findOverlapping(keys) {
		if timestamp <= d.Through {
			return rowcodec.TrimPrefix(rowcodec.GetPrefix(d.Keys.Intersect(keys).Lower)), true
		}
	}
	return nil, false
}

// HasOutcome reports whether the outcome with the Pebble key rowKey may be wrong or missing.
func (s Set) HasOutcome(rowKey []byte) bool {
	return len(s.findOverlapping(makeOutcomeBounds(rowKey))) > 0
}

// FindChange returns the lowest timestamp above after at which a change in spans may be wrong, or
// hlc.MaxTimestamp. key is that of the change, or nil if the dispute has several keys.
func (s Set) FindChange(spans kv.SpanSet, after hlc.Timestamp) (key []byte, timestamp hlc.Timestamp) {
	timestamp = hlc.MaxTimestamp
	for _, d := range s.findOverlapping(rowcodec.AllChanges) {
		row, err := rowcodec.DecodeRowKey(d.Keys.Lower)
		if err != nil || !bytes.Equal(rowcodec.GetPrefix(d.Keys.Lower), rowcodec.GetPrefix(d.Keys.Upper)) {
			row.Key = nil
		}
		if d.Newest > after && d.Oldest < timestamp && (row.Key == nil || spans.Contains(row.Key)) {
			key, timestamp = row.Key, max(d.Oldest, after+1)
		}
	}
	return key, timestamp
}
