package simulation

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// executeDiskMoveRound copies every node under load, stops them all, and starts them on
// the same or on other machines, after a second pass that has skipped the segments.
func (r *run) executeDiskMoveRound() error {
	c, i := r.cluster, r.injector
	hosts := slices.DeleteFunc(slices.Clone(c.Hosts), func(host *Host) bool { return host.process == nil })
	firstPassDelay, secondPassDelay := i.random.sampleDuration(50*time.Millisecond, 500*time.Millisecond), i.random.sampleDuration(30*time.Millisecond, 500*time.Millisecond)
	isSameMachine := i.random.sampleChance(0.4)
	if isSameMachine || i.random.sampleChance(0.5) {
		secondPassDelay = i.random.sampleDuration(100*time.Microsecond, secondPassDelay)
	}
	loadEnd := c.now + firstPassDelay + secondPassDelay
	r.workload.startClient(func(generator *client) { generator.generateLoad(loadEnd) })
	if err := c.RunFor(firstPassDelay); err != nil {
		return err
	}
	var firstPasses []Disk
	for _, host := range hosts {
		firstPasses = append(firstPasses, host.CopyDisk())
	}
	if err := c.RunFor(secondPassDelay); err != nil {
		return err
	}
	i.startFault("disk_move", fault{func(*injector) func() {
		for index, host := range hosts {
			if i.random.sampleChance(0.5) {
				host.Stop()
			}
			if host.Crash(CrashProcess); !isSameMachine {
				host.Reboot()
				host.RemoveRunRecord()
			}
			host.moveDisk(firstPasses[index])
		}
		return nil
	}, true})
	return r.finishRound(dataLossNone)
}

// moveDisk gives a stopped node a copy that keeps each segment of firstPass whose size has not changed.
func (h *Host) moveDisk(firstPass Disk) {
	h.originalDisk = new(h.disk)
	h.copyOriginalDisk()
	names, err := firstPass.log.List(logDirectory)
	for _, name := range names {
		path := firstPass.log.PathJoin(logDirectory, name)
		outdated, readErr := readFile(firstPass.log, path)
		if info, statErr := h.disk.log.Stat(path); statErr == nil && strings.HasSuffix(name, ".segment") && info.Size() == int64(len(outdated)) {
			err = errors.Join(err, readErr, updateFile(h.disk.log, path, func(file vfs.File) error {
				_, err := file.WriteAt(outdated, 0)
				return err
			}))
		}
	}
	if err != nil && h.GetID() != 0 {
		h.cluster.recordFailure("move the disk of %v: %w", h, err)
	}
}

func (h *Host) copyOriginalDisk() {
	h.disk = h.originalDisk.cloneSynced()
	h.disk.fileID = h.cluster.random.Uint64()
}

// repeatDiskMove is the operator of a node that has rejected its copy.
func (h *Host) repeatDiskMove() {
	h.cluster.tracer.writeLine("%v rejected its copy", h)
	h.Crash(CrashProcess)
	h.copyOriginalDisk()
	h.originalDisk = nil
	h.Restart()
}
