package transport

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/network/poller"
)

// Lane selects one of the connections to a peer. Frames of different lanes do
// not wait for each other.
type Lane uint8

// Config configures a Transport.
type Config struct {
	ClusterID uint64
	NodeID    kv.NodeID
	Zone      string
	// GetClusterVersions returns the range that a peer's must overlap. Nil is the binary's whole range.
	GetClusterVersions func() clusterversion.Range
	// Credentials secures the connections that this node dials. Nil is plaintext.
	Credentials *certs.Credentials
	// Pollers has the poller of each loop. They read the connections and release
	// delayed frames, and must start to run after New.
	Pollers []*poller.Poller
	// FindReceivingLoop returns the loop that reads a peer's lane, which may be any value.
	FindReceivingLoop func(Lane) int
	// A frame to another zone is held for ZoneDelay plus a uniformly random
	// part of ZoneJitter. It is never delivered early or ahead of an earlier frame
	// on its connection.
	ZoneDelay, ZoneJitter time.Duration
	// LookupNode is called before every dial, and within Send for the first frame of a connection.
	LookupNode func(kv.NodeID) (address, zone string, found bool)
	// Receive must not retain frame. An error closes the connection. unreadTime estimates how
	// long the frame has waited for the receiving Poller since it arrived, or since its injected delay ended.
	Receive func(from kv.NodeID, frame []byte, unreadTime time.Duration) error
	// OnConnectionLost follows every possible loss of frames to peer, at most
	// once per 100 ms and peer. It may be nil.
	OnConnectionLost func(peer kv.NodeID)
	// OnDialRefused follows each dial of lane 0 that found no process listening at the address of peer. It may be nil.
	OnDialRefused func(peer kv.NodeID)
	// Logger may be nil.
	Logger *slog.Logger
}

// Transport sends frames to other nodes and receives theirs.
type Transport struct {
	config     Config
	processID  uint64       // random and odd
	delayLines []*delayLine // by loop
	faults     atomic.Pointer[faults]
	peers      sync.Map // kv.NodeID to *peer

	lifetime context.Context // canceled by Close
	cancel   context.CancelFunc
	// taskMutex orders the start of a task before Close's wait for tasks.
	taskMutex sync.Mutex
	tasks     sync.WaitGroup
}

type faults struct {
	blocked    []kv.NodeID
	extraDelay time.Duration
}

// New returns a Transport without connections.
func New(config Config) *Transport {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.OnConnectionLost == nil {
		config.OnConnectionLost = func(kv.NodeID) {}
	}
	t := &Transport{config: config, processID: rand.Uint64() | 1}
	t.lifetime, t.cancel = context.WithCancel(context.Background())
	t.faults.Store(&faults{})
	for _, p := range config.Pollers {
		t.delayLines = append(t.delayLines, newDelayLine(p))
	}
	return t
}

// Send copies frame for delivery to the node to, which it dials if necessary.
// It never blocks. It drops the frame when the peer's queue is full, the peer
// is unreachable or the frame exceeds MaxFrameBytes.
func (t *Transport) Send(to kv.NodeID, lane Lane, frame []byte) {
	destination := t.getOrCreatePeer(to)
	if len(frame) > MaxFrameBytes {
		t.config.Logger.Error("dropped an oversized frame", "peer", to, "frame_bytes", len(frame), "max_frame_bytes", MaxFrameBytes)
		destination.reportLoss()
		return
	}
	if slices.Contains(t.faults.Load().blocked, to) || !destination.sendFrame(lane, frame) {
		destination.reportLoss()
	}
}

// SetFaults replaces the injected faults: Send drops frames to the blocked nodes
// and holds every other frame for extraDelay more. Receiving is unaffected.
func (t *Transport) SetFaults(blocked []kv.NodeID, extraDelay time.Duration) {
	t.faults.Store(&faults{blocked: slices.Clone(blocked), extraDelay: extraDelay})
}

// Close drops queued frames and ends all connections. No callback runs after it returns.
func (t *Transport) Close() {
	t.taskMutex.Lock()
	t.cancel()
	t.taskMutex.Unlock()
	t.tasks.Wait()
}

func (t *Transport) getOrCreatePeer(id kv.NodeID) *peer {
	existing, found := t.peers.Load(id)
	if !found {
		existing, _ = t.peers.LoadOrStore(id, &peer{transport: t, id: id})
	}
	return existing.(*peer)
}

// sampleDelay returns the time for which to hold one frame.
func (t *Transport) sampleDelay(crossesZones bool) time.Duration {
	delay := t.faults.Load().extraDelay
	if crossesZones {
		delay += t.config.ZoneDelay
		if t.config.ZoneJitter > 0 {
			delay += rand.N(t.config.ZoneJitter)
		}
	}
	return delay
}

// registerTask makes Close wait for a call of t.tasks.Done. It returns false after Close.
func (t *Transport) registerTask() bool {
	t.taskMutex.Lock()
	defer t.taskMutex.Unlock()
	if t.lifetime.Err() != nil {
		return false
	}
	t.tasks.Add(1)
	return true
}

// startTask runs task on a new goroutine. It returns false after Close.
func (t *Transport) startTask(task func()) bool {
	if !t.registerTask() {
		return false
	}
	go func() {
		defer t.tasks.Done()
		task()
	}()
	return true
}

// sleepUntil returns false if Close was called first.
func (t *Transport) sleepUntil(deadline time.Time) bool {
	select {
	case <-time.After(time.Until(deadline)):
	case <-t.lifetime.Done():
	}
	return t.lifetime.Err() == nil
}
