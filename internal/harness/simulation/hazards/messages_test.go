package hazards

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

// messageClass is the messages that play one role in the protocol.
type messageClass func(body wire.Message) bool

func matchKinds(kinds ...wire.Kind) messageClass {
	return func(body wire.Message) bool { return slices.Contains(kinds, body.GetKind()) }
}

func matchPushes(isAwaited bool) messageClass {
	return func(body wire.Message) bool {
		push, isPush := body.(*wire.Push)
		return isPush && push.IsAwaited == isAwaited
	}
}

func matchRaftType(messageType raftpb.MessageType) messageClass {
	return func(body wire.Message) bool {
		message, isRaft := body.(*wire.Raft)
		return isRaft && message.GetType() == messageType
	}
}

// matchMembershipChange matches the appends that carry a change with exactly these parts.
func matchMembershipChange(changeTypes ...raftpb.ConfChangeType) messageClass {
	hasType := func(part *raftpb.ConfChangeSingle, expected raftpb.ConfChangeType) bool {
		return part.GetType() == expected
	}
	return func(body wire.Message) bool {
		message, isRaft := body.(*wire.Raft)
		return isRaft && slices.ContainsFunc(message.Entries, func(entry wire.RaftEntry) bool {
			change := &raftpb.ConfChangeV2{}
			return entry.Type == raftpb.EntryConfChangeV2 && proto.Unmarshal(entry.Data, change) == nil && slices.EqualFunc(change.Changes, changeTypes, hasType)
		})
	}
}

func matchChunkType(chunkTypes ...wire.ChunkType) messageClass {
	return func(body wire.Message) bool {
		chunk, isChunk := body.(*wire.SnapshotChunk)
		return isChunk && slices.Contains(chunkTypes, chunk.Type)
	}
}

var (
	prepares = matchKinds(wire.KindPrepareBatch)
	// prepareReplies are the responses to a Prepare, from any replica.
	prepareReplies = matchKinds(wire.KindPrepareResult, wire.KindBatchResult)
	decisions      = matchKinds(wire.KindDecide)
	resolutions    = matchKinds(wire.KindResolve)
	// confirmations report that a resolution is replicated.
	confirmations = matchKinds(wire.KindDone)
	// pushes ask whether a coordinator knows a transaction, and outcomeRequests about its outcome.
	pushes          = matchPushes(false)
	outcomeRequests = matchPushes(true)
	progressReports = matchKinds(wire.KindProgress)
	// outcomes are all messages from which a leaseholder learns of a commit, apart from a Decide.
	outcomes         = matchKinds(wire.KindResolve, wire.KindProgress)
	pushReplies      = matchKinds(wire.KindStale)
	recoveryRequests = matchKinds(wire.KindRecover)
	queries          = matchKinds(wire.KindQuery)
	queryReplies     = matchKinds(wire.KindQueryResult)
	reads            = matchKinds(wire.KindRead)
	readReplies      = matchKinds(wire.KindReadResult)
	redirects        = matchKinds(wire.KindRedirect)
	heartbeats       = matchKinds(wire.KindHeartbeat)
	heartbeatReplies = matchKinds(wire.KindHeartbeatReply)

	// replication is every Raft message.
	replication    = matchKinds(wire.KindRaft)
	directAcks     = matchKinds(wire.KindDirectAck)
	appends        = matchRaftType(raftpb.MsgApp)
	appendReplies  = matchRaftType(raftpb.MsgAppResp)
	transferOrders = matchRaftType(raftpb.MsgTimeoutNow)

	learnerAdditions = matchMembershipChange(raftpb.ConfChangeAddLearnerNode)
	// promotions leave the joint configuration, which completes a replacement.
	promotions = matchMembershipChange()

	snapshotOffers = matchChunkType(wire.ChunkOffer)
	snapshotRows   = matchChunkType(wire.ChunkRows, wire.ChunkLastRows)
	snapshotEnds   = matchChunkType(wire.ChunkLastState)
)

var (
	freezeConfirmations = matchKinds(wire.KindFreezeConfirmation)
	handoverResults     = matchKinds(wire.KindHandoverResult)
	directoryOffers     = matchKinds(wire.KindDirectoryOffer)
	snapshotChunks      = matchKinds(wire.KindSnapshotChunk)

	// handoverStateOffers are the offers that follow a confirmed Freeze.
	handoverStateOffers messageClass = func(body wire.Message) bool {
		offer, isOffer := body.(*wire.HandoverOffer)
		return isOffer && offer.HandoverState != nil
	}
	freezeAppends messageClass = func(body wire.Message) bool {
		message, isRaft := body.(*wire.Raft)
		return isRaft && slices.ContainsFunc(message.Entries, func(entry wire.RaftEntry) bool { return command.FindFreeze(entry.Data) != nil })
	}
)

// messages selects messages on the network. A zero field other than class matches all.
type messages struct {
	class messageClass
	// key selects the messages of its group.
	key      string
	from, to *simulation.Host
}

// capture collects the messages that are sent while it is active.
type capture struct {
	script              *script
	selected            messages
	isActive, isHolding bool
	envelopes           []wire.Envelope
	// frames has the messages that were not yet delivered by the capture.
	frames []*simulation.Frame
}

