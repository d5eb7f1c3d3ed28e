package wire

import (
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
)

// Message is the body of an Envelope.
type Message interface {
	codec.Value
	GetKind() Kind
}

// Kind identifies the type of a Message.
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

// Other messages to a replica.
const (
	KindRaft Kind = iota + 32
	KindSnapshotChunk
	KindSnapshotAck
	KindMembershipQuery
	KindEviction
	KindStale
	KindDirectAck
	KindFreezeConfirmation
	KindLeaderQuery
	KindResignation
	KindReplacementRequest
	KindReplacementApproval
	KindLogQuery
	KindLogReport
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
	KindLoadReportRequest
	KindNodeReport
	KindLagReport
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
