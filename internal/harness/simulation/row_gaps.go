package simulation

import (
	"errors"
	"time"

	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

const (
	// rowGapSettleTime lets restarted replicas confirm their logs, which needs no rows.
	rowGapSettleTime = 2 * time.Second
	// rowExchangeTimeout bounds the time in which two zones copy each other's rows in small chunks.
	rowExchangeTimeout = 30 * time.Second
)

// startRowLoss drops the rows of all snapshots, so that row gaps stay open.
func (i *injector) startRowLoss() (end func()) {
	network := i.cluster.Network
	network.Interceptor = func(frame *Frame) FrameAction {
		frame.ExtractEnvelopes(func(envelope *wire.Envelope) bool {
			chunk, isChunk := envelope.Body.(*wire.SnapshotChunk)
			return isChunk && (chunk.Type == wire.ChunkRows || chunk.Type == wire.ChunkLastRows)
		})
		return FrameDeliver
	}
	return func() { network.Interceptor = nil }
}

// executeRowGapRound makes the zones lag in turn while no rows arrive, so that several
// replicas of a group have gaps. Any two zones must then still have all rows between them.
func (r *run) executeRowGapRound() error {
	c, i := r.cluster, r.injector
	endRowLoss := i.startRowLoss()
	// Without rows, a group may be unavailable, so the loss counts as a fault across the healing below.
	rowLoss := fault{func(*injector) func() { return nil }, true}
	i.startFault("row_loss", rowLoss)
	for range i.random.sampleInteger(2, 4) {
		absence, presence := i.random.sampleDuration(300*time.Millisecond, 1500*time.Millisecond), i.random.sampleDuration(100*time.Millisecond, time.Second)
		loadEnd := c.now + absence + presence
		r.workload.startClient(func(generator *client) { generator.generateLoad(loadEnd) })
		r.changer.changeLayout(absence + presence)
		c.Schedule(absence, i.startZoneAbsence(sampleElement(i.random, zoneNames[:]...)))
		if err := c.RunFor(absence + presence); err != nil {
			return err
		}
	}
	i.healFaults()
	i.startFault("row_loss", rowLoss)
	err := c.RunFor(rowGapSettleTime)
	endRowLoss()
	return errors.Join(err, r.checkZoneOutage(rowExchangeTimeout))
}
