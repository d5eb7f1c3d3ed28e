package kv

import (
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// Change is one write of a committed transaction, as the change feed reports it. An add appears with its sum.
type Change struct {
	// Timestamp is the commit timestamp, which identifies the transaction.
	Timestamp  hlc.Timestamp
	Key, Value []byte
	IsDeleted  bool
	// DeletionCause is the same in all changes of a transaction.
	DeletionCause DeletionCause
}

// Code implements codec.Value. A decoded Change aliases the input.
func (m *Change) Code(c *codec.Codec) {
	codec.Fixed(c, &m.Timestamp)
	c.Bytes(&m.Key)
	c.Bytes(&m.Value)
	c.Bool(&m.IsDeleted)
	if m.IsDeleted {
		m.DeletionCause.Code(c)
	} else if c.IsDecoding() {
		m.DeletionCause = 0
	}
}
