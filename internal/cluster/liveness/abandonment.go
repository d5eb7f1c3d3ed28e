package liveness

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// abandonmentDuration is how long a call of AbandonNode is announced, and how long an
// announcement holds. It is short, so that it does not cover a later outage of the node.
const abandonmentDuration = 5 * time.Second

type abandonment struct {
	abandonedUntil atomic.Int64
	announcedUntil time.Duration // control loop only
}

// AbandonNode declares the data of node lost, so that restarted replicas stop
// waiting for its log. Heartbeats tell this node's peers.
func (t *Tracker) AbandonNode(node kv.NodeID, now time.Duration) {
	t.markAbandoned(node, now)
	t.getOrCreatePeer(node).announcedUntil = now + abandonmentDuration
	if !slices.Contains(t.announcedAbandonments, node) {
		t.announcedAbandonments = append(t.announcedAbandonments, node)
	}
	for _, listed := range t.directory.Nodes {
		if !listed.Retired {
			t.Watch(listed.ID, now)
		}
	}
}

func (t *Tracker) markAbandoned(node kv.NodeID, now time.Duration) {
	t.getOrCreatePeer(node).abandonedUntil.Store(int64(now + abandonmentDuration))
}

// IsAbandoned reports whether any node has recently called AbandonNode for node. It
// is safe for any goroutine.
func (t *Tracker) IsAbandoned(node kv.NodeID, now time.Duration) bool {
	return now < time.Duration(t.getOrCreatePeer(node).abandonedUntil.Load())
}

func (t *Tracker) expireAbandonments(now time.Duration) {
	t.announcedAbandonments = slices.DeleteFunc(t.announcedAbandonments, func(node kv.NodeID) bool { return now >= t.getOrCreatePeer(node).announcedUntil })
}
