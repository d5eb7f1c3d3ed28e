package frontend

import (
	"errors"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/node"
)

func TestOverloadedNodeRefusesNewWorkAtItsHeaders(t *testing.T) {
	const createID, commit = parakvv1.KeyValue_CreateTransactionId_FullMethodName, parakvv1.KeyValue_CommitBatch_FullMethodName
	busy := node.AdmissionState{Window: 2, IsShortOfCPU: true}
	overloaded := node.AdmissionState{Window: 2, IsShortOfCPU: true, IsOverloaded: true}
	var shedder callShedder
	for _, step := range []struct {
		name   string
		now    time.Duration
		method string
		state  node.AdmissionState
		isShed bool
	}{
		{"a stream is not counted", 0, parakvv1.KeyValue_Multiplex_FullMethodName, overloaded, false},
		{"the first call fits in the window", 0, commit, overloaded, false},
		{"the second call fits in the window", 0, createID, overloaded, false},
		{"the backlog of a stall is no overload", 0, createID, busy, false},
		{"the loops have the time to reject", 0, createID, node.AdmissionState{Window: 2, IsOverloaded: true}, false},
		{"a new ID exceeds the window", 0, createID, overloaded, true},
		{"a read exceeds the window", 0, parakvv1.KeyValue_Get_FullMethodName, overloaded, true},
		{"the refusal of a commit would be indefinite", 0, commit, overloaded, false},
		{"an outcome query releases locks", 0, parakvv1.KeyValue_GetOutcome_FullMethodName, overloaded, false},
		{"the loops see no excess after a refusal", sheddingMemory - 1, createID, busy, true},
		{"that refusal has extended the shedding", sheddingMemory, createID, busy, true},
		{"the overload has ended", 2 * sheddingMemory, createID, busy, false},
	} {
		if _, err := shedder.startCall(step.now, step.method, step.state); errors.Is(err, errCallShed) != step.isShed {
			t.Errorf("%s: error=%v, expected is_shed=%t", step.name, err, step.isShed)
		}
	}
	for shedder.callCount.Load() >= int64(overloaded.Window) {
		shedder.endCall()
	}
	if isCounted, err := shedder.startCall(0, createID, overloaded); !isCounted || err != nil {
		t.Errorf("is_counted=%t and error=%v after a call has ended, expected true and none", isCounted, err)
	}
}
