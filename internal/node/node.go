// Package node assembles the protocol's state machines into one node. It starts
// no goroutine and takes its clock, network and disk from an Environment, so the
// server and the simulation run the same code.
//
// A node has several shard loops, which each run some replicas and a
// coordinator, and one control loop. The driver calls RunLoop from one goroutine
// per loop and SyncLog from one more. Any goroutine may call the other methods.
package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/codec"
	"github.com/lemonfield-pay/parakv/internal/directory"
	"github.com/lemonfield-pay/parakv/internal/hlc"
	"github.com/lemonfield-pay/parakv/internal/kv"
	"github.com/lemonfield-pay/parakv/internal/liveness"
	"github.com/lemonfield-pay/parakv/internal/metrics"
	"github.com/lemonfield-pay/parakv/internal/mvcc"
	"github.com/lemonfield-pay/parakv/internal/raftlog"
	"github.com/lemonfield-pay/parakv/internal/rangestatistics"
	"github.com/lemonfield-pay/parakv/internal/replica"
	"github.com/lemonfield-pay/parakv/internal/wire"
)

// MaxShardCount is the most shard loops that a call ID can address.
const MaxShardCount = 64

// ErrDataLoss reports that the node has lost data that it acknowledged, so it
// must not take part in the cluster under its node ID again.
var ErrDataLoss = errors.New("the data directory has lost acknowledged data")

// Environment is what a node needs from its driver. Any loop may call any
// method; none may block or call back into the node.
type Environment interface {
	ReadMonotonic() time.Duration
	ReadWallClock() time.Time
	// SendFrame may lose, duplicate or reorder frames. frame is valid only during
	// the call. Most of a frame is for the peer's loop with the same index.
	SendFrame(loop int, to kv.NodeID, frame []byte)
	// WakeLoop asks for a call of RunLoop.
	WakeLoop(loop int)
	// RequestLogSync asks for a call of SyncLog that starts after this call.
	RequestLogSync()
	// RunInBackground runs a task that blocks on the disk.
	RunInBackground(task func())
}

// Config holds the parameters of a node. A zero size or count is the default.
type Config struct {
	Environment Environment
	Store       *mvcc.Store
	Log         raftlog.Options
	ShardCount  int
	// Seed must differ between the runs of a node.
	Seed    uint64
	Logger  *slog.Logger
	Metrics *metrics.Set
	// CheckpointLogBytes is the growth of the shared log that starts a checkpoint.
	// It bounds the replay at a restart.
	CheckpointLogBytes int
	// RetainedLogBytes bounds the entries kept in memory for lagging followers.
	RetainedLogBytes   int
	SnapshotChunkBytes int
	// MaxActiveRequests is the highest admission limit, in unanswered requests.
	MaxActiveRequests int
	// ReadDiskUsage describes the disk of the store, and may block. With nil, it is never full.
	ReadDiskUsage func() (vfs.DiskUsage, error)
	// SpanSizes measures the ranges. Nil selects Store.
	SpanSizes rangestatistics.Store
	// OnDataLoss is called once if a peer proves that the disk was rolled back, or
	// if the node is retired or decommissioned. The node is silent from then on.
	OnDataLoss func(cause error)
}

func (c Config) applyDefaults() Config {
	c.ShardCount = cmp.Or(c.ShardCount, 1)
	c.CheckpointLogBytes = cmp.Or(c.CheckpointLogBytes, 128<<20)
	c.RetainedLogBytes = cmp.Or(c.RetainedLogBytes, 128<<20)
	c.SnapshotChunkBytes = cmp.Or(c.SnapshotChunkBytes, 1<<20)
	c.MaxActiveRequests = cmp.Or(c.MaxActiveRequests, 4096)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.SpanSizes = cmp.Or[rangestatistics.Store](c.SpanSizes, c.Store)
	if c.Metrics == nil {
		c.Metrics = metrics.New()
	}
	return c
}

// Node is one run of a node.
type Node struct {
	config      Config
	environment Environment
	id          kv.NodeID
	run         wire.Run
	clock       *hlc.Clock
	liveness    *liveness.Tracker
	log         *raftlog.Log
	directory   atomic.Pointer[directory.Directory]

	// loops has the shards and then the control loop.
	loops    []*loop
	shards   []*shard
	control  *control
	registry *replica.Registry

	durablePosition atomic.Uint64
	freeDiskBytes   atomic.Uint64
	isSilenced      atomic.Bool
	sendFilter      atomic.Pointer[SendFilter]
	admission       admission
	requestSerial   atomic.Uint64
	receiveBuffers  sync.Pool
}

