package wire

import (
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func init() {
	register[DeleteRows]()
	register[DeleteRowsResult]()
}

// DeleteRows asks a group to delete, in one transaction, the first page of the rows in Spans whose commit
// timestamp is below Before. It waits only briefly for a lock, and aborts no transaction.
type DeleteRows struct {
	// Spans must all belong to the group.
	Spans  kv.SpanSet
	Before hlc.Timestamp
	// Cause is zero to count the rows and delete none.
	Cause kv.DeletionCause
	// RestoreState is directory.Maintenance.GetRestoreState when the caller chose Before.
	RestoreState uint64
}

func (*DeleteRows) GetKind() Kind { return KindDeleteRows }

func (m *DeleteRows) Code(c *codec.Codec) {
	m.Spans.Code(c)
	codec.Fixed(c, &m.Before)
	m.Cause.Code(c)
	codec.Uint(c, &m.RestoreState)
}

// DeleteRowsResult responds to a DeleteRows, once its deletions are committed.
type DeleteRowsResult struct {
	// IsPostponed is set if the request had no result, so the caller must repeat it later. Only BlockingKey may then be set.
	IsPostponed bool
	// ResumeKey is the lowest key that the page has not covered, or nil if it has covered all spans.
	ResumeKey []byte
	// RowCount counts the rows that were deleted or counted, and SampleKeys has a few of the counted ones.
	RowCount   uint32
	SampleKeys [][]byte
	// BlockingKey is nil, or a key whose lock has postponed the request or made it skip the key.
	// The skipped keys are from BlockingKey through LastSkippedKey.
	BlockingKey, LastSkippedKey []byte
	// DeletedKeyCount counts the keys that the search has passed because they were already deleted.
	DeletedKeyCount uint32
}

func (*DeleteRowsResult) GetKind() Kind { return KindDeleteRowsResult }

func (m *DeleteRowsResult) Code(c *codec.Codec) {
	c.Bool(&m.IsPostponed)
	c.Bytes(&m.ResumeKey)
	codec.Uint(c, &m.RowCount)
	c.BytesSlice(&m.SampleKeys)
	c.Bytes(&m.BlockingKey)
	c.Bytes(&m.LastSkippedKey)
	codec.Uint(c, &m.DeletedKeyCount)
}
