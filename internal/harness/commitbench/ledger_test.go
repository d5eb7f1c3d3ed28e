package commitbench

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/invariants"
	"github.com/lemonfield-pay/parakv/internal/node"
)

const (
	initialBalance = 1_000_000_000_000
	accountSkew    = 0.99
	// A transfer writes two balances and these rows: an idempotency key, a fee and audit rows.
	minRowCount, maxRowCount = 2, 10
	// balanceRow is the row index in the key of a balance.
	balanceRow = 15
	// reuseDelay is the time after a response at which the request's structs are reused.
	// The transaction is resolved by then.
	reuseDelay = 200 * time.Millisecond
	// checkedTransferInterval selects the transfers whose rows are read back.
	checkedTransferInterval = 16
	maxRequestBytes         = 2 << 10
	arenaBytes              = 1 << 20
	keysPerRequest          = 1000
)

var rowValueBytes = [maxRowCount]int{32, 1, 100, 100, 100, 100, 100, 100, 100, 100}

// ledger submits the transfers of `parakv bench`, and knows the rows that they must leave.
type ledger struct {
	*cluster
	random *rand.Rand
	// popularity is the cumulative weight of each account.
	popularity []float64
	balances   []int64
	// incarnations is indexed like hosts.
	incarnations []uint32

	submittedCount, committedCount uint64
	totalLatency                   time.Duration
	finishedTransfers              delayQueue[*transfer]
	// idleHost is nil, or passes its transfers to the next host.
	idleHost *host
	// observeResponse may be nil.
	observeResponse func(*transfer, *parakvv1.CommitResponse)
	// arena is the space for keys and values. It is never reused, because a node need not release a request.
	arena               []byte
	allocatedArenaBytes uint64
}

// transfer holds the memory of one request.
type transfer struct {
	request     parakvv1.Request
	body        parakvv1.Request_CommitBatch
	batch       parakvv1.CommitBatchRequest
	operations  [maxRowCount + 2]parakvv1.Operation
	pointers    [maxRowCount + 2]*parakvv1.Operation
	buffer      []byte
	submittedAt time.Duration
	submission  node.Submission
	ledger      *ledger
}

func hashRow(number uint64, row int) uint64 {
	return rand.NewPCG(number, number<<4|uint64(row)).Uint64()
}

func countRows(number uint64) int {
	return minRowCount + int(hashRow(number, maxRowCount)%(maxRowCount-minRowCount+1))
}

// appendKey appends the key of a transfer's row, or of an account's balanceRow.
func appendKey(buffer []byte, number uint64, row int) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(hashRow(number, row)))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, clusterID), number<<4|uint64(row))
}

func appendValue(buffer []byte, number uint64, row int) []byte {
	end, word := len(buffer)+rowValueBytes[row], hashRow(number, row)
	for len(buffer) < end {
		buffer = binary.BigEndian.AppendUint64(buffer, word)
	}
	return buffer[:end]
}

func createLedger(c *cluster, accountCount int) *ledger {
	l := &ledger{cluster: c, random: rand.New(rand.NewPCG(1, 1)), balances: slices.Repeat([]int64{initialBalance}, accountCount)}
	for _, h := range c.hosts {
		l.incarnations = append(l.incarnations, h.node.DescribeCluster().Incarnation)
	}
	var puts []*parakvv1.Operation
	totalWeight := 0.0
	for account := range accountCount {
		totalWeight += math.Pow(float64(account+1), -accountSkew)
		l.popularity = append(l.popularity, totalWeight)
		puts = append(puts, &parakvv1.Operation{
			Type: parakvv1.OperationType_OPERATION_TYPE_PUT, Key: appendKey(nil, uint64(account), balanceRow), Value: strconv.AppendInt(nil, initialBalance, 10),
		})
	}
	for operations := range slices.Chunk(puts, keysPerRequest) {
		id, failure := c.hosts[0].node.CreateTransactionID(&parakvv1.CreateTransactionIdRequest{RecordKey: operations[0].Key})
		if failure != nil {
			c.t.Fatal(failure)
		}
		batch := &parakvv1.CommitBatchRequest{Operations: operations, TransactionId: id}
		l.executeRequest(&parakvv1.Request{Body: &parakvv1.Request_CommitBatch{CommitBatch: batch}}, func(*parakvv1.Response) {})
	}
	return l
}

// executeRequest waits for a successful response, and passes it to inspect.
func (l *ledger) executeRequest(request *parakvv1.Request, inspect func(*parakvv1.Response)) {
	hasResponse := false
	l.hosts[0].node.Submit(request, func(response *parakvv1.Response) {
		if hasResponse = true; response.GetError() != nil {
			l.t.Fatalf("request failed: %v", response.GetError())
		}
		inspect(response)
	})
	l.runUntil("the request has a response", func() bool { return hasResponse })
}

// submitTransfers submits transfers with exponential gaps. It does not wait for the last responses.
func (l *ledger) submitTransfers(transferCount int, transfersPerSecond float64) {
	for range transferCount {
		l.advanceTo(l.now + time.Duration(l.random.ExpFloat64()/transfersPerSecond*float64(time.Second)))
		l.submitTransfer()
	}
}

