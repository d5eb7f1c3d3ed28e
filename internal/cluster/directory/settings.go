package directory

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
)

// DefaultMaxBlockingTime is Settings.MaxBlockingTime until an operator changes it.
const DefaultMaxBlockingTime = 3200 * time.Millisecond

// Settings are the cluster-wide parameters. An operator can change them at any time, and
// nodes learn of a change at different times, so no answer may depend on equal values.
type Settings struct {
	// A retention says what a store may collect from now on. After a raise, it covers data that
	// is already collected, so only the store's own horizons say what is still there.
	HistoryRetention time.Duration
	OutcomeRetention time.Duration
	// ChangeRetention is how long the change feed keeps a commit. Zero turns the feed off.
	ChangeRetention time.Duration
	// MaxBlockingTime is how long an open transaction may block other requests.
	MaxBlockingTime time.Duration
	// RepairDelay is how long a node is unreachable before its replicas are rebuilt.
	RepairDelay time.Duration
	// MaxRangeBytes is the size above which a range is split.
	MaxRangeBytes uint64
	// FixedGroupCount leaves out the system group. If it is zero, the group count
	// follows the node count.
	FixedGroupCount uint32
	// CopyBytesPerSecond limits each copy of a replica that is not a repair.
	CopyBytesPerSecond uint64
	// IsBalancingPaused stops automatic splits and moves, except those of repair
	// and decommissioning.
	IsBalancingPaused bool
}

func (s *Settings) code(c *codec.Codec, version uint8) {
	codec.Int(c, &s.HistoryRetention)
	codec.Int(c, &s.OutcomeRetention)
	codec.Int(c, &s.RepairDelay)
	codec.Uint(c, &s.MaxRangeBytes)
	codec.Uint(c, &s.FixedGroupCount)
	codec.Uint(c, &s.CopyBytesPerSecond)
	c.Bool(&s.IsBalancingPaused)
	if version >= 5 {
		codec.Int(c, &s.ChangeRetention)
		codec.Int(c, &s.MaxBlockingTime)
	} else {
		s.MaxBlockingTime = DefaultMaxBlockingTime
	}
}

// Copied rows that pass through the write buffer take flushes and merges from the transactions, unlike whole
// tables. So they get the default limit divided by rowCopyDivisor, or that share of a higher limit.
const (
	defaultCopyBytesPerSecond = 512 << 20
	rowCopyDivisor            = 16
)

// GetRowCopyBytesPerSecond returns the part of CopyBytesPerSecond that may pass through the write buffer.
func (s *Settings) GetRowCopyBytesPerSecond() uint64 {
	return min(s.CopyBytesPerSecond, max(s.CopyBytesPerSecond, defaultCopyBytesPerSecond)/rowCopyDivisor)
}
