package commitbench

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/invariants"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

const (
	clusterID  = 1
	nodeCount  = 9
	shardCount = 2
	rangeCount = 20_000

	zoneDelay       = time.Millisecond
	localDelay      = 50 * time.Microsecond
	syncDelay       = 300 * time.Microsecond
	backgroundDelay = 100 * time.Microsecond
	never           = time.Duration(math.MaxInt64)
)

var wallClockEpoch = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

type frame struct {
	from, to kv.NodeID
	data     []byte
}

// cluster runs the events of all nodes in the order of their virtual times.
type cluster struct {
	t       testing.TB
	now     time.Duration
	hosts   []*host
	metrics *metrics.Set

	// loops has the state of every loop, host by host.
	loops                   [nodeCount * (shardCount + 1)]loopState
	localFrames, zoneFrames delayQueue[frame]
	syncStarts, syncEnds    delayQueue[*host]
	backgroundTasks         delayQueue[func()]

	messageCount, frameBytes uint64
}

type loopState struct{ runAt, busyUntil time.Duration }

func startCluster(t testing.TB) *cluster {
	c := &cluster{t: t, now: time.Second, metrics: metrics.New()}
	layout := directory.Layout{ClusterID: clusterID, RangeCount: rangeCount}
	for index := range nodeCount {
		layout.Nodes = append(layout.Nodes, directory.Node{
			StoreID: uint64(index + 1), Address: fmt.Sprintf("host-%d:7000", index+1), Zone: fmt.Sprint("zone-", index%directory.ReplicaCount),
		})
	}
	initial, err := directory.Build(layout)
	testcheck.RequireNoError(t, err)
	for _, member := range initial.Nodes {
		c.hosts = append(c.hosts, c.startHost(member.ID, initial))
	}
	c.runUntil("all nodes are ready", func() bool {
		return !slices.ContainsFunc(c.hosts, func(h *host) bool { return !h.node.IsReady() })
	})
	return c
}

func (c *cluster) startHost(id kv.NodeID, initial *directory.Directory) *host {
	// The tables are files, because a file system in memory would allocate them.
	store, err := mvcc.Open(mvcc.Options{Directory: c.t.TempDir()})
	testcheck.RequireNoError(c.t, err)
	c.t.Cleanup(func() { testcheck.RequireNoError(c.t, store.Close()) })
	testcheck.RequireNoError(c.t, node.Bootstrap(store, id, initial))
	h := &host{cluster: c, id: id, loops: c.loops[int(id-1)*(shardCount+1):]}
	h.node, err = node.Open(node.Config{
		// Frames do not queue in virtual time, so a node would derive no interval.
		BatchInterval: 250 * time.Microsecond,
		Environment:   h, Store: store, ShardCount: shardCount, Seed: uint64(id), Metrics: c.metrics,
		Log: raftlog.Options{
			Directory: "log", FS: logFS{vfs.NewMem(), h}, RunInBackground: h.RunInBackground, ReadFileID: func(string) uint64 { return 1 },
		},
		OnDataLoss: func(cause error) { c.t.Errorf("node=%d reported data loss: %v", id, cause) },
	})
	testcheck.RequireNoError(c.t, err)
	h.node.SetSendFilter(func(_ kv.NodeID, message wire.Message) bool {
		if message.GetKind() != wire.KindPrepare { // The filter also sees the items of a batch.
			c.messageCount++
		}
		return false
	})
	var stopSyncs func()
	h.resumeSyncs, stopSyncs = iter.Pull(h.runSyncs)
	c.t.Cleanup(func() {
		stopSyncs()
		testcheck.RequireNoError(c.t, h.node.Close())
	})
	return h
}

