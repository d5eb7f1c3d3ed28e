package liveness

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
)

// A lease ends at its ceiling, so a step of cluster time uses it up as the passing of time does. A node that
// sees a step therefore renews its promises at once, instead of at its next heartbeat.

// minRenewalStep is how far the clock must be beyond its reading at the latest heartbeat.
const minRenewalStep = ceilingLead / 4

// raiseOwnCeiling precedes each round of heartbeats.
func (t *Tracker) raiseOwnCeiling(now time.Duration) {
	clock := t.config.Clock.Peek()
	t.renewalClock.Store(uint64(clock.Add(minRenewalStep)))
	t.raiseCeiling(clock.Add(ceilingLead), now)
}

// requestRenewalIfStepped takes the clock of a peer's frame. Any goroutine may call it.
func (t *Tracker) requestRenewalIfStepped(clock hlc.Timestamp) {
	renewalClock := t.renewalClock.Load()
	if renewalClock != 0 && uint64(clock) > renewalClock && t.renewalClock.CompareAndSwap(renewalClock, 0) {
		t.config.RequestTick()
	}
}

// renewPromisesIfStepped sends extra heartbeats, and leaves the schedule of the regular ones as it is.
// A live peer that was declared failed gets one too, and then renews its promise before that ends.
func (t *Tracker) renewPromisesIfStepped(now time.Duration) {
	if uint64(t.config.Clock.Peek()) <= t.renewalClock.Load() {
		return
	}
	t.raiseOwnCeiling(now)
	for p := range t.iteratePeers() {
		if p.replicaCount.Load() > 0 {
			t.sendHeartbeat(p, now)
		}
	}
}
