package router

import (
	"cmp"
	"math"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/invariants"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/pacing"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
)

const (
	// ResendInterval is how long a call lacks a response before it is sent again.
	ResendInterval = time.Second
	// maxBackoffCount is how often that interval doubles for a call that does not wait
	// for a lock. A fixed interval would multiply the load on a leaseholder that is
	// slow because of its load.
	maxBackoffCount = 3
	// relayResendInterval replaces ResendInterval for a relayed call, whose
	// leaseholder this node cannot watch.
	relayResendInterval = 100 * time.Millisecond
	// recheckInterval spaces the checks of a call to a healthy node, which would otherwise
	// cost a backlog more than its commits.
	recheckInterval = 100 * time.Millisecond
	// maxRedirectCount is how many redirects a call follows before it waits for a probe.
	maxRedirectCount = 2
	// replicaWaitsPerCall covers the commands that a call may await in succession, such as those of a recovery.
	replicaWaitsPerCall = 4
	// Up to minTrimmedSlotCount free slots cost a tick a few microseconds.
	minTrimmedSlotCount = 4096

	loopBits = 8
	slotBits = 24
)

// Handler receives the response to a call, or nil if the call's deadline passed
// or its group is unavailable. A request may have taken effect in that case. The
// response is valid only during the call if its kind is borrowed, or if it is a PrepareResult.
type Handler func(response wire.Message)

// Call is one request. Its owner sets the exported fields and passes it to Start.
type Call struct {
	Group kv.GroupID
	// Request may be nil if IsRouted is false, or with a Priority if HasBacklog is true. The
	// call then only waits for a leaseholder, and its response is wire.Done.
	Request wire.Message
	// NeedsConfirmation replaces Request in a call that waits for a response of the leaseholder.
	NeedsConfirmation bool
	// Priority, if not zero, makes a call without a Request also wait for its turn in the backlog.
	Priority hlc.Timestamp
	// Deadline is on the monotonic clock.
	Deadline time.Duration
	// ExtendsDeadline postpones Deadline for as long as the group's replicas need for a command. It is for a call that
	// its owner repeats, because every repetition may need a new command, and would then time out as well.
	ExtendsDeadline bool
	Handle          Handler
	// IsDeferred is set if a healthy leaseholder may take tens of milliseconds to respond.
	IsDeferred bool
	// TransferTime is how long copying a large request may delay its target, which then seems to have failed.
	// Until then only a redirect or a lost connection repeats the request.
	TransferTime time.Duration
	// MayUseProxy is for a wire.Recover or wire.Query, which another node can send if this one reaches no leaseholder or relay.
	MayUseProxy bool
	// Credit is nil unless the call uses the bulk lane. Its response may then be Shed.
	Credit *Credit
	// MayWait is as in wire.Envelope.
	MayWait bool
	// OnWaiting, if set, is called when the request starts to wait for a lock, and OnNext for wire.Waiting.IsNext.
	OnWaiting, OnNext func()

	id wire.CallID // zero unless the call is outstanding
	// target is the node that has the request, or zero while the group is probed.
	target        kv.NodeID
	sentAt        time.Duration
	redirectCount int
	// backoffCount is how often the call's resend interval has doubled.
	backoffCount int
	waiting      bool
	// isRelayed is set if target was to pass the request on.
	isRelayed bool
	// isQueued is set while the call waits in the outbox.
	isQueued bool
	// nextProxySendAt is zero until sendToProxy has sent the call.
	nextProxySendAt time.Duration
	// confirmation is nil unless queryLocalVoter has asked a follower.
	confirmation *readConfirmation
}

// callSlot repeats what a response and a tick need of a call, which saves them a cache miss.
type callSlot struct {
	call *Call
	id   wire.CallID
	// checkAt is the earliest time at which Tick has anything to do for the call.
	checkAt time.Duration
	// While target is healthy, Tick also skips the call until recheckAt.
	recheckAt time.Duration
	target    kv.NodeID
}

// route is the last known leaseholder of a group. relay is a follower that
// reaches the leaseholder when this node does not, or only slowly.
type route struct {
	leader, relay kv.NodeID
	// nextCheckAt limits the checks for another leaseholder.
	nextCheckAt time.Duration
	// reportedAt is zero, or the time of a ReportOutage that no leaseholder has refuted.
	reportedAt time.Duration
	link       linkState
}

