package tlsconn

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	mathrand "math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// connectPair returns both ends of a connection. The client sends firstData
// directly after its handshake, and the server's reads wait until it has.
func connectPair(t testing.TB, firstData []byte) (client, server *Conn) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	testcheck.RequireNoError(t, err)
	template := &x509.Certificate{DNSNames: []string{"node"}, NotAfter: time.Now().Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	testcheck.RequireNoError(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	testcheck.RequireNoError(t, err)
	config := &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}}, RootCAs: x509.NewCertPool(), ServerName: "node",
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
	config.RootCAs.AddCert(certificate)

	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testcheck.RequireNoError(t, err)
	defer listener.Close()
	dialed, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	testcheck.RequireNoError(t, err)
	accepted, err := listener.AcceptTCP()
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	testcheck.RequireNoError(t, accepted.SetDeadline(time.Now().Add(time.Minute)))
	clientErr := make(chan error, 1)
	go func() {
		var err error
		if client, err = Connect(t.Context(), dialed, config); err == nil {
			_, err = client.Write(firstData)
		}
		clientErr <- err
	}()
	prefix := make([]byte, 4)
	_, err = io.ReadFull(accepted, prefix)
	testcheck.RequireNoError(t, err)
	s := newSocket(&delayedConn{Conn: accepted, clientErr: clientErr}, prefix)
	server, err = performHandshake(t.Context(), tls.Server(s, config), s)
	testcheck.RequireNoError(t, errors.Join(err, s.Conn.(*delayedConn).err))
	s.Conn = accepted
	return client, server
}

// delayedConn holds the first read after a write until the client is done, so
// that the client's last handshake record and its data arrive together.
type delayedConn struct {
	net.Conn
	clientErr  chan error
	hasWritten bool
	err        error
}

func (c *delayedConn) Write(data []byte) (int, error) {
	c.hasWritten = true
	return c.Conn.Write(data)
}

func (c *delayedConn) Read(buffer []byte) (int, error) {
	if c.hasWritten && c.clientErr != nil {
		c.err, c.clientErr = <-c.clientErr, nil
	}
	return c.Conn.Read(buffer)
}

// collector is a Stream with a free space of a fixed size.
type collector struct{ buffer, received []byte }

func (c *collector) GetFreeSpace() []byte { return c.buffer }

func (c *collector) Consume(byteCount int) error {
	c.received = append(c.received, c.buffer[:byteCount]...)
	return nil
}

// feedStream passes at most maxBytes of ciphertext to stream.
func feedStream(stream Stream, ciphertext []byte, maxBytes int) (int, error) {
	byteCount := copy(stream.GetFreeSpace(), ciphertext[:min(len(ciphertext), maxBytes)])
	return byteCount, stream.Consume(byteCount)
}

func detachPair(t testing.TB, freeBytes int) (*Session, Stream, *collector) {
	client, server := connectPair(t, nil)
	_, sender := Detach(client)
	_, receiver := Detach(server)
	plaintext := &collector{buffer: make([]byte, freeBytes)}
	return sender, receiver.WrapStream(plaintext), plaintext
}

func TestReadWithoutReadAheadLeavesTheNextRecordInTheSocket(t *testing.T) {
	client, server := connectPair(t, []byte("first"))
	_, err := client.Write([]byte("second"))
	testcheck.RequireNoError(t, err)
	client.Close()
	server.DisableReadAhead()
	_, err = io.ReadFull(server, make([]byte, len("first")))
	testcheck.RequireNoError(t, err)
	socket, _ := Detach(server)
	if remaining, err := io.ReadAll(socket); err != nil || len(remaining) <= len("second") {
		t.Fatalf("remaining_bytes=%d and err=%v, expected the second record", len(remaining), err)
	}
}

func TestHandshakeLeavesLaterDataInTheSocket(t *testing.T) {
	_, server := connectPair(t, []byte("first"))
	socket, session := Detach(server)
	plaintext := &collector{buffer: make([]byte, 100)}
	stream := session.WrapStream(plaintext)
	for string(plaintext.received) != "first" {
		byteCount, err := socket.Read(stream.GetFreeSpace())
		testcheck.RequireNoError(t, errors.Join(err, stream.Consume(byteCount)))
	}
}

func TestWrittenBytesArriveWhateverTheSocketTakes(t *testing.T) {
	for seed := range uint64(20) {
		random := mathrand.New(mathrand.NewPCG(seed, 0))
		sampleSize := func() int { return random.IntN(2 << random.IntN(19)) }
		sender, stream, plaintext := detachPair(t, 1+sampleSize())
		var expected []byte
		for range 20 {
			data := make([]byte, sampleSize())
			_, _ = rand.Read(data)
			expected = append(expected, data...)
			for len(data) > 0 {
				byteCount, err := sender.Write(data, func(ciphertext []byte) (int, error) { return feedStream(stream, ciphertext, sampleSize()) })
				testcheck.RequireNoError(t, err)
				data = data[byteCount:]
			}
			if !bytes.Equal(plaintext.received, expected) {
				t.Fatalf("seed=%d: received_bytes=%d differ from written_bytes=%d", seed, len(plaintext.received), len(expected))
			}
		}
	}
}

func TestFailedPeerCheckStopsBothDirections(t *testing.T) {
	sender, stream, plaintext := detachPair(t, 100)
	rejection := errors.New("refused")
	deliver := func(ciphertext []byte) (int, error) { return feedStream(stream, ciphertext, len(ciphertext)) }
	for _, conn := range []*Conn{sender.conn, stream.(*decryptingStream).conn} {
		conn.CheckPeer = func() error { return rejection }
		if _, err := sender.Write([]byte("data"), deliver); !errors.Is(err, rejection) || len(plaintext.received) > 0 {
			t.Fatalf("error=%v received=%q, expected the refusal and no data", err, plaintext.received)
		}
		conn.CheckPeer = nil
	}
}

// FuzzChangedCiphertext inserts bytes into a valid record.
func FuzzChangedCiphertext(f *testing.F) {
	f.Add(uint8(0), []byte("\x15\x03\x03\x00\x02\x01\x00"))
	f.Add(uint8(3), []byte("\xff\xff"))
	f.Add(uint8(9), []byte("x"))
	f.Fuzz(func(t *testing.T, offset uint8, inserted []byte) {
		sender, stream, plaintext := detachPair(t, 100)
		var original bytes.Buffer
		_, err := sender.Write([]byte("secret"), original.Write)
		testcheck.RequireNoError(t, err)
		ciphertext := bytes.Join([][]byte{original.Next(int(offset)), original.Bytes()}, inserted)
		for byteCount := 0; len(ciphertext) > 0 && err == nil; ciphertext = ciphertext[byteCount:] {
			byteCount, err = feedStream(stream, ciphertext, len(ciphertext))
		}
		if len(plaintext.received) > 0 && string(plaintext.received) != "secret" {
			t.Fatalf("received=%q, expected nothing or the written data", plaintext.received)
		}
	})
}

// BenchmarkFrame encrypts and decrypts a frame of a typical size.
func BenchmarkFrame(b *testing.B) {
	sender, stream, plaintext := detachPair(b, 64<<10)
	frame := make([]byte, 1000)
	for b.Loop() {
		plaintext.received = plaintext.received[:0]
		_, err := sender.Write(frame, func(ciphertext []byte) (int, error) { return feedStream(stream, ciphertext, len(ciphertext)) })
		if err != nil {
			b.Fatal(err)
		}
	}
}
