package access

import (
	"cmp"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

// AuthorizeRequest checks the role and the keys of one request of KeyValue, from any interface.
func (c *Caller) AuthorizeRequest(request *parakvv1.Request) *parakvv1.Error {
	required, action := classifyRequest(request)
	if failure := c.CheckRole(required, action); failure != nil {
		return failure
	}
	grant := c.GetGrant()
	if grant == nil {
		return nil
	}
	// OpenSnapshot and GetOutcome return only timestamps and outcomes.
	check, step := keyCheck{c, grant, action}, request.GetStep()
	return cmp.Or(
		check.checkOperations(request.GetCommitBatch().GetOperations()), check.checkOperations(step.GetOperations()),
		check.checkGet(cmp.Or(request.GetGet(), step.GetGet())), check.checkScan(cmp.Or(request.GetScan(), step.GetScan())))
}

// AuthorizeCommit refuses a commit step unless the caller still has initialGrant, the result of GetGrant before the
// transaction's first step. The step does not repeat the keys of the earlier ones, so a retry must present them again.
func (c *Caller) AuthorizeCommit(step *parakvv1.TransactionStep, initialGrant *Grant) *parakvv1.Error {
	if step.GetCommit() == nil || c.GetGrant() == initialGrant {
		return nil
	}
	return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_CONFLICT, "the grants of name=%q changed during the transaction; repeat it", c.actor.Name)
}

func classifyRequest(request *parakvv1.Request) (required certs.Role, action string) {
	if request.RestoreId != 0 {
		return certs.RoleAdmin, "a request with restore_id"
	}
	switch request.Body.(type) {
	case nil, *parakvv1.Request_Get, *parakvv1.Request_Scan, *parakvv1.Request_OpenSnapshot:
		return certs.RoleReader, "a read"
	case *parakvv1.Request_CommitBatch:
		return certs.RoleWriter, "a commit"
	case *parakvv1.Request_Step:
		return certs.RoleWriter, "a transaction"
	case *parakvv1.Request_GetOutcome:
		return certs.RoleWriter, "an outcome query"
	default:
		return certs.RoleAdmin, "the request"
	}
}

// keyCheck compares the keys of one action with a grant.
type keyCheck struct {
	caller *Caller
	grant  *Grant
	action string
}

func (k keyCheck) selectSpans(isWrite bool) (spans kv.SpanSet, permission string) {
	if isWrite {
		return k.grant.writable, "write"
	}
	return k.grant.readable, "read"
}

func (k keyCheck) checkKey(key []byte, isWrite bool) *parakvv1.Error {
	spans, permission := k.selectSpans(isWrite)
	if spans.Contains(key) {
		return nil
	}
	return k.caller.denyAction(k.action, "%s needs a %s grant for key=%.200q, but name=%q has none in %s", k.action, permission, key, k.caller.actor.Name, GrantsFile)
}

func (k keyCheck) checkSpan(span kv.Span, isWrite bool) *parakvv1.Error {
	spans, permission := k.selectSpans(isWrite)
	if spans.Covers(span) {
		return nil
	}
	return k.caller.denyAction(k.action, "%s needs a %s grant for all keys from start=%.200q to end=%.200q, but name=%q lacks some in %s",
		k.action, permission, span.Start, span.End, k.caller.actor.Name, GrantsFile)
}

func (k keyCheck) checkOperations(operations []*parakvv1.Operation) *parakvv1.Error {
	for _, operation := range operations {
		isWrite := true
		switch operation.GetType() {
		case parakvv1.OperationType_OPERATION_TYPE_CHECK_VALUE, parakvv1.OperationType_OPERATION_TYPE_CHECK_EXISTS, parakvv1.OperationType_OPERATION_TYPE_CHECK_ABSENT:
			isWrite = false
		default:
		}
		if failure := k.checkKey(operation.GetKey(), isWrite); failure != nil {
			return failure
		}
	}
	return nil
}

// checkGet counts a read for update as a write, unless a retry takes the lock only to make progress.
func (k keyCheck) checkGet(get *parakvv1.GetRequest) *parakvv1.Error {
	for _, key := range get.GetKeys() {
		if failure := k.checkKey(key, get.ForUpdate && !get.IsRetryLock); failure != nil {
			return failure
		}
	}
	return nil
}

func (k keyCheck) checkScan(scan *parakvv1.ScanRequest) *parakvv1.Error {
	if scan == nil {
		return nil
	}
	return k.checkSpan(convertSpan(scan.Span), scan.ForUpdate && !scan.IsRetryLock)
}

func convertSpan(span *parakvv1.Span) kv.Span {
	return kv.Span{Start: span.GetStart(), End: span.GetEnd()}
}

// authorizeMessage checks the keys in the request of a service other than KeyValue. Only these two
// requests select rows without the admin role.
func (c *Caller) authorizeMessage(method string, request any) *parakvv1.Error {
	grant := c.GetGrant()
	if grant == nil {
		return nil
	}
	check := keyCheck{c, grant, method}
	switch request := request.(type) {
	case *parakvv1.RowSelection:
		return check.checkSpan(kv.MakePrefixSpan(request.Prefix), false)
	case *parakvv1.ReadChangesRequest:
		if len(request.Spans) == 0 {
			return check.checkSpan(kv.Span{}, false)
		}
		for _, span := range request.Spans {
			if failure := check.checkSpan(convertSpan(span), false); failure != nil {
				return failure
			}
		}
	}
	return nil
}
