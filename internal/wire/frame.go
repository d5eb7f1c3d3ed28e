// Package wire defines the messages between nodes and the commands in Raft
// entries, with their encodings. A message is immutable once sent, because a
// message to the same node is passed by pointer; see Detach. The package holds no state.
package wire

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/codec"
	"github.com/lemonfield-pay/parakv/internal/hlc"
	"github.com/lemonfield-pay/parakv/internal/kv"
)

// Message is the body of an Envelope or a command in an Entry.
type Message interface {
	codec.Value
	GetKind() Kind
}

// Kind identifies the type of a Message. The values are stored in Raft entries.
type Kind uint8

// Requests to a group's leaseholder.
const (
	KindPrepare Kind = iota + 1
	KindDecide
	KindResolve
	KindCleanup
	KindQuery
	KindInspect
	KindRecover
	KindRead
	KindScan
	KindValidate
	KindReadClock
	KindLocate
	KindUpdateDirectory
	KindHandoverOffer
	KindHandoverReport
)

// Other messages to a replica, and commands that are not requests.
const (
	KindRaft Kind = iota + 32
	KindSnapshotChunk
	KindSnapshotAck
	KindMembershipQuery
	KindEviction
	KindStale
	KindLock
	KindFence
	KindDelegation
	KindFreeze
	KindAdopt
	KindUnfreeze
	KindFreezeConfirmation
	KindLeaderQuery
	KindResignation
)

// Responses, which go to the event loop named by the call ID.
const (
	KindRedirect Kind = iota + 64
	KindWaiting
	KindDone
	KindPrepareResult
	KindOutcome
	KindQueryResult
	KindReadResult
	KindScanResult
	KindValidateResult
	KindClockResult
	KindDirectoryResult
	KindHistoryExpired
	KindMoved
	KindHandoverResult
)

// Messages to a coordinator or to the control loop.
const (
	KindPush Kind = iota + 96
	KindHeartbeat
	KindHeartbeatReply
	KindDirectoryRequest
	KindDirectoryOffer
	KindSurveyRequest
	KindNodeReport
)

// IsRequest reports whether the message is a request to a leaseholder.
func (k Kind) IsRequest() bool { return k < KindRaft }

// IsForReplica reports whether the message goes to the replica of Envelope.Group.
func (k Kind) IsForReplica() bool { return k < KindRedirect }

// IsResponse reports whether the message answers the call Envelope.CallID.
func (k Kind) IsResponse() bool { return k >= KindRedirect && k < KindPush }

// IsDeferrable reports whether only the deletion of a record waits for the message.
func (k Kind) IsDeferrable() bool { return k == KindDone || k == KindCleanup }

var constructors [256]func() Message

func register[T any, P interface {
	*T
	Message
}]() {
	constructors[P(nil).GetKind()] = func() Message { return P(new(T)) }
}

func codeMessage(message *Message, c *codec.Codec) {
	var kind Kind
	if !c.IsDecoding() {
		kind = (*message).GetKind()
	}
	codec.Uint(c, &kind)
	if c.IsDecoding() {
		if constructors[kind] == nil {
			c.Fail("unknown message kind=%d", kind)
			return
		}
		*message = constructors[kind]()
	}
	(*message).Code(c)
}

// Detach returns a message that the receiver may keep. The senders of a Prepare and
// of a Resolve reuse them and the Writes once their calls have ended.
func Detach(message Message) Message {
	switch message := message.(type) {
	case *Prepare:
		detached := *message
		detached.Writes = slices.Clone(message.Writes)
		return &detached
	case *Resolve:
		return new(*message)
	default:
		return message
	}
}

// CallID matches a response to its request. Its low 8 bits are the index of the
// caller's event loop. Zero asks for no response.
type CallID uint64

// GetLoop returns the index of the event loop that made the call.
func (id CallID) GetLoop() int { return int(id & 0xff) }

// Envelope addresses a Message.
type Envelope struct {
	// From is the node that sent the frame. It is not encoded.
	From kv.NodeID
	// Origin is set on a request that a follower relays for a caller that cannot
	// reach the leaseholder, and on its response. It is the caller.
	Origin kv.NodeID
	Group  kv.GroupID
	CallID CallID
	Body   Message
	// MayWait lets the message wait for the next frame on a busy link. It is not encoded.
	MayWait bool
}

// Code implements codec.Value.
func (e *Envelope) Code(c *codec.Codec) {
	codec.Uint(c, &e.Origin)
	codec.Uint(c, &e.Group)
	codec.Uint(c, &e.CallID)
	codeMessage(&e.Body, c)
}

// FrameHeaderBytes is the size of an encoded FrameHeader.
const FrameHeaderBytes = 24

// FrameHeader precedes the envelopes of a frame and describes the sender.
type FrameHeader struct {
	// Clock is at or above every timestamp that the sender has issued or observed.
	Clock hlc.Timestamp
	// RunID is a random number that the sender chose when it started.
	RunID uint64
	// LogPosition is the durable end of the sender's Raft log.
	LogPosition uint64
}

// Code implements codec.Value.
func (h *FrameHeader) Code(c *codec.Codec) {
	codec.Fixed(c, &h.Clock)
	codec.Fixed(c, &h.RunID)
	codec.Fixed(c, &h.LogPosition)
}

// maxFrameItemCount limits the envelopes and list items of a frame. A sender ends a
// frame at 256 KiB, and the longest list is the rows of a scan, at most 131,072.
const maxFrameItemCount = 1 << 20

// DecodeFrame appends the envelopes of frame to envelopes. They alias frame.
func DecodeFrame(from kv.NodeID, frame []byte, envelopes []Envelope) (FrameHeader, []Envelope, error) {
	c := codec.NewDecoder(frame)
	c.LimitItems(maxFrameItemCount)
	var header FrameHeader
	header.Code(c)
	for len(c.Buffer()) > 0 {
		envelopes = append(envelopes, Envelope{From: from})
		envelopes[len(envelopes)-1].Code(c)
		c.CountItems(1)
	}
	return header, envelopes, c.Err()
}
