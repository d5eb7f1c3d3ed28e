package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// Magic opens every peer connection, so that peers can share a port with gRPC.
// Under TLS it is the ALPN protocol.
const Magic = "PKV1"

const (
	protocolVersion   = 3
	handshakeTimeout  = 3 * time.Second
	rejectedProcessID = 0
)

// hello follows Magic from the dialer, and the acceptor responds with its own.
// Each side checks the other's, so both can name the reason for a rejection.
type hello struct {
	Version     uint32
	ClusterID   uint64
	Source      kv.NodeID
	Destination kv.NodeID
	Lane        Lane
}

func (t *Transport) makeHello(destination kv.NodeID) hello {
	return hello{Version: protocolVersion, ClusterID: t.config.ClusterID, Source: t.config.NodeID, Destination: destination}
}

// checkPeer returns an error unless remote is the counterpart of h.
func (h hello) checkPeer(remote hello) error {
	switch {
	case remote.Version != h.Version:
		return fmt.Errorf("peer has protocol_version=%d, expected %d", remote.Version, h.Version)
	case remote.ClusterID != h.ClusterID:
		return fmt.Errorf("peer has cluster_id=%d, expected %d", remote.ClusterID, h.ClusterID)
	case remote.Source != h.Destination:
		return fmt.Errorf("peer has node_id=%d, expected %d", remote.Source, h.Destination)
	case remote.Destination != h.Source:
		return fmt.Errorf("peer addressed destination_node_id=%d, expected %d", remote.Destination, h.Source)
	}
	return nil
}

func writeHello(writer io.Writer, h hello) error {
	return binary.Write(writer, binary.LittleEndian, h)
}

func readHello(reader io.Reader) (h hello, err error) {
	err = binary.Read(reader, binary.LittleEndian, &h)
	return h, err
}

func writeProcessID(writer io.Writer, id uint64) error {
	return binary.Write(writer, binary.LittleEndian, id)
}

func readProcessID(reader io.Reader) (id uint64, err error) {
	err = binary.Read(reader, binary.LittleEndian, &id)
	return id, err
}

func runWithHandshakeTimeout(conn net.Conn, exchange func() error) error {
	if err := conn.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	if err := exchange(); err != nil {
		return fmt.Errorf("handshake with address=%s: %w", conn.RemoteAddr(), err)
	}
	return conn.SetDeadline(time.Time{})
}

// openProtocol announces Magic and returns the connection on which to continue.
func (t *Transport) openProtocol(conn net.Conn, address string) (opened net.Conn, err error) {
	err = runWithHandshakeTimeout(conn, func() error {
		if t.config.Credentials != nil {
			opened, err = t.config.Credentials.Connect(t.lifetime, conn.(*net.TCPConn), address, Magic)
			return err
		}
		opened = conn
		_, err = io.WriteString(conn, Magic)
		return err
	})
	return opened, err
}

// initiateHandshake exchanges hellos and then process IDs. The acceptor sends
// rejectedProcessID instead of its own if another process has the dialer's node ID.
func (t *Transport) initiateHandshake(conn net.Conn, peer kv.NodeID, lane Lane) (process *peerProcess, err error) {
	err = runWithHandshakeTimeout(conn, func() error {
		local := t.makeHello(peer)
		local.Lane = lane
		if err := writeHello(conn, local); err != nil {
			return err
		}
		remote, err := readHello(conn)
		if err != nil {
			return err
		}
		if err := local.checkPeer(remote); err != nil {
			return err
		}
		if err := writeProcessID(conn, t.processID); err != nil {
			return err
		}
		processID, err := readProcessID(conn)
		if err != nil {
			return err
		}
		if processID == rejectedProcessID {
			return fmt.Errorf("peer is connected to another process with node_id=%d", t.config.NodeID)
		}
		process, err = t.getOrCreatePeer(peer).admitProcess(processID)
		return err
	})
	return process, err
}

func (t *Transport) acceptHandshake(conn net.Conn) (remote hello, process *peerProcess, err error) {
	err = runWithHandshakeTimeout(conn, func() error {
		if remote, err = readHello(conn); err != nil {
			return err
		}
		local := t.makeHello(remote.Source)
		if err := writeHello(conn, local); err != nil {
			return err
		}
		if err := local.checkPeer(remote); err != nil {
			return err
		}
		processID, err := readProcessID(conn)
		if err != nil {
			return err
		}
		if process, err = t.getOrCreatePeer(remote.Source).admitProcess(processID); err != nil {
			return errors.Join(err, writeProcessID(conn, rejectedProcessID))
		}
		return writeProcessID(conn, t.processID)
	})
	return remote, process, err
}
