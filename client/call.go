package client

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// largeRequestBytes is the size above which a request takes noticeable time to
// transfer, and its buffer is too large to pool.
const largeRequestBytes = 64 << 10

// frameHeadroomBytes precede an encoded request. They fit a frame's header, a tag and a length.
const frameHeadroomBytes = parakvv1.DirectFrameHeaderBytes + 1 + binary.MaxVarintLen32

type callState uint8

const (
	callQueued callState = iota
	callSent
	// callDropped is a call that will never be sent.
	callDropped
)

// call is one request on a connection. The caller's goroutine encodes it, so no
// other goroutine ever reads the caller's keys and values.
type call struct {
	id uint64
	// isStep is set for a step of an interactive transaction, which no other node can take.
	isStep, isRollback bool
	// transactionID is that of a step.
	transactionID TransactionID
	// queuedAt is the time since monotonicOrigin.
	queuedAt time.Duration
	// The connection's mutex guards these five once queued. encoded is nil once sent.
	encoded      *byteBuffer
	requestBytes int
	state        callState
	sentAt       time.Time
	// sendDeadline is set for a commit, which fails instead of being sent later.
	sendDeadline time.Time
	// done receives once, after response or err is set.
	done     chan struct{}
	response *parakvv1.Response
	err      error
	pool     *sync.Pool
}

func (c *connection) allocateCall() *call {
	if recycled, found := c.callPool.Get().(*call); found {
		return recycled
	}
	return &call{done: make(chan struct{}, 1), pool: &c.callPool}
}

// appendRequest encodes request after any earlier one. Protobuf decodes
// concatenated messages as their merge.
func (c *call) appendRequest(request *parakvv1.Request, requestBytes int) {
	offset := frameHeadroomBytes + c.requestBytes
	c.requestBytes += requestBytes
	c.encoded.bytes = slices.Grow(c.encoded.bytes, offset+requestBytes-len(c.encoded.bytes))[:offset+requestBytes]
	if _, err := request.MarshalToSizedBufferVT(c.encoded.bytes[offset:]); err != nil {
		panic("encode request: " + err.Error())
	}
}

// countLargeBytes returns the size of a large request, and 0 for any other.
func (c *call) countLargeBytes() int {
	if c.requestBytes > largeRequestBytes {
		return c.requestBytes
	}
	return 0
}

func (c *call) isOverdue(now time.Time) bool {
	return !c.sendDeadline.IsZero() && now.After(c.sendDeadline)
}

func (c *call) complete(response *parakvv1.Response, err error) {
	c.response, c.err = response, err
	c.done <- struct{}{}
}

// takeResult recycles a call whose done was received.
func (c *call) takeResult() (*parakvv1.Response, error) {
	response, err := c.response, c.err
	*c = call{done: c.done, pool: c.pool}
	c.pool.Put(c)
	if err == nil {
		err = convertError(response.GetError())
	}
	return response, err
}