// advanceTo runs every event up to the time end.
func (c *cluster) advanceTo(end time.Duration) {
	for {
		next := min(c.localFrames.getDueTime(), c.zoneFrames.getDueTime(), c.syncStarts.getDueTime(), c.syncEnds.getDueTime(), c.backgroundTasks.getDueTime())
		for index := range c.loops {
			next = min(next, c.loops[index].runAt)
		}
		if c.now = max(c.now, min(next, end)); next > end {
			return
		}
		c.deliverFrames(&c.localFrames)
		c.deliverFrames(&c.zoneFrames)
		for c.syncStarts.getDueTime() <= c.now {
			(*c.syncStarts.pop()).resumeSyncs()
		}
		for c.syncEnds.getDueTime() <= c.now {
			(*c.syncEnds.pop()).resumeSyncs()
		}
		for c.backgroundTasks.getDueTime() <= c.now {
			(*c.backgroundTasks.pop())()
		}
		for index := range c.loops {
			if state := &c.loops[index]; state.runAt <= c.now {
				*state = loopState{runAt: never, busyUntil: c.now + *loopInterval}
				sleep := c.hosts[index/(shardCount+1)].node.RunLoop(index % (shardCount + 1))
				state.runAt = min(state.runAt, max(c.now+sleep, state.busyUntil))
			}
		}
	}
}

func (c *cluster) deliverFrames(queue *delayQueue[frame]) {
	for queue.getDueTime() <= c.now {
		received := queue.pop()
		if err := c.hosts[received.to-1].node.ReceiveFrame(received.from, received.data, 0); err != nil {
			c.t.Fatalf("node=%d rejected a frame from node=%d: %v", received.to, received.from, err)
		}
		invariants.PoisonBytes(received.data)
	}
}

func (c *cluster) runUntil(condition string, isMet func() bool) {
	const timeout = time.Minute
	for deadline := c.now + timeout; !isMet(); c.advanceTo(c.now + time.Millisecond) {
		if c.now > deadline {
			c.t.Fatalf("condition=%q is not met after timeout=%v", condition, timeout)
		}
	}
}

// host implements node.Environment.
type host struct {
	*cluster
	id    kv.NodeID
	node  *node.Node
	loops []loopState

	resumeSyncs                func() (struct{}, bool)
	suspendSyncs               func(struct{}) bool
	isSyncRequested, isSyncing bool
}

func (h *host) ReadMonotonic() time.Duration { return h.now }

func (h *host) ReadWallClock() time.Time { return wallClockEpoch.Add(h.now) }

func (h *host) SendFrame(_ int, to kv.NodeID, data []byte) {
	queue, delay := &h.zoneFrames, zoneDelay
	if h.id%directory.ReplicaCount == to%directory.ReplicaCount {
		queue, delay = &h.localFrames, localDelay
	}
	sent := queue.push(h.now + delay)
	*sent = frame{from: h.id, to: to, data: append(sent.data[:0], data...)}
	h.frameBytes += uint64(len(data))
}

func (h *host) WakeLoop(loop int) {
	state := &h.loops[loop]
	state.runAt = min(state.runAt, max(h.now, state.busyUntil))
}

func (h *host) RunInBackground(task func()) { *h.backgroundTasks.push(h.now + backgroundDelay) = task }

func (h *host) RunAndReport(work, report func()) {
	h.RunInBackground(func() {
		work()
		report()
	})
}

func (h *host) RequestLogSync(int) {
	if h.isSyncRequested = true; !h.isSyncing {
		h.isSyncing = true
		*h.syncStarts.push(h.now) = h
	}
}

// runSyncs is a coroutine, so that the loops append records during a sync.
func (h *host) runSyncs(suspend func(struct{}) bool) {
	h.suspendSyncs = suspend
	for {
		for h.isSyncRequested {
			h.isSyncRequested = false
			if err := h.node.SyncLog(); err != nil {
				h.t.Errorf("sync the log of node=%d: %v", h.id, err)
			}
		}
		if h.isSyncing = false; !suspend(struct{}{}) {
			return
		}
	}
}

// logFS discards the contents of log segments, which only a restart would read.
type logFS struct {
	vfs.FS
	host *host
}

func (fs logFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".segment") {
		return file, err
	}
	return discardingFile{file}, nil
}

func (fs logFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	return activeSegment{discardingFile{file}, fs.host}, err
}

type discardingFile struct{ vfs.File }

func (discardingFile) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }

type activeSegment struct {
	discardingFile
	host *host
}

func (s activeSegment) SyncData() error {
	if s.host.suspendSyncs != nil { // It is nil during node.Open.
		*s.host.syncEnds.push(s.host.now + syncDelay) = s.host
		s.host.suspendSyncs(struct{}{})
	}
	return nil
}
