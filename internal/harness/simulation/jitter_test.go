package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// runLoadAvoidingSlowNodes leaves out the coordinators that report as slow, as the Go client does.
func (l *transferLoad) runLoadAvoidingSlowNodes(duration time.Duration) {
	all := l.coordinators
	for range duration / timelineInterval {
		l.coordinators = slices.DeleteFunc(slices.Clone(all), func(host *Host) bool { return host.process.node.IsSlowForClients() })
		l.runLoad(timelineInterval)
	}
	l.coordinators = all
	testcheck.RequireNoError(l.t, l.RunFor(time.Second))
}

func (l *transferLoad) pauseHost(host *Host, delay, duration time.Duration) {
	l.Schedule(delay, host.Pause)
	l.Schedule(delay+duration, host.Resume)
}

func TestTransferLatencyBesideANodeThatRunsHalfOfTheTime(t *testing.T) {
	const ms = time.Millisecond
	const reactionTime, loadTime, maxP90Increase = 3500 * ms, 4500 * ms, ms
	for role, selectHost := range map[string]func(*transferLoad) *Host{
		"leader":      (*transferLoad).getLeaseholderHost,
		"coordinator": func(l *transferLoad) *Host { return l.coordinators[0] },
		"follower": func(l *transferLoad) *Host {
			replicas := l.Directory.Groups[l.Directory.FindGroup(makeSpreadKey(0))].Replicas
			host := l.FindHost(replicas[len(replicas)-1].Node())
			l.coordinators = slices.DeleteFunc(l.coordinators, func(other *Host) bool { return other == host })
			return host
		},
	} {
		for _, slice := range []time.Duration{5 * ms, 25 * ms} {
			t.Run(fmt.Sprintf("%s/%v", role, slice), func(t *testing.T) {
				t.Parallel()
				l := startTransferLoad(t)
				host, faultAt := selectHost(l), l.now
				for offset := time.Duration(0); offset < loadTime; offset += 2 * slice {
					l.pauseHost(host, offset, slice)
				}
				l.runLoadAvoidingSlowNodes(loadTime)
				for _, percentile := range []int{90, 99} {
					steady := l.getLatency(0, faultAt-timelineInterval, percentile)
					early, settled := l.getLatency(faultAt, faultAt+time.Second, percentile), l.getLatency(faultAt+reactionTime, l.now, percentile)
					t.Logf("p%d: steady=%v first_second=%v settled=%v", percentile, steady, early, settled)
					if percentile == 90 && settled > steady+maxP90Increase {
						t.Errorf("settled_p90=%v exceeds steady_p90=%v by more than %v", settled, steady, maxP90Increase)
					}
				}
			})
		}
	}
}
