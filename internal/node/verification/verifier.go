package verification

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/node/control"
)

const (
	callTimeout = 3 * time.Second
	// The pause between attempts that a replica cannot serve grows from retryInterval to maxRetryFactor times that.
	retryInterval  = 100 * time.Millisecond
	maxRetryFactor = 5
	// stallTimeout is how long a pass or a route check repeats its attempts without progress.
	stallTimeout = 15 * time.Second
)

// Verifier is a node's part in verification.
type Verifier struct {
	loop  *control.Loop
	cache *control.DirectoryCache
	// leadsSystemGroup selects the node that checks the routes in the background.
	leadsSystemGroup func() bool

	responder    responder
	background   background
	finalization finalization
	firstPasses  firstPasses
	calls        []call
	timers       []timer
	// hasRouteDifference is the result of this node's last route check.
	hasRouteDifference atomic.Bool
}

type call struct {
	id       uint64
	to       kv.NodeID
	deadline time.Duration
	// endsOnSuspicion is as in callOptions.
	endsOnSuspicion bool
	done            func(*response)
}

type callOptions struct {
	timeout time.Duration
	// endsOnSuspicion ends the call of a suspected node before its timeout.
	endsOnSuspicion bool
}

type timer struct {
	dueAt time.Duration
	run   func()
}

// NewVerifier returns a Verifier that repairs routes through cache. maxPause limits the
// pauses of its background work, unless it is zero. waitForCopy is replica.Config.WaitForCopy.
func NewVerifier(loop *control.Loop, cache *control.DirectoryCache, leadsSystemGroup func() bool, maxPause time.Duration, waitForCopy func(byteCount int)) *Verifier {
	return &Verifier{
		loop: loop, cache: cache, leadsSystemGroup: leadsSystemGroup,
		responder: responder{loop: loop, cache: cache, waitForCopy: waitForCopy}, background: background{maxPause: cmp.Or(maxPause, math.MaxInt64)},
		firstPasses: firstPasses{stalledPasses: map[firstPassKey]*pass{}, isFinished: map[firstPassKey]bool{}},
	}
}

// HasRouteDifference reports whether this node has found wrong routes that are not repaired. Any goroutine may call it.
func (v *Verifier) HasRouteDifference() bool { return v.hasRouteDifference.Load() }

// Tick ends the calls that have timed out, and starts the work that is due.
func (v *Verifier) Tick() {
	var due []func()
	v.calls = slices.DeleteFunc(v.calls, func(c call) bool {
		hasEnded := v.loop.Now >= c.deadline || c.endsOnSuspicion && c.to != v.loop.NodeID && v.loop.Liveness.IsSuspected(c.to)
		if hasEnded {
			due = append(due, func() { c.done(nil) })
		}
		return hasEnded
	})
	v.timers = slices.DeleteFunc(v.timers, func(t timer) bool {
		if v.loop.Now >= t.dueAt {
			due = append(due, t.run)
		}
		return v.loop.Now >= t.dueAt
	})
	for _, run := range due {
		run()
	}
	if v.loop.IsReady() {
		v.startFinalizationIfDue()
		v.startFirstPassIfDue()
		v.startRoundIfDue()
		v.startRouteCheckIfDue()
	}
}

// HandleMessage takes a message from any node, this one included.
func (v *Verifier) HandleMessage(envelope *wire.Envelope, message *wire.Verification) {
	from, id := envelope.From, message.ID
	var received request
	var result response
	var payload codec.Value = &received
	if message.IsResponse {
		payload = &result
	}
	if err := codec.Decode(message.Payload, payload); err != nil {
		v.loop.DropMessage(envelope, err)
		return
	}
	if !message.IsResponse {
		v.responder.serveRequest(&received, func(r *response) {
			r.isExtended = from == v.loop.NodeID || received.generation == capabilityProbe || received.copyCheck != nil || r.state.HasRowGaps && v.recordsDisputes()
			v.loop.Send(from, wire.Envelope{Body: &wire.Verification{ID: id, IsResponse: true, Payload: codec.Append(nil, r)}})
		})
		return
	}
	if index := slices.IndexFunc(v.calls, func(c call) bool { return c.id == id && c.to == from }); index >= 0 {
		done := v.calls[index].done
		v.calls = slices.Delete(v.calls, index, index+1)
		done(&result)
	}
}

// callNodes sends each of nodes, which is not empty, its request. It passes the responses
// to done in the order of nodes, with nil for a node that did not respond in time.
func (v *Verifier) callNodes(nodes []kv.NodeID, makeRequest func(index int) request, done func([]*response)) {
	v.callNodesWith(callOptions{timeout: callTimeout}, nodes, makeRequest, done)
}

func (v *Verifier) callNodesWith(options callOptions, nodes []kv.NodeID, makeRequest func(index int) request, done func([]*response)) {
	responses, pendingCount := make([]*response, len(nodes)), len(nodes)
	for index, node := range nodes {
		id := v.loop.Random.Uint64()
		v.calls = append(v.calls, call{id: id, to: node, deadline: v.loop.Now + options.timeout, endsOnSuspicion: options.endsOnSuspicion, done: func(r *response) {
			responses[index] = r
			pendingCount--
			if pendingCount == 0 {
				done(responses)
			}
		}})
		v.loop.Send(node, wire.Envelope{Body: &wire.Verification{ID: id, Payload: codec.Append(nil, new(makeRequest(index)))}})
	}
}

// runAfter calls run at once for a delay of zero, and otherwise in the first Tick after it.
func (v *Verifier) runAfter(delay time.Duration, run func()) {
	if delay == 0 {
		run()
		return
	}
	v.timers = append(v.timers, timer{dueAt: v.loop.Now + delay, run: run})
}
