package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lemonfield-pay/parakv/internal/base/affinity"
	"github.com/lemonfield-pay/parakv/internal/base/budget"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/network/poller"
	"github.com/lemonfield-pay/parakv/internal/network/transport"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/server/frontend"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

// stopTimeout keeps a hung disk from holding up the exit of the process.
const stopTimeout = 30 * time.Second

// controlLane carries the frames of the control loop. Lane i+1 carries those of shard i.
const controlLane transport.Lane = 0

// pollPeriod is as in poller.Options.
const pollPeriod = 250 * time.Microsecond

var errStopTimeout = errors.New("the event loops did not stop")

// driver runs one node on goroutines and is its node.Environment.
type driver struct {
	config  Config
	node    *node.Node
	backend *frontend.Backend
	// transport is nil while the node opens.
	transport atomic.Pointer[transport.Transport]
	clock     *monotonicClock
	// ctx ends, with the cause, when the node must stop.
	ctx    context.Context
	cancel context.CancelCauseFunc
	tasks  sync.WaitGroup

	// pollers has one per loop of the node.
	pollers   []*poller.Poller
	logSyncer *logSyncer
	// clockOffset is an injected fault, in nanoseconds.
	clockOffset atomic.Int64
	// hasBlockedLoop is set while reportReadiness has waited longer than loopResponseTimeout for a loop.
	hasBlockedLoop atomic.Bool
}

// openDriver opens the node in store. The caller must call waitUntilStopped.
func openDriver(ctx context.Context, config Config, address string, pins map[int]*affinity.Pin, store *mvcc.Store, metricSet *metrics.Set) (*driver, error) {
	d := &driver{config: config, clock: newMonotonicClock(readBootTime)}
	d.ctx, d.cancel = context.WithCancelCause(ctx)
	err := catchStorageError(func() (err error) {
		for index := range config.ShardCount + 1 {
			options := poller.Options{PollPeriod: pollPeriod, InputDelay: config.ZoneDelay}
			if index < config.ShardCount {
				options.SpinTime, options.DedicatedSpinTime = config.SpinTime, cmp.Or(config.SpinTime, dedicatedSpinTime)
				if config.SpinTime == 0 {
					options.IsShortOfCPU = func() bool { return d.node.IsShortOfCPU(index) }
				}
			}
			if pins[index] != nil {
				options.MoveToCore = pins[index].MoveToCore
			}
			p, err := poller.New(options)
			if err != nil {
				return err
			}
			d.pollers = append(d.pollers, p)
		}
		logPath := dataDirectory(config.DataDirectory).getLogPath()
		readLogDiskUsage := func() (vfs.DiskUsage, error) { return cmp.Or(config.FS, vfs.Default).GetDiskUsage(logPath) }
		d.node, err = node.Open(node.Config{
			Address:        address,
			Environment:    d,
			Store:          store,
			Log:            raftlog.Options{Directory: logPath, FS: config.FS, PreferDirectIO: true, HostAddress: address, ReadDiskUsage: readLogDiskUsage, SharedMemory: config.SharedMemory, HostStorage: config.HostStorage},
			ShardCount:     config.ShardCount,
			Seed:           rand.Uint64(),
			Logger:         config.Logger,
			Metrics:        metricSet,
			ReadDiskUsage:  store.ReadDiskUsage,
			ReadThreadTime: affinity.ReadThreadTime,
			FlushResponses: func() { d.backend.FlushStreams() },
			OnDataLoss:     d.cancel,

			CheckpointLogBytes: config.CheckpointLogBytes,
			SleepInBackground:  func(duration time.Duration) { d.sleep(duration) },
			BudgetScale:        budget.MakeScale(config.MemoryBytes),
			DeltaBudgetCount:   config.planMemory().deltaBudgetCount,
			RetainedLogBytes:   config.planMemory().retainedLogBytes,
			BatchInterval:      config.BatchInterval,
			ReplaceResponse:    config.ReplaceResponse,
			ToleratedStall:     config.ToleratedStall,
			MinBlockingLimit:   config.MinBlockingLimit,
		})
		return err
	})
	if err != nil {
		d.cancel(err)
		d.tasks.Wait()
		d.closePollers()
		return nil, err
	}
	d.backend = frontend.NewBackend(d.ctx, d.node, d.pollers[:config.ShardCount])
	d.openLogSyncer()
	return d, nil
}

