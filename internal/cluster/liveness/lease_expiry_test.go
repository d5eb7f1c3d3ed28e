package liveness

import (
	"fmt"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

func TestSlowNodeLetsItsLeasesExpireOnlyIfItsFollowersCanElect(t *testing.T) {
	for _, isThirdDown := range []bool{false, true} {
		c, leader, second, third := startTestCluster(t)
		third.setIsolated(isThirdDown)
		c.runFor(time.Second)
		hasExpired := false
		for end := c.now + 2*time.Second; c.now < end; c.runFor(heartbeatInterval) {
			leader.HandleLagReport(second.id, &wire.LagReport{PeakLag: time.Millisecond}, c.now)
			leader.ObserveLag(c.now, 100*time.Millisecond, 0)
			hasExpired = hasExpired || !c.hasSupport(leader, second)
		}
		requireEqual(t, "is_slow", leader.IsSlow(leader.id), true)
		requireEqual(t, fmt.Sprint("has_expired with is_third_down=", isThirdDown), hasExpired, !isThirdDown)
	}
}
