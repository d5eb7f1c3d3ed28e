package conformance

import (
	"testing"
	"time"
)

// reconnectTimeout is many times the longest backoff of any client between two dials.
const reconnectTimeout = 20 * time.Second

func TestClientsReconnectAfterAllEndpointsWereDown(t *testing.T) {
	cluster := startCluster(t)
	for _, subject := range implementations {
		t.Run(subject.name, func(t *testing.T) {
			e := environment{t, cluster, subject, binary(subject.name + "/")}
			config := makeConfig(cluster)
			config.TimeoutMilliseconds = 2000
			run, read := subject.startDriver(t, config), makeGet(e.prefix)
			e.waitForSuccess(run, read)
			start := e.runRequest(e.connectDirectly(), makeBatch(makePut(e.prefix, "before"))).Timestamp
			feed := make(chan response, 1)
			go func() {
				feed <- run(request{Call: "changes", Start: e.prefix, End: e.prefix + "z", Timestamp: start, Keys: []binary{e.prefix}})
			}()

			checkNoError(t, cluster.Kill(t.Context(), cluster.ListNodes()))
			e.checkEqual("the error during the outage", run(read).Error.Kind, "unavailable")
			checkNoError(t, cluster.Restart(t.Context(), cluster.ListNodes()))
			checkNoError(t, cluster.WaitUntilReady(t.Context()))

			e.checkEqual("the row after the outage", e.waitForSuccess(run, read).Rows, []row{{e.prefix, "before", true, start}})
			end := e.runRequest(e.connectDirectly(), makeBatch(makePut(e.prefix, "after"))).Timestamp
			e.checkEqual("the feed", (<-feed).Transactions, [][]row{{{e.prefix, "after", true, end}}})
		})
	}
}

// waitForSuccess repeats sent, for a client whose timeout may be too short for a busy machine.
func (e environment) waitForSuccess(run driver, sent request) response {
	e.Helper()
	for deadline := time.Now().Add(reconnectTimeout); ; time.Sleep(10 * time.Millisecond) {
		received := run(sent)
		if received.Error.Kind == "" {
			return received
		}
		if time.Now().After(deadline) {
			e.Fatalf("call=%s still has error=%+v after timeout=%s", sent.Call, received.Error, reconnectTimeout)
		}
	}
}
