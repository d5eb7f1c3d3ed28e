package wire

import "github.com/lemonfield-pay/parakv/internal/base/codec"

func init() { register[WatchAdds]() }

// WatchAdds announces a read of Key, which will need the outcomes of its pending adds. It has no response.
type WatchAdds struct{ Key []byte }

func (*WatchAdds) GetKind() Kind { return KindWatchAdds }

func (m *WatchAdds) Code(c *codec.Codec) { c.Bytes(&m.Key) }
