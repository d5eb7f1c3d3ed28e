package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// Magic opens every peer connection, so that peers can share a port with gRPC.
// Under TLS it is the ALPN protocol.
const Magic = "PKV1"

// ProtocolVersion must be equal on both ends of a peer connection. It covers only the handshake and the
// headers of frames and envelopes, and a change needs a stop of the whole cluster. Messages change by cluster version.
const ProtocolVersion = 8

const (
	handshakeTimeout = 3 * time.Second
	// Process IDs are odd. The acceptor sends one of these instead of its own to refuse a connection.
	duplicateProcessCode = 0
	simultaneousDialCode = 2
)

var errSimultaneousDial = errors.New("the peer is opening this connection too")

// hello follows Magic from the dialer, and the acceptor responds with its own.
// Each side checks the other's, so both can name the reason for a rejection.
type hello struct {
	Version         uint16
	ClusterVersions clusterversion.Range
	ClusterID       uint64
	Source          kv.NodeID
	Destination     kv.NodeID
	Lane            Lane
}

func (t *Transport) makeHello(destination kv.NodeID) hello {
	versions := clusterversion.GetSupported()
	if t.config.GetClusterVersions != nil {
		versions = t.config.GetClusterVersions()
	}
	return hello{Version: ProtocolVersion, ClusterVersions: versions, ClusterID: t.config.ClusterID, Source: t.config.NodeID, Destination: destination}
}

// checkPeer returns an error unless remote is the counterpart of h.
func (h hello) checkPeer(remote hello) error {
	switch {
	case remote.Version != h.Version:
		return fmt.Errorf("peer has protocol_version=%d, expected %d", remote.Version, h.Version)
	case remote.ClusterID != h.ClusterID:
		return fmt.Errorf("peer has cluster_id=%d, expected %d", remote.ClusterID, h.ClusterID)
	case !remote.ClusterVersions.Overlaps(h.ClusterVersions):
		return fmt.Errorf("peer has cluster_versions=%v, expected one of %v; run the same release on all nodes", remote.ClusterVersions, h.ClusterVersions)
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
			secured, err := t.config.Credentials.Connect(t.lifetime, conn.(*net.TCPConn), address, Magic)
			if err == nil {
				secured.DisableReadAhead() // Frames follow the acceptor's process ID at once.
				opened = secured
			}
			return err
		}
		opened = conn
		_, err = io.WriteString(conn, Magic)
		return err
	})
	return opened, err
}

// exchangeHellos is the dialer's first round trip.
func (t *Transport) exchangeHellos(conn net.Conn, peer kv.NodeID, lane Lane) error {
	local := t.makeHello(peer)
	local.Lane = lane
	if err := writeHello(conn, local); err != nil {
		return err
	}
	remote, err := readHello(conn)
	if err != nil {
		return err
	}
	return local.checkPeer(remote)
}

// exchangeProcessIDs is the dialer's second round trip, in which the acceptor takes or refuses the connection.
func (t *Transport) exchangeProcessIDs(conn net.Conn) (processID uint64, err error) {
	if err := writeProcessID(conn, t.processID); err != nil {
		return 0, err
	}
	switch processID, err = readProcessID(conn); {
	case err != nil:
		return 0, err
	case processID == duplicateProcessCode:
		return 0, fmt.Errorf("peer is connected to another process with node_id=%d", t.config.NodeID)
	case processID == simultaneousDialCode:
		return 0, errSimultaneousDial
	}
	return processID, nil
}

// initiateHandshake returns errSimultaneousDial if a connection from the peer has taken queue, or is about to.
func (l *link) initiateHandshake(conn net.Conn, queue *sendQueue) (*connection, error) {
	t := l.peer.transport
	if err := runWithHandshakeTimeout(conn, func() error { return t.exchangeHellos(conn, l.peer.id, l.lane) }); err != nil {
		return nil, err
	}
	l.handshakeMutex.Lock()
	defer l.handshakeMutex.Unlock()
	if !l.needsDial(queue) {
		return nil, errSimultaneousDial
	}
	var process *peerProcess
	err := runWithHandshakeTimeout(conn, func() error {
		processID, err := t.exchangeProcessIDs(conn)
		if err == nil {
			process, err = l.peer.admitProcess(processID)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return l.openConnection(conn, process)
}

// acceptHandshake keeps, of two simultaneous dials, the one from the lower node ID. That node
// refuses the other while it holds handshakeMutex, and the higher node waits for this refusal before
// it accepts. So no frame is sent on the second connection, and none is lost or reordered.
// A dial that has no hello from the peer yet, as one to an old address, blocks nothing.
func (t *Transport) acceptHandshake(conn net.Conn) (*connection, error) {
	var remote hello
	var processID uint64
	err := runWithHandshakeTimeout(conn, func() (err error) {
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
		processID, err = readProcessID(conn)
		return err
	})
	if err != nil {
		return nil, err
	}
	respond := func(id uint64) error {
		return runWithHandshakeTimeout(conn, func() error { return writeProcessID(conn, id) })
	}
	l := t.getOrCreatePeer(remote.Source).getOrCreateLink(remote.Lane)
	if t.config.NodeID > remote.Source {
		l.handshakeMutex.Lock()
	} else if !l.handshakeMutex.TryLock() {
		return nil, errors.Join(errSimultaneousDial, respond(simultaneousDialCode))
	}
	defer l.handshakeMutex.Unlock()
	process, err := l.peer.admitProcess(processID)
	if err != nil {
		return nil, errors.Join(err, respond(duplicateProcessCode))
	}
	if err := respond(t.processID); err != nil {
		return nil, err
	}
	return l.openConnection(conn, process)
}
