package frontend

import (
	"context"
	"slices"

	"google.golang.org/grpc"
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
	message   any
	rejection *parakvv1.Error
}

// receiveWithinLimits returns a definite failure for a message past a limit.
func receiveWithinLimits(receive func(any) error, message any) error {
	limited := limitedMessage{message: message}
	if err := receive(&limited); err != nil || limited.rejection == nil {
		return err
	}
	return ConvertError(limited.rejection)
}

// limitingRegistrar makes the unary methods of a service use receiveWithinLimits.
type limitingRegistrar struct{ *grpc.Server }

func (r limitingRegistrar) RegisterService(original *grpc.ServiceDesc, service any) {
	limited := *original
	limited.Methods = slices.Clone(original.Methods)
	for index, method := range original.Methods {
		limited.Methods[index].Handler = func(service any, ctx context.Context, receive func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
			return method.Handler(service, ctx, func(message any) error { return receiveWithinLimits(receive, message) }, interceptor)
		}
	}
	r.Server.RegisterService(&limited, service)
}
