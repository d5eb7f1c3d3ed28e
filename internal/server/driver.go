package server

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lemonfield-pay/parakv/internal/directory"
	"github.com/lemonfield-pay/parakv/internal/kv"
	"github.com/lemonfield-pay/parakv/internal/metrics"
	"github.com/lemonfield-pay/parakv/internal/mvcc"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/raftlog"
	"github.com/lemonfield-pay/parakv/internal/transport"
)

// stopTimeout keeps a hung disk from holding up the exit of the process.
const stopTimeout = 30 * time.Second

var errStopTimeout = errors.New("the event loops did not stop")

// driver runs one node on goroutines and is its node.Environment.
type driver struct {
	config Config
	node   *node.Node
	// transport is nil while the node opens.
	transport atomic.Pointer[transport.Transport]
	clock     *monotonicClock
	// ctx ends, with the cause, when the node must stop.
	ctx    context.Context
	cancel context.CancelCauseFunc
	tasks  sync.WaitGroup

	loopWakeups []wakeup
	syncWakeup  wakeup
	// The injected faults, in nanoseconds.
	clockOffset, syncDelay atomic.Int64
}

// wakeup is a signal that coalesces while nobody waits for it.
type wakeup chan struct{}

func newWakeup() wakeup { return make(wakeup, 1) }

func (w wakeup) notify() {
	select {
	case w <- struct{}{}:
	default:
	}
}

// openDriver opens the node in store. The caller must call waitUntilStopped.
func openDriver(ctx context.Context, config Config, store *mvcc.Store, metricSet *metrics.Set) (*driver, error) {
	d := &driver{config: config, clock: newMonotonicClock(readBootTime), syncWakeup: newWakeup()}
	d.ctx, d.cancel = context.WithCancelCause(ctx)
	for range config.ShardCount + 1 {
		d.loopWakeups = append(d.loopWakeups, newWakeup())
	}
	err := catchStorageError(func() (err error) {
		d.node, err = node.Open(node.Config{
			Environment: d,
			Store:       store,
			Log:         raftlog.Options{Directory: dataDirectory(config.DataDirectory).getLogPath(), FS: config.FS},
			ShardCount:  config.ShardCount,
			Seed:        rand.Uint64(),
			Logger:      config.Logger,
			Metrics:     metricSet,
			OnDataLoss:  func(cause error) { d.cancel(fmt.Errorf("%w: %w", node.ErrDataLoss, cause)) },
		})
		return err
	})
	if err != nil {
		d.cancel(err)
		d.tasks.Wait()
		return nil, err
	}
	return d, nil
}

// startLoops connects the node to its peers and starts its goroutines.
func (d *driver) startLoops(lookupAddress func(*directory.Node) string) {
	d.transport.Store(transport.New(transport.Config{
		ClusterID:  d.node.GetDirectory().ClusterID,
		NodeID:     d.node.GetID(),
		Zone:       d.config.Zone,
		ZoneDelay:  d.config.ZoneDelay,
		ZoneJitter: d.config.ZoneJitter,
		LookupNode: func(id kv.NodeID) (address, zone string, found bool) {
			peer := d.node.GetDirectory().FindNode(id)
			if peer == nil {
				return "", "", false
			}
			return lookupAddress(peer), peer.Zone, true
		},
		Receive:          d.node.ReceiveFrame,
		OnConnectionLost: d.node.ReportConnectionLost,
		Logger:           d.config.Logger,
	}))
	for loop := range d.node.CountLoops() {
		d.RunInBackground(func() { d.runLoop(loop) })
	}
	d.RunInBackground(d.runLogSync)
}

func (d *driver) runLoop(loop int) {
	// A select on ctx.Done would lock one channel that all loops share.
	context.AfterFunc(d.ctx, d.loopWakeups[loop].notify)
	timer := time.AfterFunc(time.Hour, d.loopWakeups[loop].notify)
	defer timer.Stop()
	for d.ctx.Err() == nil {
		if sleep := d.node.RunLoop(loop); sleep > 0 {
			timer.Reset(sleep)
			<-d.loopWakeups[loop]
		}
	}
}

func (d *driver) runLogSync() {
	context.AfterFunc(d.ctx, d.syncWakeup.notify)
	for range d.syncWakeup {
		d.waitForSyncDelay()
		if d.ctx.Err() != nil {
			return
		}
		if err := d.node.SyncLog(); err != nil {
			d.cancel(fmt.Errorf("sync the log: %w", err))
			return
		}
	}
}

// waitForSyncDelay rereads the injected delay, so removing a long one takes effect at once.
func (d *driver) waitForSyncDelay() {
	const maxSleep = 10 * time.Millisecond
	if d.syncDelay.Load() == 0 {
		return
	}
	for start := time.Now(); ; {
		remaining := time.Duration(d.syncDelay.Load()) - time.Since(start)
		if remaining <= 0 || !d.sleep(min(remaining, maxSleep)) {
			return
		}
	}
}

// sleep returns false if the node stopped first.
func (d *driver) sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-d.ctx.Done():
		return false
	}
}

// waitUntilStopped closes the node once d.ctx has ended, and returns the cause.
func (d *driver) waitUntilStopped() error {
	<-d.ctx.Done()
	if peers := d.transport.Load(); peers != nil {
		peers.Close()
	}
	closed := make(chan error, 1)
	go func() {
		d.tasks.Wait()
		closed <- catchStorageError(d.node.Close)
	}()
	select {
	case err := <-closed:
		return mergeCloseError(context.Cause(d.ctx), err)
	case <-time.After(stopTimeout):
		// The cause is not wrapped: a store that is still in use cannot be replaced.
		return fmt.Errorf("%w within %v after: %s", errStopTimeout, stopTimeout, context.Cause(d.ctx).Error())
	}
}

// ReadMonotonic implements node.Environment.
func (d *driver) ReadMonotonic() time.Duration { return d.clock.readElapsed() }

// ReadWallClock implements node.Environment.
func (d *driver) ReadWallClock() time.Time {
	return time.Now().Add(time.Duration(d.clockOffset.Load()))
}

// SendFrame implements node.Environment.
func (d *driver) SendFrame(to kv.NodeID, frame []byte, urgent bool) {
	if peers := d.transport.Load(); peers != nil {
		peers.Send(to, frame, urgent)
	}
}

// WakeLoop implements node.Environment.
func (d *driver) WakeLoop(loop int) { d.loopWakeups[loop].notify() }

// RequestLogSync implements node.Environment.
func (d *driver) RequestLogSync() { d.syncWakeup.notify() }

// RunInBackground implements node.Environment. A storage failure in task stops the node.
func (d *driver) RunInBackground(task func()) {
	d.tasks.Go(func() {
		if err := catchStorageError(func() error { task(); return nil }); err != nil {
			d.cancel(err)
		}
	})
}
