package client

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestCallerLeavesTheRestOfAFrameToTheSender(t *testing.T) {
	const requestCount, keyBytes = 32, 1 << 20
	c, peer := connectToManualPeer(t)

	// The peer reads nothing yet, so a blocking write would never return.
	for index := range byte(requestCount) {
		get := &parakvv1.GetRequest{Keys: [][]byte{bytes.Repeat([]byte{index}, keyBytes)}}
		testcheck.RequireNoError(t, dropValue(c.queueCall(&parakvv1.Request{Body: &parakvv1.Request_Get{Get: get}})))
		c.sendFromCaller()
	}
	requireEqual(t, "a frame is partly sent", c.unsentFrame != nil, true)
	go c.sendFrames()
	readBytes := func(byteCount int) []byte {
		buffer := make([]byte, byteCount)
		testcheck.RequireNoError(t, dropValue(io.ReadFull(peer, buffer)))
		return buffer
	}
	readBytes(len(parakvv1.DirectStreamPreface))
	for index := range byte(requestCount) {
		var frame parakvv1.RequestFrame
		testcheck.RequireNoError(t, frame.UnmarshalVT(readBytes(int(binary.BigEndian.Uint32(readBytes(parakvv1.DirectFrameHeaderBytes))))))
		requireEqual(t, "matching byte count", bytes.Count(frame.Requests[0].GetGet().Keys[0], []byte{index}), keyBytes)
	}
}

func TestNonceFollowsTheHintOfTheLatestFrame(t *testing.T) {
	var hint nonceHint
	countRemainders := func(frame *parakvv1.ResponseFrame) (counts [3]int) {
		hint.observeFrame(frame)
		for range 100 {
			counts[hint.generateNonce()%3]++
		}
		return counts
	}
	requireEqual(t, "counts with a hint", countRemainders(&parakvv1.ResponseFrame{NonceModulus: 3, NonceRemainder: 2}), [3]int{0, 0, 100})
	requireEqual(t, "the hint has ended", countRemainders(&parakvv1.ResponseFrame{})[2] < 100, true)
}

// connectToManualPeer returns a connection with a direct stream, and the other end of its socket.
func connectToManualPeer(t *testing.T) (*connection, net.Conn) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	defer listener.Close()
	c := newManualConnection()
	c.ctx, c.node.address = t.Context(), listener.Addr().String()
	c.stream, err = c.openDirectStream(c.ctx, &Config{})
	testcheck.RequireNoError(t, err)
	peer, err := listener.Accept()
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { peer.Close() })
	return c, peer
}
