package simulation

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A node reserves a quarter of diskBytes.
const (
	diskBytes = 4 << 30
	// FullDiskFreeBytes is below that reserve, and ExhaustedDiskFreeBytes below half of it.
	FullDiskFreeBytes      = diskBytes / 5
	ExhaustedDiskFreeBytes = diskBytes / 10
)

func (h *Host) readDiskUsage() (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: cmp.Or(h.FreeDiskBytes, diskBytes)}, nil
}

func (i *injector) startFullDisk() func() {
	return i.applyToTargetHosts(
		func(host *Host) {
			host.FreeDiskBytes = sampleElement[uint64](i.random, FullDiskFreeBytes, ExhaustedDiskFreeBytes)
		},
		func(host *Host) { host.FreeDiskBytes = 0 })
}
