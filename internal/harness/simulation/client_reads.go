package simulation

import (
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
)

// maxPageCount ends a scan with small pages before it dominates the run.
const maxPageCount = 6

// readOptions selects the snapshot of a read outside a transaction.
type readOptions struct {
	// invoked is the time as of which the read must be fresh, unless it is historical.
	invoked    time.Duration
	timestamp  uint64
	historical bool
}

func (c *client) sampleReadOptions() readOptions {
	options := readOptions{invoked: c.cluster.now}
	if len(c.timestamps) > 0 && c.random.sampleChance(0.2) {
		age := c.random.IntN(min(len(c.timestamps), sampleElement(c.random, 3, 1000)))
		options.timestamp, options.historical = c.timestamps[len(c.timestamps)-1-age]-c.random.Uint64N(2), true
	}
	return options
}

func (c *client) samplePageLimit() uint32 { return sampleElement[uint32](c.random, 0, 0, 1, 3, 20) }

func (c *client) readKeys() {
	c.executeGet(c.beginAttempt(), c.sampleReadKeys(), c.sampleReadOptions())
}

func (c *client) scanSpan() {
	c.scanPages(c.beginAttempt(), c.sampleScan(), c.samplePageLimit(), c.sampleReadOptions())
}

// readSnapshot opens a snapshot and scans its spans through other nodes.
func (c *client) readSnapshot() {
	a := c.beginAttempt()
	scans := []history.Scan{c.sampleScan(), c.sampleScan()}[:c.random.sampleInteger(1, 2)]
	request := &parakvv1.OpenSnapshotRequest{}
	for _, scan := range scans {
		request.Spans = append(request.Spans, encodeSpan(scan))
	}
	if c.random.sampleChance(0.2) {
		request.Spans = nil
	}
	opened := c.sendRequest(c.sampleTimeout(), &parakvv1.Request{Body: &parakvv1.Request_OpenSnapshot{OpenSnapshot: request}}).GetOpenSnapshot()
	if opened == nil {
		return
	}
	for _, scan := range scans {
		c.task.sleep(c.random.sampleDuration(10*time.Microsecond, 300*time.Millisecond))
		c.scanPages(a, scan, c.samplePageLimit(), readOptions{invoked: a.Invoked, timestamp: opened.ReadTimestamp})
	}
}

// backgroundChance is the share of reads and batches that are marked as background work.
const backgroundChance = 0.1

// executeGet reports whether the read succeeded.
func (c *client) executeGet(a *attempt, keys []string, options readOptions) bool {
	request := &parakvv1.GetRequest{Keys: encodeKeys(keys), ReadTimestamp: options.timestamp}
	response := c.sendRequest(c.sampleTimeout(), &parakvv1.Request{Body: &parakvv1.Request_Get{Get: request}, IsBackground: c.random.sampleChance(backgroundChance)}).GetGet()
	if response != nil {
		c.recordGet(a, options, keys, response)
	}
	return response != nil
}

// scanPages follows page tokens, each through a random node, and reports whether
// it reached the end of the span.
func (c *client) scanPages(a *attempt, scan history.Scan, limit uint32, options readOptions) bool {
	request := &parakvv1.ScanRequest{Span: encodeSpan(scan), Reverse: scan.Reverse, Limit: limit, ReadTimestamp: options.timestamp, IsLimitFinal: c.random.sampleChance(0.3)}
	for range maxPageCount {
		page := c.sendRequest(c.sampleTimeout(), &parakvv1.Request{Body: &parakvv1.Request_Scan{Scan: request}, IsBackground: c.random.sampleChance(backgroundChance)}).GetScan()
		if page == nil {
			return false
		}
		scan = c.recordPage(a, options, scan, request, page)
		if len(page.NextPageToken) == 0 {
			return !isEndedByLimit(request, page)
		}
		request.PageToken, options.timestamp = page.NextPageToken, page.ReadTimestamp
	}
	return false
}

func (c *client) recordGet(a *attempt, options readOptions, keys []string, response *parakvv1.GetResponse) {
	read := c.recordRead(a, options, response.ReadTimestamp, response.Rows)
	matches := len(read.Rows) == len(keys)
	for index := 0; matches && index < len(keys); index++ {
		matches = read.Rows[index].Key == keys[index]
	}
	if !matches {
		c.cluster.recordFailure("a get of keys=%q returned rows=%+v", keys, read.Rows)
	}
}

func isEndedByLimit(request *parakvv1.ScanRequest, page *parakvv1.ScanResponse) bool {
	return request.IsLimitFinal && request.Limit > 0 && len(page.Rows) == int(request.Limit)
}

// recordPage returns the part of the scan that follows the page.
func (c *client) recordPage(a *attempt, options readOptions, scan history.Scan, request *parakvv1.ScanRequest, page *parakvv1.ScanResponse) history.Scan {
	limit := request.Limit
	read := c.recordRead(a, options, page.ReadTimestamp, page.Rows)
	read.Scan = new(scan)
	read.Scan.Truncated = len(page.NextPageToken) > 0 || isEndedByLimit(request, page)
	switch rowCount := len(read.Rows); {
	case limit > 0 && rowCount > int(limit):
		c.cluster.recordFailure("a scan with limit=%d returned row_count=%d", limit, rowCount)
	case rowCount == 0:
	case scan.Reverse:
		scan.End = read.Rows[rowCount-1].Key
	default:
		scan.Start = read.Rows[rowCount-1].Key + "\x00"
	}
	return scan
}

func (c *client) recordRead(a *attempt, options readOptions, timestamp uint64, rows []*parakvv1.Row) *history.Read {
	if options.timestamp != 0 && timestamp != options.timestamp {
		c.cluster.recordFailure("a read at read_timestamp=%d returned read_timestamp=%d", options.timestamp, timestamp)
	}
	c.counts["read"]++
	a.Completed = c.cluster.now
	a.Reads = append(a.Reads, history.Read{
		Invoked:        options.invoked,
		Completed:      c.cluster.now,
		Timestamp:      history.Timestamp(timestamp),
		Historical:     options.historical,
		OperationCount: len(a.Operations),
		Rows:           decodeRows(rows),
		HistoryHorizon: c.computeHistoryHorizon(),
	})
	return &a.Reads[len(a.Reads)-1]
}

// computeHistoryHorizon returns the highest timestamp that any node may have collected.
// It uses only the nodes' clocks, so it does not trust the horizons of their stores.
func (c *client) computeHistoryHorizon() history.Timestamp {
	if !c.scenario.permitsExpiry() {
		return 0
	}
	for _, host := range c.cluster.Hosts {
		host.sampleClusterTime()
	}
	highest := c.cluster.highestClusterTime
	return history.Timestamp(min(highest, highest.Add(-c.cluster.Directory.Settings.HistoryRetention)))
}
