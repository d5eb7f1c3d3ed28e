package client

import (
	"errors"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func newChunkingConnection() *connection {
	c := newManualConnection()
	c.acceptsChunks = true
	return c
}

func startStep(t *testing.T, c *connection, transactionID string, valueBytes int) *call {
	step := &parakvv1.TransactionStep{TransactionId: []byte(transactionID), Operations: []*parakvv1.Operation{{Value: make([]byte, valueBytes)}}}
	call, err := c.startCall(&parakvv1.Request{Body: &parakvv1.Request_Step{Step: step}})
	testcheck.RequireNoError(t, err)
	return call
}

// takeAcknowledgedChunk returns nil if the connection has no chunk to send.
func takeAcknowledgedChunk(t *testing.T, c *connection) *parakvv1.Chunk {
	var frame parakvv1.RequestFrame
	if encoded := c.takeChunk(); encoded != nil {
		testcheck.RequireNoError(t, frame.UnmarshalVT(encoded.bytes[parakvv1.DirectFrameHeaderBytes:]))
		c.upload.window.RecordAcknowledgement(time.Now(), 1<<40)
	}
	return frame.Chunk
}

func TestOnlyTheStepsOfItsOwnTransactionWaitForALargeStep(t *testing.T) {
	c := newChunkingConnection()
	large, following, other := startStep(t, c, "a", 2*largeRequestBytes), startStep(t, c, "a", 1), startStep(t, c, "b", 1)
	requests := takeRequests(t, c)
	requireEqual(t, "request count of the frame", len(requests), 1)
	requireEqual(t, "request_id of the frame", requests[0].RequestId, other.id)
	var messages []byte
	for chunk := takeAcknowledgedChunk(t, c); chunk != nil; chunk = takeAcknowledgedChunk(t, c) {
		messages = append(messages, chunk.Data...)
	}
	var merged parakvv1.RequestFrame
	testcheck.RequireNoError(t, merged.UnmarshalVT(messages))
	requireEqual(t, "request count of the chunks", len(merged.Requests), 2)
	requireEqual(t, "request_ids of the chunks", [2]uint64{merged.Requests[0].RequestId, merged.Requests[1].RequestId}, [2]uint64{large.id, following.id})
	startStep(t, c, "a", 1)
	requireEqual(t, "request count of a later frame", len(takeRequests(t, c)), 1)
}

func TestCommitThatIsLateBeforeItsLastChunkIsNeverCompleted(t *testing.T) {
	c := newChunkingConnection()
	commit := startStep(t, c, "a", 2*largeRequestBytes)
	c.takeFrame()
	takeAcknowledgedChunk(t, c)
	requireEqual(t, "is_extended", c.extendCall(commit, &parakvv1.Request{}), false)
	c.setSendDeadline(commit, time.Now().Add(-time.Second))
	requireEqual(t, "bytes of the next chunk", len(takeAcknowledgedChunk(t, c).Data), 0)
	requireEqual(t, "is_too_late", errors.Is(dropValue(c.waitForCall(t.Context(), commit)), errCommitTooLate), true)
	requireEqual(t, "active_call_count", c.activeCallCount.Load(), 0)
	requireEqual(t, "has_chunk", c.takeChunk() != nil, false)
}
