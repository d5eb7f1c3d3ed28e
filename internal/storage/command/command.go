package command

import "github.com/lemonfield-pay/parakv/internal/base/codec"

// Command is one change in an entry.
type Command interface {
	codec.Value
	GetKind() Kind
}

// Kind identifies the type of a Command. The values are part of the format.
type Kind uint8

// The kinds of commands.
const (
	KindDecide             Kind = 2
	KindResolve            Kind = 3
	KindCleanup            Kind = 4
	KindUpdateDirectory    Kind = 13
	kindLockV1             Kind = 38
	KindFence              Kind = 39
	KindFreeze             Kind = 41
	KindAdopt              Kind = 42
	KindUnfreeze           Kind = 43
	KindLock               Kind = 44
	KindRaiseAdds          Kind = 45
	KindSetChangeRecording Kind = 50
)

func encodeCommand(command Command, c *codec.Codec) {
	encodeVersion(c)
	kind := command.GetKind()
	codec.Uint(c, &kind)
	command.Code(c)
}

// UpdateDirectory changes the directory if
// Version is the successor of the current version.
type UpdateDirectory struct {
	Version uint64
	Change  []byte
}

func (*UpdateDirectory) GetKind() Kind { return KindUpdateDirectory }

func (m *UpdateDirectory) Code(c *codec.Codec) {
	codec.Uint(c, &m.Version)
	c.Bytes(&m.Change)
}
