package simulation

import (
	"slices"
	"time"
)

// separationPeriod exceeds the time after which a node is durably separated from a silent
// contact. A volume snapshot from before that is what a power loss of all nodes leaves.
const separationPeriod = 700 * time.Millisecond

// DiskFault is a way in which a disk loses synced records, without necessarily showing it.
type DiskFault string

// The disk faults.
const (
	DiskBitFlip    DiskFault = "log_bit_flip"
	DiskTruncation DiskFault = "log_truncation"
	// DiskZeroing erases a segment from a sector of a batch on.
	DiskZeroing DiskFault = "log_zeroing"
	// DiskFileRestore replaces the files with copies, and DiskVolumeRestore the whole file system.
	DiskFileRestore   DiskFault = "file_restore"
	DiskVolumeRestore DiskFault = "volume_restore"
	// DiskDataVolumeRestore is a DiskVolumeRestore that leaves the host's second disk as it is.
	DiskDataVolumeRestore DiskFault = "data_volume_restore"
	// DiskFileOverwrite writes the contents of copies into the existing files.
	DiskFileOverwrite DiskFault = "file_overwrite"
)

// InjectDiskFault cuts the power if the node is running. It then restores older, or damages the batch of
// the log that precedes laterBatchCount others.
func (h *Host) InjectDiskFault(kind DiskFault, older Disk, laterBatchCount int) {
	h.Crash(CrashPowerLoss)
	switch kind {
	case DiskBitFlip, DiskTruncation, DiskZeroing:
		h.damageLog(kind, laterBatchCount)
	case DiskFileRestore:
		older.fileID = h.cluster.random.Uint64()
		h.RestoreDisk(older)
	case DiskFileOverwrite:
		older.changeTime = h.disk.changeTime + 1
		h.RestoreDisk(older)
	case DiskVolumeRestore:
		h.RestoreDisk(older)
	case DiskDataVolumeRestore:
		record := h.runRecord
		h.RestoreDisk(older)
		h.runRecord = record
	}
	// If no peer has durable proof of the loss, the replicas catch up under their IDs.
	h.damage = damagePossible
}

// executeDiskFaultRound takes one zone away, commits with the other two, and then
// injects a fault into a disk in one of those, usually while the other is away too. The
// three return in any order, under load.
func (r *run) executeDiskFaultRound() error {
	c, i, kind := r.cluster, r.injector, r.scenario.diskFault
	faulty := sampleElement(i.random, slices.DeleteFunc(slices.Clone(c.Hosts), func(host *Host) bool { return host.destroyed })...)
	zones := slices.DeleteFunc(slices.Clone(zoneNames[:]), func(zone string) bool { return zone == faulty.Zone })
	laggingIndex := i.random.IntN(len(zones))
	sampleDelay := func() time.Duration { return i.random.sampleDuration(time.Millisecond, 1500*time.Millisecond) }

	lagAt, copyAt := sampleDelay(), sampleDelay()
	// A rollback leaves evidence in shared memory, in the record of a clean stop, or on the second disk if
	// the whole volume returns to that stop. Without evidence, it must not equal a power loss of all nodes.
	keepsMemory := i.random.sampleChance(0.4)
	isCopiedAfterStop := i.random.sampleChance(0.3)
	if isCopiedAfterStop && !keepsMemory && kind == DiskVolumeRestore {
		kind = DiskDataVolumeRestore
	}
	if !keepsMemory && (kind == DiskVolumeRestore || (kind == DiskFileOverwrite && !isCopiedAfterStop)) {
		copyAt += lagAt + separationPeriod
	}
	faultAt := max(lagAt, copyAt) + sampleDelay()
	var older Disk
	var ends []func()
	c.Schedule(lagAt, func() { ends = append(ends, i.startZoneAbsence(zones[laggingIndex])) })
	c.Schedule(copyAt, func() {
		if isCopiedAfterStop {
			defer i.startFault("clean_stop", fault{func(*injector) func() { faulty.Stop(); return faulty.Restart }, true})()
		}
		older = faulty.CopyDisk()
	})
	c.Schedule(faultAt, func() {
		if i.random.sampleChance(0.85) {
			ends = append(ends, i.startZoneAbsence(zones[1-laggingIndex]))
		}
		ends = append(ends, i.startFault(string(kind), fault{func(*injector) func() {
			if keepsMemory {
				sampleElement(i.random, faulty.Stop, func() { faulty.Crash(CrashProcess) })()
			}
			faulty.InjectDiskFault(kind, older, sampleElement(i.random, 0, 0, i.random.sampleInteger(1, 30)))
			return faulty.Restart
		}, true}))
		if i.random.sampleChance(0.3) {
			ends = append(ends, func() {
				i.startFault("repeated_restart", fault{func(*injector) func() {
					if faulty.process != nil { // A reboot before the first start could erase the evidence.
						i.stopHost(faulty)
					}
					return faulty.Restart
				}, true})()
			})
		}
		i.random.Shuffle(len(ends), func(left, right int) { ends[left], ends[right] = ends[right], ends[left] })
	})
	endAt := faultAt
	for index := range 4 {
		endAt += sampleElement(i.random, sampleDelay(), 1500*time.Millisecond)
		c.Schedule(endAt, func() {
			if index < len(ends) {
				ends[index]()
			}
		})
	}
	loadEnd := c.now + endAt
	r.workload.startClient(func(generator *client) { generator.generateLoad(loadEnd) })
	if err := c.RunFor(endAt + time.Millisecond); err != nil {
		return err
	}
	return r.finishRound(dataLoss(kind))
}

// startZoneAbsence crashes, pauses or isolates the hosts of zone.
func (i *injector) startZoneAbsence(zone string) (end func()) {
	hosts := slices.DeleteFunc(slices.Clone(i.cluster.Hosts), func(host *Host) bool { return host.Zone != zone })
	return i.startFault("zone_absence", fault{func(*injector) func() {
		switch i.random.IntN(4) {
		case 0:
			return i.cluster.Network.Isolate(hosts...)
		case 1:
			return applyToHosts(hosts, (*Host).Pause, (*Host).Resume)
		default:
			return applyToHosts(hosts, i.stopHost, (*Host).Restart)
		}
	}, true})
}
