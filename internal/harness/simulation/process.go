package simulation

import (
	"cmp"
	"errors"
	"math"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

const (
	maxDuration  = time.Duration(math.MaxInt64)
	maxLoopStall = time.Second
	// memtableBytes is never reached, so the store makes data durable only in an
	// explicit flush and not at a time that depends on its goroutines. A buffer
	// allocates on use.
	memtableBytes = 256 << 20
	cacheBytes    = 1 << 20
	// largeStoreBytes lets most runs reach the store's middle tiers.
	largeStoreBytes = 4 << 10
	outcomePeriod   = 100 * time.Millisecond
)

var wallClockEpoch = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// process is one run of a node, from its start to its crash. It implements
// node.Environment. A stopped process has no effect on the rest of the cluster.
type process struct {
	cluster *Cluster
	host    *Host
	store   *mvcc.Store
	node    *node.Node
	disk    Disk
	memory  sharedMemory
	// monotonicOrigin differs in each process, as it does after a reboot.
	monotonicOrigin time.Duration
	// frozenMonotonic is the value of the clock during Host.PauseWithClock, and otherwise zero.
	frozenMonotonic time.Duration
	loops           []eventLoop
	calls           []*Call

	// isExiting is set once the node has asked to be stopped.
	isExiting bool
	stopped   bool
	pauseGate gate
	// delayedUntil is the time until which a pause or a stall excuses a late response.
	delayedUntil      time.Duration
	outputsUntilCrash int
	armedMode         CrashMode

	syncTask      *task
	syncRequested bool
	syncActive    bool
	// syncingPath is the log file whose sync is in progress.
	syncingPath string
	logFailed   bool
	// storeFailed is also read by Pebble's goroutines.
	storeFailed atomic.Bool
}

type eventLoop struct {
	// nextRun is the time of the only scheduled run that counts.
	nextRun      time.Duration
	stalledUntil time.Duration
}

// startProcess opens the node, after bootstrapping it if admitted is not nil.
func (h *Host) startProcess(admitted *directory.Directory) {
	c := h.cluster
	c.tracer.writeLine("%v start", h)
	if admitted != nil {
		c.storeIDs[h.GetID()] = admitted.FindNode(h.GetID()).StoreID
	}
	p := &process{cluster: c, host: h, disk: h.disk, memory: h.memory.clone()}
	p.monotonicOrigin = c.random.sampleDuration(time.Millisecond, time.Hour) - p.ReadMonotonic()
	p.syncTask = c.newTask(p.runLogSyncs)
	p.loops = make([]eventLoop, c.config.ShardCount+1)
	h.process, h.unreleased = p, append(h.unreleased, p)
	p.execute(func() {
		switch err := p.openNode(admitted); {
		case errors.Is(err, raftlog.ErrIncompleteCopy) && h.originalDisk != nil:
			h.repeatDiskMove()
		case errors.Is(err, node.ErrDataLoss), errors.Is(err, node.ErrDecommissioned):
			h.handleDataLoss(err)
		case err != nil:
			c.recordFailure("start %v: %w", h, err)
		default:
			h.originalDisk = nil
			for loop := range p.node.CountLoops() {
				p.loops[loop].nextRun = maxDuration
				p.WakeLoop(loop)
			}
		}
	})
}

func (p *process) openNode(admitted *directory.Directory) (err error) {
	c := p.cluster
	p.store, err = mvcc.Open(mvcc.Options{
		Directory: storeDirectory, FS: p.wrapStoreFS(), CacheBytes: cacheBytes, MemtableBytes: memtableBytes, OutcomePeriod: outcomePeriod,
		ForcesPreloads: c.config.ForcesPreloads, MergesSynchronously: true, LargeStoreBytes: largeStoreBytes, MaxClusterVersion: p.host.getSupportedVersions().Max,
		OnDeletionChange: c.recordDeletion,
	})
	if err != nil {
		return err
	}
	if admitted != nil {
		if err := node.Bootstrap(p.store, p.host.GetID(), admitted); err != nil {
			return err
		}
	}
	logOptions := raftlog.Options{
		Directory: logDirectory, FS: logFS{p.disk.log, p}, SegmentBytes: c.config.SegmentBytes, RunInBackground: p.RunInBackground,
		ReadFileID:     func(string) uint64 { return p.disk.fileID },
		ReadChangeTime: func(string) int64 { return p.disk.changeTime },
		SharedMemory:   p.memory,
		HostStorage:    hostStorage{p},
	}
	p.node, err = node.Open(node.Config{
		Address:              p.host.address,
		Environment:          p,
		Store:                p.store,
		Log:                  logOptions,
		SupportedVersions:    p.host.getSupportedVersions(),
		IgnoresNodeIDOffset:  p.host.IgnoresNodeIDOffset,
		ShardCount:           c.config.ShardCount,
		Seed:                 c.random.Uint64(),
		Logger:               c.tracer.newLogger(p.host),
		Metrics:              c.metrics,
		CheckpointLogBytes:   c.config.CheckpointLogBytes,
		RetainedLogBytes:     c.config.RetainedLogBytes,
		SnapshotChunkBytes:   c.config.SnapshotChunkBytes,
		PieceKeyCount:        c.config.PieceKeyCount,
		PieceBytes:           c.config.PieceBytes,
		AlternatesShardMerge: c.config.AlternatesShardMerge,
		BatchInterval:        c.config.BatchInterval,
		MaxVerificationPause: c.config.MaxVerificationPause,
		MaxActiveRequests:    c.config.MaxActiveRequests,
		ReadDiskUsage:        p.host.readDiskUsage,
		SpanSizes:            spanSizes{p.store},
		OnDataLoss: func(cause error) {
			p.isExiting, p.host.exitedAt = true, c.now
			p.schedule(c.sampleSchedulingDelay(), func() { p.host.handleDataLoss(cause) })
		},
	})
	return err
}

// release frees the process's resources. Its disk is no longer the host's, so
// errors do not matter.
func (p *process) release() {
	p.syncTask.cancel()
	if p.node != nil {
		p.runGuarded(func() { _ = p.node.Close() })
	}
	if p.store != nil {
		_ = p.store.Close()
	}
}

// schedule executes action after delay.
func (p *process) schedule(delay time.Duration, action func()) {
	p.cluster.Schedule(delay, func() { p.execute(action) })
}

// execute runs node code, once the process is not paused and unless it has stopped.
func (p *process) execute(action func()) {
	p.pauseGate.runWhenOpen(func() {
		if !p.stopped {
			p.runGuarded(action)
		}
	})
}

// runGuarded turns a panic into a crash if an injected disk error explains it,
// and into a failure of the run otherwise.
func (p *process) runGuarded(action func()) {
	defer func() {
		cause := recover()
		err, isError := cause.(error)
		switch {
		case cause == nil:
		case isError && errors.Is(err, errInjected):
			p.exitOnDiskError()
		default:
			p.cluster.recordFailure("%v panicked: %v\n%s", p.host, cause, debug.Stack())
		}
	}()
	action()
}

func (p *process) exitOnDiskError() {
	if !p.stopped {
		p.host.Crash(CrashTornWrite)
	}
}

// allowOutput is called before each effect outside the process. It performs an
// armed crash and reports whether the effect takes place.
func (p *process) allowOutput() bool {
	if p.outputsUntilCrash--; p.outputsUntilCrash == 0 && !p.stopped {
		p.host.Crash(p.armedMode)
	}
	return !p.stopped
}

// ReadMonotonic implements node.Environment.
func (p *process) ReadMonotonic() time.Duration {
	return cmp.Or(p.frozenMonotonic, p.monotonicOrigin+time.Duration(float64(p.cluster.now)*p.host.clockRate))
}

// ReadWallClock implements node.Environment.
func (p *process) ReadWallClock() time.Time {
	return wallClockEpoch.Add(p.cluster.now + p.host.WallClockOffset)
}

// SendFrame implements node.Environment.
func (p *process) SendFrame(loop int, to kv.NodeID, frame []byte) {
	if p.allowOutput() {
		p.cluster.Network.sendFrame(p, to, frame, loop == len(p.loops)-1)
	}
}

// WakeLoop implements node.Environment.
func (p *process) WakeLoop(loop int) { p.scheduleLoop(loop, 0) }

func (p *process) scheduleLoop(loop int, sleep time.Duration) {
	c, state := p.cluster, &p.loops[loop]
	runTime := max(c.now+sleep, state.stalledUntil) + c.sampleSchedulingDelay()
	if runTime >= state.nextRun {
		return
	}
	state.nextRun = runTime
	p.schedule(runTime-c.now, func() {
		if state.nextRun == runTime {
			state.nextRun = maxDuration
			sleep := min(p.node.RunLoop(loop), time.Hour)
			p.scheduleLoop(loop, time.Duration(float64(max(sleep, 0))/p.host.clockRate))
		}
	})
}

// stallLoop keeps one event loop from running while the others continue.
func (p *process) stallLoop(loop int, duration time.Duration) {
	p.cluster.tracer.writeLine("%v stall loop=%d duration=%v", p.host, loop, duration)
	p.loops[loop] = eventLoop{nextRun: maxDuration, stalledUntil: p.cluster.now + duration}
	p.delayedUntil = max(p.delayedUntil, p.cluster.now+duration)
	p.WakeLoop(loop)
}

// RunAndReport implements node.Environment.
func (p *process) RunAndReport(work, report func()) {
	p.RunInBackground(func() {
		work()
		if delay := p.host.BackgroundResultDelay; delay > 0 {
			p.schedule(delay, report)
		} else {
			report()
		}
	})
}

// RunInBackground runs task after a random delay, unless the disk is stalled.
func (p *process) RunInBackground(task func()) {
	p.scheduleAfterDisk(p.host.BackgroundDelay+p.cluster.random.sampleDuration(100*time.Microsecond, 30*time.Millisecond), task)
}

func (p *process) scheduleAfterDisk(delay time.Duration, action func()) {
	p.cluster.Schedule(delay, func() { p.host.diskGate.runWhenOpen(func() { p.execute(action) }) })
}

// RequestLogSync implements node.Environment.
func (p *process) RequestLogSync(int) {
	p.syncRequested = true
	if !p.syncActive {
		p.syncActive = true
		p.schedule(p.cluster.sampleSchedulingDelay(), p.syncTask.resume)
	}
}

// runLogSyncs is the node's sync goroutine. It is suspended inside each
// fdatasync, so the event loops append more records meanwhile.
func (p *process) runLogSyncs(t *task) {
	for {
		for p.syncRequested && !p.stopped {
			p.syncRequested = false
			if err := p.node.SyncLog(); errors.Is(err, errInjected) {
				p.exitOnDiskError()
			} else if err != nil {
				p.cluster.recordFailure("sync the log of %v: %w", p.host, err)
			}
		}
		p.syncActive = false
		t.suspend()
	}
}
