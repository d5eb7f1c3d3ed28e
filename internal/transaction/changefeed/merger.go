package changefeed

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

const (
	// A feed that has caught up reads each group once per minPollInterval. With very many groups, it waits pollTimePerGroup for each.
	minPollInterval  = 50 * time.Millisecond
	pollTimePerGroup = 250 * time.Microsecond
	// The groups are read in pollPhaseCount turns. All results at once would be a burst of megabytes, which commits would queue behind.
	pollPhaseCount = 16
	// heartbeatInterval spaces the responses of a feed without progress.
	heartbeatInterval = 500 * time.Millisecond
	// stallTimeout is how long the position must be unchanged before responses name the cause.
	stallTimeout = time.Second
)

// Merger is the state of one feed. Its times are monotonic.
type Merger struct {
	options Options
	// routes is the directory to which cursors belong. They are sorted by group.
	routes  *directory.Directory
	cursors []*cursor
	// position is the timestamp through which all transactions are delivered.
	position hlc.Timestamp
	// resumeAfter is the consumer's position. No commit is between it and position.
	resumeAfter             hlc.Timestamp
	advancedAt, respondedAt time.Duration
	failure                 *parakvv1.Error
	builder                 responseBuilder
	// readCount is the number of reads without a result, also for cursors that have been replaced.
	readCount int
}

// Read is a request that the driver sends to a group.
type Read struct {
	Group   kv.GroupID
	Request wire.ReadChanges
	cursor  *cursor
}

// NewMerger returns a Merger at the position options.After.
func NewMerger(options Options, now time.Duration) *Merger {
	return &Merger{options: options, position: options.After, resumeAfter: options.After, advancedAt: now, respondedAt: now}
}

// GetFailure returns the error that has ended the feed, or nil.
func (m *Merger) GetFailure() *parakvv1.Error { return m.failure }

// IsFinished reports whether the feed has failed, or has delivered everything through Options.Until.
func (m *Merger) IsFinished() bool { return m.failure != nil || m.position >= m.options.Until }

// GetNextPollTime returns when the driver must repeat its steps, unless a result arrives first.
func (m *Merger) GetNextPollTime(now time.Duration) time.Duration {
	phaseLength := m.getPollInterval() / pollPhaseCount
	return now.Truncate(phaseLength) + phaseLength
}

func (m *Merger) getPollInterval() time.Duration {
	return min(max(minPollInterval, time.Duration(len(m.cursors))*pollTimePerGroup), heartbeatInterval)
}

// getNextReadTime returns the next start of the phase of group.
func (m *Merger) getNextReadTime(group kv.GroupID, now time.Duration) time.Duration {
	interval := m.getPollInterval()
	readAt := now.Truncate(interval) + interval/pollPhaseCount*time.Duration(group%pollPhaseCount)
	if readAt <= now {
		readAt += interval
	}
	return readAt
}

// StartReads returns the reads that are due. routes is the node's current directory. A group
// whose buffer is full is not read, so a slow consumer takes bounded memory and slows only itself.
func (m *Merger) StartReads(routes *directory.Directory, now time.Duration) (reads []*Read) {
	if routes != m.routes {
		m.updateRoutes(routes)
	}
	if m.IsFinished() {
		return nil
	}
	for share := m.getShare(); m.readCount < share.readCount; m.readCount++ {
		c := m.selectCursor(share, now)
		if c == nil {
			break
		}
		c.nextReadAt = readInProgress
		requestBytes := c.getRequestBytes(m.position, share.pageBytes, m.options.PieceBytes)
		request := wire.ReadChanges{Spans: m.options.Spans, Generation: c.generation, After: c.resolved, AfterKey: c.partialKey, MaxBytes: uint32(requestBytes)}
		reads = append(reads, &Read{Group: c.group, Request: request, cursor: c})
	}
	return reads
}

// selectCursor returns the cursor with the lowest resolved timestamp whose read is due, or nil.
func (m *Merger) selectCursor(share budgetShare, now time.Duration) (selected *cursor) {
	freeBytes := share.bufferBytes - m.countReservedBytes()
	for _, c := range m.cursors {
		if now < c.nextReadAt || c.resolved >= m.options.Until || (selected != nil && c.resolved >= selected.resolved) {
			continue
		}
		lacksSpace := c.discardedBytes > max(freeBytes, 0) && c.resolved > m.position
		if !lacksSpace && c.getRequestBytes(m.position, share.pageBytes, m.options.PieceBytes) > 0 {
			selected = c
		}
	}
	return selected
}

