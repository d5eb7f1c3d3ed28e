package conformance

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// proxyStreamLimit is HAProxy's default limit on the concurrent streams of a connection.
const proxyStreamLimit = 100

// The proxy forwards no Transact stream until all are open at once. The Go client has one stream for all transactions.
func TestOpenTransactionsExceedTheStreamLimitOfAProxy(t *testing.T) {
	const transactionCount = 2*proxyStreamLimit + 50
	runCases(t, map[string]conformanceCase{"transactions": func(e environment) {
		var openCount atomic.Int64
		var clientID atomic.Value
		allOpen := make(chan struct{})
		releaseCalls := sync.OnceFunc(func() { close(allOpen) })
		p := &proxy{filter: passMessage, observeCall: func(ctx context.Context, methodName string) {
			if methodName != "Transact" {
				return
			}
			ids := strings.Join(metadata.ValueFromIncomingContext(ctx, parakvv1.ClientIDMetadataKey), ",")
			clientID.CompareAndSwap(nil, ids)
			if len(ids) != parakvv1.ClientIDLength || clientID.Load() != ids {
				e.Errorf("a stream has client_id=%q, expected one valid ID on all connections; the first was %q", ids, clientID.Load())
			}
			defer openCount.Add(-1)
			if openCount.Add(1) == transactionCount {
				releaseCalls()
			}
			select {
			case <-allOpen:
			case <-ctx.Done():
			}
		}}
		p.setCluster(e, e.cluster)
		address := p.start(e, grpc.MaxConcurrentStreams(proxyStreamLimit))
		run := e.subject.startDriver(e, driverConfig{Endpoints: []string{address}, TimeoutMilliseconds: callTimeout.Milliseconds()})
		var keys, expectedValues []binary
		failures := make([]callError, transactionCount)
		var group sync.WaitGroup
		for index := range transactionCount {
			key := e.prefix + binary(fmt.Sprint(index))
			keys, expectedValues = append(keys, key), append(expectedValues, "7")
			group.Go(func() { failures[index] = run(makeCommit("transaction", makeAdd(key, "7"))).Error })
		}
		group.Wait()
		e.checkEqual("the errors", failures, make([]callError, transactionCount))
		e.checkValues(keys, expectedValues...)
	}})
}
