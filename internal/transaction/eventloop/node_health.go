package eventloop

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// nodeHealth is the result of IsNodeHealthy in the batch of events that began at checkedAt.
type nodeHealth struct {
	checkedAt time.Duration
	isHealthy bool
}

// IsNodeHealthy reports whether node is neither suspected nor slow, and keeps it watched. It asks
// Liveness once per batch of events, because a watch writes memory that all loops share.
func (c *Context) IsNodeHealthy(node kv.NodeID) bool {
	if int(node) >= len(c.nodeHealth) {
		c.nodeHealth = append(c.nodeHealth, make([]nodeHealth, int(node)+1-len(c.nodeHealth))...)
	}
	health := &c.nodeHealth[node]
	if health.checkedAt != c.Now {
		*health = nodeHealth{checkedAt: c.Now, isHealthy: !c.Liveness.Watch(node, c.Now) && !c.Liveness.IsSlow(node)}
	}
	return health.isHealthy
}
