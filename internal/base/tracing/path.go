package tracing

import (
	"encoding/binary"
	"math"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
)

// A Path has only these stages, which keeps an acknowledgement small.
const firstPathStage, lastPathStage = CoordinatorWork, ResultPacing

const pathStageCount = int(lastPathStage - firstPathStage + 1)

// Path has the stages of one Prepare, from the coordinator's batch that sent it to its acknowledgement.
type Path struct {
	// startedAt is the start of that batch, on the coordinator's clock. It is zero if the Path is unknown.
	startedAt Instant
	// cursor is on the clock of the node that holds the Path. In a message, that is the sender.
	cursor       Instant
	microseconds [pathStageCount]uint32
}

// StartPath returns the Path of a Prepare that a leader has received.
func StartPath(delivery Delivery) Path {
	path := Path{startedAt: delivery.BatchAt, cursor: delivery.BatchAt}
	path.Receive(delivery, CoordinatorWork)
	path.Advance(LeaderQueue, delivery.HandledAt)
	return path
}

// Advance attributes the time from the cursor until end to stage.
func (p *Path) Advance(stage Stage, end Instant) {
	p.microseconds[stage-firstPathStage] += advanceCursor(&p.cursor, end)
}

// Receive attributes the sender's remaining time, and moves the cursor to the arrival on the receiver's clock.
func (p *Path) Receive(delivery Delivery, senderWork Stage) {
	p.Advance(ResultPacing, delivery.BatchAt)
	p.Advance(senderWork, delivery.SentAt)
	p.cursor = delivery.ArrivedAt
}

// AddReplication attributes a leader's round trip to a follower, whose response has timing.
func (p *Path) AddReplication(timing AppendTiming, response Delivery) {
	if timing.SentAt == 0 {
		p.startedAt = 0
		return
	}
	// The follower's instants are shifted as if the append had arrived at once, so both directions
	// count as one network stage at the end. An entry that was proposed after the append
	// that timing describes has a later cursor, and skips the time before its own arrival.
	offset := timing.SentAt - timing.ArrivedAt
	p.Advance(LeaderWork, timing.SentAt)
	p.Advance(FollowerQueue, timing.HandledAt+offset)
	p.Advance(FollowerSync, timing.SyncedAt+offset)
	p.Advance(FollowerQueue, response.BatchAt+offset)
	p.Advance(FollowerWork, response.SentAt+offset)
	p.Advance(Network, response.ArrivedAt)
	p.Advance(LeaderQueue, response.HandledAt)
}

// Code implements codec.Value. A stage takes two bytes, because varints of unpredictable lengths
// were most of the cost of tracing. The upper halves follow only if some stage exceeds 65 ms.
func (p *Path) Code(c *codec.Codec) {
	const instantsBytes = 8
	block := (*[instantsBytes + 2*pathStageCount]byte)(c.Block(instantsBytes + 2*pathStageCount))
	var allBits uint32
	if c.IsDecoding() {
		p.startedAt, p.cursor = Instant(binary.LittleEndian.Uint32(block[:])), Instant(binary.LittleEndian.Uint32(block[4:]))
		for index := range p.microseconds {
			p.microseconds[index] = uint32(binary.LittleEndian.Uint16(block[instantsBytes+2*index:]))
		}
	} else {
		binary.LittleEndian.PutUint64(block[:], uint64(p.cursor)<<32|uint64(p.startedAt))
		for index, microseconds := range &p.microseconds {
			binary.LittleEndian.PutUint16(block[instantsBytes+2*index:], uint16(microseconds))
			allBits |= microseconds
		}
	}
	hasUpperHalves := allBits > math.MaxUint16
	c.Bool(&hasUpperHalves)
	if hasUpperHalves {
		p.codeUpperHalves(c)
	}
}

func (p *Path) codeUpperHalves(c *codec.Codec) {
	for index := range p.microseconds {
		upperHalf := uint16(p.microseconds[index] >> 16)
		codec.Uint(c, &upperHalf)
		if c.IsDecoding() {
			p.microseconds[index] |= uint32(upperHalf) << 16
		}
	}
}

// AppendTiming describes the oldest append that a follower's response acknowledges.
type AppendTiming struct {
	// SentAt is on the leader's clock. It is zero if the timing is unknown.
	SentAt Instant
	// These are on the follower's clock.
	ArrivedAt, HandledAt, SyncedAt Instant
}

// MakeAppendTiming takes the delivery of an append and the end of the latest sync.
func MakeAppendTiming(delivery Delivery, syncedAt Instant) AppendTiming {
	return AppendTiming{SentAt: delivery.SentAt, ArrivedAt: delivery.ArrivedAt, HandledAt: delivery.HandledAt, SyncedAt: syncedAt}
}

// Code implements codec.Value.
func (t *AppendTiming) Code(c *codec.Codec) {
	codec.Uint(c, &t.SentAt)
	codec.Uint(c, &t.ArrivedAt)
	codec.Uint(c, &t.HandledAt)
	codec.Uint(c, &t.SyncedAt)
}
