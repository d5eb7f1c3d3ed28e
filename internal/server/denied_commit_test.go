package server_test

import (
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

func TestPermissionDeniedIsDefiniteForItsTransactionID(t *testing.T) {
	cluster := startTLSCluster(t)
	reader := parakvv1.NewKeyValueClient(cluster.dialGRPC(t, cluster.issueConfig(certs.RoleReader)))
	for name, commitAsReader := range map[string]func(*testing.T, *parakvv1.CommitBatchRequest) *parakvv1.Error{
		"CommitBatch": func(t *testing.T, batch *parakvv1.CommitBatchRequest) *parakvv1.Error {
			return getFailure(getError(reader.CommitBatch(t.Context(), batch)))
		},
		"Transact": func(t *testing.T, batch *parakvv1.CommitBatchRequest) *parakvv1.Error {
			step := makeCommitStep(batch.Operations...)
			step.TransactionId = batch.TransactionId
			return getFailure(getError(runSteps(testNode{KeyValueClient: reader, t: t}.openTransact(t.Context()), step)))
		},
		"Multiplex": func(t *testing.T, batch *parakvv1.CommitBatchRequest) *parakvv1.Error {
			stream := testNode{KeyValueClient: reader, t: t}.openMultiplex(t.Context())
			sendRequests(t, stream, &parakvv1.Request{Body: &parakvv1.Request_CommitBatch{CommitBatch: batch}})
			return receiveResponses(t, stream, 1)[0].GetError()
		},
	} {
		t.Run(name, func(t *testing.T) {
			writer, key := testNode{KeyValueClient: parakvv1.NewKeyValueClient(cluster.dialGRPC(t, cluster.issueConfig(certs.RoleWriter))), t: t}, []byte(name)
			batch := makeBatch(makePut(key, "denied"))
			requireReason := func(expected parakvv1.ErrorReason) {
				t.Helper()
				if failure := commitAsReader(t, batch); failure.GetReason() != expected {
					t.Errorf("failure=%v, expected reason=%v", failure, expected)
				}
			}
			batch.TransactionId = writer.createTransactionID(key)
			requireReason(parakvv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED)
			requireReason(parakvv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED)
			if _, err := writer.CommitBatch(t.Context(), batch); err == nil {
				t.Error("an ID committed after its definite error")
			}

			batch.TransactionId = writer.createTransactionID(key)
			stream, first := writer.openTransact(t.Context()), makeWriteStep(makePut(key, "written"))
			first.TransactionId, first.Begin = batch.TransactionId, makeLongBegin()
			requireNoError(t, getError(runSteps(stream, first)))
			requireReason(parakvv1.ErrorReason_ERROR_REASON_AMBIGUOUS)
			requireNoError(t, getError(runSteps(stream, makeCommitStep())))
			requireReason(parakvv1.ErrorReason_ERROR_REASON_AMBIGUOUS)
			writer.requireValue(key, "written")
		})
	}
}
