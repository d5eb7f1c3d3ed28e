package transport

import (
	"context"
	"errors"
	"io"
	"net"
)

// framesPerAcknowledgement is well below the initial congestion window of 10
// packets. On a one-way connection, Linux otherwise responds to each read with a packet.
const framesPerAcknowledgement = 4

// ServeConnection receives frames from an accepted connection whose Magic was
// consumed. It closes conn and returns when the connection ends.
func (t *Transport) ServeConnection(conn net.Conn) {
	defer t.closeOnShutdown(conn)()
	if !t.registerTask() {
		return
	}
	defer t.tasks.Done()
	remote, process, err := t.acceptHandshake(conn)
	if err != nil {
		// The dialer logs its first rejection as a warning; it retries too often to do so here.
		t.config.Logger.Debug("refused a peer connection", "error", err)
		return
	}
	line := t.delayLines[t.config.FindReceivingLoop(remote.Lane)]
	socket, err := line.poller.Adopt(conn)
	if err == nil {
		defer socket.Close()
		defer context.AfterFunc(process.lifetime, func() { socket.End(io.EOF) })()
		process.replaceInbound(remote.Lane, socket)
		frames := &receiver{line: line, from: remote.Source, receive: t.config.Receive, fail: socket.End}
		defer frames.close()
		defer process.removeInbound(remote.Lane, socket)
		frameCount := 0
		socket.Start(&acknowledger{socket: socket, frameDecoder: newFrameDecoder(func(payload []byte) error {
			if remote.Lane == heartbeatLane {
				process.markActive()
			}
			if frameCount++; frameCount%framesPerAcknowledgement == 0 {
				socket.SendAcknowledgement()
			}
			return frames.handlePayload(payload)
		})})
		err = socket.WaitUntilEnded()
	}
	if !errors.Is(err, io.EOF) {
		t.config.Logger.Warn("closed a peer connection", "peer", remote.Source, "error", err)
	}
}
