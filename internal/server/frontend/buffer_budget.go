package frontend

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/budget"
	"github.com/lemonfield-pay/parakv/internal/network/poller"
)

const (
	// fullUploadBytes and minUploadBytes bound bufferLimits.getMaxUploadBytes.
	fullUploadBytes = 128 << 20
	minUploadBytes  = 2 * parakvv1.MaxMessageBytes
	evictionTimeout = 5 * time.Second
	// evictionInterval spaces the searches for a stalled connection that find none.
	evictionInterval = 100 * time.Millisecond
)

// bufferLimits has the limits of an uploadLimiter and a bufferBudget.
type bufferLimits struct{ scale budget.Scale }

// getMaxUploadBytes is below getShedBytes. A client interleaves the messages of its calls, so none of a burst may be
// complete before nearly all have arrived, and steps wait behind an earlier one. Neither is a slow client.
func (l bufferLimits) getMaxUploadBytes() int {
	return max(l.scale.ReduceBytes(fullUploadBytes), minUploadBytes)
}

// getShedBytes is the usage above which large reads are rejected, and connections are closed after evictionTimeout without progress.
func (l bufferLimits) getShedBytes() int64 { return int64(l.getMaxUploadBytes()) * 3 / 2 }

// getMaxBytes is the usage above which connections are closed in any case.
func (l bufferLimits) getMaxBytes() int64 { return 2 * l.getShedBytes() }

// bufferBudget bounds the memory whose release depends on a client: requests that
// are not submitted yet, and responses that are not sent yet. The zero value is ready.
type bufferBudget struct {
	limits       bufferLimits
	usedBytes    atomic.Int64
	nextSearchAt atomic.Int64

	mutex    sync.Mutex
	accounts map[*bufferAccount]struct{}
}

// bufferAccount is one connection's part of a bufferBudget.
type bufferAccount struct {
	budget          *bufferBudget
	closeConnection func(cause error)

	mutex     sync.Mutex
	heldBytes int
	// progressAt is when heldBytes last fell or was zero.
	progressAt time.Duration
	isClosed   bool
}

// openAccount returns an account that the caller must close.
func (b *bufferBudget) openAccount(closeConnection func(cause error)) *bufferAccount {
	account := &bufferAccount{budget: b, closeConnection: closeConnection}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.accounts == nil {
		b.accounts = map[*bufferAccount]struct{}{}
	}
	b.accounts[account] = struct{}{}
	return account
}

// admitRows returns an error that must replace the response to a read, or nil.
func (b *bufferBudget) admitRows(responseBytes int) *parakvv1.Error {
	if budget.IsSmall(responseBytes) {
		return nil
	}
	if b.evictConnections(); b.usedBytes.Load() <= b.limits.getShedBytes() {
		return nil
	}
	return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_OVERLOADED, "the node's clients send or receive too slowly: buffered_bytes=%d exceeds %d", b.usedBytes.Load(), b.limits.getShedBytes())
}

// evictConnections closes the connections that have held the most for the longest.
func (b *bufferBudget) evictConnections() {
	if usedBytes := b.usedBytes.Load(); usedBytes <= b.limits.getShedBytes() || (usedBytes <= b.limits.getMaxBytes() && int64(poller.ReadClock()) < b.nextSearchAt.Load()) {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for usedBytes := b.usedBytes.Load(); usedBytes > b.limits.getShedBytes(); usedBytes = b.usedBytes.Load() {
		minStallTime := evictionTimeout
		if usedBytes > b.limits.getMaxBytes() {
			minStallTime = 0
		}
		evicted := b.findCostliestAccount(minStallTime)
		if evicted == nil {
			break
		}
		b.removeAccount(evicted)
		// The caller may hold a mutex of that connection.
		go evicted.closeConnection(fmt.Errorf("the connection sends or receives too slowly while the node has buffered_bytes=%d", usedBytes))
	}
	b.nextSearchAt.Store(int64(poller.ReadClock() + evictionInterval))
}

// findCostliestAccount requires mutex. It returns nil if no account has held bytes for minStallTime.
func (b *bufferBudget) findCostliestAccount(minStallTime time.Duration) (costliest *bufferAccount) {
	now, highestCost := poller.ReadClock(), 0.0
	for account := range b.accounts {
		account.mutex.Lock()
		stallTime := max(now-account.progressAt, 0)
		if cost := float64(account.heldBytes) * (stallTime + evictionInterval).Seconds(); cost > highestCost && stallTime >= minStallTime {
			costliest, highestCost = account, cost
		}
		account.mutex.Unlock()
	}
	return costliest
}

// removeAccount requires mutex.
func (b *bufferBudget) removeAccount(account *bufferAccount) {
	delete(b.accounts, account)
	account.mutex.Lock()
	defer account.mutex.Unlock()
	b.usedBytes.Add(int64(-account.heldBytes))
	account.heldBytes, account.isClosed = 0, true
}

// close releases all bytes of the account, and may be repeated.
func (a *bufferAccount) close() {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	a.budget.removeAccount(a)
}

// addBytes releases bytes if byteCount is negative. It has no effect on a closed account.
func (a *bufferAccount) addBytes(byteCount int) {
	if byteCount == 0 {
		return
	}
	a.mutex.Lock()
	if !a.isClosed {
		if a.heldBytes == 0 || byteCount < 0 {
			a.progressAt = poller.ReadClock()
		}
		a.heldBytes += byteCount
		a.budget.usedBytes.Add(int64(byteCount))
	}
	a.mutex.Unlock()
	if byteCount > 0 {
		a.budget.evictConnections()
	}
}
