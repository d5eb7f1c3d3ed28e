package simulation

import (
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/invariants"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/limits"
)

const (
	localDelay = 50 * time.Microsecond
	// lossReportInterval mirrors the transport's rate limit on OnConnectionLost.
	lossReportInterval = 100 * time.Millisecond
)

// FrameAction is what an Interceptor does with a frame.
type FrameAction int

// The values of FrameAction.
const (
	FrameDeliver FrameAction = iota
	FrameDrop
	// FrameHold keeps the frame until ReleaseHeldFrames.
	FrameHold
)

// Interceptor sees each frame as it is sent.
type Interceptor func(frame *Frame) FrameAction

// Noise is the probability of each fault per frame.
type Noise struct {
	Loss, Duplication float64
	// Reordering delays a frame by up to MaxExtraDelay, so that others pass it.
	// A duplicate always has such a delay.
	Reordering    float64
	MaxExtraDelay time.Duration
}

// Network carries frames between hosts. Its exported fields may change at any time.
type Network struct {
	// ZoneDelay is the one-way delay between zones, and Jitter a random extra on every link.
	ZoneDelay, Jitter time.Duration
	Noise             Noise
	// BytesPerSecond, if not zero, limits each link. All its connections share one queue.
	BytesPerSecond int
	// LossReportProbability is the chance that the sender learns of a lost frame
	// through ReportConnectionLost.
	LossReportProbability float64
	// OmitsRefusals makes the machine of a dead process drop dials, so that its peers see only the resets.
	OmitsRefusals bool
	Interceptor   Interceptor

	cluster *Cluster
	links   map[[2]*Host]*link
	held    []*Frame
}

// link is one direction between two hosts.
type link struct {
	blockCount int
	// lastArrival and lastUrgentArrival keep the frames of each connection in order.
	lastArrival, lastUrgentArrival time.Duration
	nextLossReport, busyUntil      time.Duration
}

func newNetwork(cluster *Cluster) *Network {
	return &Network{ZoneDelay: time.Millisecond, cluster: cluster, links: map[[2]*Host]*link{}}
}

func (n *Network) getLink(from, to *Host) *link {
	key := [2]*Host{from, to}
	if n.links[key] == nil {
		n.links[key] = &link{}
	}
	return n.links[key]
}

// Block drops the frames from each of the senders to each of the receivers,
// until unblock is called.
func (n *Network) Block(senders, receivers []*Host) (unblock func()) {
	addBlockCount := func(increment int) {
		n.cluster.tracer.writeLine("block from=%v to=%v increment=%d", senders, receivers, increment)
		for _, from := range senders {
			for _, to := range receivers {
				if from != to {
					n.getLink(from, to).blockCount += increment
				}
			}
		}
	}
	addBlockCount(1)
	return func() { addBlockCount(-1) }
}

// Isolate separates the hosts from all others, until heal is called.
func (n *Network) Isolate(hosts ...*Host) (heal func()) {
	return n.Separate(hosts, n.cluster.listOtherHosts(hosts))
}

// Separate blocks both directions between two sets of hosts, until heal is called.
func (n *Network) Separate(first, second []*Host) (heal func()) {
	unblockOutbound, unblockInbound := n.Block(first, second), n.Block(second, first)
	return func() {
		unblockOutbound()
		unblockInbound()
	}
}

// ReleaseHeldFrames delivers the held frames now, in the order of sending.
func (n *Network) ReleaseHeldFrames() {
	for _, frame := range n.held {
		n.DeliverFrame(frame, 0)
	}
	n.held = nil
}

// DeliverFrame delivers a copy of the frame after delay, to whichever process
// then runs its destination node.
func (n *Network) DeliverFrame(frame *Frame, delay time.Duration) {
	n.cluster.Schedule(delay, func() {
		receiver := n.cluster.FindHost(frame.To)
		if receiver == nil || receiver.process == nil {
			return
		}
		p, arrivedAt := receiver.process, n.cluster.now
		p.execute(func() {
			n.cluster.tracer.writeFrame(frame, "received")
			data := slices.Clone(frame.Data)
			defer invariants.PoisonBytes(data)
			err := p.node.ReceiveFrame(frame.From, data, n.cluster.now-arrivedAt)
			if err != nil && !receiver.upgradeFormerMember(err) {
				n.cluster.recordFailure("%v rejected a frame from node=%d: %w", receiver, frame.From, err)
			}
		})
	})
}

func (n *Network) sendFrame(sender *process, to kv.NodeID, data []byte, urgent bool) {
	c := n.cluster
	if len(data) > limits.MaxFrameBytes {
		c.recordFailure("%v sent frame_bytes=%d to node=%d, which exceeds max_frame_bytes=%d", sender.host, len(data), to, limits.MaxFrameBytes)
		return
	}
	frame := &Frame{From: sender.host.GetID(), To: to, Urgent: urgent, Data: slices.Clone(data)}
	c.tracer.hashMessage(sender.host, data)
	if n.Interceptor != nil {
		result := n.Interceptor(frame)
		if result == FrameHold {
			n.held = append(n.held, frame)
		}
		if result != FrameDeliver {
			return
		}
	}
	receiver := c.FindHost(to)
	route := n.getLink(sender.host, receiver)
	if receiver == nil || receiver.process == nil || route.blockCount > 0 || c.random.sampleChance(n.Noise.Loss) {
		c.tracer.writeFrame(frame, "lost")
		if c.now >= route.nextLossReport && c.random.sampleChance(n.LossReportProbability) {
			route.nextLossReport = c.now + lossReportInterval
			n.reportLoss(sender, to)
		}
		return
	}
	delay := localDelay + time.Duration(c.random.Int64N(int64(n.Jitter)+1))
	if receiver.Zone != sender.host.Zone {
		delay += n.ZoneDelay
	}
	if n.BytesPerSecond > 0 {
		route.busyUntil = max(route.busyUntil, c.now) + time.Duration(len(data))*time.Second/time.Duration(n.BytesPerSecond)
		delay += route.busyUntil - c.now
	}
	if c.random.sampleChance(n.Noise.Duplication) {
		n.DeliverFrame(frame, delay+n.sampleExtraDelay())
	}
	if c.random.sampleChance(n.Noise.Reordering) {
		n.DeliverFrame(frame, delay+n.sampleExtraDelay())
		return
	}
	lastArrival := &route.lastArrival
	if urgent {
		lastArrival = &route.lastUrgentArrival
	}
	*lastArrival = max(*lastArrival, c.now+delay)
	n.DeliverFrame(frame, *lastArrival-c.now)
}

func (n *Network) sampleExtraDelay() time.Duration {
	return n.cluster.random.sampleDuration(localDelay, max(localDelay, n.Noise.MaxExtraDelay))
}

func (n *Network) reportLoss(sender *process, peer kv.NodeID) {
	sender.schedule(n.ZoneDelay, func() { sender.node.ReportConnectionLost(peer) })
}
