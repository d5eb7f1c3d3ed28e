package simulation

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/replication/flowcontrol"
)

// kindDocument is written only by writeLargeValues, and read only by auditDocuments.
const kindDocument keyKind = "document"

// maxDocumentCount is the number of such keys in a partition.
const maxDocumentCount = 4

// createLargeValue returns a size close to a power of two from 4 KiB to 1 MiB. The thresholds of the
// store, the log and their memory pools are such powers, and a batch of these values passes the higher ones.
func (c *client) createLargeValue() string {
	const minExponent, maxExponent, marginBytes = 12, 20, 100
	exponent := max(c.random.sampleInteger(minExponent, maxExponent), c.random.sampleInteger(minExponent, maxExponent))
	valueBytes := min(1<<exponent+c.random.sampleInteger(-marginBytes, marginBytes), parakvv1.MaxValueBytes)
	name := c.createUniqueValue()
	if c.random.sampleChance(0.5) {
		return name + strings.Repeat("v", valueBytes-len(name)) // The log and the tables compress it.
	}
	return name + testcheck.MakeRandomText(c.random.IntN(math.MaxInt32), valueBytes-len(name))
}

func (c *client) writeLargeValues(end time.Duration) {
	for c.cluster.now < end {
		operations := []history.Operation{c.createMarker()}
		for number := range sampleElement(c.random, 1, 2, maxDocumentCount) {
			operations = append(operations, history.Operation{Type: history.OperationPut, Key: formatKey(c.samplePartition(), kindDocument, number), Value: c.createLargeValue()})
		}
		c.commitBatchWithTimeout(operations, normalTimeout)
		c.task.sleep(c.random.sampleDuration(20*time.Millisecond, 200*time.Millisecond))
	}
}

// auditDocuments reads the large values and deletes them. The scan of auditStore starts again
// after each short timeout, so it might never get past all their pages.
func (c *client) auditDocuments() {
	for partition := range c.scenario.partitionCount {
		scan := history.Scan{Start: formatKey(partition, kindDocument, 0), End: formatKey(partition, kindDocument, maxDocumentCount)}
		for !c.scanPages(c.beginAttempt(), scan, 0, readOptions{invoked: c.cluster.now}) {
			c.task.sleep(retryInterval)
		}
		var deletions []history.Operation
		for number := range maxDocumentCount {
			deletions = append(deletions, history.Operation{Type: history.OperationDelete, Key: formatKey(partition, kindDocument, number)})
		}
		c.commitWithRetries(deletions)
	}
}

// flushSenders frees the write buffer of a source in the midst of its stream, as a full buffer does on a real node.
func (r *run) flushSenders(frame *Frame) FrameAction {
	_, envelopes := frame.Decode()
	for _, envelope := range envelopes {
		if chunk, isChunk := envelope.Body.(*wire.SnapshotChunk); isChunk && chunk.Type == wire.ChunkRows && r.injector.random.sampleChance(0.2) {
			host := r.cluster.FindHost(frame.From)
			r.cluster.Schedule(0, func() {
				if host.GetNode() != nil {
					host.FlushStore()
				}
			})
		}
	}
	return FrameDeliver
}

// executeLargeValueRound makes the zones lag in turn, so that copies run beside the writes of large values.
func (r *run) executeLargeValueRound() error {
	const absence, presence = 500 * time.Millisecond, 700 * time.Millisecond
	c, i := r.cluster, r.injector
	defer i.startFault("large_values", fault{func(*injector) func() { return nil }, true})()
	c.Network.Interceptor = r.flushSenders
	for _, zone := range zoneNames {
		end := c.now + absence + presence
		r.workload.startClient(func(writer *client) { writer.writeLargeValues(end) })
		r.changer.changeLayout(absence + presence)
		c.Schedule(absence, i.startZoneAbsence(zone))
		if err := c.RunFor(absence + presence); err != nil {
			return err
		}
	}
	c.Network.Interceptor = nil
	return r.finishRound(dataLossNone)
}

func TestLargeValueSeedsKeepEveryRow(t *testing.T) {
	const stride = 8
	trace := openTrace(t)
	runSeeds(stride, func(seed uint64) {
		// The seed's sizes are scaled down for values of a few bytes.
		s := generateScenario(seed)
		s.config.Settings.CopyBytesPerSecond, s.config.Settings.MaxRangeBytes = 0, 0
		// A coordinator sends one piece per interval, so with pieces of 400 bytes a value of 1 MiB would pause it for 10 s.
		s.config.PieceBytes = 0
		if s.config.SnapshotChunkBytes != 0 {
			// A state includes the values of its locks, and one chunk is in flight per round trip. With chunks
			// of 256 bytes and a round trip of 10 ms, two values of 1 MiB would exceed convergenceTimeout.
			s.config.SnapshotChunkBytes = max(s.config.SnapshotChunkBytes, flowcontrol.MinWindowBytes)
		}
		if seed/stride%2 == 0 {
			// With small chunks or checkpoint intervals, no large row is still buffered in the midst of a stream.
			s.config.SnapshotChunkBytes, s.config.CheckpointLogBytes, s.config.RetainedLogBytes = 0, 0, 16<<10
		}
		_, err := s.runWith(trace, func(r *run) error {
			err := errors.Join(r.cluster.WaitUntilConverged(startupTimeout), r.runClient(clientTimeout, (*client).openAccounts))
			for _, phase := range []func() error{
				r.executeLargeValueRound,
				func() error { return r.runClient(clientTimeout, (*client).auditDocuments) },
				func() error { return r.runClient(clientTimeout, (*client).auditStore) },
				r.checkHistory,
			} {
				if err == nil {
					err = phase()
				}
			}
			return err
		})
		if err != nil {
			t.Errorf("seed=%d: %v", seed, err)
		}
	})
}
