package client

import (
	"maps"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestSilenceDetector(t *testing.T) {
	const tickCount = 200
	type firstTicks = map[silenceResult]int
	for name, test := range map[string]struct {
		sampleAt func(tick int64) trafficSample
		expected firstTicks
	}{
		"silent with calls": {
			func(int64) trafficSample { return trafficSample{hasActiveCalls: true} },
			firstTicks{resultSendPing: 4, resultSuspected: 6, resultSilent: 16},
		},
		"silent and idle": {
			func(int64) trafficSample { return trafficSample{} },
			firstTicks{resultSendPing: 20, resultSuspected: 22, resultSilent: 32},
		},
		"call after idle time": {
			func(tick int64) trafficSample { return trafficSample{hasActiveCalls: tick >= 18} },
			firstTicks{resultSendPing: 18, resultSuspected: 20, resultSilent: 30},
		},
		"slow request and responses to pings": {
			func(tick int64) trafficSample {
				return trafficSample{hasActiveCalls: true, receivedFrameCount: tick / 5}
			},
			firstTicks{resultSendPing: 4},
		},
		"large response arriving": {
			func(tick int64) trafficSample {
				return trafficSample{hasActiveCalls: true, receivedByteCount: tick * progressBytes / 2}
			},
			firstTicks{},
		},
		"only HTTP/2 control frames": {
			func(tick int64) trafficSample {
				return trafficSample{hasActiveCalls: true, receivedByteCount: tick * 30}
			},
			firstTicks{resultSendPing: 4, resultSuspected: 6, resultSilent: 16},
		},
		"late client": {
			func(tick int64) trafficSample {
				return trafficSample{hasActiveCalls: true, isClientLate: tick > 4 && tick <= 104}
			},
			firstTicks{resultSendPing: 4, resultSuspected: 106, resultSilent: 116},
		},
		"all nodes silent": {
			func(tick int64) trafficSample { return trafficSample{hasActiveCalls: true, isClusterStalled: tick > 8} },
			firstTicks{resultSendPing: 4, resultSuspected: 6, resultStalled: 16, resultSilent: 136},
		},
		"other nodes resume": {
			func(tick int64) trafficSample {
				return trafficSample{hasActiveCalls: true, isClusterStalled: tick > 8 && tick <= 40}
			},
			firstTicks{resultSendPing: 4, resultSuspected: 6, resultStalled: 16, resultSilent: 48},
		},
		"large request in transit": {
			func(int64) trafficSample { return trafficSample{hasActiveCalls: true, largeSentBytes: 1 << 20} },
			firstTicks{resultSendPing: 4, resultSuspected: 6, resultStalled: 16, resultSilent: 48},
		},
	} {
		var detector silenceDetector
		actual := firstTicks{}
		for tick := 1; tick <= tickCount; tick++ {
			if result := detector.observeTick(test.sampleAt(int64(tick))); result != resultHealthy && actual[result] == 0 {
				actual[result] = tick
			}
		}
		if !maps.Equal(actual, test.expected) {
			t.Errorf("%s: first tick of each verdict=%v, expected %v", name, actual, test.expected)
		}
	}
}

func TestReadLeavesSilentNodeAndReturnsAfterItResumes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startFakeCluster(t, "a", "b")
		db := cluster.connect(t, Config{Zone: "a", SilenceTimeout: defaultSilenceTimeout})
		cluster.nodes[0].silent.Store(true)
		requireEqual(t, "zone during the silence", readAndGetNode(t, cluster, db).address.Zone, "b")
		cluster.nodes[0].silent.Store(false)
		waitUntil(t, "a read in zone a", func() bool { return readAndGetNode(t, cluster, db) == cluster.nodes[0] })
	})
}

func TestCommitWaitsOutAStallOfAllNodesOnItsConnection(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startFakeCluster(t, "a", "b", "c")
		db := cluster.connect(t, Config{Zone: "a", SilenceTimeout: defaultSilenceTimeout})
		cluster.scriptCommit(func(node *fakeNode, request *parakvv1.Request) *parakvv1.Response {
			cluster.setSilent(true)
			defer cluster.setSilent(false)
			time.Sleep(3 * defaultSilenceTimeout)
			return respondWithSuccess(node, request)
		})
		testcheck.RequireNoError(t, dropValue(db.Put(t.Context(), keyA, someValue)))
		requireEqual(t, "request count", len(cluster.listRequests(isAnyRequest)), 1)
	})
}