// Open restores a bootstrapped node from its store and log.
func Open(config Config) (opened *Node, err error) {
	config = config.applyDefaults()
	if config.ShardCount < 1 || config.ShardCount > MaxShardCount {
		return nil, fmt.Errorf("shard_count=%d must be between 1 and %d", config.ShardCount, MaxShardCount)
	}
	stored, err := readIdentity(config.Store)
	if err != nil {
		return nil, err
	}
	cache, err := readDirectory(config.Store)
	if err != nil {
		return nil, err
	}
	cached := cache.committed
	if cached.FindNode(stored.id).Retired {
		return nil, newRetiredError(cached.FindNode(stored.id))
	}
	stored.incarnation++
	n := &Node{config: config, environment: config.Environment, id: stored.id}
	n.run = wire.Run{Incarnation: stored.incarnation, ID: rand.New(rand.NewPCG(config.Seed, uint64(stored.incarnation))).Uint64() | 1}
	n.clock = hlc.NewClock(uint32(n.id), n.environment.ReadMonotonic)
	n.directory.Store(cached)
	config.Store.SetCollectionPeriod(getCollectionPeriod(&cached.Settings))
	n.admission.start(config.MaxActiveRequests)
	n.receiveBuffers.New = func() any { return new([]wire.Envelope) }
	n.registry = replica.NewRegistry(n.GetDirectory)
	n.control = newControl(n, stored)
	n.control.directoryCache = cache
	for index := range config.ShardCount {
		n.shards = append(n.shards, newShard(n, index))
		n.loops = append(n.loops, n.shards[index].loop)
	}
	n.loops = append(n.loops, n.control.loop)
	// A replay reads the store, whose failure panics. Store.Close needs the sessions closed.
	defer func() {
		if opened == nil {
			err = errors.Join(err, n.Close())
		}
	}()
	if err := n.restore(); err != nil {
		return nil, err
	}
	return n, nil
}

func (n *Node) getShard(group kv.GroupID) *shard {
	return n.shards[n.GetDirectory().Groups[group].Stripe%uint32(len(n.shards))]
}

// restore replays the log on the checkpoints and makes the new incarnation durable.
func (n *Node) restore() error {
	loader, err := replica.NewLoader(n.config.Store, n.GetDirectory(), func(group kv.GroupID) *replica.Host { return n.getShard(group).host })
	if err != nil {
		return err
	}
	var latest nodeRecord
	n.log, err = raftlog.Open(n.config.Log, func(record []byte) error {
		if len(record) > 0 && record[0] == replica.LogRecordTag {
			return loader.Replay(record)
		}
		return codec.Decode(record, &latest)
	})
	var end raftlog.Position
	if err == nil {
		// Finish appends records, which are not durable until the first SyncLog.
		end = n.log.GetEndPosition()
		err = loader.Finish()
	}
	if errors.Is(err, raftlog.ErrCorrupt) || errors.Is(err, replica.ErrMissingEntries) {
		return fmt.Errorf("%w: %w", ErrDataLoss, err)
	} else if err != nil {
		return err
	}
	stored := &n.control.identity
	if end < stored.logPosition || latest.generation > stored.generation {
		return fmt.Errorf("%w: the log ends at position %d and follows checkpoint %d, but the store has checkpoint %d at position %d",
			ErrDataLoss, end, latest.generation, stored.generation, stored.logPosition)
	}
	n.run.LogPosition = uint64(end)
	n.durablePosition.Store(uint64(end))
	n.liveness.Start(n.run, &latest.liveness)
	n.liveness.SetDirectory(n.GetDirectory())
	n.control.checkpointer.durableGeneration = stored.generation
	n.control.checkpointer.startPosition = stored.truncationPosition
	n.control.writeIdentity()
	return n.config.Store.Flush()
}

// Close releases the log and the store's sessions, but not the store. The
// driver must have stopped all other calls and background tasks.
func (n *Node) Close() error {
	for _, s := range n.shards {
		s.host.Close()
	}
	n.control.session.Close()
	if n.log == nil {
		return nil
	}
	return n.log.Close()
}

// GetID returns the node's ID.
func (n *Node) GetID() kv.NodeID { return n.id }

// GetDirectory returns the cached directory.
func (n *Node) GetDirectory() *directory.Directory { return n.directory.Load() }

// CountLoops returns the number of loops that the driver must run.
func (n *Node) CountLoops() int { return len(n.loops) }

