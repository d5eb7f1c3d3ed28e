package access

import (
	"context"
	"encoding/json"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

// maxAuditedRequestBytes is the largest request whose content the audit log gets.
const maxAuditedRequestBytes = 16 << 10

// unauditedMethods need the admin role, but change nothing. Commands poll them.
var unauditedMethods = []string{
	parakvv1.Admin_GetNodeStatus_FullMethodName, parakvv1.Admin_LocateKeys_FullMethodName, parakvv1.Admin_MeasureConsensus_FullMethodName,
	parakvv1.Placement_GetLayout_FullMethodName, parakvv1.Cluster_GetUpgradeStatus_FullMethodName,
}

// guardedCall is a call of one of the product's services other than KeyValue. Its role was checked.
type guardedCall struct {
	caller *Caller
	method string
	// request is nil until it has arrived, and recordResult unless the audit log has it.
	request      any
	recordResult func(error)
}

func isGuarded(method string) bool {
	return isMethodWithPrefix(method, "parakv.") && !IsMethodOf(parakvv1.KeyValue_ServiceDesc.ServiceName, method)
}

// InterceptUnaryCall is a grpc.UnaryServerInterceptor.
func InterceptUnaryCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if !isGuarded(info.FullMethod) {
		return handler(ctx, request)
	}
	call := guardedCall{caller: GetCaller(ctx), method: info.FullMethod}
	if err := call.admitRequest(request); err != nil {
		return nil, err
	}
	response, err := handler(ctx, request)
	call.finishCall(err)
	if err != nil {
		return nil, err
	}
	return call.caller.redactResponse(response), nil
}

// InterceptStream is a grpc.StreamServerInterceptor. Each guarded stream has one request.
func InterceptStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if !isGuarded(info.FullMethod) {
		return handler(service, stream)
	}
	guarded := &guardedStream{stream, guardedCall{caller: GetCaller(stream.Context()), method: info.FullMethod}}
	err := handler(service, guarded)
	guarded.finishCall(err)
	return err
}

type guardedStream struct {
	grpc.ServerStream
	guardedCall
}

func (s *guardedStream) RecvMsg(request any) error {
	if err := s.ServerStream.RecvMsg(request); err != nil {
		return err
	}
	return s.admitRequest(request)
}

// SendMsg checks the request again, so a feed ends when it loses its grant.
func (s *guardedStream) SendMsg(response any) error {
	if err := s.checkKeys(); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(s.caller.redactResponse(response))
}

func (c *guardedCall) checkKeys() error {
	if failure := c.caller.authorizeMessage(c.method, c.request); failure != nil {
		return buildStatus(codes.PermissionDenied, failure)
	}
	return nil
}

func (c *guardedCall) admitRequest(request any) error {
	c.request = request
	if err := c.checkKeys(); err != nil {
		return err
	}
	auditLog := c.caller.policy.AuditLog
	if auditLog == nil || GetMethodRole(c.method) != certs.RoleAdmin || slices.Contains(unauditedMethods, c.method) {
		return nil
	}
	var err error
	c.recordResult, err = auditLog.RecordAction(c.caller.actor, c.method, describeRequest(request.(proto.Message)))
	if err != nil {
		return buildStatus(codes.Unavailable, parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "the action did not run; use another node: %v", err))
	}
	return nil
}

func (c *guardedCall) finishCall(err error) {
	if c.recordResult != nil {
		c.recordResult(err)
	}
}

// describeRequest returns only the size of a request that is too large for a line, or not valid as JSON.
func describeRequest(request proto.Message) json.RawMessage {
	requestBytes := proto.Size(request)
	if requestBytes <= maxAuditedRequestBytes {
		if encoded, err := (protojson.MarshalOptions{UseProtoNames: true}).Marshal(request); err == nil {
			return encoded
		}
	}
	encoded, _ := json.Marshal(map[string]int{"omitted_request_bytes": requestBytes}) // Integers always encode.
	return encoded
}

func buildStatus(code codes.Code, failure *parakvv1.Error) error {
	detailed, err := status.New(code, failure.Message).WithDetails(failure)
	if err != nil {
		return err
	}
	return detailed.Err()
}