// updateRoutes keeps invariants F2 and F4.
func (m *Merger) updateRoutes(routes *directory.Directory) {
	m.failure = cmp.Or(m.failure, checkDirectory(routes, m.position, m.options.AllowsClosedCluster), routes.CheckTimestampOrigin("after_timestamp", m.options.After))
	// A feed that started at a time has no node bits in its request, but has them in its position.
	if m.routes != nil && m.routes.Maintenance.GetNodeIDOffset() != routes.Maintenance.GetNodeIDOffset() {
		m.failure = cmp.Or(m.failure, routes.CheckTimestampOrigin("after_timestamp", m.resumeAfter))
	}
	byGroup := make([]*cursor, len(routes.Groups))
	for _, span := range m.options.Spans.ListSpans() {
		for group := range routes.IterateSpanGroups(span) {
			if byGroup[group] != nil {
				continue
			}
			c, generation := m.findCursor(group), routes.Groups[group].Generation
			if c == nil || c.generation != generation {
				c = &cursor{group: group, generation: generation, resolved: m.position}
			}
			byGroup[group] = c
		}
	}
	m.routes, m.cursors = routes, slices.DeleteFunc(byGroup, func(c *cursor) bool { return c == nil })
}

func (m *Merger) findCursor(group kv.GroupID) *cursor {
	index, isFound := slices.BinarySearchFunc(m.cursors, group, func(c *cursor, target kv.GroupID) int { return cmp.Compare(c.group, target) })
	if !isFound {
		return nil
	}
	return m.cursors[index]
}

// HandleResult takes the router's response to read, which is nil if there was none.
func (m *Merger) HandleResult(read *Read, response wire.Message, now time.Duration) {
	c := read.cursor
	m.readCount--
	if m.IsFinished() || c != m.findCursor(read.Group) {
		return
	}
	c.nextReadAt = m.getNextReadTime(c.group, now)
	if c.resolved != read.Request.After || !bytes.Equal(c.partialKey, read.Request.AfterKey) {
		c.nextReadAt = now // The result continues changes that discardBuffer has dropped.
		return
	}
	switch response := response.(type) {
	case *wire.ChangesResult:
		m.acceptResult(c, response, now)
		m.discardExcess(now)
	case *wire.RowDisputed:
		m.failure = parakvv1.NewError(reasonUnavailable, "%s", response.DescribeCause(c.group))
	case *router.Moved:
		// The next StartReads gets the directory with that handover.
	default:
		// Only this node may be cut off, so the consumer must try another.
		m.failure = parakvv1.NewError(reasonUnavailable, "the leaseholder of group=%d did not respond", c.group)
	}
}

func (m *Merger) acceptResult(c *cursor, result *wire.ChangesResult, now time.Duration) {
	if c.resolved < result.Horizon {
		m.failure = parakvv1.NewError(reasonExpired,
			"after_timestamp=%d is below change_horizon=%d of group=%d: earlier changes have exceeded change_retention=%v, or precede the start of the feed or an abandonment",
			m.position, result.Horizon, c.group, m.routes.Settings.ChangeRetention)
		return
	}
	if result.Resolved > c.resolved || (result.Resolved == c.resolved && len(result.PartialKey) > 0) {
		c.resolved, c.partialKey, c.discardedBytes = result.Resolved, bytes.Clone(result.PartialKey), 0
		m.checkDecoding(c, c.appendPage(result.Changes))
	}
	if result.HasMore {
		c.nextReadAt = now
	}
	c.lastResult = *result
	c.lastResult.Changes, c.lastResult.PartialKey, c.lastResult.BlockingKey = nil, nil, bytes.Clone(result.BlockingKey)
}

func (m *Merger) checkDecoding(c *cursor, err error) {
	if err != nil {
		m.failure = parakvv1.NewError(reasonUnavailable, "group=%d returned malformed changes: %v", c.group, err)
	}
}
