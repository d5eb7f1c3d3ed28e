package recovery

import (
	"math"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hashtable"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/pacing"
	"github.com/lemonfield-pay/parakv/internal/base/prefetch"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

// maxBatchCommandCount ends a batch, so that it is one short step of the leaseholder.
const maxBatchCommandCount = 256

// Resolver sends the resolutions of one event loop. Those for one group share a call.
type Resolver struct {
	context *eventloop.Context
	router  *router.Router
	pacer   pacing.Pacer
	// open is indexed by group, and has the unsent batches that take more commands.
	open []*resolveBatch
	// unsent batches leave at sendAt, or before it if hasUrgentBatch is set and they may not wait.
	unsent         []*resolveBatch
	sendAt         time.Duration
	hasUrgentBatch bool
	freeBatches    hashtable.FreeList[resolveBatch]
	attemptCount   uint64
	cleanup        wire.Cleanup
}

type resolveBatch struct {
	call    router.Call
	request wire.Resolve
	waiters []resolveWaiter
}

type resolveWaiter struct {
	resolution *Resolution
	attempt    uint64
}

// NewResolver returns a Resolver without resolutions.
func NewResolver(context *eventloop.Context, callRouter *router.Router) *Resolver {
	return &Resolver{context: context, router: callRouter}
}

func (s *Resolver) queueCommand(group kv.GroupID, resolve command.Resolve, r *Resolution) {
	batch := s.getOrCreateBatch(group)
	batch.request.Commands = append(batch.request.Commands, resolve)
	batch.waiters = append(batch.waiters, resolveWaiter{r, r.attempt})
	if !r.MayWait {
		batch.call.MayWait, s.hasUrgentBatch = false, true
	}
}

func (s *Resolver) getOrCreateBatch(group kv.GroupID) *resolveBatch {
	if int(group) >= len(s.open) {
		s.open = append(s.open, make([]*resolveBatch, int(group)+1-len(s.open))...)
	}
	if batch := s.open[group]; batch != nil && len(batch.waiters) < maxBatchCommandCount {
		return batch
	}
	if len(s.unsent) == 0 {
		s.sendAt = s.context.ScheduleBatch(&s.pacer, pacing.ResolutionInterval)
	}
	batch := s.freeBatches.Take()
	if batch.call.Handle == nil {
		batch.call.Request, batch.call.ExtendsDeadline = &batch.request, true
		batch.call.Handle = func(response wire.Message) { s.finishBatch(batch, response) }
	}
	batch.call.Group, batch.call.IsDeferred, batch.call.MayWait = group, true, true
	s.open[group], s.unsent = batch, append(s.unsent, batch)
	return batch
}

// GetNextSendTime returns when SendDueBatches has a batch to send.
func (s *Resolver) GetNextSendTime() time.Duration {
	switch {
	case len(s.unsent) == 0:
		return math.MaxInt64
	case s.hasUrgentBatch:
		return 0
	default:
		return s.sendAt
	}
}

// SendDueBatches must follow each batch of events.
func (s *Resolver) SendDueBatches() {
	now := s.context.Now
	if now < s.GetNextSendTime() {
		return
	}
	s.hasUrgentBatch = false
	s.unsent = slices.DeleteFunc(s.unsent, func(batch *resolveBatch) bool {
		if batch.call.MayWait && now < s.sendAt {
			return false
		}
		s.open[batch.call.Group], batch.call.Deadline = nil, now+callTimeout
		s.router.Start(&batch.call)
		return true
	})
}

func (s *Resolver) finishBatch(batch *resolveBatch, response wire.Message) {
	for _, waiter := range batch.waiters {
		prefetch.LoadLine(&waiter.resolution.attempt)
	}
	for _, waiter := range batch.waiters {
		if waiter.resolution.attempt == waiter.attempt {
			s.handleResponse(waiter.resolution, response)
		}
	}
	clear(batch.waiters)
	batch.request.Commands, batch.waiters = batch.request.Commands[:0], batch.waiters[:0]
	s.freeBatches.Free(batch)
}
