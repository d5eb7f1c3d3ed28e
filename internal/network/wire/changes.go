package wire

import (
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func init() {
	register[ReadChanges]()
	register[ChangesResult]()
}

// ReadChanges asks a group for its next changes above After. It never waits for a lock, and aborts no transaction.
type ReadChanges struct {
	// Spans may include keys of other groups.
	Spans kv.SpanSet
	// Generation is the group's in the caller's directory. The result covers the keys of exactly that generation.
	Generation kv.HandoverID
	After      hlc.Timestamp
	// AfterKey is empty, or the PartialKey of the result whose Resolved is After.
	AfterKey []byte
	// MaxBytes ends the result after the change that reaches it.
	MaxBytes uint32
}

func (*ReadChanges) GetKind() Kind { return KindReadChanges }

func (m *ReadChanges) Code(c *codec.Codec) {
	m.Spans.Code(c)
	codec.Uint(c, &m.Generation)
	codec.Fixed(c, &m.After)
	c.Bytes(&m.AfterKey)
	codec.Uint(c, &m.MaxBytes)
}

// ChangesResult responds to a ReadChanges.
type ChangesResult struct {
	// Changes is a sequence of kv.Change, sorted by timestamp and key: all that will ever be above After and up to Resolved.
	Changes []byte
	// Resolved is at most After, without a PartialKey, if the group can make no progress now.
	Resolved hlc.Timestamp
	// PartialKey is set if Changes ends with those of the timestamp Resolved+1, up to and including that key.
	PartialKey []byte
	// Horizon is the lowest After that the group can serve, or zero if it does not record changes.
	// The result of a request below it has no changes and no progress.
	Horizon hlc.Timestamp
	// HasMore is set if a limit has ended the result, so the next request need not wait.
	HasMore bool
	// BlockingKey is nil, or the key of the write lock that limits Resolved. BlockingID is the owner of that lock.
	BlockingKey []byte
	BlockingID  kv.TransactionID
}

func (*ChangesResult) GetKind() Kind { return KindChangesResult }

func (m *ChangesResult) Code(c *codec.Codec) {
	c.Bytes(&m.Changes)
	codec.Fixed(c, &m.Resolved)
	c.Bytes(&m.PartialKey)
	codec.Fixed(c, &m.Horizon)
	c.Bool(&m.HasMore)
	c.Bytes(&m.BlockingKey)
	m.BlockingID.Code(c)
}
