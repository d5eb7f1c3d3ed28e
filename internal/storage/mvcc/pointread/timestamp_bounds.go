package pointread

import (
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// TimestampsPropertyName names the property of a table that has its TimestampBounds.
const TimestampsPropertyName = "parakv.timestamps"

// TimestampBounds includes the timestamps of all versions of a table. Oldest exceeds Newest if there is none.
type TimestampBounds struct{ Oldest, Newest hlc.Timestamp }

// MakeEmptyBounds returns the bounds of no version.
func MakeEmptyBounds() TimestampBounds { return TimestampBounds{Oldest: hlc.MaxTimestamp} }

// Code implements codec.Value.
func (b *TimestampBounds) Code(c *codec.Codec) {
	codec.Uint(c, &b.Oldest)
	codec.Uint(c, &b.Newest)
}

// AddTimestamp extends the bounds.
func (b *TimestampBounds) AddTimestamp(timestamp hlc.Timestamp) {
	b.Oldest, b.Newest = min(b.Oldest, timestamp), max(b.Newest, timestamp)
}

func (b *TimestampBounds) overlapsBounds(other TimestampBounds) bool {
	return max(b.Oldest, other.Oldest) <= min(b.Newest, other.Newest)
}

// OldTableFilter makes Pebble's iterator skip the rows of each table whose versions are all below its
// timestamp. It does not affect range deletions, or a table without TimestampBounds.
type OldTableFilter hlc.Timestamp

// Name implements pebble.BlockPropertyFilter.
func (OldTableFilter) Name() string { return TimestampsPropertyName }

// Intersects implements pebble.BlockPropertyFilter. Pebble also calls it for each block, with an empty property.
func (f OldTableFilter) Intersects(property []byte) (bool, error) {
	if len(property) == 0 {
		return true, nil
	}
	var bounds TimestampBounds
	if err := codec.Decode(property, &bounds); err != nil {
		return false, fmt.Errorf("%w: property=%s: %w", rowcodec.ErrCorrupt, TimestampsPropertyName, err)
	}
	return bounds.Newest >= hlc.Timestamp(f), nil
}

// SyntheticSuffixIntersects implements pebble.BlockPropertyFilter. No table of a store has such a suffix.
func (OldTableFilter) SyntheticSuffixIntersects(_, _ []byte) (bool, error) { return true, nil }
