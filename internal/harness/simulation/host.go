package simulation

import (
	"errors"
	"fmt"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/cluster/placement"
	"github.com/lemonfield-pay/parakv/internal/node"
)

const (
	defaultSyncDelay  = 300 * time.Microsecond
	joinRetryInterval = 500 * time.Millisecond
)

// Host is one machine: a disk, two clocks and at most one node process.
type Host struct {
	Zone string
	// WallClockOffset is added to the host's wall clock. A change is a step.
	WallClockOffset time.Duration
	// SyncDelay is the mean duration of a log sync.
	SyncDelay time.Duration
	// FixedSyncDelay is added to each sync without variation.
	FixedSyncDelay time.Duration
	// BusyThreadPreemption is what the node measures if it tests whether a busy thread gets CPU time.
	BusyThreadPreemption time.Duration
	// BusyWaitTime is the CPU time that such tests would have used.
	BusyWaitTime time.Duration
	// BackgroundDelay is added to each background task, such as an import or a flush.
	BackgroundDelay time.Duration
	// BackgroundResultDelay is the time from the work of such a task until its loop learns of the result.
	BackgroundResultDelay time.Duration
	// IsNextStartKilled kills the next process once it has replaced its run record, before its store has the run.
	IsNextStartKilled bool
	// FreeDiskBytes is what the node measures. Zero is an empty disk.
	FreeDiskBytes uint64
	// HasNextRelease selects the binary of the next start: one that also supports Cluster.GetNextVersion.
	HasNextRelease bool
	// IgnoresNodeIDOffset is the field of node.Config for the next start.
	IgnoresNodeIDOffset bool

	cluster   *Cluster
	address   string
	clockRate float64
	disk      Disk
	memory    sharedMemory
	// runRecord is on a second disk, which outlives a reboot.
	runRecord runRecord
	// originalDisk is set from moveDisk until the node has accepted a copy.
	originalDisk *Disk
	// diskGate is closed while the disk is stalled.
	diskGate gate
	// process is nil while the host is down or joining.
	process *process
	// unreleased holds the processes whose stores are still open.
	unreleased []*process
	joining    bool
	destroyed  bool
	isRejected bool
	damage     damage
	// hasDisplacedNode is set if RestoreDisk replaced the disk of a node with another ID.
	hasDisplacedNode bool
	// quarantinedStoreID is the previous store on the disk, if the node discarded it itself.
	quarantinedStoreID uint64
	// decommissionedAt is when a decommissioned node last exited, which ends its clients' contact.
	decommissionedAt time.Duration
	// exitedAt is when a node last asked to be stopped, for any cause.
	exitedAt time.Duration
}

// damage says whether the node may, or must, report data loss.
type damage uint8

const (
	damageNone damage = iota
	damagePossible
	damageCertain
)

func (h *Host) String() string { return fmt.Sprintf("node=%d", h.GetID()) }

// GetID returns the ID of the host's node, or zero until it has joined.
func (h *Host) GetID() kv.NodeID { return h.disk.nodeID }

// GetNode returns the node, or nil if it is down, paused or has not joined.
func (h *Host) GetNode() *node.Node {
	if h.process == nil || h.process.pauseGate.closed {
		return nil
	}
	return h.process.node
}

// IsRejected reports whether the node has exited, because an operator abandoned it.
func (h *Host) IsRejected() bool { return h.isRejected }

func (h *Host) sampleClusterTime() {
	if n := h.GetNode(); n != nil {
		h.cluster.highestClusterTime = max(h.cluster.highestClusterTime, hlc.Timestamp(n.DescribeCluster().ClusterTime))
	}
}

// Crash stops the node at once. It does nothing if the node is down. An
// Interceptor may call it, which stops the node in the middle of its event loop.
func (h *Host) Crash(mode CrashMode) {
	p := h.process
	if p == nil {
		return
	}
	h.cluster.tracer.writeLine("%v crash mode=%s", h, mode)
	h.sampleClusterTime()
	h.disk = p.captureDisk(mode)
	h.process, p.stopped = nil, true
	p.disconnectClients()
	if h.memory = nil; mode == CrashProcess {
		h.memory = p.memory.clone()
		h.cluster.Network.resetConnections(h)
	} else {
		h.runRecord = h.runRecord.cloneSynced()
	}
	h.cluster.Schedule(0, h.releaseProcesses)
}

// ArmCrash crashes the node just before its outputCount-th frame, response or
// file sync from now.
func (h *Host) ArmCrash(outputCount int, mode CrashMode) {
	if h.process != nil {
		h.process.outputsUntilCrash, h.process.armedMode = outputCount, mode
	}
}

// Restart starts the node if it is down. With an empty disk it joins as a new node.
func (h *Host) Restart() {
	switch {
	case h.process != nil || h.joining || h.destroyed:
	case h.GetID() == 0:
		h.joining = true
		h.requestJoin(h.cluster.random.Uint64())
	default:
		h.startProcess(nil)
	}
}

