package liveness

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// stepDuration is the virtual time that a message or a log sync takes.
const stepDuration = time.Millisecond

// testCluster has the Trackers of three nodes that share a group, one per zone.
type testCluster struct {
	t         *testing.T
	now       time.Duration
	directory *directory.Directory
	nodes     []*testNode
	messages  []sentMessage

	dropsSilenceReports bool
}

type sentMessage struct {
	from, to  *testNode
	header    wire.FrameHeader
	body      wire.Message
	arrivesAt time.Duration
}

type testNode struct {
	*Tracker
	id                                  kv.NodeID
	disk                                testDisk
	unsyncedState                       *State
	wallClockOffset                     time.Duration
	isDiskStalled, hasDetectedRollback  bool
	isInboundBlocked, isOutboundBlocked bool
	// A paused node gets its messages when it resumes.
	isPaused bool
	// outboundDelay is added to the transit time of the node's messages.
	outboundDelay time.Duration
	// slewPerStep changes the rate of the monotonic clock and of the wall clock, as a time daemon does. slewedTime is its sum.
	slewPerStep, slewedTime time.Duration
}

// storedState is a State as the node's log record has it.
type storedState State

func (s *storedState) Code(c *codec.Codec) {
	(*State)(s).Code(c)
	(*State)(s).CodeLaterFields(c)
}

type testDisk struct {
	state       []byte
	runs        []wire.Run
	logPosition uint64
}

func (n *testNode) setIsolated(isIsolated bool) {
	n.isInboundBlocked, n.isOutboundBlocked = isIsolated, isIsolated
}

// startTestCluster returns once all nodes have promises from each other.
func startTestCluster(t *testing.T) (c *testCluster, first, second, third *testNode) {
	c = &testCluster{t: t, now: time.Second}
	layout := directory.Layout{ClusterID: 1}
	for number := uint64(1); number <= directory.ReplicaCount; number++ {
		layout.Nodes = append(layout.Nodes, directory.Node{StoreID: number, Address: fmt.Sprint("host:", number), Zone: fmt.Sprint("zone-", number)})
		c.nodes = append(c.nodes, &testNode{id: kv.NodeID(number), disk: testDisk{state: codec.Append(nil, &State{})}})
	}
	var err error
	c.directory, err = directory.Build(layout)
	testcheck.RequireNoError(t, err)
	for _, n := range c.nodes {
		c.restartNode(n)
	}
	c.runFor(2 * time.Second)
	for _, n := range c.nodes {
		for _, peer := range c.nodes {
			requireEqual(t, "has_support", c.hasSupport(n, peer), n != peer)
		}
	}
	return c, c.nodes[0], c.nodes[1], c.nodes[2]
}

// restartNode replaces the node's Tracker, as after a power loss.
func (c *testCluster) restartNode(n *testNode) {
	readMonotonic := func() time.Duration { return c.now + n.slewedTime }
	clock := hlc.NewClock(uint32(n.id), readMonotonic)
	n.Tracker = NewTracker(Config{
		NodeID: n.id, Clock: clock, Metrics: metrics.New(), ReadMonotonic: readMonotonic,
		ReadWallClock: func() time.Time { return time.Unix(2_000_000_000, 0).Add(readMonotonic() + n.wallClockOffset) },
		Send: func(to kv.NodeID, body wire.Message) {
			header := wire.FrameHeader{Clock: clock.Peek(), RunID: n.GetRunID(), LogPosition: n.disk.logPosition}
			c.messages = append(c.messages, sentMessage{from: n, to: c.nodes[to-1], header: header, body: body, arrivesAt: c.now + n.outboundDelay})
		},
		Persist:     func(state *State) { n.unsyncedState = state },
		OnChange:    func() {},
		RequestTick: func() {}, // Each step ticks.
		OnRollback:  func(kv.NodeID, wire.Run) { n.hasDetectedRollback = true },
	})
	for _, peer := range c.nodes {
		n.CountReplica(peer.id, 1)
	}
	var state State
	testcheck.RequireNoError(c.t, codec.Decode(n.disk.state, (*storedState)(&state)))
	n.unsyncedState = nil
	run := wire.Run{Incarnation: uint32(len(n.disk.runs) + 1), ID: uint64(c.now) + uint64(n.id), LogPosition: n.disk.logPosition, DiscontinuityID: uint64(c.now)}
	n.Start(run, &state, n.disk.runs...)
	n.disk.runs = append(slices.Clip(n.disk.runs), run)
	n.SetDirectory(c.directory)
}

func (c *testCluster) runStep() {
	c.now += stepDuration
	messages := c.messages
	c.messages = nil
	for _, n := range c.nodes {
		n.slewedTime += n.slewPerStep
		if n.isPaused {
			continue
		}
		if state := n.unsyncedState; state != nil && !n.isDiskStalled {
			n.unsyncedState, n.disk.state = nil, codec.Append(nil, (*storedState)(state))
			n.disk.logPosition++
			n.ConfirmDurable(state, n.config.ReadMonotonic())
		}
		n.Tick(n.config.ReadMonotonic())
	}
	for _, m := range messages {
		if m.from.isOutboundBlocked || m.to.isInboundBlocked {
			continue
		}
		if m.to.isPaused || c.now < m.arrivesAt {
			c.messages = append(c.messages, m)
			continue
		}
		m.to.ObserveFrame(m.from.id, m.header, false)
		switch body := m.body.(type) {
		case *wire.Heartbeat:
			m.to.HandleHeartbeat(m.from.id, body)
		case *wire.HeartbeatReply:
			m.to.HandleReply(m.from.id, body)
			m.to.ObserveRoundTrip(m.from.id, body, m.to.config.ReadMonotonic())
		case *wire.SilenceReport:
			if !c.dropsSilenceReports {
				m.to.HandleSilenceReport(m.from.id, body, m.to.config.ReadMonotonic())
			}
		}
	}
}

func (c *testCluster) runFor(duration time.Duration) {
	for range duration / stepDuration {
		c.runStep()
	}
}

// runUntil returns the time that passed until isMet held.
func (c *testCluster) runUntil(timeout time.Duration, isMet func() bool) time.Duration {
	c.t.Helper()
	start := c.now
	for ; !isMet(); c.runStep() {
		if c.now-start > timeout {
			c.t.Fatalf("the condition is not met after timeout=%v", timeout)
		}
	}
	return c.now - start
}

func (c *testCluster) hasSupport(leader, follower *testNode) bool {
	return leader.GetSupport(follower.id).Expiry > c.now
}

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s=%v, expected %v", name, actual, expected)
	}
}

func requireAtLeast[T ~int64 | ~uint64](t *testing.T, name string, actual, minimum T) {
	t.Helper()
	if actual < minimum {
		t.Fatalf("%s=%v, expected at least %v", name, actual, minimum)
	}
}