func (l *ledger) sampleAccount() uint64 {
	account, _ := slices.BinarySearch(l.popularity, l.random.Float64()*l.popularity[len(l.popularity)-1])
	return uint64(account)
}

func (l *ledger) submitTransfer() {
	number, t := l.submittedCount, l.allocateTransfer()
	l.submittedCount++
	if cap(l.arena) < maxRequestBytes {
		l.arena = make([]byte, 0, arenaBytes)
		l.allocatedArenaBytes += arenaBytes
	}
	t.buffer, t.batch.Operations = l.arena, t.pointers[:0]
	source, target := l.sampleAccount(), l.sampleAccount()
	for target == source {
		target = l.sampleAccount()
	}
	amount, fee := 1+l.random.Int64N(10_000), 1+l.random.Int64N(10)
	l.balances[source] -= amount + fee
	l.balances[target] += amount
	for row := range countRows(number) {
		operation := t.addOperation(parakvv1.OperationType_OPERATION_TYPE_PUT_IF_ABSENT, number, row)
		operation.Value = t.claimBytes(appendValue(t.buffer, number, row))
		if row == 0 {
			t.addOperation(parakvv1.OperationType_OPERATION_TYPE_ADD, source, balanceRow).Delta = -amount - fee
			t.addOperation(parakvv1.OperationType_OPERATION_TYPE_ADD, target, balanceRow).Delta = amount
		}
	}
	hostIndex := l.random.IntN(*coordinatorCount)
	if l.hosts[hostIndex] == l.idleHost {
		hostIndex = (hostIndex + 1) % nodeCount
	}
	coordinator := l.hosts[hostIndex].node
	t.batch.TransactionId = t.claimBytes(parakvv1.TransactionID{
		ClusterID: clusterID, NodeID: uint32(coordinator.GetID()), Incarnation: l.incarnations[hostIndex], Nonce: l.random.Uint64(),
		DeadlineMicroseconds: coordinator.ReadClusterTime().Add(5 * time.Second).Microseconds(), RecordKey: t.operations[0].Key,
	}.AppendEncoded(t.buffer))
	l.arena, t.submittedAt = t.buffer[len(t.buffer):], l.now
	t.submission = node.Submission{Request: &t.request, RequestBytes: len(t.buffer), Caller: t}
	coordinator.SubmitAll([]*node.Submission{&t.submission}, node.AnyLoop)
}

func (l *ledger) allocateTransfer() *transfer {
	if l.finishedTransfers.getDueTime() <= l.now {
		return *l.finishedTransfers.pop()
	}
	t := &transfer{ledger: l}
	t.request.Body, t.body.CommitBatch = &t.body, &t.batch
	return t
}

// Respond implements coordinator.Caller.
func (t *transfer) Respond(response *parakvv1.Response) {
	l := t.ledger
	if response.GetCommitBatch().GetCommitTimestamp() == 0 {
		l.t.Fatalf("a transfer has response=%v, expected a commit", response)
	}
	l.committedCount++
	l.totalLatency += l.now - t.submittedAt
	if l.observeResponse != nil {
		l.observeResponse(t, response.GetCommitBatch())
	}
	*l.finishedTransfers.push(l.now + reuseDelay) = t
}

// Release implements coordinator.Caller. A remaining reference then causes a wrong result.
func (t *transfer) Release() { invariants.PoisonBytes(t.buffer) }

func (t *transfer) addOperation(operationType parakvv1.OperationType, number uint64, row int) *parakvv1.Operation {
	operation := &t.operations[len(t.batch.Operations)]
	*operation = parakvv1.Operation{Type: operationType, Key: t.claimBytes(appendKey(t.buffer, number, row))}
	t.batch.Operations = append(t.batch.Operations, operation)
	return operation
}

// claimBytes returns the bytes that were appended to t.buffer to make extended.
func (t *transfer) claimBytes(extended []byte) []byte {
	start := len(t.buffer)
	t.buffer = extended
	return slices.Clip(extended[start:])
}

// checkResults requires that every transfer committed, and reads every balance and a sample of the rows.
func (l *ledger) checkResults() {
	l.runUntil("every transfer has committed", func() bool { return l.committedCount == l.submittedCount })
	var keys, expectedValues [][]byte
	for account, balance := range l.balances {
		keys, expectedValues = append(keys, appendKey(nil, uint64(account), balanceRow)), append(expectedValues, strconv.AppendInt(nil, balance, 10))
	}
	for number := uint64(0); number < l.submittedCount; number += checkedTransferInterval {
		for row := range countRows(number) {
			keys, expectedValues = append(keys, appendKey(nil, number, row)), append(expectedValues, appendValue(nil, number, row))
		}
	}
	for chunk := range slices.Chunk(keys, keysPerRequest) {
		l.executeRequest(&parakvv1.Request{Body: &parakvv1.Request_Get{Get: &parakvv1.GetRequest{Keys: chunk}}}, func(response *parakvv1.Response) {
			for index, key := range chunk {
				if value := response.GetGet().GetRows()[index].GetValue(); !bytes.Equal(value, expectedValues[index]) {
					l.t.Fatalf("key=%x has value=%q, expected %q", key, value, expectedValues[index])
				}
			}
		})
		expectedValues = expectedValues[len(chunk):]
	}
}
