package control

import (
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/cluster/placement"
	"github.com/lemonfield-pay/parakv/internal/cluster/upgrade"
)

// maxReportAttemptCount lets a finalization outlast a lost message or a slow sync of a marker.
const maxReportAttemptCount = 4

// FinalizeUpgrade runs the steps of package upgrade. It calls done on the loop, with nil once the
// directory has the highest version of the members' binaries. Any goroutine may call it.
func (p *Placer) FinalizeUpgrade(done func(error)) {
	p.cache.RefreshDirectory(func(err error) {
		if err != nil {
			done(err)
			return
		}
		p.collectAllReports(0, maxReportAttemptCount, func(reports *placement.LoadReport) {
			target, err := upgrade.FindTarget(reports)
			if err != nil || target == reports.Directory.ActiveVersion {
				done(err)
				return
			}
			p.activateVersion(target, done)
		})
	})
}

func (p *Placer) activateVersion(target clusterversion.Version, done func(error)) {
	p.collectAllReports(target, maxReportAttemptCount, func(reports *placement.LoadReport) {
		p.cache.EditDirectory(
			func(current *directory.Directory) (*directory.Directory, error) {
				return upgrade.RaiseVersion(reports.Rebase(current), target)
			},
			func(current, _ *directory.Directory) bool { return current.ActiveVersion >= target }, done)
	})
}

// collectAllReports asks up to attemptCount times, until every member responds. Each first raises its marker to markVersion.
func (p *Placer) collectAllReports(markVersion clusterversion.Version, attemptCount int, done func(*placement.LoadReport)) {
	p.requestReports(markVersion, (*directory.Node).HasAddress, func(reports *placement.LoadReport) {
		if attemptCount > 1 && len(upgrade.ListMissingNodes(reports)) > 0 {
			p.collectAllReports(markVersion, attemptCount-1, done)
			return
		}
		done(reports)
	})
}
