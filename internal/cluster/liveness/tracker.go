package liveness

import (
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const (
	heartbeatInterval = 50 * time.Millisecond
	// reportInterval is the period of heartbeats to the system group's replicas.
	reportInterval = time.Second
	// promiseDuration is how long a node does not vote against a peer's groups
	// after receiving its heartbeat.
	promiseDuration = 400 * time.Millisecond
	// leaseDuration is how long the peer relies on that promise after sending the
	// heartbeat. The difference tolerates a 5% difference in clock rates.
	leaseDuration = promiseDuration * 95 / 100
	// ceilingLead is how far a requested ceiling is ahead of the clock. A
	// successor's clock jumps by at most ceilingLead - promiseDuration, or by all of it after DeclareFailed.
	ceilingLead = 450 * time.Millisecond
	// ceilingStep is the extra lead of the durable ceiling, which saves syncs.
	ceilingStep = 300 * time.Millisecond
	// maxRestartDelay is the lead of the durable ceiling on fast disks over cluster time, which may itself lead wall time by any amount.
	maxRestartDelay = ceilingLead + ceilingStep
	// suspicionTimeout is how long a heartbeat may lack a response.
	suspicionTimeout = 250 * time.Millisecond
	// busyWatchInterval is the period of heartbeats to a watched node that keeps
	// sending data. They only have to detect that it does not receive.
	busyWatchInterval = 500 * time.Millisecond
	// watchDuration is how long heartbeats continue after a call of Watch.
	watchDuration = 2 * time.Second
	// stallTimeout is how long a record may await its sync beyond GetSyncWait before the node goes silent.
	stallTimeout = 500 * time.Millisecond
)

// Support is a peer's promise to this node.
type Support struct {
	Epoch   uint64
	Expiry  time.Duration
	Ceiling hlc.Timestamp
	// Since is when the first promise of the epoch arrived.
	Since time.Duration
}

// Config connects a Tracker to its node. The control loop calls the functions.
type Config struct {
	NodeID        kv.NodeID
	Clock         *hlc.Clock
	Metrics       *metrics.Set
	ReadMonotonic func() time.Duration
	ReadWallClock func() time.Time
	Send          func(to kv.NodeID, message wire.Message)
	// Persist appends the state to the log. The node then calls ConfirmDurable.
	Persist func(*State)
	// OnChange reports that an epoch, or the suspicion of a peer, has changed.
	OnChange func()
	// RequestTick asks for a call of Tick before its due time. Unlike the others, any goroutine may call it.
	RequestTick func()
	// OnRollback reports a peer's proof that this node's disk was rolled back.
	OnRollback func(peer kv.NodeID, seen wire.Run)
	// ToleratedStall is added to the lag at which a node or its disk counts as slow, and to the
	// silence after which a peer is suspected. Promises and leases do not depend on it.
	// It keeps a busy machine from aborting the transactions of a test that injects no fault. It
	// is zero elsewhere, because it delays failover (journal/testing/stall-tolerant-test-clusters.md).
	ToleratedStall time.Duration
}

type peer struct {
	id kv.NodeID
	// replicaCount is the number of local replicas that have a peer on the node.
	replicaCount atomic.Int32
	watchedUntil atomic.Int64
	suspected    atomic.Bool
	// hasFailed is set only while suspected is.
	hasFailed atomic.Bool
	// hasSentData is set by a frame from a shard of the peer. isQuiet is set while
	// the peer is monitored and a heartbeat interval passed without one.
	hasSentData, isQuiet atomic.Bool
	verified             atomic.Bool
	// promisedEpoch is the epoch of this node's promise to the peer, or zero.
	promisedEpoch     atomic.Uint64
	support           atomic.Pointer[Support]
	storagePressure   atomic.Uint32
	maxGroupLockBytes atomic.Uint32
	directoryVersion  atomic.Uint64
	// runFenceVersion is the DirectoryVersion of the peer's RunFence, or zero.
	runFenceVersion atomic.Uint64

	lag peerLag
	peerSilence
	// echoedSentAt is when the latest heartbeat or wire.ClockProbe with a response was sent, or zero.
	echoedSentAt atomic.Int64
	// clockBound is the ClockBound of the latest frame from the peer, or zero.
	clockBound atomic.Int64

	exchange // control loop only
	acceptedRun
	continuation
	contactState
	abandonment
	quarantineNotice
}

// Tracker holds the state of all node pairs that include this node.
type Tracker struct {
	config Config
	// run has the log position at which this run started.
	run            wire.Run
	startedAt      time.Duration
	peers          [hlc.MaxNodeID + 1]atomic.Pointer[peer]
	highestPeerID  atomic.Uint32
	durableCeiling atomic.Uint64
	synchronized   atomic.Bool
	isolated       atomic.Bool
	leaderCount    atomic.Int32
	// renewalClock is the cluster time at which extra heartbeats are due. It is zero while their Tick is requested.
	renewalClock atomic.Uint64

	lag          ownLag
	stepDetector stepDetector
	silence      silenceDetector

	// initialState is the argument of Start, which nobody modifies.
	initialState           *State
	restartingReplicaCount atomic.Int32
	hasDroppedContacts     atomic.Bool
	hasDeferredRollback    atomic.Bool
	abandonmentHorizon     atomic.Uint64

	schedule // control loop only
	ancestry
	runFenceRequests
}

// NewTracker returns a Tracker on which only CountReplica may be called before Start.
func NewTracker(config Config) *Tracker {
	return &Tracker{config: config, startedAt: config.ReadMonotonic()}
}

// Start begins a run from the last persisted state. ancestors are the earlier runs of the store, in order.
func (t *Tracker) Start(run wire.Run, persisted *State, ancestors ...wire.Run) {
	t.run, t.ancestors, t.acceptedDiscontinuityID = run, ancestors, persisted.AcceptedDiscontinuityID
	t.durableAcceptedID.Store(persisted.AcceptedDiscontinuityID)
	t.epochCount = uint32(run.ID >> 33) // A run on a rolled-back disk repeats an incarnation, but must not repeat an epoch.
	t.config.Clock.Observe(persisted.Ceiling)
	t.requestedCeiling, t.stepDetector.step = persisted.Ceiling, persisted.ClockStep
	t.stepDetector.correction = persisted.ClockStep
	t.stepDetector.initialCeiling, t.stepDetector.initialWallClockLead = persisted.Ceiling, persisted.WallClockLead
	t.durableCeiling.Store(uint64(persisted.Ceiling))
	for _, known := range persisted.Peers {
		t.getOrCreatePeer(known.Node).acceptRun(known.Run)
	}
	t.markRunsDurable(persisted)
	t.restoreContacts(persisted)
	t.restoreRunFences(persisted)
}

// HoldClockForRestart follows Start. It stops the clock at the persisted ceiling, and returns the time until cluster time
// has reached that. The node must send nothing meanwhile, or each quick restart would step cluster time by the difference.
func (t *Tracker) HoldClockForRestart() (delay time.Duration) {
	clock := t.config.Clock.Peek()
	wallTime := time.Duration(t.config.ReadWallClock().UnixNano()) - t.stepDetector.initialWallClockLead
	lead := limitRestartDelay(getUnixTime(clock)-wallTime, t.stepDetector.initialCeiling)
	if lead <= 0 {
		return 0
	}
	t.config.Clock.LowerOffset(lead)
	return max(lead-clock.Sub(t.stepDetector.initialCeiling), 0)
}

func (t *Tracker) getOrCreatePeer(id kv.NodeID) *peer {
	slot := &t.peers[id&hlc.MaxNodeID]
	if p := slot.Load(); p != nil {
		return p
	}
	slot.CompareAndSwap(nil, &peer{id: id})
	for {
		highest := t.highestPeerID.Load()
		if uint32(id&hlc.MaxNodeID) <= highest || t.highestPeerID.CompareAndSwap(highest, uint32(id&hlc.MaxNodeID)) {
			return slot.Load()
		}
	}
}

// IsReady reports whether the node has waited out the promises of its previous
// run and has set its clock from a peer. Until then it must not vote or serve.
func (t *Tracker) IsReady() bool {
	return t.synchronized.Load() && t.config.ReadMonotonic() > t.startedAt+promiseDuration && !t.IsAwaitingAcceptance()
}

// IsIsolated reports whether the node has lost contact with both other zones, so
// that it reaches no group's majority.
func (t *Tracker) IsIsolated() bool { return t.isolated.Load() }

// CountReplica adds delta to the number of local replicas with a peer on node.
// Such nodes exchange promises.
func (t *Tracker) CountReplica(node kv.NodeID, delta int32) {
	if node != t.config.NodeID {
		t.getOrCreatePeer(node).replicaCount.Add(delta)
	}
}

// Watch starts or extends heartbeats to node and reports whether it is suspected.
func (t *Tracker) Watch(node kv.NodeID, now time.Duration) bool {
	if node == t.config.NodeID {
		return false
	}
	p := t.getOrCreatePeer(node)
	p.watchedUntil.Store(int64(now + watchDuration))
	return p.suspected.Load()
}

// IsSuspected reports whether heartbeats to node get no response. A node that
// nobody watches is not suspected.
func (t *Tracker) IsSuspected(node kv.NodeID) bool { return t.getOrCreatePeer(node).suspected.Load() }

// IsQuiet reports whether a watched node has sent nothing but heartbeats lately.
func (t *Tracker) IsQuiet(node kv.NodeID) bool { return t.getOrCreatePeer(node).isQuiet.Load() }

// IsVerified reports whether node has confirmed that it never saw this node's
// log reach further than it does now. Raft messages pass only then.
func (t *Tracker) IsVerified(node kv.NodeID) bool { return t.getOrCreatePeer(node).verified.Load() }

// HasRestarted reports whether node is known to have started after incarnation.
func (t *Tracker) HasRestarted(node kv.NodeID, incarnation uint32) bool {
	if node == t.config.NodeID {
		return t.run.Incarnation > incarnation
	}
	return t.getOrCreatePeer(node).incarnation.Load() > incarnation
}

// GetPromisedEpoch returns the epoch of this node's promise to node, or zero.
// When an epoch ends, the clock is already above the ceiling that it granted.
func (t *Tracker) GetPromisedEpoch(node kv.NodeID) uint64 {
	return t.getOrCreatePeer(node).promisedEpoch.Load()
}

// GetSupport returns the latest promise from node, which may have expired.
func (t *Tracker) GetSupport(node kv.NodeID) Support {
	if support := t.getOrCreatePeer(node).support.Load(); support != nil {
		return *support
	}
	return Support{}
}

// GetDurableCeiling returns the timestamp above which this node would restart.
func (t *Tracker) GetDurableCeiling() hlc.Timestamp { return hlc.Timestamp(t.durableCeiling.Load()) }

// GetDirectoryVersion returns the directory version in the latest frame from node.
func (t *Tracker) GetDirectoryVersion(node kv.NodeID) uint64 {
	return t.getOrCreatePeer(node).directoryVersion.Load()
}

// ObserveFrame takes the sender's clock and log position from a frame.
// hasData is set unless the frame is for the control loop.
func (t *Tracker) ObserveFrame(from kv.NodeID, header wire.FrameHeader, hasData bool) {
	t.config.Clock.Observe(header.Clock)
	t.requestRenewalIfStepped(header.Clock)
	p := t.getOrCreatePeer(from)
	now := t.config.ReadMonotonic()
	p.heardAt.Store(int64(now))
	p.clockBound.Store(int64(makeClockBound(header.Clock, now)))
	if p.directoryVersion.Load() != header.DirectoryVersion {
		p.directoryVersion.Store(header.DirectoryVersion)
	}
	if hasData && !p.hasSentData.Load() {
		p.hasSentData.Store(true)
	}
	if p.runID.Load() == header.RunID && p.logPosition.Load() < header.LogPosition {
		p.logPosition.Store(header.LogPosition)
	}
}
