package transport

import (
	"context"
	"errors"
	"io"
	"net"
)

// ServeConnection receives frames from an accepted connection whose Magic was
// consumed. It closes conn and returns when the connection ends.
func (t *Transport) ServeConnection(conn net.Conn) {
	defer t.closeOnShutdown(conn)()
	if !t.registerTask() {
		return
	}
	defer t.tasks.Done()
	remote, err := t.acceptHandshake(conn)
	if err != nil {
		// The dialer logs its first refusal as a warning; it retries too often to do so here.
		t.config.Logger.Debug("refused a peer connection", "error", err)
		return
	}
	socket, err := t.config.Pollers[t.config.FindReceivingLoop(remote.Lane)].Adopt(conn)
	if err == nil {
		defer socket.Close()
		defer context.AfterFunc(t.lifetime, func() { socket.End(io.EOF) })()
		socket.Start(newFrameDecoder(func(frame []byte) error { return t.config.Receive(remote.Source, frame) }))
		err = socket.WaitUntilEnded()
	}
	if !errors.Is(err, io.EOF) {
		t.config.Logger.Warn("closed a peer connection", "peer", remote.Source, "error", err)
	}
}
