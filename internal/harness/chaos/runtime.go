package chaos

import (
	"runtime"
	"runtime/debug"
)

// The generator shares its cores with the nodes, at a higher priority. A garbage collection
// marks the whole history on every idle processor, and so stalls the cluster that it measures.
const (
	scenarioGCPercent = 300
	// A request allocates about 6.3 KB, so ballastBytesPerRate postpones the first collection for 25 s of load.
	// That covers a coordinator crash of the default duration, with the stranding and the healing.
	ballastBytesPerRate, maxBallastBytes = 52 << 10, 3 << 30
	minProcessorCount, ratePerProcessor  = 4, 6000
)

// tuneRuntime precedes a scenario. The returned function restores the runtime's settings for the check of the history.
func (r *run) tuneRuntime() (restore func()) {
	previousPercent := debug.SetGCPercent(scenarioGCPercent)
	// These scenarios run the generator of the benchmark.
	if !r.config.OwnsProcess || r.config.Scenario == ScenarioOverload || r.config.Scenario == ScenarioProduction {
		return func() { debug.SetGCPercent(previousPercent) }
	}
	ballast := make([]byte, int(min(r.config.Rate*ballastBytesPerRate, maxBallastBytes)))
	runtime.GC()
	previousCount := runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), max(minProcessorCount, int(r.config.Rate/ratePerProcessor))))
	return func() {
		runtime.KeepAlive(ballast)
		runtime.GOMAXPROCS(previousCount)
		debug.SetGCPercent(previousPercent)
	}
}
