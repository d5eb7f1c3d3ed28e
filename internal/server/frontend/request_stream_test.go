package frontend

import (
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
