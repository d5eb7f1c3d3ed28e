package frontend

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/nettest"
	"github.com/lemonfield-pay/parakv/internal/network/poller"
)

func TestOldInputBehindABlockedFlushIsNoLastingHeartbeat(t *testing.T) {
	loop, err := poller.New(poller.Options{})
	testcheck.RequireNoError(t, err)
	defer loop.Close()
	listener := nettest.OpenListener(t, "127.0.0.1:0")
	client, err := net.Dial("tcp", listener.Addr().String())
	testcheck.RequireNoError(t, err)
	defer client.Close()
	connection, err := listener.Accept()
	testcheck.RequireNoError(t, err)
	stream := &directStream{requestStream: requestStream{backend: &Backend{}, account: new(bufferBudget).openAccount(nil), unsentBytes: pauseUnsentBytes + 1}}
	stream.socket, err = loop.Adopt(connection)
	testcheck.RequireNoError(t, err)
	defer stream.socket.Close()
	stream.socket.Start(stream)
	stream.updateReading()
	_, err = client.Write([]byte{0})
	testcheck.RequireNoError(t, err)
	waitForTraffic := func(description string, matches func(streamTraffic) bool) {
		for deadline := time.Now().Add(time.Minute); !matches(stream.sampleTraffic()); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("traffic=%+v, expected %s", stream.sampleTraffic(), description)
			}
		}
	}
	waitForTraffic("unread input", func(traffic streamTraffic) bool { return traffic.hasUnreadInput })
	if !stream.isPaused {
		t.Fatalf("the stream is read at unsent_bytes=%d", stream.unsentBytes)
	}

	stream.unsentBytes-- // The flush has written some frames, and never finishes.
	var running sync.WaitGroup
	running.Go(func() { loop.Run(func() time.Duration { return time.Second }) })
	defer running.Wait()
	defer loop.Stop()
	waitForTraffic("no sign of a live client", func(traffic streamTraffic) bool {
		stream.mutex.Lock()
		defer stream.mutex.Unlock()
		return !stream.showsLiveClient(traffic, traffic)
	})
}
