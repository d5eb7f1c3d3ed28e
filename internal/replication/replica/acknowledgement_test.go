package replica

import (
	"testing"
	"time"
)

// A distant follower under load never reaches the commit index.
func TestTimelyResponseEndsAFollowersLateness(t *testing.T) {
	const wait = 20 * time.Millisecond
	var delay followerDelay
	now := time.Second
	delay.observeProgress(0, 1, true, now, wait)
	now += wait
	for index := uint64(1); index < 20; index++ {
		delay.observeProgress(index, index+1, true, now, wait)
		now += wait / 2
	}
	if delay.isLagging(now) {
		t.Fatalf("late_since=%v, expected zero after timely responses", delay.lateSince)
	}
}
