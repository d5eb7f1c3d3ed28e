package frontend

import (
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/node"
)

// A unary call costs a node about as much as the commit that it carries. So if the event loops alone rejected the
// excess, the rejected calls would take the CPU time of all others. A node that is overloaded and short of CPU time therefore
// refuses calls at their headers, before they get a goroutine. See journal/clients/unary-overload.md.

// sheddingMemory is how long a node keeps refusing after the latest refusal. Its loops see no excess meanwhile.
const sheddingMemory = 500 * time.Millisecond

var errCallShed = buildStatus(codes.Aborted, &parakvv1.Error{
	Reason: parakvv1.ErrorReason_ERROR_REASON_OVERLOADED, IsQueueFull: true,
	Message: "the node is overloaded: gRPC calls arrive faster than it serves them",
})

// callShedder decides which calls to refuse. The zero value is ready, and any goroutine may use it.
type callShedder struct {
	// callCount has the calls that endCall will follow.
	callCount     atomic.Int64
	sheddingUntil atomic.Int64
}

// startCall returns errCallShed only for a method that cannot commit, whose refusal is definite without
// its message. It ignores streams and outcome queries. endCall must follow if isCounted is set.
func (s *callShedder) startCall(now time.Duration, method string, state node.AdmissionState) (isCounted bool, err error) {
	switch method {
	case parakvv1.KeyValue_CommitBatch_FullMethodName:
	case parakvv1.KeyValue_CreateTransactionId_FullMethodName, parakvv1.KeyValue_Get_FullMethodName,
		parakvv1.KeyValue_Scan_FullMethodName, parakvv1.KeyValue_OpenSnapshot_FullMethodName:
		isShedding := state.IsOverloaded || int64(now) < s.sheddingUntil.Load()
		if isShedding && state.IsShortOfCPU && s.callCount.Load() >= int64(state.Window) {
			s.sheddingUntil.Store(int64(now + sheddingMemory))
			return false, errCallShed
		}
	default:
		return false, nil
	}
	s.callCount.Add(1)
	return true, nil
}

func (s *callShedder) endCall() { s.callCount.Add(-1) }
