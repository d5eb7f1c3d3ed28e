package access

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/server/auditlog"
)

// newRestrictedCaller may write the prefixes b/ and d/.
func newRestrictedCaller(t testing.TB) *Caller {
	byName, err := parseGrants([]byte("name: {write: [b/, d/]}"), nil)
	testcheck.RequireNoError(t, err)
	caller := &Caller{Role: certs.RoleWriter, actor: auditlog.Actor{Name: "name"}, policy: &Policy{}}
	caller.policy.current.Store(&loadedGrants{byName: byName})
	return caller
}

func TestResponsesLoseOtherKeys(t *testing.T) {
	caller := newRestrictedCaller(t)
	for _, original := range []proto.Message{
		&parakvv1.Error{Reason: parakvv1.ErrorReason_ERROR_REASON_CONFLICT, Key: []byte("secret"), Message: "secret", Condition: &parakvv1.FailedCondition{CurrentValue: []byte("secret")}},
		&parakvv1.ReadChangesResponse{StallCause: "secret"},
		&parakvv1.SpanProgress{StallCause: "secret"},
		&parakvv1.InspectTransactionResponse{InFlightKeys: [][]byte{[]byte("secret")}},
		&parakvv1.SampleNodeResponse{HotKeys: []*parakvv1.HotKey{{Key: []byte("secret")}}},
		&parakvv1.ListSlowTransactionsResponse{Transactions: []*parakvv1.SlowTransaction{{TransactionId: []byte("secret")}}},
	} {
		message := proto.Clone(original)
		var redacted proto.Message
		if failure, isError := message.(*parakvv1.Error); isError {
			redacted = caller.RedactError(failure)
		} else {
			redacted = caller.redactResponse(message).(proto.Message)
		}
		encoded, err := proto.Marshal(redacted)
		if err != nil || bytes.Contains(encoded, []byte("secret")) || !proto.Equal(message, original) {
			t.Errorf("original=%v became %v, with redacted=%v error=%v", original, message, redacted, err)
		}
	}
	if own := (&parakvv1.Error{Key: []byte("b/own")}); caller.RedactError(own) != own {
		t.Error("an error lost a readable key")
	}
}

// reviewedFields are the bytes fields that a request can have without the admin role. Decide for
// a new one whether it selects keys, and then check it in request.go.
var reviewedFields = []string{
	"Operation.key", "GetRequest.keys", "Span.start", "Span.end", "RowSelection.prefix",
	// These select no row.
	"Operation.value", "ScanRequest.page_token", "CreateTransactionIdRequest.record_key", "ListRangesRequest.start",
	// This is a part of a RequestFrame, whose requests are authorized once it is complete.
	"Chunk.data",
}

func TestEachFieldThatMayHoldAKeyWasReviewed(t *testing.T) {
	var visit func(protoreflect.MessageDescriptor)
	visit = func(message protoreflect.MessageDescriptor) {
		for index := range message.Fields().Len() {
			field := message.Fields().Get(index)
			name := fmt.Sprintf("%s.%s", message.Name(), field.Name())
			if field.Message() != nil {
				visit(field.Message())
			} else if field.Kind() == protoreflect.BytesKind && field.Name() != "transaction_id" && !slices.Contains(reviewedFields, name) {
				t.Errorf("field=%s is not in reviewedFields", name)
			}
		}
	}
	protoregistry.GlobalFiles.RangeFilesByPackage("parakv.v1", func(file protoreflect.FileDescriptor) bool {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			for index := range service.Methods().Len() {
				if method := service.Methods().Get(index); GetMethodRole(fmt.Sprintf("/%s/%s", service.FullName(), method.Name())) < certs.RoleAdmin {
					visit(method.Input())
				}
			}
		}
		return true
	})
}

func BenchmarkAuthorizeTransfer(b *testing.B) {
	batch := &parakvv1.CommitBatchRequest{}
	for index := range 8 {
		batch.Operations = append(batch.Operations, &parakvv1.Operation{Type: parakvv1.OperationType_OPERATION_TYPE_PUT, Key: fmt.Appendf(nil, "b/account/%08d", index)})
	}
	request := &parakvv1.Request{Body: &parakvv1.Request_CommitBatch{CommitBatch: batch}}
	for name, caller := range map[string]*Caller{"role": {Role: certs.RoleWriter, policy: &Policy{}}, "grants": newRestrictedCaller(b)} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if failure := caller.AuthorizeRequest(request); failure != nil {
					b.Fatal(failure)
				}
			}
		})
	}
}
