package pointread

import (
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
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