// Router holds the outstanding calls of one event loop.
type Router struct {
	// OnSuccessors, if set, gets the nodes that are taking over leases. The map is valid only during the call.
	OnSuccessors func(map[kv.GroupID]kv.NodeID)

	context   *eventloop.Context
	slots     []callSlot
	freeSlots []uint32
	// serial starts at a random value, so a response to an earlier run matches no call.
	serial uint32
	routes []route
	// confirmedUntil is indexed by node ID, and follows from the latest response of each.
	confirmedUntil []time.Duration
	// confirmations has the calls that wait for each outstanding wire.Locate.
	confirmations map[kv.GroupID][]wire.CallID
	relayChecks   map[kv.GroupID]relayCheck
	linkChecks    []linkCheck
	// linkCheckCount numbers the probes of linkChecks.
	linkCheckCount wire.CallID
	// outages has the groups that are being probed, and outageOrder the same in
	// a deterministic order.
	outages     map[kv.GroupID]*outage
	outageOrder []*outage
	// reportedGroups has the groups whose route may have a reportedAt.
	reportedGroups []kv.GroupID
	// hasNewRoute is set if a leaseholder has changed since the last Tick, which then skips no call.
	hasNewRoute bool
	// successors has the announcements that have changed a route in this batch of events.
	successors map[kv.GroupID]kv.NodeID
	// moved may include calls that have finished since.
	moved []movedCall
	// rerouteCount counts the reroutes of the batch that began at reroutedAt.
	rerouteCount int
	reroutedAt   time.Duration

	// handledCall is the call whose handler runs, and handledPath the Path in its acknowledgement, or nil.
	handledCall *Call
	handledPath *tracing.Path
	// resultSender sent the latest wire.BatchResult.
	resultSender kv.NodeID

	// read and termQuery are the memory of outgoing messages.
	read      wire.Read
	termQuery wire.TermQuery

	backlog backlog
	lane    bulkLane
	outbox
}

// New returns a Router without calls.
func New(context *eventloop.Context) *Router {
	return &Router{
		context: context, serial: context.Random.Uint32(), outages: map[kv.GroupID]*outage{}, confirmations: map[kv.GroupID][]wire.CallID{},
		relayChecks: map[kv.GroupID]relayCheck{}, successors: map[kv.GroupID]kv.NodeID{},
	}
}

// IsIdle reports whether Tick has nothing to do.
func (r *Router) IsIdle() bool {
	return len(r.freeSlots) == len(r.slots) && len(r.outageOrder) == 0 && len(r.reportedGroups) == 0 && len(r.backlog.calls) == 0 && len(r.linkChecks) == 0
}

// Start sends the call. Its handler runs later, never within Start.
func (r *Router) Start(call *Call) {
	if invariants.Enabled {
		r.checkStartable(call)
	}
	slot := uint32(len(r.slots))
	if last := len(r.freeSlots) - 1; last >= 0 {
		slot, r.freeSlots = r.freeSlots[last], r.freeSlots[:last]
	} else {
		r.slots = append(r.slots, callSlot{})
	}
	r.serial = max((r.serial+1)&(math.MaxUint32>>2), 1) // The top two bits are the restore stage.
	call.id = wire.CallID(r.serial)<<(slotBits+loopBits) | wire.CallID(slot)<<loopBits | wire.CallID(r.context.LoopIndex)
	call.id |= wire.CallID(r.context.Directory.Maintenance.GetRestoreStage()) << wire.RestoreStageShift
	r.slots[slot] = callSlot{call: call, id: call.id}
	call.redirectCount, call.backoffCount, call.isQueued, call.nextProxySendAt = 0, 0, false, 0
	if call.Priority != 0 {
		r.backlog.waitingCount++
	}
	r.send(call)
}

// Call starts a call with the given fields and returns it.
func (r *Router) Call(group kv.GroupID, request wire.Message, deadline time.Duration, handle Handler) *Call {
	call := &Call{Group: group, Request: request, Deadline: deadline, Handle: handle}
	r.Start(call)
	return call
}

// CallWithTimeout starts a call that has ExtendsDeadline.
func (r *Router) CallWithTimeout(group kv.GroupID, request wire.Message, timeout time.Duration, handle Handler) {
	r.Start(&Call{Group: group, Request: request, Deadline: r.context.Now + timeout, ExtendsDeadline: true, Handle: handle})
}

