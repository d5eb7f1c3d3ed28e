package eventloop

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/bulkshare"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/pacing"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/cluster/liveness"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// Context is the injected clock, randomness and network of one event loop.
type Context struct {
	NodeID      kv.NodeID
	Incarnation uint32
	LoopIndex   int
	// Now is the monotonic time at which the current batch of events began. It
	// serves timers; a lease check uses ReadMonotonic.
	Now           time.Duration
	ReadMonotonic func() time.Duration
	Clock         *hlc.Clock
	Liveness      *liveness.Tracker
	Directory     *directory.Directory
	// Version is the cluster version that the loop writes. Only a finalized version is ever written, so
	// the loop takes the highest of its directory, of the messages that it handles and of the groups that it leads.
	Version clusterversion.Version
	Random  *rand.Rand
	Metrics *metrics.Set
	Logger  *slog.Logger
	// Send encodes a message for any node, this one included, so the caller may reuse it.
	// It never calls back.
	Send func(to kv.NodeID, envelope wire.Envelope)
	// RequestRoutes asks for a Directory with the group's generation, which from has reported.
	RequestRoutes func(from kv.NodeID, group kv.GroupID, generation kv.HandoverID)
	// RefreshDirectory calls done on the loop, with nil once the node has every directory change that preceded the call.
	RefreshDirectory func(done func(error))
	// RunInBackground runs work off the loop and then done on the loop.
	RunInBackground func(work, done func())

	// PieceBytes ends a piece of a large transaction's writes or of a read's result. See CountPieceBytes.
	PieceBytes int

	// Bulk has the loop's bulk tasks and their share of its time.
	Bulk bulkshare.Scheduler

	// Pacing is shared with the other loops on the same goroutine.
	Pacing *pacing.Thread

	// Delivery describes the frame whose message is being handled. It is zero at any other time.
	Delivery tracing.Delivery
	// SyncedAt is the end of the latest sync of the log that this loop has waited for.
	SyncedAt tracing.Instant

	batchResult wire.BatchResult
	// nodeHealth is indexed by node ID.
	nodeHealth []nodeHealth
}

// GetBatchInstant returns Now for a trace.
func (c *Context) GetBatchInstant() tracing.Instant { return tracing.MakeInstant(c.Now) }

// ObserveVersion raises Version to one that is known to be finalized.
func (c *Context) ObserveVersion(version clusterversion.Version) { c.Version = max(c.Version, version) }

// DefaultPieceBytes take a loop 1 to 2 ms.
const DefaultPieceBytes = 512 << 10

// CountPieceBytes returns what a write or a row counts toward Context.PieceBytes. The
// constant is the number of bytes whose copies take as long as the work for one key.
func CountPieceBytes(key, value []byte) int { return 192 + len(key) + len(value) }

// GetSmallResultBytes returns the limit of a read's result that needs no credit from the bulk lane.
func (c *Context) GetSmallResultBytes() int {
	const smallResultDivisor = 16
	return max(c.PieceBytes/smallResultDivisor, 1)
}

// ChargeBackgroundBytes charges bulkshare.Background for rows whose CountPieceBytes total byteCount. Unlike
// a measurement on the loop, that covers their conversion, encoding and garbage collection beside it.
func (c *Context) ChargeBackgroundBytes(byteCount int) {
	const costPerByte = 2 * time.Nanosecond
	c.Bulk.Charge(bulkshare.Background, c.Now, time.Duration(byteCount)*costPerByte)
}

// Caller is the return address of a request.
type Caller struct {
	from, origin kv.NodeID
	group        kv.GroupID
	callID       wire.CallID
}

// GetCaller returns the return address of the request in envelope.
func GetCaller(envelope *wire.Envelope) Caller {
	return Caller{from: envelope.From, origin: envelope.Origin, group: envelope.Group, callID: envelope.CallID}
}

// GetAddress returns the node and call that a response goes to. The node is zero
// for a relayed request.
func (c Caller) GetAddress() (kv.NodeID, wire.CallID) {
	if c.origin != 0 {
		return 0, 0
	}
	return c.from, c.callID
}

// GetRelay returns the node that passed on a relayed request, or zero.
func (c Caller) GetRelay() kv.NodeID {
	if c.origin == 0 || c.origin == c.from {
		return 0
	}
	return c.from
}

// DropMessage reports an invalid message, which then counts as lost.
func (c *Context) DropMessage(envelope *wire.Envelope, cause error) {
	c.Logger.Error("dropped an invalid message", "peer", envelope.From, "group", envelope.Group, "kind", envelope.Body.GetKind(), "error", cause)
}

// Respond sends a response. It does nothing if the caller asked for none.
func (c *Context) Respond(caller Caller, response wire.Message) {
	c.SendResponse(caller, response, false)
}

// SendResponse is Respond with a value for wire.Envelope.MayWait.
func (c *Context) SendResponse(caller Caller, response wire.Message, mayWait bool) {
	if caller.callID != 0 {
		c.Send(caller.from, wire.Envelope{Origin: caller.origin, Group: caller.group, CallID: caller.callID, Body: response, MayWait: mayWait})
	}
}

// GetCallID returns the ID of the call, also for a relayed request.
func (c Caller) GetCallID() wire.CallID { return c.callID }

// WithCallID returns the return address of one call in a batch.
func (c Caller) WithCallID(id wire.CallID) Caller {
	c.callID = id
	return c
}

// RespondToAll sends response to the call of a request, or to every call of a batch.
func (c *Context) RespondToAll(request *wire.Envelope, response wire.Message) {
	caller := GetCaller(request)
	c.Respond(caller, response)
	if batch, isBatch := request.Body.(*wire.PrepareBatch); isBatch {
		for index := range batch.Items {
			c.Respond(caller.WithCallID(batch.Items[index].CallID), response)
		}
	}
}

// SendAcknowledgements sends one message for each run of acknowledgements to one event loop.
func (c *Context) SendAcknowledgements(group kv.GroupID, acknowledgements []wire.Acknowledgement, mayWait bool) {
	for len(acknowledgements) > 0 {
		first, count := &acknowledgements[0], 1
		for count < len(acknowledgements) && acknowledgements[count].Caller == first.Caller && acknowledgements[count].CallID.GetLoop() == first.CallID.GetLoop() {
			count++
		}
		c.batchResult.Acknowledgements, acknowledgements = acknowledgements[:count], acknowledgements[count:]
		c.Send(first.Caller, wire.Envelope{Group: group, CallID: first.CallID, Body: &c.batchResult, MayWait: mayWait})
	}
}

// ScheduleBatch returns when pacer lets a batch leave that begins now.
func (c *Context) ScheduleBatch(pacer *pacing.Pacer, interval time.Duration) time.Duration {
	// Cluster time differs between nodes by a one-way delay at most, whatever their wall clocks say.
	clusterTime := time.Duration(c.Clock.Peek().Microseconds())*time.Microsecond - (c.ReadMonotonic() - c.Now)
	return pacer.ScheduleBatch(c.Now, clusterTime, interval)
}

// GetRestoreStage is wire.CallID.GetRestoreStage of the call.
func (c Caller) GetRestoreStage() directory.RestoreStage {
	return directory.RestoreStage(c.callID.GetRestoreStage())
}

// RedirectAcknowledgement tells the caller of a Prepare that its leaseholder's term has ended without a result.
func (c *Context) RedirectAcknowledgement(group kv.GroupID, acknowledgement *wire.Acknowledgement) {
	c.Send(acknowledgement.Caller, wire.Envelope{Group: group, CallID: acknowledgement.CallID, Body: &wire.Redirect{}})
}
