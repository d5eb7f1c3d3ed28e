package simulation

import "time"

const shutdownPollInterval = 5 * time.Millisecond

// ShutDown is SIGTERM: the node transfers its leases, and stops once it is idle or after timeout.
func (h *Host) ShutDown(timeout time.Duration) {
	p := h.process
	if p == nil {
		return
	}
	h.cluster.tracer.writeLine("%v shut down timeout=%v", h, timeout)
	p.execute(func() { p.node.BeginShutdown() })
	stop := func() {
		if h.process == p {
			h.Stop()
		}
	}
	var poll func()
	poll = func() {
		p.node.CheckIdleness(func(isIdle bool) {
			if isIdle {
				p.schedule(shutdownPollInterval, stop)
			} else {
				p.schedule(shutdownPollInterval, poll)
			}
		})
	}
	p.schedule(shutdownPollInterval, poll)
	p.schedule(timeout, stop)
}

// startShutdown restarts the hosts at its end, even if their shutdown is still in progress.
func (i *injector) startShutdown() func() {
	shutdowns := map[*Host]*process{}
	return i.applyToTargetHosts(func(host *Host) {
		shutdowns[host] = host.process
		host.ShutDown(i.random.sampleDuration(time.Millisecond, time.Second))
	}, func(host *Host) {
		if host.process == shutdowns[host] {
			host.Crash(CrashProcess)
		}
		host.Restart()
	})
}