// startLoops connects the node to its peers and starts its goroutines.
func (d *driver) startLoops(credentials *certs.Credentials, lookupAddress func(*directory.Node) string) {
	d.transport.Store(transport.New(transport.Config{
		ClusterID: d.node.GetDirectory().ClusterID,
		NodeID:    d.node.GetID(),
		Zone:      d.config.Zone,
		Pollers:   d.pollers[:d.node.CountLoops()],
		FindReceivingLoop: func(lane transport.Lane) int {
			if lane == controlLane {
				return d.config.ShardCount
			}
			return int(lane-1) % d.config.ShardCount
		},
		GetClusterVersions: d.node.GetPeerVersions,
		Credentials:        credentials,
		ZoneDelay:          d.config.ZoneDelay,
		ZoneJitter:         d.config.ZoneJitter,
		LookupNode: func(id kv.NodeID) (address, zone string, found bool) {
			peer := d.node.GetDirectory().FindNode(id)
			if peer == nil {
				return "", "", false
			}
			return lookupAddress(peer), peer.Zone, true
		},
		Receive:          d.node.ReceiveFrame,
		OnConnectionLost: d.node.ReportConnectionLost,
		OnDialRefused:    d.node.ReportDialRefused,
		Logger:           d.config.Logger,
	}))
	d.RunInBackground(func() { d.logSyncer.runWorker(d.ctx) })
	for loop, p := range d.pollers {
		runIteration := func() time.Duration {
			defer d.backend.FlushStreams()
			return d.node.RunLoop(loop)
		}
		context.AfterFunc(d.ctx, p.Stop)
		d.RunInBackground(func() { p.Run(runIteration) })
	}
}

// openLogSyncer lets whichever shard is free first finish a write of the log.
func (d *driver) openLogSyncer() {
	writer, err := d.node.NewLogWriter()
	d.logSyncer = newLogSyncer(d.node, writer, d.cancel)
	if err == nil {
		err = d.pollers[0].WatchEvent(writer.GetEventDescriptor(), d.logSyncer.advanceWrites)
	}
	// While the shards share the first thread, each write would otherwise wake the other threads for nothing.
	for index := 1; err == nil && index < d.config.ShardCount; index++ {
		err = d.pollers[index].WatchEventWhileActive(writer.GetEventDescriptor(), d.logSyncer.advanceWrites)
	}
	if err != nil {
		d.config.Logger.Info("the log uses blocking writes", "cause", err)
		d.logSyncer.close()
		d.logSyncer.writer = nil
	}
}

func (d *driver) closePollers() {
	for _, p := range d.pollers {
		p.Close()
	}
}

// sleep returns false if the node stopped first.
func (d *driver) sleep(duration time.Duration) bool {
	return timers.SleepFor(d.ctx, duration) == nil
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
		d.backend.WaitForDirectStreams()
		d.closePollers()
		d.logSyncer.close()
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
func (d *driver) SendFrame(loop int, to kv.NodeID, frame []byte) {
	if peers := d.transport.Load(); peers != nil {
		// The control loop is the last, so it gets controlLane whatever the shard count.
		peers.Send(to, transport.Lane((loop+1)%d.node.CountLoops()), frame)
	}
}

// WakeLoop implements node.Environment.
func (d *driver) WakeLoop(loop int) { d.pollers[loop].Wake() }

// RequestLogSync implements node.Environment.
func (d *driver) RequestLogSync(loop int) {
	if loop == d.config.ShardCount {
		d.logSyncer.requestSupervisedSync()
	} else {
		d.logSyncer.requestSync()
	}
}

// RunAndReport implements node.Environment.
func (d *driver) RunAndReport(work, report func()) {
	d.RunInBackground(func() {
		work()
		report()
	})
}

// RunInBackground stops the node if task meets a storage error.
func (d *driver) RunInBackground(task func()) {
	d.tasks.Go(func() {
		if err := catchStorageError(func() error { task(); return nil }); err != nil {
			d.cancel(err)
		}
	})
}
