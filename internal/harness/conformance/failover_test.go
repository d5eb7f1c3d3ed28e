package conformance

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

func TestClientsLeaveAPausedNodeBehindATCPBalancer(t *testing.T) {
	runFaultBehindBalancer(t, (*localcluster.Cluster).Pause, (*localcluster.Cluster).Resume)
}

// An isolated node responds, and fails its health check, as a draining one does.
func TestClientsLeaveAnIsolatedNodeBehindATCPBalancer(t *testing.T) {
	runFaultBehindBalancer(t, isolateNodes, healPartition)
}

func runFaultBehindBalancer(t *testing.T, injectFault, repairFault nodeAction) {
	cluster := startCluster(t)
	for index, subject := range implementations {
		t.Run(subject.name, func(t *testing.T) {
			e := environment{t, cluster, subject, binary(subject.name + "/")}
			nodes, config := cluster.ListNodes(), makeConfig(cluster)
			failed, healthy := []localcluster.Node{nodes[index%len(nodes)]}, config.Endpoints[(index+1)%len(nodes)]
			var balancer tcpProxy
			config.Endpoints = []string{balancer.start(t, localcluster.ListAddresses(failed)[0])}
			checkLedger(e, subject.startDriver(t, config),
				func() {
					checkNoError(t, injectFault(cluster, t.Context(), failed))
					balancer.setTarget(t.Context(), healthy)
				},
				func() {
					checkNoError(t, repairFault(cluster, t.Context(), failed))
					checkNoError(t, cluster.WaitUntilReady(t.Context()))
				})
		})
	}
}

func TestClientsLeaveAPausedNodeBehindAGRPCProxy(t *testing.T) {
	runCases(t, map[string]conformanceCase{"feed": checkStalledFeed, "commit": checkStalledCommit})
}

// runWithoutTimingOut requires sent to succeed long before the client's timeout.
func (e environment) runWithoutTimingOut(run driver, sent request) response {
	e.Helper()
	responses := make(chan response, 1)
	go func() { responses <- run(sent) }()
	select {
	case received := <-responses:
		e.checkEqual("the error of "+sent.Call, received.Error, callError{})
		return received
	case <-time.After(phaseTimeout):
		e.Fatalf("call=%s has no response within timeout=%s", sent.Call, phaseTimeout)
		return response{}
	}
}

func checkStalledFeed(e environment) {
	timestamp := e.runRequest(e.connectDirectly(), makeBatch(makePut(e.prefix, "1"))).Timestamp
	var hasStalled atomic.Bool
	run := e.connectThroughProxy(callTimeout, func(message proto.Message) error {
		if containsMessage[*parakvv1.ReadChangesResponse](message) && !hasStalled.Swap(true) {
			return errStalled
		}
		return nil
	})
	feed := e.runWithoutTimingOut(run, request{Call: "changes", Start: e.prefix, End: e.prefix + "z", Timestamp: timestamp - 1<<12, Until: timestamp})
	e.checkEqual("the feed", feed.Transactions, [][]row{{{e.prefix, "1", true, timestamp}}})
}

// checkStalledCommit stalls a commit and the next probe, which the proxy routes before it notices the pause.
func checkStalledCommit(e environment) {
	// The Go client's commits and pings share one stream, and therefore one node.
	e.requireLanguage("typescript", "python")
	var hasStalledCommit, hasStalledProbe bool
	run := e.connectThroughProxy(callTimeout, func(message proto.Message) error {
		switch {
		case !hasStalledCommit && isCommitRequest(message):
			hasStalledCommit = true
		case hasStalledCommit && !hasStalledProbe && containsMessage[*healthv1.HealthCheckRequest](message):
			hasStalledProbe = true
		default:
			return nil
		}
		return errStalled
	})
	e.checkAppliedOnce(e.runWithoutTimingOut(run, makeBatch(makeAdd(e.prefix, "7"))).Timestamp)
}

func TestClientsFinishLargeCallsOnASlowLink(t *testing.T) {
	connectSlowly := func(e environment) driver {
		config := makeConfig(e.cluster)
		for index, endpoint := range config.Endpoints {
			config.Endpoints[index] = (&tcpProxy{BytesPerSecond: 2_500_000}).start(e, endpoint)
		}
		config.DisablesDiscovery = true
		run := e.subject.startDriver(e, config)
		e.runRequest(run, makeGet(e.prefix))
		return run
	}
	runCases(t, map[string]conformanceCase{
		"commit": func(e environment) {
			rows := e.writeLargeRows(connectSlowly(e))
			e.checkEqual("the last row", e.readRows(rows[5].Key), rows[5:])
		},
		"feed": func(e environment) {
			rows := e.writeLargeRows(e.connectDirectly())
			feed := request{Call: "changes", Start: e.prefix, End: e.prefix + "z", Timestamp: rows[0].Timestamp - 1<<12, Until: rows[0].Timestamp}
			e.checkEqual("the feed", e.runWithoutTimingOut(connectSlowly(e), feed).Transactions, [][]row{rows})
		},
	})
}

// HAProxy stops reading a connection to a node while one of its streams is unread, so a consumer that commits would block itself.
func TestFeedSharesNoConnectionWithCommits(t *testing.T) {
	runCases(t, map[string]conformanceCase{"feed": func(e environment) {
		var addressByMethod sync.Map
		p := &proxy{filter: passMessage, observeCall: func(ctx context.Context, methodName string) {
			caller, _ := peer.FromContext(ctx)
			addressByMethod.Store(methodName, caller.Addr.String())
		}}
		p.setCluster(e, e.cluster)
		run := e.subject.startDriver(e, driverConfig{Endpoints: []string{p.start(e)}, TimeoutMilliseconds: callTimeout.Milliseconds()})
		timestamp := e.runRequest(run, makeBatch(makePut(e.prefix, "1"))).Timestamp
		e.runRequest(run, request{Call: "changes", Start: e.prefix, End: e.prefix + "z", Timestamp: timestamp - 1<<12, Until: timestamp})
		feedAddress, _ := addressByMethod.Load("ReadChanges")
		for _, methodName := range []string{"CommitBatch", "Multiplex"} {
			address, _ := addressByMethod.Load(methodName)
			e.checkEqual("whether the feed has the connection of "+methodName, address == feedAddress, false)
		}
	}})
}
