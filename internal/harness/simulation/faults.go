package simulation

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	year = 365 * 24 * time.Hour
	// recoveryPeriod is how long after the end of a fault a client may still lose contact.
	recoveryPeriod = 2 * time.Second
)

// fault is one kind of temporary disturbance.
type fault struct {
	// start returns the function that ends the fault.
	start func(*injector) (end func())
	// breaksContact is set if the fault can excuse an ambiguous result.
	breaksContact bool
}

var faultsByName = map[string]fault{
	"crash":             {(*injector).startCrash, true},
	"crash_at_output":   {(*injector).startArmedCrash, true},
	"shutdown":          {(*injector).startShutdown, true},
	"pause":             {(*injector).startPause, true},
	"pause_with_clock":  {(*injector).startPauseWithClock, true},
	"loop_stall":        {(*injector).startLoopStall, true},
	"partition":         {(*injector).startPartition, true},
	"one_way_partition": {(*injector).startOneWayPartition, true},
	"partial_partition": {(*injector).startPartialPartition, true},
	"staged_partition":  {(*injector).startStagedPartition, true},
	"false_refusal":     {(*injector).startFalseRefusal, true},
	"network_noise":     {(*injector).startNoise, true},
	"slow_disk":         {(*injector).startSlowDisk, true},
	"disk_stall":        {(*injector).startDiskStall, true},
	"full_disk":         {(*injector).startFullDisk, true},
	"disk_error":        {(*injector).startDiskError, true},
	"clock_step":        {(*injector).startClockStep, false},
	"lease_transfer":    {(*injector).startLeaseTransfer, false},
	"join":              {(*injector).startJoin, false},
	"drain":             {(*injector).startDrain, false},
	"decommission":      {(*injector).startDecommission, false},
	"store_flush":       {(*injector).startStoreFlush, false},
}

var faultNames = slices.Sorted(maps.Keys(faultsByName))

// injector starts and ends random faults. They overlap freely, and none loses data.
type injector struct {
	cluster  *Cluster
	scenario *scenario
	random   random
	// pendingEnds holds the end of every fault since the last healing. Each may be called twice.
	pendingEnds []func()
	// disruptionCount counts the active faults that break contact.
	disruptionCount int
	disruptedUntil  time.Duration
	contacts        contactLog
	faultCounts     map[string]uint64
}

// injectFaults starts faults at random times within duration.
func (i *injector) injectFaults(duration time.Duration) {
	if len(i.scenario.faultNames) == 0 {
		return
	}
	sampleGap := func() time.Duration { return time.Duration(i.random.ExpFloat64() * float64(i.scenario.meanFaultGap)) }
	for delay := sampleGap(); delay < duration; delay += sampleGap() {
		i.cluster.Schedule(delay, func() {
			name := sampleElement(i.random, i.scenario.faultNames...)
			end := i.startFault(name, faultsByName[name])
			i.cluster.Schedule(i.random.sampleDuration(i.scenario.minFaultDuration, i.scenario.maxFaultDuration), end)
		})
	}
}

func (i *injector) startFault(name string, f fault) (end func()) {
	i.cluster.tracer.writeLine("fault %s", name)
	i.faultCounts[name]++
	if f.breaksContact {
		i.disruptionCount++
	}
	isLocated := !f.breaksContact || slices.Contains(i.scenario.faultNames, name)
	if !isLocated {
		i.contacts.unlocatedFaultCount++
	}
	undo := f.start(i)
	i.contacts.recordFaults(i.cluster)
	end = sync.OnceFunc(func() {
		if i.contacts.recordFaults(i.cluster); !isLocated {
			i.contacts.unlocatedFaultCount--
		}
		if undo != nil {
			undo()
		}
		if f.breaksContact {
			i.disruptionCount--
			i.disruptedUntil = i.cluster.now + recoveryPeriod
		}
	})
	i.pendingEnds = append(i.pendingEnds, end)
	return end
}

// healFaults ends every fault and restarts every node that is down.
func (i *injector) healFaults() {
	i.cluster.tracer.writeLine("heal")
	for _, end := range i.pendingEnds {
		end()
	}
	i.pendingEnds = nil
	i.contacts.recordFaults(i.cluster)
	restartHosts(i.cluster.Hosts)
}

// hasDisruptionSince reports whether a fault may have broken contact since the time.
func (i *injector) hasDisruptionSince(since time.Duration) bool {
	return i.disruptionCount > 0 || i.disruptedUntil > since
}

func (i *injector) sampleHost() *Host { return sampleElement(i.random, i.cluster.Hosts...) }

func (i *injector) sampleZone() []*Host {
	zone := sampleElement(i.random, zoneNames[:]...)
	return slices.DeleteFunc(slices.Clone(i.cluster.Hosts), func(host *Host) bool { return host.Zone != zone })
}

// sampleTargetHosts returns one host, two, a zone or all of them.
func (i *injector) sampleTargetHosts() []*Host {
	switch sample := i.random.Float64(); {
	case sample < 0.6:
		return []*Host{i.sampleHost()}
	case sample < 0.75:
		return []*Host{i.sampleHost(), i.sampleHost()}
	case sample < 0.92:
		return i.sampleZone()
	}
	return slices.Clone(i.cluster.Hosts)
}

func (i *injector) sampleCrashMode() CrashMode {
	return sampleElement(i.random, CrashPowerLoss, CrashTornWrite, CrashProcess)
}

