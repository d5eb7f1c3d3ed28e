package liveness

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// quarantineNoticeDuration is how long a call of AnnounceQuarantine is announced, and how long an
// announcement holds. The node repeats its request to join until the directory records the quarantine.
const quarantineNoticeDuration = 5 * time.Second

type quarantineNotice struct {
	quarantinedUntil atomic.Int64
	announcedUntil   time.Duration // control loop only
}

// AnnounceQuarantine reports that node has quarantined its store, so that restarted
// replicas stop waiting for its log. Heartbeats tell this node's peers.
func (t *Tracker) AnnounceQuarantine(node kv.NodeID, now time.Duration) {
	t.markQuarantined(node, now)
	t.getOrCreatePeer(node).announcedUntil = now + quarantineNoticeDuration
	if !slices.Contains(t.announcedQuarantines, node) {
		t.announcedQuarantines = append(t.announcedQuarantines, node)
	}
	t.WatchAll(now)
}

// WatchAll calls Watch for every node that is not retired.
func (t *Tracker) WatchAll(now time.Duration) {
	for _, listed := range t.directory.Nodes {
		if !listed.Retired {
			t.Watch(listed.ID, now)
		}
	}
}

func (t *Tracker) markQuarantined(node kv.NodeID, now time.Duration) {
	t.getOrCreatePeer(node).quarantinedUntil.Store(int64(now + quarantineNoticeDuration))
}

func (t *Tracker) expireQuarantineNotices(now time.Duration) {
	t.announcedQuarantines = slices.DeleteFunc(t.announcedQuarantines, func(node kv.NodeID) bool { return now >= t.getOrCreatePeer(node).announcedUntil })
}