// holdMessages keeps the selected messages from their receivers.
func (s *script) holdMessages(selected messages) *capture {
	c := s.recordMessages(selected)
	c.isHolding = true
	return c
}

// recordMessages keeps copies of the selected messages, unless an earlier capture holds them.
func (s *script) recordMessages(selected messages) *capture {
	c := &capture{script: s, selected: selected, isActive: true}
	s.captures = append(s.captures, c)
	return c
}

func (s *script) interceptFrame(frame *simulation.Frame) simulation.FrameAction {
	s.latestHeaders[frame.From], _ = (&simulation.Frame{Data: frame.Data[:wire.FrameHeaderBytes]}).Decode()
	for _, c := range s.captures {
		if c.isActive && isHost(c.selected.from, frame.From) && isHost(c.selected.to, frame.To) {
			c.captureMessages(frame)
		}
	}
	if len(frame.Data) == wire.FrameHeaderBytes {
		// The header alone would carry the sender's clock.
		return simulation.FrameDrop
	}
	return simulation.FrameDeliver
}

func isHost(host *simulation.Host, id kv.NodeID) bool { return host == nil || host.GetID() == id }

func (c *capture) captureMessages(frame *simulation.Frame) {
	if !c.isHolding {
		frame = new(*frame)
	}
	extracted := frame.ExtractEnvelopes(func(envelope *wire.Envelope) bool {
		return c.selected.class(envelope.Body) && (c.selected.key == "" || envelope.Group == c.script.findGroup(c.selected.key))
	})
	if extracted != nil {
		_, envelopes := extracted.Decode()
		c.frames, c.envelopes = append(c.frames, extracted), append(c.envelopes, envelopes...)
	}
}

// stopCapturing lets later messages pass, and keeps those that it has.
func (c *capture) stopCapturing() { c.isActive = false }

// deliverMessages delivers the kept messages. For a recording, that is a replay.
func (c *capture) deliverMessages() {
	for _, frame := range c.frames {
		c.script.cluster.Network.DeliverFrame(frame, 0)
	}
	c.frames = nil
}

// releaseMessages ends a hold and delivers its messages.
func (c *capture) releaseMessages() {
	if c.stopCapturing(); c.isHolding {
		c.deliverMessages()
	}
}

// dropMessages ends a hold and loses its messages.
func (c *capture) dropMessages() { c.isActive, c.frames = false, nil }

func (c *capture) countMessages() int { return len(c.envelopes) }

func (c *capture) awaitMatch(description string, matches func(wire.Message) bool) wire.Message {
	c.script.Helper()
	checkedCount := 0
	err := c.script.cluster.RunUntil(stepTimeout, func() bool {
		for checkedCount < len(c.envelopes) && !matches(c.envelopes[checkedCount].Body) {
			checkedCount++
		}
		return checkedCount < len(c.envelopes)
	})
	if err != nil {
		c.script.Fatalf("%s is not among the %d captured messages: %v", description, len(c.envelopes), err)
	}
	return c.envelopes[checkedCount].Body
}

// awaitMessage returns the first captured message, at the instant at which it is sent.
func (c *capture) awaitMessage() wire.Message {
	c.script.Helper()
	return c.awaitMatch("any message", func(wire.Message) bool { return true })
}

// awaitPrepareStatus returns the lock timestamp of the first of the prepareReplies with the status.
func (c *capture) awaitPrepareStatus(status wire.PrepareStatus) hlc.Timestamp {
	c.script.Helper()
	hasStatus := func(result wire.PrepareResult) bool { return result.Status == status }
	results := listPrepareResults(c.awaitMatch(fmt.Sprintf("a reply with status=%d", status), func(body wire.Message) bool {
		return slices.ContainsFunc(listPrepareResults(body), hasStatus)
	}))
	return results[slices.IndexFunc(results, hasStatus)].LockTimestamp
}

// listPrepareResults takes one of the prepareReplies.
func listPrepareResults(body wire.Message) (results []wire.PrepareResult) {
	if result, isSingle := body.(*wire.PrepareResult); isSingle {
		return append(results, *result)
	}
	for _, acknowledgement := range body.(*wire.BatchResult).Acknowledgements {
		results = append(results, acknowledgement.GetResult())
	}
	return results
}

// awaitPromise returns the ceiling of the first of the heartbeatReplies that is a promise.
func (c *capture) awaitPromise() hlc.Timestamp {
	c.script.Helper()
	isPromise := func(body wire.Message) bool { return body.(*wire.HeartbeatReply).Epoch != 0 }
	return c.awaitMatch("a promise", isPromise).(*wire.HeartbeatReply).Ceiling
}

// injectFrame delivers a frame as if the clock of its sender had reached clock.
func (s *script) injectFrame(from, to *simulation.Host, clock hlc.Timestamp, envelopes ...wire.Envelope) {
	header := s.latestHeaders[from.GetID()]
	header.Clock = clock
	data := codec.Append(nil, &header)
	for _, envelope := range envelopes {
		data = codec.Append(data, &envelope)
	}
	s.cluster.Network.DeliverFrame(&simulation.Frame{From: from.GetID(), To: to.GetID(), Data: data}, 0)
}
