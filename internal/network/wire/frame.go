package wire

import (
	"encoding/binary"
	"fmt"

	"github.com/lemonfield-pay/parakv/internal/base/bulkshare"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
)

// CallID matches a response to its request. Its low 8 bits are the index of the
// caller's event loop. Zero asks for no response.
type CallID uint64

// GetLoop returns the index of the event loop that made the call.
func (id CallID) GetLoop() int { return int(id & 0xff) }

// RestoreStageShift is the position of the top two bits of a CallID. They are the directory.RestoreStage that the caller knew at the start of the call.
const RestoreStageShift = 62

// GetRestoreStage returns the bits at RestoreStageShift.
func (id CallID) GetRestoreStage() uint8 { return uint8(id >> RestoreStageShift) }

// Envelope addresses a Message.
type Envelope struct {
	// From is the node that sent the frame. It is not encoded.
	From kv.NodeID
	// Origin is set on a request that a follower or a proxy relays for a caller that cannot
	// reach the leaseholder, and on its response. It is the caller.
	Origin kv.NodeID
	Group  kv.GroupID
	CallID CallID
	// Version is the cluster version in which Body is encoded. The sending loop sets it.
	Version clusterversion.Version
	Body    Message
	// MayWait lets the message wait for the next frame on a busy link. It is not encoded.
	MayWait bool
}

// An envelope starts with an address of fixed size, so that it can be routed without decoding its body:
//
//	size of the body (4) | Origin (4) | Group (4) | CallID (8) | kind (1) | Version (1)
const addressBytes = 22

// Code implements codec.Value for encoding only; see Decoder.
func (e *Envelope) Code(c *codec.Codec) {
	start := len(c.Buffer())
	address := (*[addressBytes]byte)(c.Block(addressBytes))
	binary.LittleEndian.PutUint32(address[4:], uint32(e.Origin))
	binary.LittleEndian.PutUint32(address[8:], uint32(e.Group))
	binary.LittleEndian.PutUint64(address[12:], uint64(e.CallID))
	address[20], address[21] = uint8(e.Body.GetKind()), uint8(e.Version)
	c.SetClusterVersion(e.Version)
	e.Body.Code(c)
	if c.Err() == nil {
		binary.LittleEndian.PutUint32(c.Buffer()[start:], uint32(len(c.Buffer())-start-addressBytes))
	}
}

// DecodeAddress reads all but the body of the first envelope in data, and returns its size.
func (e *Envelope) DecodeAddress(data []byte) (kind Kind, body []byte, byteCount int, err error) {
	if len(data) < addressBytes || uint64(binary.LittleEndian.Uint32(data)) > uint64(len(data)-addressBytes) {
		return 0, nil, 0, fmt.Errorf("%w: an envelope is truncated to remaining_bytes=%d", codec.ErrMalformed, len(data))
	}
	address := (*[addressBytes]byte)(data)
	e.Origin, e.Group = kv.NodeID(binary.LittleEndian.Uint32(address[4:])), kv.GroupID(binary.LittleEndian.Uint32(address[8:]))
	e.CallID, kind, e.Version = CallID(binary.LittleEndian.Uint64(address[12:])), Kind(address[20]), clusterversion.Version(address[21])
	if constructors[kind] == nil {
		return 0, nil, 0, fmt.Errorf("%w: unknown message kind=%d", codec.ErrMalformed, kind)
	}
	byteCount = addressBytes + int(binary.LittleEndian.Uint32(data))
	return kind, data[addressBytes:byteCount], byteCount, nil
}

// FrameHeaderBytes is the size of an encoded FrameHeader.
const FrameHeaderBytes = 90

// FrameHeader precedes the envelopes of a frame and describes the sender.
type FrameHeader struct {
	// Clock is at or above every timestamp that the sender has issued or observed.
	Clock hlc.Timestamp
	// RunID is a random number that the sender chose when it started.
	RunID uint64
	// Incarnation counts the starts of the sender's store.
	Incarnation uint64
	// LogPosition is the durable end of the sender's Raft log.
	LogPosition uint64
	// QueueDelay is the standing delay of the sending loop, its log or its store, in nanoseconds.
	QueueDelay uint64
	// Queueing is how long frames have recently waited for the sending loop, in nanoseconds. Batch intervals follow it.
	Queueing uint64
	// DirectoryVersion is that of the sender's directory, and RestoreState the result of its GetRestoreState.
	DirectoryVersion, RestoreState uint64
	// HistoryID is that directory's.
	HistoryID uint64
	// AbandonedNodeCount is the number of abandoned nodes that the sender knows.
	AbandonedNodeCount uint64
	// Bulk tells how much bulk work must yield to commits.
	Bulk bulkshare.Report
	// BatchAt and SentAt are as in tracing.Delivery.
	BatchAt, SentAt tracing.Instant
}

// Code implements codec.Value.
func (h *FrameHeader) Code(c *codec.Codec) {
	codec.Fixed(c, &h.Clock)
	codec.Fixed(c, &h.RunID)
	codec.Fixed(c, &h.Incarnation)
	codec.Fixed(c, &h.LogPosition)
	codec.Fixed(c, &h.QueueDelay)
	codec.Fixed(c, &h.Queueing)
	codec.Fixed(c, &h.DirectoryVersion)
	codec.Fixed(c, &h.RestoreState)
	codec.Fixed(c, &h.HistoryID)
	codec.Fixed(c, &h.AbandonedNodeCount)
	c.Byte(&h.Bulk.OwnFactor)
	c.Byte(&h.Bulk.PeerFactor)
	instants := uint64(h.BatchAt)<<32 | uint64(h.SentAt)
	codec.Fixed(c, &instants)
	if c.IsDecoding() {
		h.BatchAt, h.SentAt = tracing.Instant(instants>>32), tracing.Instant(instants)
	}
}
