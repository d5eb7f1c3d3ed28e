package wire

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
)

func init() {
	register[ClockProbe]()
	register[ClockEcho]()
}

// ClockProbe asks a node to return Echo. If it responds to a call, that must then be re-sent.
type ClockProbe struct{ Echo ClockEcho }

func (*ClockProbe) GetKind() Kind { return KindClockProbe }

func (m *ClockProbe) Code(c *codec.Codec) { m.Echo.Code(c) }

// ClockEcho proves that the clock in its frame was read after SentAt, a monotonic time of the run RunID.
type ClockEcho struct {
	RunID  uint64
	SentAt time.Duration
}

func (*ClockEcho) GetKind() Kind { return KindClockEcho }

func (m *ClockEcho) Code(c *codec.Codec) {
	codec.Fixed(c, &m.RunID)
	codec.Int(c, &m.SentAt)
}
