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
	dataLossNone       dataLoss = ""
	dataLossWipe       dataLoss = "disk_wipe"
	dataLossRollback   dataLoss = "disk_rollback"
	dataLossCorruption dataLoss = "log_corruption"
	dataLossDeath      dataLoss = "permanent_death"
)

// prepareDataLoss returns the fault, and the time that must pass before any fault starts.
func (i *injector) prepareDataLoss(kind dataLoss) (loss fault, margin time.Duration) {
	victims := slices.DeleteFunc(i.drawZone(), func(host *Host) bool { return host.destroyed })
	zoneSize := len(victims)
	if i.random.drawChance(0.8) {
		victims = []*Host{drawElement(i.random, victims...)}
	}
	copies := make([]Disk, len(victims))
	if kind == dataLossRollback {
		margin = rollbackMargin
		for index, host := range victims {
			copies[index] = host.CopyDisk()
		}
	}
	start := func(*injector) func() {
		for index, host := range victims {
			switch kind {
			case dataLossRollback:
				host.RestoreDisk(copies[index])
			case dataLossCorruption:
				host.CorruptLog()
			case dataLossDeath:
				host.Destroy()
			default:
				host.Wipe()
			}
		}
		return func() {
			restartHosts(victims)
			if kind == dataLossDeath && (len(victims) == zoneSize || i.random.drawChance(0.3)) {
				i.cluster.AddHost(victims[0].Zone)
			}
		}
	}
	return fault{start, true}, margin
}
