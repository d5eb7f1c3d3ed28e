package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

// A leaseholder that starts a transfer announces the target to its coordinators, and the replicas redirect other callers there.
// The target queues the requests until it serves. So they travel while the election runs, and no router waits for a probe. A
// queued message is handled as if the network had delayed it, and a route is only a hint, so the protocol is unaffected.

const (
	// successorTimeout ends the queue and the redirects if the election takes longer. Routers then keep new commits from taking locks in other groups.
	successorTimeout = probeInterval
	// maxQueuedRequestCount counts a batch of Prepares as one request.
	maxQueuedRequestCount  = 4096
	maxQueuedProgressCount = 16 << 10
)

// successor is the target of a lease transfer, which campaigns in term.
type successor struct {
	id        kv.ReplicaID
	term      uint64
	expiresAt time.Duration
}

type coordinatorLoop struct {
	node kv.NodeID
	loop uint8
}

func compareCoordinatorLoops(left, right coordinatorLoop) int {
	return cmp.Or(cmp.Compare(left.node, right.node), cmp.Compare(left.loop, right.loop))
}

// successorQueue has the messages that wait for the end of this replica's election, or for the renewal of its lease.
type successorQueue struct {
	queuedRequests []queuedRequest
	queuedProgress []wire.Progress
}

func (q *successorQueue) isQueueEmpty() bool {
	return len(q.queuedRequests) == 0 && len(q.queuedProgress) == 0
}

type queuedRequest struct {
	envelope wire.Envelope
	delivery tracing.Delivery
}

func (r *Replica) expectSuccessor(id kv.ReplicaID, term uint64) {
	if r.successor.term < term {
		r.successor = successor{id: id, term: term, expiresAt: r.context.Now + successorTimeout}
	}
}

func (r *Replica) hasSuccessor() bool {
	return r.term <= r.successor.term && r.context.Now < r.successor.expiresAt
}

// getSuccessorNode returns where to redirect a request, or zero.
func (r *Replica) getSuccessorNode() kv.NodeID {
	if r.hasSuccessor() && r.successor.id != r.id {
		return r.successor.id.Node()
	}
	return 0
}

// recordCoordinator follows each request that a leaseholder gets.
func (h *Host) recordCoordinator(envelope *wire.Envelope) {
	if batch, isBatch := envelope.Body.(*wire.PrepareBatch); isBatch && envelope.Origin == 0 && len(batch.Items) > 0 {
		h.coordinators[coordinatorLoop{envelope.From, uint8(batch.Items[0].CallID.GetLoop())}] = h.context.Now
	}
}

// announceSuccessor tells the recent coordinators of a group with transactions. Other callers get a redirect.
func (r *Replica) announceSuccessor() {
	if r.leaseholder == nil || r.leaseholder.IsIdle() {
		return
	}
	maps.DeleteFunc(r.host.coordinators, func(_ coordinatorLoop, sentAt time.Duration) bool {
		return r.context.Now-sentAt > router.ResendInterval
	})
	for _, coordinator := range slices.SortedFunc(maps.Keys(r.host.coordinators), compareCoordinatorLoops) {
		r.context.Send(coordinator.node, router.MakeAnnouncement(r.group, r.successor.id.Node(), int(coordinator.loop)))
	}
}

// isAboutToServe reports whether this replica is the target of a transfer whose election has not failed.
func (r *Replica) isAboutToServe() bool {
	return r.successor.id == r.id && r.hasSuccessor() && (r.role == raft.StateCandidate || r.role == raft.StateLeader) && !r.isDestroyed
}

// mayServeSoon reports whether a request should wait here instead of being redirected.
func (r *Replica) mayServeSoon() bool { return r.isAboutToServe() || r.isAwaitingRenewal() }

// queueRequest reports whether it has kept a request that the replica cannot serve yet. A probe gets its response from announceLease.
func (r *Replica) queueRequest(envelope *wire.Envelope) bool {
	if !r.mayServeSoon() || envelope.Body.GetKind() == wire.KindLocate || len(r.queuedRequests) >= maxQueuedRequestCount {
		return false
	}
	r.context.Metrics.Count(metrics.RequestAwaitedLease)
	queued := queuedRequest{envelope: *envelope, delivery: r.context.Delivery}
	queued.envelope.Body = wire.Retain(envelope.Body)
	r.queuedRequests = append(r.queuedRequests, queued)
	r.activate()
	return true
}

// releaseQueuedRequests serves or redirects the queued requests, unless the election or the renewal is still in progress.
func (r *Replica) releaseQueuedRequests() {
	if r.isQueueEmpty() || (r.mayServeSoon() && !r.isServing()) {
		return
	}
	queued, progress, currentDelivery := r.queuedRequests, r.queuedProgress, r.context.Delivery
	r.successorQueue = successorQueue{}
	for index := 0; index < len(progress) && r.leaseholder != nil; index++ {
		r.leaseholder.HandleProgress(&progress[index])
	}
	for index := range queued {
		r.context.Delivery = queued[index].delivery
		r.context.Delivery.HandledAt = r.context.GetBatchInstant()
		if envelope := &queued[index].envelope; wire.IsFreshRead(envelope.Body) {
			r.host.HandleFreshRead(envelope)
		} else {
			r.host.config.OnReadConfirmed(envelope)
		}
	}
	r.context.Delivery = currentDelivery
}
