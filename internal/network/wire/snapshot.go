package wire

import (
	"slices"

	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func init() {
	register[SnapshotChunk]()
	register[SnapshotRequest]()
}

// ChunkType is the content of a SnapshotChunk.
type ChunkType uint8

// A snapshot is a stream of the state from the leader, and then streams of rows from any replicas.
const (
	// ChunkOffer asks a follower to request the state.
	ChunkOffer ChunkType = iota
	ChunkState
	ChunkLastState
	ChunkRows
	ChunkLastRows
	// ChunkPending responds to a repeated request whose chunk is still being read.
	ChunkPending
	// ChunkSent responds to a repeated request whose chunk precedes this message on the connection.
	ChunkSent
	// ChunkRefused means that the sender cannot provide the stream, or no longer has it.
	ChunkRefused
)

// SnapshotChunk is an offer, or the response to a SnapshotRequest.
type SnapshotChunk struct {
	From, To       kv.ReplicaID
	Term           uint64
	StreamID       uint64
	Index, Attempt uint32
	Type           ChunkType
	Data           []byte
	// ReadDuration is how long the request waited for Data.
	ReadDuration time.Duration
	// LoopDelay is the standing wait for the sender's event loop.
	LoopDelay time.Duration
	// AppliedIndex is the entry as of which a stream of rows was read.
	AppliedIndex uint64
	// ExporterID identifies the view of the store from which a stream's rows are read.
	ExporterID uint64
	// GainID is the latest handover by which the group gained keys.
	GainID kv.HandoverID
	// TermBoundaries, in an offer, has the committed entries on both sides of the latest term changes.
	TermBoundaries []EntryID
}

func (*SnapshotChunk) GetKind() Kind { return KindSnapshotChunk }

func (m *SnapshotChunk) Code(c *codec.Codec) {
	codec.Uint(c, &m.From)
	codec.Uint(c, &m.To)
	codec.Uint(c, &m.Term)
	codec.Uint(c, &m.StreamID)
	codec.Uint(c, &m.Index)
	codec.Uint(c, &m.Attempt)
	codec.Uint(c, &m.Type)
	c.Bytes(&m.Data)
	codec.Int(c, &m.ReadDuration)
	codec.Int(c, &m.LoopDelay)
	codec.Uint(c, &m.AppliedIndex)
	codec.Uint(c, &m.ExporterID)
	codec.Uint(c, &m.GainID)
	codec.Slice(c, &m.TermBoundaries, (*EntryID).Code)
}

// SnapshotRequest asks for the chunk with Index, which starts at 1. The sender transmits
// the data once per Attempt, so a repeated request costs no bandwidth.
type SnapshotRequest struct {
	From, To       kv.ReplicaID
	StreamID       uint64
	Index, Attempt uint32
	// TargetBytes is zero to end the stream.
	TargetBytes uint32
	// Rows is set in the first request of a stream of rows.
	Rows *RowRequest
}

func (*SnapshotRequest) GetKind() Kind { return KindSnapshotRequest }

func (m *SnapshotRequest) Code(c *codec.Codec) {
	codec.Uint(c, &m.From)
	codec.Uint(c, &m.To)
	codec.Uint(c, &m.StreamID)
	codec.Uint(c, &m.Index)
	codec.Uint(c, &m.Attempt)
	codec.Uint(c, &m.TargetBytes)
	codec.Optional(c, &m.Rows, (*RowRequest).Code)
}

// RowRequest describes the rows that a replica lacks.
type RowRequest struct {
	// Gaps ascend. AddAppliedBounds appends elements that are no gaps.
	Gaps []RowGap
	// Since is a timestamp below which the replica has every version.
	Since hlc.Timestamp
	// Generation identifies the spans that it stores.
	Generation kv.HandoverID
	// The stream has about MaxBytes of the store's keys from LowerKey on, and none from UpperKey on.
	LowerKey, UpperKey []byte
	MaxBytes           uint32
	// ListsKeys is set if the replica may have versions whose deletions it has missed.
	ListsKeys bool
}

func (m *RowRequest) Code(c *codec.Codec) {
	codec.Slice(c, &m.Gaps, (*RowGap).Code)
	codec.Fixed(c, &m.Since)
	codec.Uint(c, &m.Generation)
	c.Bytes(&m.LowerKey)
	c.Bytes(&m.UpperKey)
	codec.Uint(c, &m.MaxBytes)
	c.Bool(&m.ListsKeys)
}

// AddAppliedBounds lets the stream omit the rows that the replica has applied, as in mvcc.ExportRequest. Each bound
// is encoded as a gap that ends at index 0, which a source of v0.2.0 or earlier never lacks, and so ignores.
func (m *RowRequest) AddAppliedBounds(bounds []hlc.Timestamp) {
	m.Gaps = slices.Clip(m.Gaps)
	for _, bound := range bounds {
		m.Gaps = append(m.Gaps, RowGap{FirstIndex: uint64(bound)})
	}
}

// ListAppliedBounds returns the argument of AddAppliedBounds.
func (m *RowRequest) ListAppliedBounds() (bounds []hlc.Timestamp) {
	for _, gap := range m.Gaps {
		if gap.Last.Index == 0 {
			bounds = append(bounds, hlc.Timestamp(gap.FirstIndex))
		}
	}
	return bounds
}

// RowGap is consecutive committed entries whose rows a replica may lack.
type RowGap struct {
	FirstIndex uint64
	Last       EntryID
}

func (m *RowGap) Code(c *codec.Codec) {
	codec.Uint(c, &m.FirstIndex)
	m.Last.Code(c)
}
