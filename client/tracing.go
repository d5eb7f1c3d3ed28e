package client

import (
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
)

// traceResponse adds the client's stages up to receivedAt to those of the node, if response is that of a commit.
func (c *call) traceResponse(response *parakvv1.Response, receivedAt time.Time) {
	commit := response.GetCommitBatch()
	if commit == nil {
		commit = response.GetStep().GetCommit()
	}
	attributeRemainder(commit.GetStageMicroseconds(), tracing.ClientNetwork, receivedAt.Sub(c.sentAt))
	attributeRemainder(commit.GetStageMicroseconds(), tracing.ClientSend, receivedAt.Sub(monotonicOrigin)-c.queuedAt)
}

// attributeRemainder adds the part of total that no stage has yet to stage.
func attributeRemainder(stageMicroseconds []uint32, stage tracing.Stage, total time.Duration) {
	if int(stage) < len(stageMicroseconds) {
		stageMicroseconds[stage] += uint32(max(total-tracing.SumStages(stageMicroseconds), 0).Microseconds())
	}
}
