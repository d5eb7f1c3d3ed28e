package tracing

import (
	"strings"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// Stage is a part of the critical path. tracing.proto defines each.
type Stage = parakvv1.TraceStage

// Short names of the stages.
const (
	Unattributed      = parakvv1.TraceStage_TRACE_STAGE_UNATTRIBUTED
	ClientSend        = parakvv1.TraceStage_TRACE_STAGE_CLIENT_SEND
	ClientNetwork     = parakvv1.TraceStage_TRACE_STAGE_CLIENT_NETWORK
	ClientReceive     = parakvv1.TraceStage_TRACE_STAGE_CLIENT_RECEIVE
	ClientIdle        = parakvv1.TraceStage_TRACE_STAGE_CLIENT_IDLE
	CoordinatorQueue  = parakvv1.TraceStage_TRACE_STAGE_COORDINATOR_QUEUE
	Admission         = parakvv1.TraceStage_TRACE_STAGE_ADMISSION
	Read              = parakvv1.TraceStage_TRACE_STAGE_READ
	Routing           = parakvv1.TraceStage_TRACE_STAGE_ROUTING
	CoordinatorPacing = parakvv1.TraceStage_TRACE_STAGE_COORDINATOR_PACING
	CoordinatorWork   = parakvv1.TraceStage_TRACE_STAGE_COORDINATOR_WORK
	Network           = parakvv1.TraceStage_TRACE_STAGE_NETWORK
	LeaderQueue       = parakvv1.TraceStage_TRACE_STAGE_LEADER_QUEUE
	StoreRead         = parakvv1.TraceStage_TRACE_STAGE_STORE_READ
	LockWait          = parakvv1.TraceStage_TRACE_STAGE_LOCK_WAIT
	Throttling        = parakvv1.TraceStage_TRACE_STAGE_THROTTLING
	LeaderPacing      = parakvv1.TraceStage_TRACE_STAGE_LEADER_PACING
	LeaderWork        = parakvv1.TraceStage_TRACE_STAGE_LEADER_WORK
	LeaderSync        = parakvv1.TraceStage_TRACE_STAGE_LEADER_SYNC
	FollowerQueue     = parakvv1.TraceStage_TRACE_STAGE_FOLLOWER_QUEUE
	FollowerSync      = parakvv1.TraceStage_TRACE_STAGE_FOLLOWER_SYNC
	FollowerWork      = parakvv1.TraceStage_TRACE_STAGE_FOLLOWER_WORK
	ResultPacing      = parakvv1.TraceStage_TRACE_STAGE_RESULT_PACING
	SecondRound       = parakvv1.TraceStage_TRACE_STAGE_SECOND_ROUND
	ClockWait         = parakvv1.TraceStage_TRACE_STAGE_CLOCK_WAIT

	StageCount = ClockWait + 1
)

// GetStageName returns the name that reports use, such as "leader_sync".
func GetStageName(stage Stage) string {
	return strings.ToLower(strings.TrimPrefix(stage.String(), "TRACE_STAGE_"))
}

// SumStages returns the total of a stage_microseconds field.
func SumStages(stageMicroseconds []uint32) (total time.Duration) {
	for _, microseconds := range stageMicroseconds {
		total += time.Duration(microseconds) * time.Microsecond
	}
	return total
}
