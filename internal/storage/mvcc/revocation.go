package mvcc

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
)

// revocation excludes spans from all plans whose round began before it. Each links to
// the next one, so only those after the oldest plan stay in memory.
type revocation struct {
	spans []kv.Span
	next  atomic.Pointer[revocation]
}

type revocationList struct {
	mutex sync.Mutex
	last  *revocation
}

func (l *revocationList) appendSpans(spans []kv.Span) {
	added := &revocation{spans: kv.CloneSpans(spans)}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.last.next.Store(added)
	l.last = added
}

func (l *revocationList) getLastRevocation() *revocation {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.last
}

// applyRevocations returns p, or a copy in which each span that overlaps a revoked one has a limit of zero.
func (p *collectionPlan) applyRevocations() *collectionPlan {
	next := p.lastRevocation.next.Load()
	if next == nil {
		return p
	}
	narrowed, limits := &collectionPlan{horizons: p.horizons}, slices.Clone(p.limits)
	for ; next != nil; next = next.next.Load() {
		narrowed.lastRevocation = next
		for _, span := range next.spans {
			limits = append(limits, spanLimit{Span: span})
		}
	}
	narrowed.limits = mergeLimits(limits)
	return narrowed
}

// isRevokedWithin reports whether p may allow the collection of a key within keys that was revoked since.
func (p *collectionPlan) isRevokedWithin(keys rowcodec.Bounds) bool {
	narrowed := p.applyRevocations()
	return narrowed != p && slices.ContainsFunc(p.limits, func(original spanLimit) bool {
		return narrowed.findLimit(original.Start) < original.limit && !keys.Intersect(rowcodec.MakeBounds(rowcodec.KeyspaceVersion, original.Span)).IsEmpty()
	})
}
