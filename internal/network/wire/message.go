package wire

import (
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
	KindPrepareBatch
	KindClockEcho
	KindReadChanges
	KindWatchAdds
	KindDeleteRows
)

// Other messages to a replica.
const (
	KindRaft Kind = iota + 32
	KindSnapshotChunk
	KindSnapshotRequest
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
	KindProgress
	KindLeaseQuery
	KindLeaseConfirmation
	KindTermQuery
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
	KindBatchResult
	KindClockProbe
	KindChangesResult
	KindDeleteRowsResult
	KindTermReport
	KindRowDisputed
)

// Messages to a coordinator or to the control loop.
const (
	KindPush Kind = iota + 96
	KindHeartbeat
	KindHeartbeatReply
	KindForwardedRequest
	KindForwardedResponse
	KindDirectoryRequest
	KindDirectoryOffer
	KindLoadReportRequest
	KindNodeReport
	KindLagReport
	KindOutageReport
	KindSilenceReport
	KindWriteGateReport
	KindVerification
)

// IsRequest reports whether the message is a request to a leaseholder.
func (k Kind) IsRequest() bool { return k < KindRaft }

// IsForReplica reports whether the message goes to the replica of Envelope.Group.
func (k Kind) IsForReplica() bool { return k < KindRedirect }

// IsResponse reports whether the message responds to the call Envelope.CallID.
func (k Kind) IsResponse() bool { return k >= KindRedirect && k < KindPush }

// IsDeferrable reports whether only the deletion of a record waits for the message.
func (k Kind) IsDeferrable() bool { return k == KindDone || k == KindCleanup }

// IsBorrowed reports whether a received message, and the bytes that it refers to, are valid
// only during its handler. That holds for the messages of a commit and of a copy, so they allocate nothing.
func (k Kind) IsBorrowed() bool {
	switch k {
	case KindPrepare, KindPrepareBatch, KindBatchResult, KindDecide, KindOutcome, KindResolve, KindDone, KindCleanup, KindDirectAck, KindRaft, KindProgress, KindSnapshotChunk:
		return true
	default:
		return false
	}
}

var constructors [256]func() Message

func register[T any, P interface {
	*T
	Message
}]() {
	constructors[P(nil).GetKind()] = func() Message { return P(new(T)) }
}
