package client

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// waitForOverdueOutcome responds to the outcome queries of an overdue commit with onQueries, and then with success.
func waitForOverdueOutcome(t *testing.T, config Config, onQueries ...fakeHandler) error {
	cluster := startFakeCluster(t, "a")
	db := cluster.connect(t, config)
	cluster.scriptHandlers(onQueries...)
	connection, err := db.pool.pickConnection(t.Context(), nil)
	testcheck.RequireNoError(t, err)
	// With an outstanding large call, the connection outlasts a late response, even after its replacement.
	connection.activeCallCount.Add(1)
	connection.mutex.Lock()
	connection.largeSentBytes = parakvv1.MaxMessageBytes
	connection.mutex.Unlock()
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	return dropValue(db.waitForOutcome(ctx, newSentCommit(connection.createTransactionID(keyA, time.Now()), connection, time.Now())))
}

func TestSeparateReportsOfAnUnavailableGroupAreNoLostContact(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		testcheck.RequireNoError(t, waitForOverdueOutcome(t, Config{}, responseUnavailable, runAndIgnore(func() {}), responseUnavailable))
	})
}

func TestReportsOfANodeThatRespondsLateAreNoLostContact(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		respondLate := func(node *fakeNode, request *parakvv1.Request) *parakvv1.Response {
			// As in monitorSilence, a stall of this process counts as one tick.
			for range 4 * silenceTickCount {
				_ = waitForTick(t.Context(), defaultSilenceTimeout/silenceTickCount)
			}
			return responseUnavailable(node, request)
		}
		// The backoffs of these reports exceed contactTimeout.
		reports := slices.Repeat([]fakeHandler{responseUnavailable}, 28)
		testcheck.RequireNoError(t, waitForOverdueOutcome(t, Config{SilenceTimeout: defaultSilenceTimeout}, slices.Insert(reports, 0, respondLate)...))
	})
}

func TestHandshakeThatTimesOutIsLateOnlyIfTheNodeSentBytes(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	defer listener.Close()
	p := &pool{config: &Config{SilenceTimeout: 20 * time.Millisecond}}
	isLateAfterDial := func() bool {
		return dropValue(p.dialNode(t.Context(), &node{address: listener.Addr().String()}, nil)) != nil && p.hasLateNode()
	}
	requireEqual(t, "late without a byte", isLateAfterDial(), false)
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			context.AfterFunc(t.Context(), func() { socket.Close() })
			go func() {
				// This is the header of a SETTINGS frame of 16,380 bytes, whose payload is too slow for the handshake.
				_, err := socket.Write([]byte{0, 0x3f, 0xfc, 4, 0, 0, 0, 0, 0})
				for ; err == nil; _, err = socket.Write([]byte{0}) {
					time.Sleep(p.config.SilenceTimeout)
				}
			}()
		}
	}()
	waitUntil(t, "a late handshake", isLateAfterDial)
}

func TestPromptResponseBeforeASilentStreamIsNotLate(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		cluster := startFakeCluster(t, "a")
		cluster.setSilent(true)
		p := &pool{config: &Config{SilenceTimeout: 100 * time.Millisecond, dialOverride: dialTestListener}, cluster: &parakvv1.GetClusterResponse{}}
		if _, err := p.dialNode(t.Context(), &node{address: cluster.nodes[0].address.Address}, nil); err == nil || p.hasLateNode() {
			t.Errorf("error=%v has_late_node=%t, expected a failed handshake without a late response", err, p.hasLateNode())
		}
	})
}