func (r *Router) hasExpired(call *Call) bool {
	overrun := r.context.Now - call.Deadline
	return overrun >= 0 && (!call.ExtendsDeadline || overrun >= replicaWaitsPerCall*r.getReplicaWait(call.Group))
}

// Notify sends a request that has no response, once.
func (r *Router) Notify(group kv.GroupID, request wire.Message) {
	if target, origin := r.findTarget(group); target != 0 {
		r.context.Send(target, wire.Envelope{Origin: origin, Group: group, Body: request})
	}
}

// Cancel ends a call without running its handler. A finished call is unaffected.
func (r *Router) Cancel(call *Call) {
	if call.id != 0 {
		if invariants.Enabled {
			r.checkOutstanding(call)
		}
		slot := getSlot(call.id)
		r.slots[slot], call.id, call.confirmation = callSlot{}, 0, nil
		r.freeSlots = append(r.freeSlots, slot)
		r.returnCredit(call.Credit, creditNone)
		if call.Priority != 0 {
			r.backlog.waitingCount--
		}
	}
}

// clearTarget makes the call wait for a route.
func (r *Router) clearTarget(call *Call) {
	call.target, call.waiting = 0, false
	r.returnCredit(call.Credit, creditNone)
	r.slots[getSlot(call.id)] = callSlot{call: call, id: call.id}
}

func getSlot(id wire.CallID) uint32 {
	return uint32(id>>loopBits) & (1<<slotBits - 1)
}

// findCall returns the outstanding call with the ID, or nil.
func (r *Router) findCall(id wire.CallID) *Call {
	if slot := getSlot(id); int(slot) < len(r.slots) && r.slots[slot].id == id {
		return r.slots[slot].call
	}
	return nil
}

func (r *Router) finish(call *Call, response wire.Message) {
	if invariants.Enabled {
		r.checkOutstanding(call)
	}
	r.Cancel(call)
	r.handledCall = call
	call.Handle(response)
	r.handledCall, r.handledPath = nil, nil
}

func (r *Router) getOrCreateRoute(group kv.GroupID) *route {
	for groups := r.context.Directory.Groups; len(r.routes) < len(groups); {
		// Any node can tell that a group is removed.
		initial := route{leader: r.context.NodeID}
		if listed := &groups[len(r.routes)]; !listed.IsRemoved() {
			initial.leader = listed.Replicas[0].Node()
		}
		r.routes = append(r.routes, initial)
	}
	return &r.routes[group]
}

// setRoute makes the next Tick re-send the calls that went to another node.
func (r *Router) setRoute(group kv.GroupID, leader, relay kv.NodeID) {
	current := r.getOrCreateRoute(group)
	next := route{leader: leader, relay: relay}
	if current.leader != leader {
		r.hasNewRoute = true
	} else if current.link.isSlow {
		// A direct response of any age confirms the leader, but only a comparison shows that the link is fast.
		next.relay, next.link = cmp.Or(relay, current.relay), current.link
	}
	*current = next
}

// findTarget returns the node to send to, or zero. origin is set for a relay.
func (r *Router) findTarget(group kv.GroupID) (target, origin kv.NodeID) {
	route := r.getOrCreateRoute(group)
	switch {
	case len(r.outages) > 0 && r.outages[group] != nil:
		return 0, 0
	case !r.context.Liveness.IsSuspected(route.leader) && !r.prefersRelay(route):
		return route.leader, 0
	case route.relay != 0 && !r.context.Liveness.IsSuspected(route.relay):
		r.context.Liveness.Watch(route.leader, r.context.Now)
		return route.relay, r.context.NodeID
	default:
		return 0, 0
	}
}

// IsRouted reports whether a request to the group would be sent at once.
func (r *Router) IsRouted(group kv.GroupID) bool {
	target, _ := r.findTarget(group)
	return target != 0
}

