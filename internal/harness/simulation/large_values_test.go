package simulation

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
)

// kindDocument is written only by writeLargeValues, and read only by the final audit.
const kindDocument keyKind = "document"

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
		for number := range sampleElement(c.random, 1, 2, 4) {
			operations = append(operations, history.Operation{Type: history.OperationPut, Key: formatKey(c.samplePartition(), kindDocument, number), Value: c.createLargeValue()})
		}
		c.commitBatchWithTimeout(operations, normalTimeout)
		c.task.sleep(c.random.sampleDuration(20*time.Millisecond, 200*time.Millisecond))
	}
}

// flushStoresUntil frees write buffers at random times, which a full buffer does on a real node.
func (r *run) flushStoresUntil(end time.Duration) {
	c, random := r.cluster, r.injector.random
	c.Schedule(random.sampleDuration(time.Millisecond, 100*time.Millisecond), func() {
		if host := sampleElement(random, c.Hosts...); host.GetNode() != nil {
			host.FlushStore()
		}
		if c.now < end {
			r.flushStoresUntil(end)
		}
	})
}

// executeLargeValueRound makes the zones lag in turn, so that copies run beside the writes of large values.
func (r *run) executeLargeValueRound() error {
	const absence, presence = 500 * time.Millisecond, 700 * time.Millisecond
	c, i := r.cluster, r.injector
	// The seed's copy rate and range size are scaled down for values of a few bytes.
	err := c.ChangeSettings(c.Hosts[0], func(settings *directory.Settings) { settings.CopyBytesPerSecond, settings.MaxRangeBytes = 4<<20, 64<<20 })
	if err != nil {
		return err
	}
	defer i.startFault("large_values", fault{func(*injector) func() { return nil }, true})()
	for _, zone := range zoneNames {
		end := c.now + absence + presence
		r.workload.startClient(func(writer *client) { writer.writeLargeValues(end) })
		r.flushStoresUntil(end)
		r.changer.changeLayout(absence + presence)
		c.Schedule(absence, i.startZoneAbsence(zone))
		if err := c.RunFor(absence + presence); err != nil {
			return err
		}
	}
	return r.finishRound(dataLossNone)
}

func TestLargeValueSeedsKeepEveryRow(t *testing.T) {
	const stride = 8
	trace := openTrace(t)
	runSeeds(stride, func(seed uint64) {
		_, err := runScenario(seed, trace, func(r *run) error {
			err := errors.Join(r.cluster.WaitUntilConverged(startupTimeout), r.runClient(clientTimeout, (*client).openAccounts))
			for _, phase := range []func() error{
				r.executeLargeValueRound,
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
