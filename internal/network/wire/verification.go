package wire

import "github.com/lemonfield-pay/parakv/internal/base/codec"

func init() { register[Verification]() }

// Verification is a request or a response of package verification, which defines Payload.
type Verification struct {
	// ID is random, and a response repeats that of its request.
	ID         uint64
	IsResponse bool
	Payload    []byte
}

func (*Verification) GetKind() Kind { return KindVerification }

func (m *Verification) Code(c *codec.Codec) {
	codec.Fixed(c, &m.ID)
	c.Bool(&m.IsResponse)
	c.Bytes(&m.Payload)
}
