package access

import (
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const hiddenStallCause = "a group makes no progress; a certificate that may read all keys gets the cause"

// MayRead reports whether the caller's grant includes key.
func (c *Caller) MayRead(key []byte) bool {
	grant := c.GetGrant()
	return grant == nil || grant.readable.Contains(key)
}

// RedactError returns failure, or a copy without its key and message if the caller may not read that key.
func (c *Caller) RedactError(failure *parakvv1.Error) *parakvv1.Error {
	if len(failure.GetKey()) == 0 || c.MayRead(failure.Key) {
		return failure
	}
	redacted := proto.CloneOf(failure)
	redacted.Message, redacted.Key = failure.Reason.String()+" on a key that the certificate may not read", nil
	if condition := redacted.Condition; condition != nil {
		condition.CurrentValue, condition.CurrentValueTruncated = nil, false
	}
	return redacted
}

// redactResponse returns what the caller may see of the response of a service other than KeyValue.
// The request has passed authorizeMessage. It never changes response, whose memory the node may share.
func (c *Caller) redactResponse(response any) any {
	grant := c.GetGrant()
	if grant == nil || grant.readable.Covers(kv.Span{}) {
		return response
	}
	switch response := response.(type) {
	case *parakvv1.ReadChangesResponse:
		if response.StallCause != "" {
			response = proto.CloneOf(response)
			response.StallCause = hiddenStallCause
		}
		return response
	case *parakvv1.SpanProgress:
		if response.StallCause != "" {
			response = proto.CloneOf(response)
			response.StallCause = hiddenStallCause
		}
		return response
	case *parakvv1.ExpiryRules:
		response = proto.CloneOf(response)
		response.IsFiltered = true
		response.Rules = slices.DeleteFunc(response.Rules, func(rule *parakvv1.ExpiryRule) bool { return !grant.readable.Overlaps(kv.MakePrefixSpan(rule.Prefix)) })
		return response
	case *parakvv1.ListRangesResponse:
		return response // The service applies MayRead before it divides the ranges into pages.
	default:
		redacted := proto.Clone(response.(proto.Message))
		clearBytesFields(redacted.ProtoReflect())
		return redacted
	}
}

// clearBytesFields removes all keys and transaction IDs, because the API uses bytes for nothing else but
// values. An ID contains a key, and lets its holder abort or continue the transaction.
func clearBytesFields(message protoreflect.Message) {
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		element := field
		if field.IsMap() {
			element = field.MapValue()
		}
		switch {
		case element.Kind() == protoreflect.BytesKind:
			message.Clear(field)
		case element.Message() == nil:
		case field.IsMap():
			value.Map().Range(func(_ protoreflect.MapKey, entry protoreflect.Value) bool {
				clearBytesFields(entry.Message())
				return true
			})
		case field.IsList():
			for index := range value.List().Len() {
				clearBytesFields(value.List().Get(index).Message())
			}
		default:
			clearBytesFields(value.Message())
		}
		return true
	})
}
