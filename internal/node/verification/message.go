package verification

import (
	"math"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/replication/replica"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc/rowcodec"
	"github.com/lemonfield-pay/parakv/internal/transaction/dispute"
)

// capabilityProbe is the generation of a request that asks for response.isExtended. v0.1.1 ignores the
// generation of a request without an operation, and drops a message with a field that it does not know.
const capabilityProbe kv.HandoverID = math.MaxUint64

// request is the payload of a wire.Verification. At most one of its operations is set.
// Without any, it asks only for the state of the group's replica.
type request struct {
	group kv.GroupID
	// generation is that of the spans to which page or repair applies.
	generation kv.HandoverID

	page       *mvcc.PageRequest
	repair     *repairRequest
	needsFlush bool
	verdict    *replica.Verdict
	routes     *routeRequest

	// copyCheck accompanies the page or the repair of a copyStep. Only a node whose response had isExtended may get it.
	copyCheck *copyCheckRequest
	// disputes is an operation, or accompanies a verdict. It needs clusterversion.DisputedRows.
	disputes *disputeRequest
}

func (r *request) Code(c *codec.Codec) {
	codec.Uint(c, &r.group)
	codec.Uint(c, &r.generation)
	codec.Optional(c, &r.page, (*mvcc.PageRequest).Code)
	codec.Optional(c, &r.repair, (*repairRequest).Code)
	c.Bool(&r.needsFlush)
	codec.Optional(c, &r.verdict, (*replica.Verdict).Code)
	codec.Optional(c, &r.routes, (*routeRequest).Code)
	if c.HasSuffix(r.copyCheck != nil || r.disputes != nil) {
		codec.Optional(c, &r.copyCheck, (*copyCheckRequest).Code)
		if r.page != nil {
			codec.Uint(c, &r.page.Since)
			c.Bool(&r.page.SelectsOutcomesByCommit)
		}
	}
	if c.HasSuffix(r.disputes != nil) {
		codec.Optional(c, &r.disputes, (*disputeRequest).Code)
	}
}

type disputeRequest struct {
	update dispute.Update
	// comparedIncarnation is the run that has stored the repairs of update. Any other ends no dispute.
	comparedIncarnation uint32
	// needsFlush starts a flush after a change.
	needsFlush bool
	// listedKeys, if set, selects response.disputes.
	listedKeys *rowcodec.Bounds
}

func (r *disputeRequest) Code(c *codec.Codec) {
	r.update.Code(c)
	codec.Uint(c, &r.comparedIncarnation)
	c.Bool(&r.needsFlush)
	codec.Optional(c, &r.listedKeys, (*rowcodec.Bounds).Code)
}

type copyCheckRequest struct {
	// gaps are those of the copy in a request to its reference, and empty in one to the copy.
	gaps []wire.RowGap
}

func (r *copyCheckRequest) Code(c *codec.Codec) { codec.Slice(c, &r.gaps, (*wire.RowGap).Code) }

type repairRequest struct {
	rows []mvcc.StoredRow
	// floor is the history floor of the compared page, and horizons are those that the replica reported with it.
	floor    hlc.Timestamp
	horizons mvcc.Horizons
}

func (r *repairRequest) Code(c *codec.Codec) {
	codec.Slice(c, &r.rows, (*mvcc.StoredRow).Code)
	codec.Uint(c, &r.floor)
	r.horizons.Code(c)
}

type routeRequest struct {
	// listedGroups are those whose spans are needed, and not only their digest.
	listedGroups []kv.GroupID
}

func (r *routeRequest) Code(c *codec.Codec) { codec.UintSlice(c, &r.listedGroups) }

type response struct {
	incarnation uint32
	// state is that after the operation.
	state replica.RowState
	// isServed is false if the state did not permit the operation.
	isServed           bool
	hasUnflushedRepair bool
	page               *mvcc.Page
	routes             *routeReport
	// isExtended adds the fields that v0.1.1 does not decode. It is set in the response
	// to a capabilityProbe or a copyCheckRequest, in one to the responder's own node, and for row gaps from clusterversion.DisputedRows on.
	isExtended bool
	// hasDisputes is never set before clusterversion.DisputedRows.
	hasDisputes bool
	disputes    dispute.Set
}

func (r *response) Code(c *codec.Codec) {
	codec.Uint(c, &r.incarnation)
	r.state.Code(c)
	c.Bool(&r.isServed)
	c.Bool(&r.hasUnflushedRepair)
	codec.Optional(c, &r.page, (*mvcc.Page).Code)
	codec.Optional(c, &r.routes, (*routeReport).Code)
	if c.HasSuffix(r.isExtended || r.hasDisputes) {
		c.Bool(&r.isExtended)
		c.Bool(&r.state.HasRowGaps)
		if r.page != nil {
			codec.Uint(c, &r.page.FirstKeyTimestamp)
		}
	}
	if c.HasSuffix(r.hasDisputes) {
		c.Bool(&r.hasDisputes)
		r.disputes.Code(c)
	}
}

// routeReport describes a node's copy of the directory, and the groups whose lease it holds.
type routeReport struct {
	directoryVersion uint64
	directoryDigest  []byte
	owners           []ownerReport
}

func (r *routeReport) Code(c *codec.Codec) {
	codec.Uint(c, &r.directoryVersion)
	c.Bytes(&r.directoryDigest)
	codec.Slice(c, &r.owners, (*ownerReport).Code)
}

// ownerReport has Spans only for routeRequest.listedGroups.
type ownerReport struct {
	directory.OwnedSpans
	spanDigest []byte
}

func (r *ownerReport) Code(c *codec.Codec) {
	r.OwnedSpans.Code(c)
	c.Bytes(&r.spanDigest)
}
