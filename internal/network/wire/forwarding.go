package wire

import "github.com/lemonfield-pay/parakv/internal/base/codec"

func init() {
	register[ForwardedRequest]()
	register[ForwardedResponse]()
}

// ForwardedRequest carries a parakv.v1.Request to the node that its transaction ID names.
// Envelope.CallID is the nonce of that ID, which selects the event loop.
type ForwardedRequest struct {
	Encoded                   []byte
	ClientName, ClientAddress string
}

func (*ForwardedRequest) GetKind() Kind { return KindForwardedRequest }

func (m *ForwardedRequest) Code(c *codec.Codec) {
	c.Bytes(&m.Encoded)
	c.String(&m.ClientName)
	c.String(&m.ClientAddress)
}

// ForwardedResponse carries the parakv.v1.Response back, with the same Envelope.CallID.
type ForwardedResponse struct{ Encoded []byte }

func (*ForwardedResponse) GetKind() Kind { return KindForwardedResponse }

func (m *ForwardedResponse) Code(c *codec.Codec) { c.Bytes(&m.Encoded) }
