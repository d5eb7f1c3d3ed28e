package frontend

import (
	"sync"
	"sync/atomic"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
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
		defer r.connection.watchSilence(func() { r.handleSilence(true) })()
	}
	var previous streamTraffic
	for silentCheckCount, isWatching := 0, true; isWatching; {
		time.Sleep(heartbeatCheckInterval)
		traffic := r.getTraffic()
		r.mutex.Lock()
		if silentCheckCount++; r.hasReceived.Swap(false) || r.showsLiveClient(previous, traffic) {
			silentCheckCount = 0
		}
		previous, isWatching = traffic, len(r.transactions) > 0
		r.isWatchingHeartbeats = isWatching
		r.mutex.Unlock()
		if silentCheckCount == maxSilentCheckCount {
			silentCheckCount = 0
			r.handleSilence(false)
		}
		if r.partialFrameReportCount.Load() >= slowFrameReportCount {
			r.restartIdleTimeouts()
		}
	}
}

// slowFrameReportCount progress frames take at least 500 ms.
const slowFrameReportCount = 10

// restartIdleTimeouts covers each transaction with sendsHeartbeats, because an incomplete frame may have a step of any.
func (r *requestStream) restartIdleTimeouts() {
	r.partialFrameReportCount.Store(0)
	for _, id := range r.listTransactions(false) {
		r.backend.node.RestartIdleTimeout([]byte(id))
	}
}

// listTransactions leaves out those without sendsHeartbeats, unless includesAll is set.
func (r *requestStream) listTransactions(includesAll bool) (ids []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.transactions.removeExpired(r.backend.node.ReadClusterTime())
	for id, open := range r.transactions {
		if open.sendsHeartbeats || includesAll {
			ids = append(ids, id)
		}
	}
	return ids
}

func (r *requestStream) handleSilence(isConnectionSilent bool) {
	for _, id := range r.listTransactions(isConnectionSilent) {
		r.silence.recordSilence()
		r.backend.abortSilentTransaction([]byte(id))
	}
}

func (r *requestStream) wasClientSilent() bool {
	return r.silence.isRecent() || (r.connection != nil && r.connection.silence.isRecent())
}

func (b *Backend) abortSilentTransaction(transactionID []byte) {
	b.node.AbortSilentTransaction(transactionID, parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
		"the transaction's client sent no heartbeat or answer to a ping for %v", maxSilentCheckCount*heartbeatCheckInterval))
}

// lockDeferralDuration is how long after a silence a client's steps take no lock before the commit. A client whose
// CPU is saturated is silent between any two steps, and would otherwise lose every attempt.
const lockDeferralDuration = parakvv1.DefaultIdleTimeout

// maxCountedRequestGap is how much of the time between two requests counts towards
// lockDeferralDuration, because the client may spend that time on attempts at other nodes.
const maxCountedRequestGap = time.Second

// silenceRecord is what remains of lockDeferralDuration since a client was last found silent.
type silenceRecord struct {
	// remainingNanoseconds changes only under mutex.
	remainingNanoseconds atomic.Int64
	mutex                sync.Mutex
	updatedAt            time.Time
	// hasBegun is set by the first transaction of the client.
	hasBegun atomic.Bool
}

func (s *silenceRecord) recordSilence() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updatedAt = time.Now()
	s.remainingNanoseconds.Store(int64(lockDeferralDuration))
}

// isRecent counts as one request.
func (s *silenceRecord) isRecent() bool {
	if s.remainingNanoseconds.Load() <= 0 {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	gap := time.Since(s.updatedAt)
	s.updatedAt = s.updatedAt.Add(gap)
	return s.remainingNanoseconds.Add(-int64(min(gap, maxCountedRequestGap))) > 0
}
