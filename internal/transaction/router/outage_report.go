package router

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// reportCheckTimeout is how long a leaseholder has to refute a report, which one cut-off replica can cause.
const reportCheckTimeout = 200 * time.Millisecond

// ReportOutage takes a replica's report that its group has no leaseholder. Unless one responds, an
// outage begins without a failed call, so that no commit takes locks in other groups to discover it.
func (r *Router) ReportOutage(group kv.GroupID) {
	if int(group) >= len(r.context.Directory.Groups) || r.context.Directory.Groups[group].IsRemoved() {
		return
	}
	if o := r.outages[group]; o != nil {
		o.neededAt = r.context.Now
	} else if route := r.getOrCreateRoute(group); route.reportedAt == 0 {
		route.reportedAt, r.reportedGroups = r.context.Now, append(r.reportedGroups, group)
		r.probe(&outage{group: group})
	}
}

func (r *Router) confirmReportedOutages() {
	r.reportedGroups = slices.DeleteFunc(r.reportedGroups, func(group kv.GroupID) bool {
		route := r.getOrCreateRoute(group)
		if route.reportedAt != 0 && r.context.Now-route.reportedAt >= reportCheckTimeout {
			if route.reportedAt = 0; r.outages[group] == nil {
				r.getOrCreateOutage(group).isUnneeded = true
			}
		}
		return route.reportedAt == 0
	})
}
