package leaseholder

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

// routeResult says whether the group may serve a request. Of several, the highest counts.
type routeResult uint8

const (
	routeServed routeResult = iota
	routeMoved
	routeFrozen
)

// heldRequest waits for a handover. A handover waits for no transaction, so
// this wait cannot be part of a deadlock.
type heldRequest struct {
	body   wire.Message
	caller eventloop.Caller
	heldAt time.Duration
}

// admitRequest reports whether the group serves the request now. Otherwise it
// returns Moved, or holds the request until the handover ends.
func (l *Leaseholder) admitRequest(body wire.Message, caller eventloop.Caller) bool {
	ownership := l.state.GetOwnership()
	if ownership.LossID == 0 && l.frozenSpans.CountSpans() == 0 && !l.isHandoverProposed {
		return true
	}
	switch l.checkRoute(body) {
	case routeServed:
		return true
	case routeMoved:
		l.Context.Metrics.Count(metrics.RequestMisrouted)
		l.Context.Respond(caller, &wire.Moved{Generation: ownership.GetGeneration(), ReadBound: getReadBound(body), Witness: getWitness(body)})
	case routeFrozen:
		l.holdRequest(body, caller)
	}
	return false
}

func (l *Leaseholder) holdRequest(body wire.Message, caller eventloop.Caller) {
	l.Context.Metrics.Count(metrics.RequestHeld)
	l.held = append(l.held, heldRequest{body: wire.Retain(body), caller: caller, heldAt: l.Context.Now})
}

func (l *Leaseholder) checkRoute(body wire.Message) routeResult {
	ownership, result := l.state.GetOwnership(), routeServed
	switch body := body.(type) {
	case *wire.Prepare:
		// Resolution markers stay behind, so a delayed delivery must not be replicated on a key that left and returned.
		if body.Generation < ownership.LossBeforeGainID {
			return routeMoved
		}
		for index := range body.Writes {
			result = max(result, l.checkKey(body.Writes[index].Key))
		}
		if body.HasRecord() {
			result = max(result, l.checkKey(body.Transaction.RecordKey))
		}
		return max(result, l.checkSpans(body.ReadSpans...))
	case *wire.Decide:
		if l.isHandoverProposed {
			return routeFrozen // See isHandoverProposed.
		}
		return l.checkKey(body.RecordKey)
	case *wire.Resolve:
		if l.isHandoverProposed {
			return routeFrozen
		}
		for index := range body.Commands {
			result = max(result, l.checkGeneration(body.Commands[index].Generation))
		}
	case *wire.Cleanup:
		if l.isHandoverProposed {
			return routeFrozen
		}
	case *wire.Inspect:
		return l.checkKey(body.RecordKey)
	case *wire.Query:
		for _, write := range body.Writes {
			result = max(result, l.checkKey(write.Key))
		}
	case *wire.Read:
		for _, key := range body.Keys {
			result = max(result, l.checkKey(key))
		}
	case *wire.Scan:
		return l.checkSpans(body.Span)
	case *wire.Validate:
		return l.checkSpans(body.Spans...)
	case *wire.ReadClock:
		if slices.ContainsFunc(body.Spans, l.frozenSpans.Overlaps) {
			return routeFrozen
		}
		return l.checkGeneration(body.Generation)
	}
	return result
}

// checkGeneration is for a request that covers all keys which the caller's
// directory assigns to the group.
func (l *Leaseholder) checkGeneration(generation kv.HandoverID) routeResult {
	if generation < l.state.GetOwnership().LossID {
		return routeMoved
	}
	return routeServed
}

func (l *Leaseholder) checkKey(key []byte) routeResult {
	d, ownership := l.Context.Directory, l.state.GetOwnership()
	switch {
	case l.frozenSpans.CountSpans() > 0 && l.frozenSpans.Contains(key):
		return routeFrozen
	// A directory with the group's generation agrees with Spans, and is faster to search.
	case d.Groups[l.group].Generation == ownership.GetGeneration() && d.FindGroup(key) == l.group, ownership.Spans.Contains(key):
		return routeServed
	default:
		return routeMoved
	}
}

func (l *Leaseholder) checkSpans(spans ...kv.Span) routeResult {
	result := routeServed
	for _, span := range spans {
		if l.frozenSpans.Overlaps(span) {
			return routeFrozen
		}
		if !l.state.GetOwnership().Spans.Covers(span) {
			result = routeMoved
		}
	}
	return result
}

// retryHeldRequests evaluates the held requests again, or redirects them without a lease.
func (l *Leaseholder) retryHeldRequests(hasLease bool) {
	held := l.held
	l.held = nil
	for _, r := range held {
		if hasLease {
			l.dispatch(r.body, r.caller)
		} else {
			l.Context.Respond(r.caller, newRedirect(r.body))
		}
	}
}

// expireHeldRequests drops the requests that their callers have re-sent.
func (l *Leaseholder) expireHeldRequests() {
	l.held = slices.DeleteFunc(l.held, func(r heldRequest) bool { return l.Context.Now-r.heldAt > readTimeout })
}
