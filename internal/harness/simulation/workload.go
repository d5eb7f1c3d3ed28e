package simulation

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/history"
)

// keyKind is the middle part of a key, after its partition.
type keyKind string

const (
	// kindAccount is a small balance that only adds change, so it is often near its minimum.
	kindAccount keyKind = "account"
	// kindExtreme is a balance near the limits of int64.
	kindExtreme keyKind = "extreme"
	// kindLarge is a balance for adds of 128 bits.
	kindLarge keyKind = "large"
	kindList  keyKind = "list"
	// kindRegister takes every operation, with few distinct values.
	kindRegister keyKind = "register"
	// kindUnique is written at most once, with a value that names its transaction.
	kindUnique keyKind = "unique"
)

const (
	// appendsPerListGeneration bounds the length of lists, and makes new keys appear in scanned spans.
	appendsPerListGeneration = 40
	maxClientCount           = 64
)

func formatPartition(partition int) string { return string(rune('a' + partition)) }

func formatKey(partition int, kind keyKind, number int) string {
	return fmt.Sprintf("%s/%s/%d", formatPartition(partition), kind, number)
}

var actionsByName = map[string]func(*client){
	"transfer":    (*client).commitTransfers,
	"mixed_batch": func(c *client) { c.commitBatch(c.generateOperations(c.sampleOperationCount())) },
	"append":      (*client).appendWithCondition,
	"interactive": (*client).runInteractive,
	"get":         (*client).readKeys,
	"scan":        (*client).scanSpan,
	"snapshot":    (*client).readSnapshot,
	"get_outcome": (*client).queryRecentOutcome,
}

var actionNames = slices.Sorted(maps.Keys(actionsByName))

// workload is the state that the clients share.
type workload struct {
	cluster  *Cluster
	scenario *scenario
	injector *injector
	random   random
	// newestTransfer is the idempotency key of any client's last transfer, which may be in flight.
	newestTransfer string
	// clientCount is the number of clients that have not finished.
	clientCount int
	attempts    []*attempt
	// timestamps holds the commit timestamps so far, for historical reads.
	timestamps  []uint64
	uniqueCount int
	appendCount int
	addCount    int
	counts      map[string]uint64
}

// generateLoad starts bursts of clients until end. The load is open loop, so that
// requests keep arriving during a failover, and bursts make conflicts likely at a
// low average rate.
func (c *client) generateLoad(end time.Duration) {
	for c.cluster.now < end {
		burstSize := c.random.sampleInteger(1, c.scenario.maxBurstSize)
		for range min(burstSize, maxClientCount-c.clientCount) {
			c.startClient((*client).performActions)
		}
		c.task.sleep(time.Duration(c.random.ExpFloat64() * float64(burstSize) * float64(c.scenario.meanArrivalGap)))
	}
}

func (c *client) performActions() {
	c.task.sleep(c.random.sampleDuration(10*time.Microsecond, 10*time.Millisecond))
	if c.random.sampleChance(0.25) {
		c.scope = new(c.samplePartition())
	}
	// An action that follows another at once tests freshness.
	for hasNext := true; hasNext; hasNext = c.random.sampleChance(0.4) {
		actionsByName[sampleElement(c.random, c.scenario.actionNames...)](c)
	}
}

func (c *client) samplePartition() int {
	if c.scope != nil {
		return *c.scope
	}
	return c.random.IntN(c.scenario.partitionCount)
}

func (c *client) sampleKey(kind keyKind) string {
	number := c.random.IntN(c.scenario.keysPerKind)
	if kind == kindList {
		number += c.appendCount / appendsPerListGeneration
	}
	return formatKey(c.samplePartition(), kind, number)
}

func (c *client) sampleReadKeys() []string {
	keys := make([]string, sampleElement(c.random, 1, 1, 2, 3, 6))
	for index := range keys {
		keys[index] = c.sampleKey(sampleElement(c.random, kindAccount, kindAccount, kindExtreme, kindLarge, kindList, kindRegister))
	}
	return keys
}

func (c *client) sampleScan() history.Scan {
	scan := history.Scan{Reverse: c.random.sampleChance(0.3)}
	switch prefix := formatPartition(c.samplePartition()) + "/"; c.random.IntN(4) {
	case 0:
		kind := string(sampleElement(c.random, kindAccount, kindList, kindRegister))
		scan.Start, scan.End = prefix+kind, prefix+kind+"0"
	case 1:
		scan.Start, scan.End = prefix, prefix+string(kindUnique)
	case 2:
		first, second := c.sampleReadKeys()[0], c.sampleReadKeys()[0]+"0"
		scan.Start, scan.End = min(first, second), max(first, second)
	default:
		scan.Start = sampleElement(c.random, "", prefix)
	}
	return scan
}

func (w *workload) createUniqueValue() string {
	w.uniqueCount++
	return "u" + strconv.Itoa(w.uniqueCount)
}

// createMarker returns a write that reveals its transaction's outcome to the final audit.
func (c *client) createMarker() history.Operation {
	value := c.createUniqueValue()
	return history.Operation{Type: history.OperationPut, Key: formatKey(c.samplePartition(), kindUnique, c.uniqueCount), Value: value}
}

func (c *client) createAppend(key, list string) history.Operation {
	c.appendCount++
	return history.Operation{Type: history.OperationAppend, Key: key, Value: history.AppendElement(list, c.createUniqueValue())}
}