func (r *Router) send(call *Call) {
	if invariants.Enabled {
		r.checkOutstanding(call)
	}
	target, origin := r.findTarget(call.Group)
	if target == 0 {
		r.park(call)
		return
	}
	if call.NeedsConfirmation {
		r.awaitConfirmation(call)
		return
	}
	if call.Request == nil {
		if call.Priority == 0 {
			r.finish(call, &wire.Done{})
		} else {
			r.addToBacklog(call)
		}
		return
	}
	if call.Credit != nil && !r.acquireCredit(call, target == call.target) {
		return
	}
	if origin != 0 && r.hasRelayHoldEnded(&r.routes[call.Group]) {
		r.startLinkCheckIfDue(call.Group)
	}
	r.backlog.inFlightCount++
	if target != call.target || call.waiting {
		call.backoffCount = 0
	}
	call.target, call.sentAt, call.waiting, call.isRelayed = target, r.context.Now, false, origin != 0
	delay := pacing.WatchDelay
	if call.IsDeferred {
		delay = pacing.DeferredWatchDelay
	}
	r.slots[getSlot(call.id)] = callSlot{call: call, id: call.id, checkAt: min(call.Deadline, call.sentAt+delay+call.TransferTime)}
	if call.MayWait || call.IsDeferred {
		r.sendRequest(call, call.id, call.Request)
	} else {
		r.queueCall(call)
	}
}

// HandleResponse passes a response to its call.
func (r *Router) HandleResponse(envelope *wire.Envelope) {
	if probe, isProbe := envelope.Body.(*wire.ClockProbe); isProbe {
		r.handleClockProbe(envelope, probe)
		return
	}
	r.recordResponse(envelope.From)
	if result, isBatch := envelope.Body.(*wire.BatchResult); isBatch {
		r.resultSender = envelope.From
		r.handleBatchResult(result)
		return
	}
	redirect, isRedirect := envelope.Body.(*wire.Redirect)
	if envelope.CallID == r.getProbeID() {
		if isRedirect {
			r.recordAwaitedNode(envelope.Group, envelope.From, redirect.AwaitedNode)
			r.handleProbeResponse(envelope.Group, envelope.From, redirect.Leader, envelope.Origin != 0)
		}
		return
	}
	call := r.findCall(envelope.CallID)
	switch {
	case isRedirect && isAnnouncement(envelope.CallID):
		r.handleAnnouncement(envelope.Group, envelope.From, redirect.Leader)
	case isRedirect && isLinkProbe(envelope.CallID):
		r.handleLinkProbeResponse(envelope.CallID, envelope.Group, envelope.From, redirect.Leader)
	case isProxyProbe(envelope.CallID):
		r.recordProxy(envelope)
	case call == nil:
	case isRedirect && r.confirmsRoute(call, envelope.From, redirect.Leader):
		r.finish(call, redirect)
	case isRedirect:
		if redirect.ReadBound != 0 && call.isConfirmed(redirect.Witness) {
			call.Request = wire.CopyAfterRedirect(call.Request, redirect.ReadBound)
		}
		if envelope.From == call.target {
			r.followRedirect(call, redirect.Leader)
		}
	case envelope.Body.GetKind() == wire.KindMoved:
		moved := *envelope.Body.(*wire.Moved)
		if !call.isConfirmed(moved.Witness) {
			moved.ReadBound = 0
		}
		r.handleMoved(call, envelope.From, moved)
	case envelope.Body.GetKind() == wire.KindTermReport:
		r.handleTermReport(call, envelope.Body.(*wire.TermReport))
	case envelope.Body.GetKind() == wire.KindWaiting && envelope.Body.(*wire.Waiting).HasEnded:
		call.waiting = false
	case envelope.Body.GetKind() == wire.KindWaiting:
		call.waiting, call.backoffCount = true, 0
		r.returnCredit(call.Credit, creditReturned)
		if call.OnNext != nil && envelope.Body.(*wire.Waiting).IsNext {
			call.OnNext()
		} else if call.OnWaiting != nil {
			call.OnWaiting()
		}
	default:
		if err := wire.ValidateResponse(call.Request, envelope.Body); err != nil {
			r.context.DropMessage(envelope, err)
			return
		}
		if !r.repeatIfUnconfirmed(call, envelope.Body) {
			r.finish(call, envelope.Body)
		}
	}
}

