package simulation

import (
	"slices"
	"time"
)

// rollbackMargin is the time without faults after a disk copy. A rollback is
// detectable only if a peer has durably recorded a later log position.
const rollbackMargin = 2 * time.Second

// dataLoss is a fault that destroys the data of some hosts. A round has at most
// one, confined to one zone, and ends only when the replicas are rebuilt.
type dataLoss string

const (
	dataLossNone     dataLoss = ""
	dataLossWipe     dataLoss = "disk_wipe"
	dataLossRollback dataLoss = "disk_rollback"
	// dataLossPartialRollback restores only the store or only the log.
	dataLossPartialRollback dataLoss = "partial_disk_rollback"
	// dataLossRetiredReturn replaces the disk, lets a new node join, and puts the old disk back.
	dataLossRetiredReturn dataLoss = "retired_node_return"
	dataLossCorruption    dataLoss = "log_corruption"
	dataLossDeath         dataLoss = "permanent_death"
	dataLossRows          dataLoss = "lost_rows"
)

// ReattachDisk crashes the node and puts back the intact disk of the node that it
// displaced. That node reports data loss only if it is retired by then.
func (h *Host) ReattachDisk(intact Disk) {
	h.RestoreDisk(intact)
	h.damage = damagePossible
}

// prepareDataLoss returns the fault, and the time that must pass before any fault starts.
func (i *injector) prepareDataLoss(kind dataLoss) (loss fault, margin time.Duration) {
	targets := slices.DeleteFunc(i.sampleZone(), func(host *Host) bool { return host.destroyed })
	zoneSize := len(targets)
	if i.random.sampleChance(0.8) {
		targets = []*Host{sampleElement(i.random, targets...)}
	}
	copies := make([]Disk, len(targets))
	if kind == dataLossRollback || kind == dataLossPartialRollback {
		margin = rollbackMargin
		for index, host := range targets {
			copies[index] = host.CopyDisk()
		}
	}
	start := func(*injector) func() {
		for index, host := range targets {
			if host.destroyed {
				continue // It was decommissioned meanwhile.
			}
			switch kind {
			case dataLossRollback:
				host.RestoreDisk(copies[index])
			case dataLossPartialRollback:
				host.Crash(CrashPowerLoss)
				mixed := copies[index]
				if i.random.sampleChance(0.5) {
					mixed.store = host.disk.store
				} else {
					mixed.log = host.disk.log
				}
				host.RestoreDisk(mixed)
				// An older store is harmless while the log still has all that followed.
				host.damage = damagePossible
			case dataLossRetiredReturn:
				host.Crash(CrashPowerLoss)
				copies[index] = host.CopyDisk()
				host.Wipe()
				host.Restart()
			case dataLossCorruption:
				host.CorruptLog()
			case dataLossRows:
				host.LoseRows()
			case dataLossDeath:
				host.Destroy()
			default:
				host.Wipe()
			}
		}
		return func() {
			for index, host := range targets {
				if kind == dataLossRetiredReturn && host.GetID() != 0 {
					host.ReattachDisk(copies[index])
				}
			}
			restartHosts(targets)
			if kind == dataLossDeath && (len(targets) == zoneSize || i.random.sampleChance(0.3)) {
				i.cluster.AddHost(targets[0].Zone)
			}
		}
	}
	return fault{start, true}, margin
}
