package frontend

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"

	"github.com/lemonfield-pay/parakv/internal/base/budget"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/poller"
	"github.com/lemonfield-pay/parakv/internal/node"
)

// Frontend outlives the nodes of its process, which replaces a node that has lost its data.
type Frontend struct {
	// Draining ends when a shutdown stops accepting requests.
	Draining context.Context
	// GetBackend returns the running node, or the status of a definite failure.
	GetBackend func() (*Backend, error)
	Logger     *slog.Logger
	Metrics    *metrics.Set

	directStreamCount, directStreamSerial, callCount atomic.Int64

	buffers bufferBudget
	uploads uploadLimiter
	shedder callShedder
}

// SetBudgetScale reduces the memory for the input and output of clients. It must precede the first connection.
func (f *Frontend) SetBudgetScale(scale budget.Scale) {
	f.buffers.limits, f.uploads.limits = bufferLimits{scale}, bufferLimits{scale}
}

func (f *Frontend) openBufferAccount(remoteAddress net.Addr, closeConnection func(cause error)) *bufferAccount {
	return f.buffers.openAccount(func(cause error) {
		closeConnection(cause)
		f.Logger.Warn("closed a client connection", "remote_address", remoteAddress, "error", cause)
	})
}

// HasDirectStreams reports whether a direct stream is open.
func (f *Frontend) HasDirectStreams() bool { return f.directStreamCount.Load() > 0 }

// Backend is a running node, with the state that its streams share.
type Backend struct {
	// ctx ends when the node must stop.
	ctx  context.Context
	node *node.Node
	// pollers has one per shard.
	pollers []*poller.Poller
	// socketUsers is held for reading while a direct stream uses a poller.
	socketUsers      sync.RWMutex
	unflushed        unflushedStreams
	clientActivities clientActivities
}

// NewBackend takes a node that runs until ctx ends, and the pollers of its shards.
func NewBackend(ctx context.Context, running *node.Node, shardPollers []*poller.Poller) *Backend {
	return &Backend{ctx: ctx, node: running, pollers: shardPollers}
}

// FlushStreams writes the queued responses of direct streams. Each loop calls it within and after a batch.
func (b *Backend) FlushStreams() { b.unflushed.flushStreams() }

// WaitForDirectStreams returns once no direct stream uses a poller. The context of the
// node must have ended, so that no new one starts.
func (b *Backend) WaitForDirectStreams() {
	b.socketUsers.Lock()
	defer b.socketUsers.Unlock()
}
