package simulation

import (
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// ProposeSettings starts a change of the cluster's settings on a running host. It calls
// done with the result, unless the host crashes first.
func (h *Host) ProposeSettings(change func(*directory.Settings), done func(error)) {
	p := h.process
	p.execute(func() { p.node.ChangeSettings(change, 0, done) })
}

// ChangeSettings runs the cluster until the proposer has published the change. The other
// nodes learn of it within a few heartbeats.
func (c *Cluster) ChangeSettings(proposer *Host, change func(*directory.Settings)) error {
	var results []error
	proposer.ProposeSettings(change, func(err error) { results = append(results, err) })
	if err := c.RunUntil(clientTimeout, func() bool { return len(results) > 0 }); err != nil {
		return err
	}
	return results[0]
}