func (r *Router) followRedirect(call *Call, leader kv.NodeID) {
	route := r.getOrCreateRoute(call.Group)
	call.redirectCount++
	switch {
	case call.redirectCount > maxRedirectCount:
		r.park(call)
	case route.leader != call.target && route.relay != call.target:
		r.send(call) // The route changed after the call was sent.
	case leader == 0 || leader == route.leader:
		if call.target == route.relay {
			route.link.isSlow = false // The relay no longer reaches the leader.
		}
		r.park(call)
	default:
		r.setRoute(call.Group, leader, 0)
		r.send(call)
	}
}

// Tick ends calls that are past their deadline and re-sends pending ones.
func (r *Router) Tick() {
	if invariants.Enabled {
		r.checkSlots()
	}
	r.endLinkChecks()
	now, maySkip := r.context.Now, !r.hasNewRoute
	r.hasNewRoute = false
	r.trimSlots()
	for slot := range r.slots {
		call := r.slots[slot].call
		switch {
		case call == nil || now < r.slots[slot].checkAt:
		case maySkip && now < r.slots[slot].recheckAt && r.context.IsNodeHealthy(r.slots[slot].target) && !r.context.Liveness.IsQuiet(r.slots[slot].target):
		case call.target == 0 && r.context.Directory.Groups[call.Group].IsRemoved():
			r.handleMoved(call, 0, wire.Moved{IsGroupRemoved: true})
		case call.target == 0 && call.MayUseProxy && !r.hasExpired(call) && r.sendToProxy(call):
		case r.hasExpired(call) || (call.target == 0 && r.IsUnavailable(call.Group)):
			r.finish(call, nil)
		case call.target == 0:
		case r.context.Liveness.Watch(call.target, now) || r.isResendDue(call):
			r.resend(call)
		case !call.waiting && (r.context.Liveness.IsQuiet(call.target) || r.context.Liveness.IsSlow(call.target)):
			r.checkRoute(call.Group)
			r.checkLinkIfOverdue(call)
		case !call.isRelayed:
			r.checkLinkIfOverdue(call)
			r.slots[slot].recheckAt, r.slots[slot].target = min(now+recheckInterval, call.Deadline), call.target
		default:
			r.checkLinkIfOverdue(call)
		}
	}
	r.RerouteCalls()
	r.tickBulkLane()
	r.confirmReportedOutages()
	r.probeOutages()
	r.backlog.inFlightCount = r.countInFlightCalls()
	r.releaseBacklog()
}

// trimSlots keeps a burst of calls from slowing every later tick. The lowest slots are reused first, so the highest become free.
func (r *Router) trimSlots() {
	if len(r.freeSlots) <= minTrimmedSlotCount || 4*len(r.freeSlots) < 3*len(r.slots) {
		return
	}
	for len(r.slots) > 0 && r.slots[len(r.slots)-1].call == nil {
		r.slots = r.slots[:len(r.slots)-1]
	}
	r.freeSlots = r.freeSlots[:0]
	for slot := len(r.slots) - 1; slot >= 0; slot-- {
		if r.slots[slot].call == nil {
			r.freeSlots = append(r.freeSlots, uint32(slot))
		}
	}
}

func (r *Router) resend(call *Call) {
	r.context.Metrics.Count(metrics.RequestResent)
	if r.context.Now-call.sentAt >= ResendInterval {
		call.backoffCount = min(call.backoffCount+1, maxBackoffCount)
	}
	r.send(call)
}

func (r *Router) isResendDue(call *Call) bool {
	switch route, age := r.getOrCreateRoute(call.Group), r.context.Now-call.sentAt; call.target {
	case route.leader:
		// A relay that has become the leader may have passed the request to its predecessor.
		return age >= r.getResendInterval(call) || call.isRelayed || (r.prefersRelay(route) && call.isSmallRequest())
	case route.relay:
		return age >= relayResendInterval && r.admitRelayedResend(call)
	default:
		return true
	}
}

// getResendInterval is not extended for a call that waits for a lock, because its copies keep it in that queue.
func (r *Router) getResendInterval(call *Call) time.Duration {
	if call.waiting {
		return ResendInterval
	}
	return (ResendInterval + r.context.Liveness.GetCongestionDelay()) << call.backoffCount
}

// ResendTo re-sends the calls that went to node, whose connection was lost.
func (r *Router) ResendTo(node kv.NodeID) {
	for _, slot := range r.slots {
		if call := slot.call; call != nil && call.target == node {
			r.resend(call)
		}
	}
}
