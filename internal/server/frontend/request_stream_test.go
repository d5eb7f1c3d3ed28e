package frontend

import (
	"slices"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
)

func TestStreamShedsOnlyReadsPastItsUnsentBytes(t *testing.T) {
	stream := requestStream{wakeSender: func() {}, unsentBytes: shedUnsentBytes, metrics: metrics.New(), account: new(bufferBudget).openAccount(nil)}
	read := &parakvv1.Response{Body: &parakvv1.Response_Get{Get: &parakvv1.GetResponse{}}}
	commit := &parakvv1.Response{Body: &parakvv1.Response_CommitBatch{CommitBatch: &parakvv1.CommitResponse{}}}
	for index, response := range []*parakvv1.Response{read, read, commit} {
		stream.queueResponse(response, 0, nil)
		var frame parakvv1.ResponseFrame
		if err := frame.UnmarshalVT(stream.queue[0].encoded); err != nil {
			t.Fatal(err)
		}
		if queued := frame.Responses[index]; (queued.GetError().GetReason() == parakvv1.ErrorReason_ERROR_REASON_OVERLOADED) != (index == 1) {
			t.Errorf("response_index=%d is %v, expected OVERLOADED only at index 1", index, queued)
		}
	}
}

func TestPingIsAnsweredWhileALargeResponseIsEncoded(t *testing.T) {
	stream := requestStream{wakeSender: func() {}, pinged: newWakeup()}
	rows := slices.Repeat([]*parakvv1.Row{{Value: make([]byte, parakvv1.MaxValueBytes)}}, 4)
	response := &parakvv1.Response{Body: &parakvv1.Response_Get{Get: &parakvv1.GetResponse{Rows: rows}}}
	// The encoder may finish before the sender sees the ping.
	for attemptCount, isAnswered := 0, false; !isAnswered; attemptCount++ {
		if attemptCount == 100 {
			t.Fatalf("the ping waited for the response in attempt_count=%d attempts", attemptCount)
		}
		stream.queuePing()
		encoded, err := encodeLargeResponse(queuedFrame{large: response, responseBytes: response.SizeVT()}, stream.pinged, func() error {
			isAnswered = true
			return nil
		})
		if err != nil || len(encoded) < response.SizeVT() {
			t.Fatalf("encoded_bytes=%d error=%v, expected at least %d bytes", len(encoded), err, response.SizeVT())
		}
	}
}
