package directory

import (
	"github.com/lemonfield-pay/parakv/internal/codec"
	"github.com/lemonfield-pay/parakv/internal/kv"
)

// RangeStatistics are a leaseholder's estimates for one range.
type RangeStatistics struct {
	Range kv.RangeID
	Group kv.GroupID
	// Bytes is the stored size of all versions, unflushed ones included.
	Bytes uint64
	// KeysPerSecond counts the keys that requests read or write.
	KeysPerSecond uint64
	// SizeSplitKey halves Bytes. It is nil for a range that is not oversized or has one key.
	SizeSplitKey []byte
	// LoadSplitKey halves KeysPerSecond. It is nil if there are too few samples,
	// or if one key or an ascending sequence of keys makes a split useless.
	LoadSplitKey []byte
}

// Code implements codec.Value.
func (s *RangeStatistics) Code(c *codec.Codec) {
	codec.Uint(c, &s.Range)
	codec.Uint(c, &s.Group)
	codec.Uint(c, &s.Bytes)
	codec.Uint(c, &s.KeysPerSecond)
	c.Bytes(&s.SizeSplitKey)
	c.Bytes(&s.LoadSplitKey)
}
