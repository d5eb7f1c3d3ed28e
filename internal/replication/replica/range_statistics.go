package replica

import (
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/rangestatistics"
)

// ListServedGroups returns the groups whose lease the Host holds.
func (h *Host) ListServedGroups() []kv.GroupID {
	var groups []kv.GroupID
	for _, r := range h.replicas {
		if r.isServing() {
			groups = append(groups, r.group)
		}
	}
	return groups
}

// TakeKeySample returns the keys that requests have used since the previous call.
func (h *Host) TakeKeySample() rangestatistics.Sample { return h.config.Services.Sampler.TakeSample() }
