package frontend

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// validateEncoding bounds the memory that decoding encoded into message takes.
func validateEncoding(message decodableMessage, encoded []byte) *parakvv1.Error {
	limit := parakvv1.MaxElementCount
	switch message.(type) {
	case *decodedFrame:
		return parakvv1.ValidateRequestFrame(encoded)
	case *parakvv1.InitializeRequest:
		limit = directory.MaxRangeCount
	}
	return parakvv1.ValidateElementCount(message.(proto.Message).ProtoReflect().Descriptor(), encoded, limit)
}

// limitedMessage receives the rejection of a message past a limit. gRPC would report
// an error of the codec as INTERNAL, which leaves a commit ambiguous.
type limitedMessage struct {
	message any
	// rejection may be set in advance. The message is then not decoded.
	rejection *parakvv1.Error
	// transactionID is that of a rejected batch or step.
	transactionID []byte
}

// findTransactionID returns a copy of the transaction_id in the encoding of a batch or a step, and otherwise nil.
func findTransactionID(message decodableMessage, encoded []byte) (transactionID []byte) {
	switch message.(type) {
	case *parakvv1.CommitBatchRequest, *parakvv1.TransactionStep:
	default:
		return nil
	}
	expectedNumber := message.(proto.Message).ProtoReflect().Descriptor().Fields().ByName("transaction_id").Number()
	for len(encoded) > 0 {
		number, wireType, fieldBytes := protowire.ConsumeField(encoded)
		if fieldBytes < 0 {
			break
		}
		if number == expectedNumber && wireType == protowire.BytesType {
			transactionID = getFieldContent(encoded)
		}
		encoded = encoded[fieldBytes:]
	}
	return slices.Clone(transactionID)
}

// receiveWithinLimits returns a definite failure for a denied call or a message past a limit, once its transaction ID cannot commit.
func (s *keyValueService) receiveWithinLimits(ctx context.Context, receive func(any) error, message any) error {
	denial, _ := ctx.Value(denialKey{}).(*parakvv1.Error)
	limited := limitedMessage{message: message, rejection: denial}
	err := receiveUnlessRefused(ctx, receive, &limited)
	if _, isRefused := errors.AsType[uploadRefusedError](err); isRefused || limited.rejection == nil {
		return err
	}
	if len(limited.transactionID) == 0 {
		return ConvertError(limited.rejection)
	}
	batch := &parakvv1.CommitBatchRequest{TransactionId: limited.transactionID}
	_, err = s.submitRequest(ctx, &parakvv1.Request{Body: &parakvv1.Request_CommitBatch{CommitBatch: batch}}, limited.rejection)
	return err
}

// limitingRegistrar makes the unary methods of keyValueService use receiveWithinLimits.
type limitingRegistrar struct{ *grpc.Server }

func (r limitingRegistrar) RegisterService(original *grpc.ServiceDesc, service any) {
	limited := *original
	limited.Methods = slices.Clone(original.Methods)
	for index, method := range original.Methods {
		limited.Methods[index].Handler = func(service any, ctx context.Context, receive func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
			return method.Handler(service, ctx, func(message any) error { return service.(*keyValueService).receiveWithinLimits(ctx, receive, message) }, interceptor)
		}
	}
	r.Server.RegisterService(&limited, service)
}
