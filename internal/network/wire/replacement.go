package wire

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func init() {
	register[ReplacementRequest]()
	register[ReplacementApproval]()
}

// ReplacementRequest tells a leader that the node of Replica has lost its rows, and
// asks whether the group can do without its vote.
type ReplacementRequest struct {
	Replica kv.ReplicaID
	// SentAt is the sender's monotonic time.
	SentAt time.Duration
	// Incarnation identifies the run to whose clock SentAt belongs.
	Incarnation uint32
	// IsLogFull means that the entries which the sender retains for lagging voters have reached their limit.
	IsLogFull bool
}

func (*ReplacementRequest) GetKind() Kind { return KindReplacementRequest }

func (m *ReplacementRequest) Code(c *codec.Codec) {
	codec.Uint(c, &m.Replica)
	codec.Int(c, &m.SentAt)
	codec.Uint(c, &m.Incarnation)
	c.Bool(&m.IsLogFull)
}

// ReplacementApproval is the response to a ReplacementRequest if the group can.
type ReplacementApproval struct {
	ReplacementRequest
}

func (*ReplacementApproval) GetKind() Kind { return KindReplacementApproval }
