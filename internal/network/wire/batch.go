package wire

import (
	"bytes"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

func init() {
	register[PrepareBatch]()
	register[BatchResult]()
}

// PrepareBatch carries the Prepares of one coordinator's step to one group. One BatchResult
// acknowledges those that are replicated at once. A Prepare that waits or fails gets its own response.
type PrepareBatch struct {
	Items []PrepareItem
}

// PrepareItem is a Prepare and its call.
type PrepareItem struct {
	CallID  CallID
	Prepare Prepare
	// record backs a decoded Prepare.Staging.
	record command.Record
}

// AddItem appends a shallow copy of prepare. Unlike a literal, it copies that only once.
func (m *PrepareBatch) AddItem(id CallID, prepare *Prepare) {
	m.Items = slices.Grow(m.Items, 1)[:len(m.Items)+1]
	item := &m.Items[len(m.Items)-1]
	item.CallID = id
	item.Prepare = *prepare
}

func (*PrepareBatch) GetKind() Kind { return KindPrepareBatch }

func (m *PrepareBatch) Code(c *codec.Codec) {
	codec.ReusedSlice(c, &m.Items, func(item *PrepareItem, c *codec.Codec) {
		codec.Fixed(c, &item.CallID)
		if c.IsDecoding() {
			item.Prepare.Staging = &item.record
		}
		item.Prepare.Code(c)
	})
}

// Acknowledgement is the result that a Prepare has once its entry is committed.
type Acknowledgement struct {
	Caller kv.NodeID
	CallID CallID
	// LockTimestamp is zero if the entry fences the Prepare. Rejection is then an encoded PrepareResult.
	LockTimestamp hlc.Timestamp
	Rejection     []byte
	// Path has the Prepare's latency so far.
	Path tracing.Path
}

// GetResult returns the response to the Prepare. A malformed rejection proves nothing, like PrepareClosed.
func (m *Acknowledgement) GetResult() PrepareResult {
	if m.LockTimestamp != 0 {
		return PrepareResult{Status: PrepareReplicated, LockTimestamp: m.LockTimestamp}
	}
	var result PrepareResult
	if codec.Decode(m.Rejection, &result) != nil || result.Status == PrepareReplicated {
		return PrepareResult{Status: PrepareClosed}
	}
	return result
}

// FindRecentAcknowledgement returns the index of the acknowledgement with lockTimestamp, which is
// unique, or -1. It searches only the last ones, so that a backlog does not make it slow.
func FindRecentAcknowledgement(acknowledgements []Acknowledgement, lockTimestamp hlc.Timestamp) int {
	const maxSearchedCount = 256
	for index := len(acknowledgements) - 1; index >= max(len(acknowledgements)-maxSearchedCount, 0); index-- {
		if acknowledgements[index].LockTimestamp == lockTimestamp {
			return index
		}
	}
	return -1
}

// codeAcknowledgements copies a decoded Rejection, so an Acknowledgement may outlive its message.
// The Prepares of one batch usually have equal Paths, so a Path is encoded only if it differs from the previous one.
func codeAcknowledgements(c *codec.Codec, acknowledgements *[]Acknowledgement) {
	var previousPath tracing.Path
	codec.ReusedSlice(c, acknowledgements, func(m *Acknowledgement, c *codec.Codec) {
		codec.Uint(c, &m.Caller)
		codec.Fixed(c, &m.CallID)
		codec.Fixed(c, &m.LockTimestamp)
		c.Bytes(&m.Rejection)
		if c.IsDecoding() && m.Rejection != nil {
			m.Rejection = bytes.Clone(m.Rejection)
		}
		hasNewPath := !c.IsDecoding() && m.Path != previousPath
		c.Bool(&hasNewPath)
		if hasNewPath {
			m.Path.Code(c)
			previousPath = m.Path
		} else if c.IsDecoding() {
			m.Path = previousPath
		}
	})
}

// BatchResult acknowledges calls of the event loop that its envelope's call ID names.
type BatchResult struct {
	Acknowledgements []Acknowledgement
}

func (*BatchResult) GetKind() Kind { return KindBatchResult }

func (m *BatchResult) Code(c *codec.Codec) {
	codeAcknowledgements(c, &m.Acknowledgements)
}
