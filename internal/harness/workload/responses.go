package workload

import (
	"sync"

	"github.com/lemonfield-pay/parakv/client"
)

// outcome is what a client was told about one submission of a transfer.
type outcome uint8

const (
	outcomeNotSubmitted outcome = iota
	outcomeCommitted
	outcomeDuplicate
	outcomeInsufficientFunds
	// outcomeFailed is any other definite failure, such as a timeout.
	outcomeFailed
	outcomeAmbiguous
	outcomeCount
)

func (o outcome) String() string {
	return [outcomeCount]string{"not submitted", "committed", "duplicate", "insufficient funds", "failed", "ambiguous"}[o]
}

type response struct {
	// timestamp is that of the commit, or of the snapshot behind a rejection.
	timestamp client.Timestamp
	outcome   outcome
}

// transferResponses holds the responses to a transfer and to its duplicate.
type transferResponses [2]response

// findCommit returns the commit timestamp of the first committed submission.
func (a *transferResponses) findCommit() (client.Timestamp, bool) {
	for _, response := range a {
		if response.outcome == outcomeCommitted {
			return response.timestamp, true
		}
	}
	return 0, false
}

// balanceRead is the result of reading one balance under load.
type balanceRead struct {
	owner   account
	balance int64
	// timestamp is the commit timestamp of the row.
	timestamp client.Timestamp
	// acknowledged is the newest commit to the account that was acknowledged
	// before the read began.
	acknowledged client.Timestamp
}

// balanceSummary condenses all balances. The total shows whether money is
// conserved, and the checksum whether each account has its own share.
type balanceSummary struct {
	total    int64
	checksum uint64
}

func (s *balanceSummary) addAmount(owner account, amount int64) {
	s.total += amount
	s.checksum += uint64(amount) * (mixBits(uint64(owner)+1) | 1)
}

// auditSnapshot is the result of reading all balances at one timestamp.
type auditSnapshot struct {
	timestamp client.Timestamp
	summary   balanceSummary
}

// ambiguousCommit is a response that GetOutcome has yet to settle.
type ambiguousCommit struct {
	number   transferNumber
	id       client.TransactionID
	response *response
}

// responseChunkSize is the number of transfers or reads per allocation. Chunks never move
// and hold no pointers, so the garbage collector does not scan them.
const responseChunkSize = 1 << 11

// responseLog holds everything that the clients were told. The methods that add
// to it are safe for concurrent use; it is read after the load has ended.
type responseLog struct {
	mutex         sync.Mutex
	chunks        []*[responseChunkSize]transferResponses
	transferCount int
	readChunks    [][]balanceRead
	snapshots     []auditSnapshot
	ambiguous     []ambiguousCommit
}

// addTransfer returns the next transfer number and the storage for its responses.
func (a *responseLog) addTransfer() (transferNumber, *transferResponses) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.transferCount%responseChunkSize == 0 {
		a.chunks = append(a.chunks, new([responseChunkSize]transferResponses))
	}
	number := transferNumber(a.transferCount)
	a.transferCount++
	return number, a.getResponses(number)
}

func (a *responseLog) getResponses(number transferNumber) *transferResponses {
	return &a.chunks[number/responseChunkSize][number%responseChunkSize]
}

func (a *responseLog) addRead(read balanceRead) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.readChunks) == 0 || len(a.readChunks[len(a.readChunks)-1]) == responseChunkSize {
		a.readChunks = append(a.readChunks, make([]balanceRead, 0, responseChunkSize))
	}
	chunk := &a.readChunks[len(a.readChunks)-1]
	*chunk = append(*chunk, read)
}

func (a *responseLog) addSnapshot(snapshot auditSnapshot) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.snapshots = append(a.snapshots, snapshot)
}

func (a *responseLog) addAmbiguous(commit ambiguousCommit) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.ambiguous = append(a.ambiguous, commit)
}
