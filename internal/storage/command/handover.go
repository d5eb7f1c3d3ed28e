package command

import (
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// Freeze is the command that takes spans and their evidence out of the source's
// service. Like Adopt and Unfreeze, it is alone in its entry.
type Freeze struct {
	ID     kv.HandoverID
	Target kv.GroupID
	Spans  kv.SpanSet
}

func (*Freeze) GetKind() Kind { return KindFreeze }

func (m *Freeze) Code(c *codec.Codec) {
	codec.Uint(c, &m.ID)
	codec.Uint(c, &m.Target)
	m.Spans.Code(c)
}

// Adopt is the command that decides a handover in the target's log. Without a
// HandoverState it cancels.
type Adopt struct {
	ID            kv.HandoverID
	HandoverState []byte
}

func (*Adopt) GetKind() Kind { return KindAdopt }

func (m *Adopt) Code(c *codec.Codec) {
	codec.Uint(c, &m.ID)
	c.Bytes(&m.HandoverState)
}

// Unfreeze is the command that ends a handover in the source's log: it drops the
// frozen spans or serves them again. Without a Freeze it withdraws the handover.
type Unfreeze struct {
	ID         kv.HandoverID
	IsAccepted bool
}

func (*Unfreeze) GetKind() Kind { return KindUnfreeze }

func (m *Unfreeze) Code(c *codec.Codec) {
	codec.Uint(c, &m.ID)
	c.Bool(&m.IsAccepted)
}

// FindFreeze returns the command of an entry that is a Freeze, or nil.
func FindFreeze(entry []byte) *Freeze {
	var header entryHeader
	c := codec.MakeDecoder(entry)
	header.code(&c)
	_, commands := SplitVersion(c.Buffer())
	if header.isCompressed || header.isPacked || len(commands) == 0 || Kind(commands[0]) != KindFreeze {
		return nil
	}
	freeze, byteCount, err := new(Decoder).DecodeCommand(c.Buffer())
	if err != nil || byteCount != len(c.Buffer()) {
		return nil
	}
	return freeze.(*Freeze)
}
