package wire

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
)

func init() { register[LagReport]() }

// LagReport has the measurements against which other nodes compare their own.
type LagReport struct {
	// PeakLag is the decaying maximum of the sender's lag samples.
	PeakLag time.Duration
	// TypicalLag is the median of its recent samples.
	TypicalLag time.Duration
	// IsSlow is set while the sender is to hold no lease.
	IsSlow bool
	// TypicalSyncDuration is the median of its recent log syncs.
	TypicalSyncDuration time.Duration
	// IsDegraded is set while that, or its jitter, is far above its peers'.
	IsDegraded bool
	// IsShuttingDown is set from when the sender was asked to exit.
	IsShuttingDown bool
	// RoundTrips has the other zones only in a report to a node of the sender's zone. The entry for the sender's
	// own zone is its jitter. Releases up to v0.1.2 neither send nor look up that entry.
	RoundTrips []ZoneRoundTrip
}

// ZoneRoundTrip is the round-trip time of a node's heartbeats to another zone.
type ZoneRoundTrip struct {
	Zone     string
	Duration time.Duration
}

func (*LagReport) GetKind() Kind { return KindLagReport }

func (m *LagReport) Code(c *codec.Codec) {
	codec.Int(c, &m.PeakLag)
	codec.Int(c, &m.TypicalLag)
	c.Bool(&m.IsSlow)
	codec.Int(c, &m.TypicalSyncDuration)
	c.Bool(&m.IsDegraded)
	c.Bool(&m.IsShuttingDown)
	codec.Slice(c, &m.RoundTrips, func(roundTrip *ZoneRoundTrip, c *codec.Codec) {
		c.String(&roundTrip.Zone)
		codec.Int(c, &roundTrip.Duration)
	})
}
