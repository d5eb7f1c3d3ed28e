package wire

import (
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func init() { register[SilenceReport]() }

// SilenceReport tells a node that the sender shares a group with Node, and has stopped receiving its frames.
type SilenceReport struct {
	Node kv.NodeID
}

func (*SilenceReport) GetKind() Kind { return KindSilenceReport }

func (m *SilenceReport) Code(c *codec.Codec) { codec.Uint(c, &m.Node) }