// generateTransfer returns a ledger transfer, which is sometimes a duplicate.
func (c *client) generateTransfer() []history.Operation {
	idempotency := c.createMarker()
	idempotency.Type = history.OperationPutIfAbsent
	// One draw with the combined probability would change the run of every seed.
	for range 2 {
		if c.newestTransfer != "" && c.random.sampleChance(0.15) {
			idempotency.Key = c.newestTransfer
			break
		}
	}
	c.newestTransfer = idempotency.Key
	amount, fee := int64(c.random.IntN(12)), int64(c.random.IntN(2))
	transfer := []history.Operation{
		idempotency,
		{Type: history.OperationAdd, Key: c.sampleKey(kindAccount), Delta: -amount - fee, WithResult: c.sampleWithResult()},
		{Type: history.OperationAdd, Key: c.sampleKey(kindAccount), Delta: amount, WithResult: c.sampleWithResult()},
		{Type: history.OperationAdd, Key: c.sampleKey(kindAccount), Delta: fee, CreateIfAbsent: true},
	}[:c.random.sampleInteger(3, 4)]
	// Half of the idempotency keys have a second row, so that either rejection of a duplicate may arrive first.
	if key := idempotency.Key; key[len(key)-1]%2 == 0 {
		transfer = append(transfer, history.Operation{Type: history.OperationPutIfAbsent, Key: formatPartition(0) + key[1:] + "/fee", Value: c.createUniqueValue()})
	}
	return transfer
}

func (c *client) sampleOperationCount() int {
	return sampleElement(c.random, 1, 1, 1, 2, 2, 2, 3, 3, 5, 12)
}

func (c *client) generateOperations(count int) []history.Operation {
	operations := make([]history.Operation, count)
	for index := range operations {
		operations[index] = c.generateOperation()
	}
	return operations
}

func (c *client) generateOperation() history.Operation {
	r := c.random
	key, value := c.sampleKey(kindRegister), sampleElement(r, "", "0", "1", "1", "7", "07")
	switch r.IntN(16) {
	case 0, 1, 2:
		return c.sampleAdd(c.sampleKey(kindAccount))
	case 3:
		return c.sampleAdd(key)
	case 4:
		return history.Operation{Type: history.OperationAdd, Key: c.sampleKey(kindExtreme), Delta: int64(r.sampleInteger(-6, 6)), AllowNegative: true}
	case 5, 6:
		return history.Operation{Type: history.OperationPut, Key: key, Value: value}
	case 7:
		return history.Operation{Type: history.OperationPutIfAbsent, Key: key, Value: value}
	case 8, 9:
		return history.Operation{Type: history.OperationDelete, Key: key}
	case 10:
		return history.Operation{Type: history.OperationCheckValue, Key: key, Value: value}
	case 11:
		return history.Operation{Type: sampleElement(r, history.OperationCheckExists, history.OperationCheckAbsent), Key: key}
	case 12:
		return history.Operation{Type: history.OperationCheckExists, Key: c.sampleKey(kindAccount)}
	case 13, 14:
		return c.sampleLargeAdd()
	}
	return c.createMarker()
}

func (c *client) sampleAdd(key string) history.Operation {
	add := history.Operation{Type: history.OperationAdd, Key: key, Delta: int64(c.random.sampleInteger(-8, 9)), CreateIfAbsent: c.random.sampleChance(0.6)}
	add.WithResult = c.sampleWithResult()
	switch c.random.IntN(5) {
	case 0:
		add.AllowNegative = true
	case 1:
		add.HasMinimum, add.Minimum = true, int64(c.random.sampleInteger(-5, 8))
	case 2:
		add.HasMaximum, add.Maximum = true, int64(c.random.sampleInteger(0, 30))
	}
	return add
}

// openAccounts puts the opening balances.
func (c *client) openAccounts() {
	var operations []history.Operation
	for partition := range c.scenario.partitionCount {
		for number := range c.scenario.keysPerKind {
			extreme := sampleElement[int64](c.random, math.MaxInt64-5, math.MinInt64+5)
			operations = append(operations,
				history.Operation{Type: history.OperationPut, Key: formatKey(partition, kindAccount, number), Value: strconv.Itoa(c.random.IntN(30))},
				history.Operation{Type: history.OperationPut, Key: formatKey(partition, kindLarge, number), Value: getLargeOpening(partition, number).String()},
				history.Operation{Type: history.OperationPut, Key: formatKey(partition, kindExtreme, number), Value: strconv.FormatInt(extreme, 10)})
		}
	}
	c.commitWithRetries(operations)
}

// writeEveryRange commits one transaction that writes to all ranges.
func (c *client) writeEveryRange() {
	var operations []history.Operation
	for _, r := range c.cluster.GetLatestDirectory().Ranges {
		operations = append(operations, history.Operation{Type: history.OperationDelete, Key: string(r.Start) + "!"})
	}
	c.commitWithRetries(operations)
}

// appendWithCondition appends to lists with a read and a conditional batch.
func (c *client) appendWithCondition() {
	keys := slices.Compact([]string{c.sampleKey(kindList), c.sampleKey(kindList)})
	reader := c.beginAttempt()
	if !c.executeGet(reader, keys, readOptions{invoked: reader.Invoked}) {
		return
	}
	var operations []history.Operation
	for index, row := range reader.Reads[0].Rows {
		condition := history.Operation{Type: history.OperationCheckAbsent, Key: row.Key}
		if row.Exists {
			condition.Type, condition.Value = history.OperationCheckValue, row.Value
		}
		operations = append(operations, condition)
		if index == 0 || c.random.sampleChance(0.5) {
			operations = append(operations, c.createAppend(row.Key, row.Value))
		}
	}
	c.commitBatch(operations)
}
