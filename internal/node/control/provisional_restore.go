package control

import (
	"cmp"
	"time"
)

// restoreConfirmationTimeout is below the default request timeout, so that clients can wait for the reopening.
const restoreConfirmationTimeout = 5 * time.Second

func (p *Placer) observeProvisionalRestore() {
	if p.loop.Directory.IsRestoreProvisional() {
		p.provisionalRestoreSince = cmp.Or(p.provisionalRestoreSince, p.loop.Now)
	} else {
		p.provisionalRestoreSince = 0
	}
}

// refreshIfRestoreIsUnconfirmed learns of the reopening within a repairInterval. A node that shares no
// group with a better informed one would otherwise refuse requests until its next report to the system group.
func (p *Placer) refreshIfRestoreIsUnconfirmed() {
	if p.provisionalRestoreSince != 0 && p.loop.Now-p.provisionalRestoreSince >= restoreConfirmationTimeout {
		p.cache.RefreshDirectory(func(error) {})
	}
}

// revertUnconfirmedRestore runs on the system group's leaseholder. Its change competes with
// the confirmation for one version, so it never opens a cluster with restored rows.
func (p *Placer) revertUnconfirmedRestore() {
	if p.observeProvisionalRestore(); p.provisionalRestoreSince != 0 && p.loop.Now-p.provisionalRestoreSince >= restoreConfirmationTimeout {
		next := p.loop.Directory.RevertProvisionalRestore()
		p.loop.Logger.Warn("no restore has confirmed the closing of the cluster; opening it", "directory_version", next.Version)
		p.cache.updateDirectory(next, p.loop.Now+repairInterval, func(bool) {})
	}
}