// stopHost crashes the node or stops it cleanly, with or without a reboot.
func (i *injector) stopHost(host *Host) {
	if !i.random.sampleChance(0.25) {
		host.Crash(i.sampleCrashMode())
		return
	}
	if host.Stop(); i.random.sampleChance(0.5) {
		host.Reboot()
	}
}

func restartHosts(hosts []*Host) {
	for _, host := range hosts {
		host.ArmCrash(0, "")
		host.Restart()
	}
}

// applyToTargetHosts applies start to random hosts and returns a function that applies end.
func (i *injector) applyToTargetHosts(start, end func(*Host)) func() {
	return applyToHosts(i.sampleTargetHosts(), start, end)
}

func applyToHosts(targets []*Host, start, end func(*Host)) func() {
	for _, host := range targets {
		start(host)
	}
	return func() {
		for _, host := range targets {
			end(host)
		}
	}
}

func (i *injector) startCrash() func() {
	return i.applyToTargetHosts(func(host *Host) {
		if i.random.sampleChance(0.3) {
			host.FlushStore()
		}
		i.stopHost(host)
	}, (*Host).Restart)
}

func (i *injector) startArmedCrash() func() {
	host := i.sampleHost()
	host.ArmCrash(i.random.sampleInteger(1, 40), i.sampleCrashMode())
	return func() { restartHosts([]*Host{host}) }
}

func (i *injector) startPause() func() { return i.applyToTargetHosts((*Host).Pause, (*Host).Resume) }

func (i *injector) startPauseWithClock() func() {
	return i.applyToTargetHosts((*Host).PauseWithClock, (*Host).Resume)
}

func (i *injector) startLoopStall() func() {
	if p := i.sampleHost().process; p != nil {
		p.stallLoop(i.random.IntN(len(p.loops)), i.random.sampleDuration(10*time.Millisecond, maxLoopStall))
	}
	return nil
}

func (i *injector) startPartition() func() {
	return i.cluster.Network.Isolate(i.sampleTargetHosts()...)
}

func (i *injector) startOneWayPartition() func() {
	targets := i.sampleTargetHosts()
	others := i.cluster.listOtherHosts(targets)
	if i.random.sampleChance(0.5) {
		return i.cluster.Network.Block(targets, others)
	}
	return i.cluster.Network.Block(others, targets)
}

// startPartialPartition separates two sets of hosts that both reach all others.
func (i *injector) startPartialPartition() func() {
	return i.cluster.Network.Separate(i.sampleTargetHosts(), i.sampleZone())
}

// startStagedPartition isolates a host until its leases have moved, and then
// reconnects all but one zone, so that it may not hear from its successors.
func (i *injector) startStagedPartition() func() {
	target := []*Host{i.sampleHost()}
	reconnect := sync.OnceFunc(i.cluster.Network.Isolate(target...))
	heal := i.cluster.Network.Separate(target, i.sampleZone())
	i.cluster.Schedule(i.random.sampleDuration(450*time.Millisecond, 700*time.Millisecond), reconnect)
	return func() {
		reconnect()
		heal()
	}
}

func (i *injector) startNoise() func() {
	sampleProbability := func() float64 { return sampleElement(i.random, 0, 0.01, 0.05, 0.3) }
	network := i.cluster.Network
	network.Noise = Noise{sampleProbability(), sampleProbability(), sampleProbability(), i.random.sampleDuration(time.Millisecond, 5*time.Second)}
	i.cluster.tracer.writeLine("noise %+v", network.Noise)
	return func() { network.Noise = Noise{} }
}

func (i *injector) startSlowDisk() func() {
	return i.applyToTargetHosts(
		func(host *Host) { host.SyncDelay = i.random.sampleDuration(5*time.Millisecond, 500*time.Millisecond) },
		func(host *Host) { host.SyncDelay = defaultSyncDelay })
}

func (i *injector) startDiskStall() func() {
	return i.applyToTargetHosts((*Host).StallDisk, (*Host).ResumeDisk)
}

func (i *injector) startDiskError() func() {
	host := i.sampleHost()
	p := host.process
	sampleElement(i.random, host.FailLog, host.FailStore)()
	return func() {
		if p != nil {
			// An idle node may not have met the error yet.
			p.exitOnDiskError()
		}
		host.Restart()
	}
}

func (i *injector) startClockStep() func() {
	host := i.cluster.Hosts[i.scenario.skewedHostIndex]
	if i.scenario.skewsAllClocks {
		host = i.sampleHost()
	}
	host.WallClockOffset = sampleElement[time.Duration](i.random, -1, 1) * sampleElement(i.random, i.random.sampleDuration(time.Millisecond, year), year)
	i.cluster.tracer.writeLine("%v wall_clock_offset=%v", host, host.WallClockOffset)
	if i.random.sampleChance(0.3) {
		return nil
	}
	return func() { host.WallClockOffset = 0 }
}

// startLeaseTransfer asks every node, because only the leaseholder can comply.
func (i *injector) startLeaseTransfer() func() {
	group := kv.GroupID(i.random.IntN(len(i.cluster.GetLatestDirectory().Groups)))
	position := i.random.IntN(len(zoneNames))
	for _, host := range i.cluster.Hosts {
		if p := host.process; p != nil {
			p.execute(func() {
				if groups := p.node.GetDirectory().Groups; int(group) < len(groups) && !groups[group].IsRemoved() {
					p.node.TransferLease(group, groups[group].Replicas[position].Node(), func(error) {})
				}
			})
		}
	}
	return nil
}

func (i *injector) startStoreFlush() func() {
	i.sampleHost().FlushStore()
	return nil
}
