package frontend

import (
	"hash/crc32"
	"sync"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/transaction/coordinator"
)

const (
	// silentAbortRetention covers one attempt on each node of a large cluster.
	silentAbortRetention = 5 * time.Minute
	silentAbortSlotCount = 1024
)

// silentAborts has the record keys of the transactions that were reported as aborted after a silence. That key is all
// that identifies a retry on a new connection without Error.priority. A wrong match only defers locks.
type silentAborts struct {
	mutex sync.Mutex
	slots [silentAbortSlotCount]silentAbort
}

type silentAbort struct {
	keyHash    uint32
	reportedAt time.Time
}

func hashRecordKey(transactionID []byte) uint32 {
	id, _ := parakvv1.DecodeTransactionID(transactionID) // The coordinator rejects a malformed ID.
	return crc32.ChecksumIEEE(id.RecordKey)
}

// observeFailure takes the error of a step, or nil.
func (a *silentAborts) observeFailure(transactionID []byte, failure *parakvv1.Error) {
	if !coordinator.IsSilentClientPriority(failure.GetPriority()) {
		return
	}
	keyHash := hashRecordKey(transactionID)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.slots[keyHash%silentAbortSlotCount] = silentAbort{keyHash, time.Now()}
}

// observeBegin records a silence for client if its first transaction may be such a retry.
// Clients with earlier transactions keep pipelining their writes to a hot key.
func (a *silentAborts) observeBegin(transactionID []byte, client *silenceRecord) {
	if client.hasBegun.Swap(true) {
		return
	}
	keyHash := hashRecordKey(transactionID)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if abort := a.slots[keyHash%silentAbortSlotCount]; abort.keyHash == keyHash && time.Since(abort.reportedAt) < silentAbortRetention {
		client.recordSilence()
	}
}
