package conformance

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/client"
)

func TestClientsStayWithTheirCluster(t *testing.T) {
	other := startCluster(t)
	runCases(t, map[string]conformanceCase{"feedAndRead": func(e environment) {
		config := makeConfig(e.cluster)
		ownAddress := config.Endpoints[0]
		var balancer tcpProxy
		config.Endpoints, config.TimeoutMilliseconds = []string{balancer.start(e, ownAddress)}, outageTimeout.Milliseconds()
		ownContext, closeOwnConnections := context.WithCancel(e.Context())
		balancer.setTarget(ownContext, ownAddress)
		run := e.subject.startDriver(e, config)
		start := e.waitForSuccess(run, request{Call: "snapshot"}).Timestamp
		e.runRequest(startGoDriver(e, makeConfig(other)), makeBatch(makePut(e.prefix, "other")))

		otherContext, closeOtherConnections := context.WithCancel(e.Context())
		defer closeOtherConnections()
		balancer.setTarget(otherContext, makeConfig(other).Endpoints[0])
		closeOwnConnections()
		feed := make(chan response, 1)
		go func() {
			feed <- run(request{Call: "changes", Start: e.prefix, End: e.prefix + "z", Timestamp: start, Keys: []binary{e.prefix}})
		}()
		e.checkEqual("a read at another cluster", run(makeGet(e.prefix)).Error.Kind, "unavailable")

		balancer.setTarget(e.Context(), ownAddress)
		end := e.runRequest(e.connectDirectly(), makeBatch(makePut(e.prefix, "own"))).Timestamp
		e.checkEqual("the feed", (<-feed).Transactions, [][]row{{{e.prefix, "own", true, end}}})
	}})
}

// The proxy keeps the client's stream in its cluster, and sends its other calls elsewhere.
func TestGoClientStaysWithItsClusterBehindAGRPCProxy(t *testing.T) {
	own, other := startCluster(t), startCluster(t)
	p := &proxy{filter: passMessage}
	p.setCluster(t, own)
	db, err := client.Connect(t.Context(), client.Config{
		Endpoints: []string{p.start(t)}, DisableDiscovery: true, DisableDirectStream: true, RequestTimeout: callTimeout, SilenceTimeout: callTimeout,
	})
	checkNoError(t, err)
	defer db.Close()
	start, err := db.Put(t.Context(), []byte("start"), nil)
	checkNoError(t, err)
	e := environment{t, other, implementations[0], "other/"}
	e.runRequest(e.connectDirectly(), makeBatch(makePut(e.prefix+"row", "1")))
	p.setCluster(t, other)

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err = db.DeleteSpan(ctx, client.RowSelection{Prefix: []byte(e.prefix)})
	e.checkEqual("whether the deletion was unavailable", errors.Is(err, client.ErrUnavailable), true)
	e.checkValues([]binary{e.prefix + "row"}, "1")

	ctx, cancel = context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	for event, err := range db.ReadChanges(ctx, client.ChangeOptions{After: start.CommitTimestamp}) {
		if !errors.Is(err, client.ErrUnavailable) && event.StallCause == "" {
			t.Fatalf("event=%+v error=%v, expected only failures", event, err)
		}
	}
}
