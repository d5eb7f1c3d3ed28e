package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// operatorDelay is how long a replica waits for a dead node before an operator acts.
const operatorDelay = 10 * time.Second

// abandonDeadNodes is the operator of a healed cluster in which a replica that restarted
// without a witness waits for a node whose machine or disk is gone.
func (r *run) abandonDeadNodes() (abandonedCount int, err error) {
	c := r.cluster
	var deadNodes []kv.NodeID
	var waitingHost *Host
	err = c.pollReplicas(operatorDelay, func(groups [][]Replica) string {
		deadNodes = nil
		for _, replica := range slices.Concat(groups...) {
			for _, id := range replica.AwaitedNodes {
				if c.FindHost(id) == nil && !slices.Contains(deadNodes, id) {
					deadNodes, waitingHost = append(deadNodes, id), replica.Host
				}
			}
		}
		if len(deadNodes) == 0 {
			return ""
		}
		return fmt.Sprintf("replicas wait for dead_nodes=%v", deadNodes)
	})
	if !errors.Is(err, ErrTimeout) {
		return 0, err
	}
	for _, id := range deadNodes {
		r.injector.faultCounts["node_abandoned"]++
		waitingHost.GetNode().AbandonNode(id, func(err error) { c.tracer.writeLine("%v abandoned node=%d error=%v", waitingHost, id, err) })
	}
	return len(deadNodes), nil
}