// RunLoop handles a loop's queued events and due timers. The driver calls it
// again after WakeLoop or once the returned duration has passed.
func (n *Node) RunLoop(index int) time.Duration { return n.loops[index].run() }

// SyncLog makes the appended records durable. An error must stop the node.
func (n *Node) SyncLog() error {
	startedAt := n.environment.ReadMonotonic()
	position, err := n.log.Sync()
	if err != nil {
		return err
	}
	if n.durablePosition.Swap(uint64(position)) != uint64(position) {
		n.config.Metrics.Count(metrics.LogSynced)
		n.config.Metrics.Observe(metrics.StageLogSync, n.environment.ReadMonotonic()-startedAt)
	}
	for _, l := range n.loops {
		if l.appendedPosition.Load() > l.confirmedPosition.Load() {
			l.post()
		}
	}
	return nil
}

// ReceiveFrame passes the messages of a frame to their loops. It keeps frame.
func (n *Node) ReceiveFrame(from kv.NodeID, frame []byte) error {
	if from == 0 || from > hlc.MaxNodeID {
		return fmt.Errorf("frame from node_id=%d, which is out of range", from)
	}
	buffer := n.receiveBuffers.Get().(*[]wire.Envelope)
	header, envelopes, err := wire.DecodeFrame(from, frame, *buffer)
	if err == nil {
		n.liveness.ObserveFrame(from, header, len(envelopes) > 0 && n.findLoop(&envelopes[0]) != n.control.loop)
		n.distribute(envelopes)
	}
	clear(envelopes)
	*buffer = envelopes[:0]
	n.receiveBuffers.Put(buffer)
	return err
}

// distribute queues envelopes with one lock acquisition per loop.
func (n *Node) distribute(envelopes []wire.Envelope) {
	var buffer [256]*loop
	targets := buffer[:0]
	for index := range envelopes {
		targets = append(targets, n.findLoop(&envelopes[index]))
	}
	for first, l := range targets {
		if l == nil {
			continue
		}
		l.mutex.Lock()
		for index := first; index < len(targets); index++ {
			if targets[index] == l {
				l.inbox.envelopes, targets[index] = append(l.inbox.envelopes, envelopes[index]), nil
			}
		}
		l.unlockAndWake()
	}
}

// findLoop returns the loop that handles the envelope, or nil if it is misaddressed.
func (n *Node) findLoop(envelope *wire.Envelope) *loop {
	if int(envelope.Group) >= len(n.GetDirectory().Groups) || envelope.Origin > hlc.MaxNodeID {
		return nil
	}
	switch kind := envelope.Body.GetKind(); {
	case kind.IsForReplica() || (kind.IsResponse() && n.isRelayed(envelope)):
		return n.getShard(envelope.Group).loop
	case kind.IsResponse():
		if index := envelope.CallID.GetLoop(); index < len(n.loops) {
			return n.loops[index]
		}
		return nil
	case kind == wire.KindPush:
		return n.getCoordinatorShard(envelope.Body.(*wire.Push).ID.Nonce).loop
	default:
		return n.control.loop
	}
}

func (n *Node) isRelayed(response *wire.Envelope) bool {
	return response.Origin != 0 && response.Origin != n.id
}

func (n *Node) getCoordinatorShard(nonce uint64) *shard { return n.shards[nonce%uint64(len(n.shards))] }

// ReportConnectionLost reports that frames to peer may have been lost.
func (n *Node) ReportConnectionLost(peer kv.NodeID) {
	n.control.post(func() {
		n.liveness.ReportConnectionLost(peer, n.control.context.Now)
		n.control.router.ResendTo(peer)
		for _, s := range n.shards {
			s.post(func() {
				s.router.ResendTo(peer)
				s.host.ReportUnreachable(peer)
			})
		}
	})
}

// reportDataLoss silences the node before it can vote or answer again.
func (n *Node) reportDataLoss(cause error) {
	if !n.isSilenced.Swap(true) {
		if !errors.Is(cause, ErrDecommissioned) {
			n.config.Metrics.Count(metrics.RollbackDetected)
		}
		n.config.OnDataLoss(cause)
	}
}

func newRetiredError(node *directory.Node) error {
	if node.State == directory.NodeDecommissioned {
		return fmt.Errorf("node %d: %w", node.ID, ErrDecommissioned)
	}
	return fmt.Errorf("%w: node %d is retired, because another node joined at its address", ErrDataLoss, node.ID)
}
