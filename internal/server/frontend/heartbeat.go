package frontend

import (
	"maps"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

// Silence is counted in checks, so that a pause of this process counts as one.
const (
	heartbeatCheckInterval = 50 * time.Millisecond
	maxSilentCheckCount    = 16
)

// streamTraffic is a sample of a stream's transport.
type streamTraffic struct {
	hasUnreadInput bool
	// inputBytes rises when input arrives and stays unread, and outputBytes when the socket accepts output.
	inputBytes  int
	outputBytes int64
}

// showsLiveClient requires mutex. Unread input may hold back heartbeats, so it counts as one, unless
// it is unread because the client has stopped receiving.
func (r *requestStream) showsLiveClient(previous, current streamTraffic) bool {
	isReceiving := r.unsentBytes <= pauseUnsentBytes || current.outputBytes > previous.outputBytes
	return current.inputBytes > previous.inputBytes || (current.hasUnreadInput && isReceiving)
}

// watchHeartbeats runs while the stream has open transactions. A paused or partitioned
// client does not close its connection, and would keep its locks until the idle timeout.
func (r *requestStream) watchHeartbeats() {
	if r.connection != nil {
		defer r.connection.watchSilence(r.abortOpenTransactions)()
	}
	var previous streamTraffic
	for silentCheckCount, isWatching := 0, true; isWatching; {
		time.Sleep(heartbeatCheckInterval)
		traffic := r.getTraffic()
		var silentIDs []string
		r.mutex.Lock()
		if silentCheckCount++; r.hasReceived.Swap(false) || r.showsLiveClient(previous, traffic) {
			silentCheckCount = 0
		} else if silentCheckCount == maxSilentCheckCount {
			silentIDs = r.transactions.takeHeartbeatIDs()
		}
		previous, isWatching = traffic, len(r.transactions) > 0
		r.isWatchingHeartbeats = isWatching
		r.mutex.Unlock()
		for _, id := range silentIDs {
			r.backend.abortSilentTransaction([]byte(id))
		}
	}
}

func (r *requestStream) abortOpenTransactions() {
	r.mutex.Lock()
	ids := slices.Collect(maps.Keys(r.transactions))
	clear(r.transactions)
	r.mutex.Unlock()
	for _, id := range ids {
		r.backend.abortSilentTransaction([]byte(id))
	}
}

// takeHeartbeatIDs removes and returns the transactions with sendsHeartbeats.
func (o openTransactions) takeHeartbeatIDs() (ids []string) {
	for id, open := range o {
		if open.sendsHeartbeats {
			ids = append(ids, id)
			delete(o, id)
		}
	}
	return ids
}

// abortSilentTransaction is rollBackTransaction with a retryable error for the steps in progress.
func (b *Backend) abortSilentTransaction(transactionID []byte) {
	b.node.SubmitAll([]*node.Submission{{
		Request:   &parakvv1.Request{Body: &parakvv1.Request_Step{Step: &parakvv1.TransactionStep{TransactionId: transactionID}}},
		Rejection: parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "the transaction's client sent no heartbeat or answer to a ping for %v", maxSilentCheckCount*heartbeatCheckInterval),
		Caller:    coordinator.Respond(func(*parakvv1.Response) {}),
	}}, node.AnyLoop)
	b.rollBackTransaction(transactionID)
}
