package workload

import (
	"sync"
	"sync/atomic"
	"time"
)

// chunkTransferCount is the number of consecutive transfers that are checked together.
const chunkTransferCount = 512

// responseChunk holds the responses to consecutive transfers, and to the reads and
// snapshots that started among them.
type responseChunk struct {
	firstNumber transferNumber
	// Each element has one writer, which holds a unit of pendingCount.
	transfers []transferResponses
	// closedAt precedes the start of every request of a later chunk.
	closedAt time.Time
	// pendingCount counts the requests without a final response.
	pendingCount atomic.Int64

	mutex      sync.Mutex
	reads      []balanceRead
	statements []statement
	snapshots  []auditSnapshot
}

// beginRequest requires that another request of the chunk is pending.
func (c *responseChunk) beginRequest() { c.pendingCount.Add(1) }

func (c *responseChunk) endRequest() { c.pendingCount.Add(-1) }

func (c *responseChunk) addRead(read balanceRead) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reads = append(c.reads, read)
}

func (c *responseChunk) addStatement(s statement) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.statements = append(c.statements, s)
}

func (c *responseChunk) addSnapshot(snapshot auditSnapshot) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.snapshots = append(c.snapshots, snapshot)
}

// responseLog holds responses until the checker takes them. It is safe for concurrent use.
type responseLog struct {
	mutex         sync.Mutex
	transferCount int
	openChunk     *responseChunk
	closedChunks  []*responseChunk
}

// beginTransfer returns the next transfer number and the storage for its responses.
// The caller must call endRequest.
func (l *responseLog) beginTransfer() (transferNumber, *transferResponses, *responseChunk) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.openChunk != nil && len(l.openChunk.transfers) == chunkTransferCount {
		l.closeChunkLocked()
	}
	chunk, number := l.beginRequestLocked(), transferNumber(l.transferCount)
	chunk.transfers = append(chunk.transfers, transferResponses{})
	l.transferCount++
	return number, &chunk.transfers[len(chunk.transfers)-1], chunk
}

// beginSnapshot returns the chunk for a snapshot. The caller must call endRequest.
func (l *responseLog) beginSnapshot() *responseChunk {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.beginRequestLocked()
}

func (l *responseLog) beginRequestLocked() *responseChunk {
	if l.openChunk == nil {
		l.openChunk = &responseChunk{firstNumber: transferNumber(l.transferCount), transfers: make([]transferResponses, 0, chunkTransferCount)}
	}
	l.openChunk.beginRequest()
	return l.openChunk
}

func (l *responseLog) closeChunkLocked() {
	l.openChunk.closedAt = time.Now()
	l.closedChunks, l.openChunk = append(l.closedChunks, l.openChunk), nil
}

// closeLog must follow the start of the last request.
func (l *responseLog) closeLog() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.openChunk != nil {
		l.closeChunkLocked()
	}
}

// takeCompleteChunk removes the oldest chunk if all its responses are final, and otherwise returns nil.
func (l *responseLog) takeCompleteChunk() (chunk *responseChunk) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.closedChunks) > 0 && l.closedChunks[0].pendingCount.Load() == 0 {
		chunk, l.closedChunks[0] = l.closedChunks[0], nil
		l.closedChunks = l.closedChunks[1:]
	}
	return chunk
}