// requestJoin asks a random other host to register the host, and repeats until one has.
func (h *Host) requestJoin(storeID uint64) {
	c := h.cluster
	registered := false
	var sendRequest func()
	sendRequest = func() {
		if registered || h.destroyed {
			return
		}
		c.Schedule(joinRetryInterval, sendRequest)
		sampled := h
		for sampled == h {
			sampled = sampleElement(c.random, c.Hosts...)
		}
		peer := sampled.process
		if peer == nil {
			return
		}
		peer.schedule(c.Network.ZoneDelay, func() {
			requestedID, quarantinedID := storeID, h.quarantinedStoreID
			peer.node.RegisterNode(requestedID, quarantinedID, h.address, h.Zone, h.getSupportedVersions(), func(id kv.NodeID, admitted *directory.Directory, err error) {
				c.tracer.writeLine("%v registered address=%s as node=%d error=%v", peer.host, h.address, id, err)
				if errors.Is(err, placement.ErrNodeAbandoned) || errors.Is(err, placement.ErrNodeDecommissioning) || errors.Is(err, placement.ErrNodeDecommissioned) {
					h.quarantinedStoreID = 0 // The operator empties the data directory.
					if quarantinedID == 0 && requestedID == storeID {
						storeID++ // The joining store itself has left, after a join that lost its response.
					}
				}
				if errors.Is(err, clusterversion.ErrUnsupported) {
					h.HasNextRelease = true
				}
				if err != nil || registered || !peer.allowOutput() {
					return
				}
				registered = true
				c.Schedule(c.Network.ZoneDelay, func() {
					if h.joining = false; !h.destroyed {
						h.disk.nodeID = id
						h.startProcess(admitted)
					}
				})
			})
		})
	}
	sendRequest()
}

// Pause freezes the node while its clocks keep running, as SIGSTOP does.
func (h *Host) Pause() {
	if h.process != nil {
		h.cluster.tracer.writeLine("%v pause", h)
		h.process.pauseGate.closed = true
		h.process.delayedUntil = maxDuration
	}
}

// PauseWithClock freezes the node together with its monotonic clock, as the pause of a virtual machine can.
func (h *Host) PauseWithClock() {
	if h.Pause(); h.process != nil {
		h.process.frozenMonotonic = h.process.ReadMonotonic()
	}
}

// Resume ends a pause.
func (h *Host) Resume() {
	if p := h.process; p != nil && p.pauseGate.closed {
		h.cluster.tracer.writeLine("%v resume", h)
		p.delayedUntil = h.cluster.now + maxLoopStall
		if frozen := p.frozenMonotonic; frozen != 0 {
			p.frozenMonotonic = 0
			p.monotonicOrigin -= p.ReadMonotonic() - frozen
		}
		p.pauseGate.open()
	}
}

// StallDisk blocks log syncs and background tasks until ResumeDisk.
func (h *Host) StallDisk() {
	h.cluster.tracer.writeLine("%v stall disk", h)
	h.diskGate.closed = true
}

// ResumeDisk ends a stall.
func (h *Host) ResumeDisk() {
	h.cluster.tracer.writeLine("%v resume disk", h)
	h.diskGate.open()
}

// Wipe crashes the node and empties the disk.
func (h *Host) Wipe() {
	h.Crash(CrashPowerLoss)
	h.cluster.tracer.writeLine("%v wipe", h)
	h.disk, h.damage, h.hasDisplacedNode, h.quarantinedStoreID = newDisk(), damageNone, false, 0
}

// Destroy wipes the host and keeps it down permanently.
func (h *Host) Destroy() {
	h.Wipe()
	h.destroyed = true
}

// CopyDisk returns what a power loss would leave on both disks now.
func (h *Host) CopyDisk() Disk {
	copied := h.disk.cloneSynced()
	copied.runRecord = h.runRecord.cloneSynced()
	return copied
}

// RestoreDisk crashes the node and rolls both its disks back to an earlier CopyDisk.
func (h *Host) RestoreDisk(copied Disk) {
	h.Crash(CrashPowerLoss)
	h.cluster.tracer.writeLine("%v restore disk", h)
	h.hasDisplacedNode = h.hasDisplacedNode || h.GetID() != copied.nodeID
	h.disk, h.damage, h.runRecord = copied.cloneSynced(), damageCertain, copied.runRecord
}

// CorruptLog crashes the node and overwrites the start of every file of its log.
func (h *Host) CorruptLog() {
	h.Crash(CrashPowerLoss)
	h.cluster.tracer.writeLine("%v corrupt log", h)
	h.damage = damageCertain
	if err := h.disk.corruptLog(); err != nil {
		h.cluster.recordFailure("corrupt the log of %v: %w", h, err)
	}
}

// handleDataLoss does what the server does: it discards the data and rejoins.
func (h *Host) handleDataLoss(cause error) {
	if errors.Is(cause, node.ErrAbandoned) {
		// The server exits permanently, and keeps its data.
		h.Crash(CrashProcess)
		h.destroyed, h.isRejected, h.decommissionedAt = true, true, h.cluster.now
		return
	}
	if errors.Is(cause, node.ErrDecommissioned) {
		h.decommissionedAt = h.cluster.now
		// The server exits permanently. If a later node was displaced, the rejoin below stands
		// for an operator who empties the disk, because only that retires it within the run.
		if !h.hasDisplacedNode {
			h.Destroy()
			return
		}
	}
	if h.damage == damageNone {
		h.cluster.recordFailure("%v reported data loss on an intact disk: %w", h, cause)
		return
	}
	h.cluster.tracer.writeLine("%v data loss: %v", h, cause)
	storeID := h.cluster.storeIDs[h.GetID()]
	h.Wipe()
	h.quarantinedStoreID = storeID
	h.Restart()
}

// releaseProcesses closes the stopped processes, which are not on the call stack.
func (h *Host) releaseProcesses() {
	var running []*process
	for _, p := range h.unreleased {
		if p.stopped {
			p.release()
		} else {
			running = append(running, p)
		}
	}
	h.unreleased = running
}
