package command

import (
	"github.com/lemonfield-pay/parakv/internal/base/codec"
)

// SetChangeRecording starts or stops the group's change rows. It is alone in its entry, because
// a replica may store the pieces of a large commit before it applies the other commands of that entry.
type SetChangeRecording struct {
	IsEnabled bool
	// DirectoryVersion is that of the directory from which the leader took the setting.
	DirectoryVersion uint64
}

func (*SetChangeRecording) GetKind() Kind { return KindSetChangeRecording }

func (m *SetChangeRecording) Code(c *codec.Codec) {
	c.Bool(&m.IsEnabled)
	codec.Uint(c, &m.DirectoryVersion)
}
