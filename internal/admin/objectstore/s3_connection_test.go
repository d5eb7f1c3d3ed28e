package objectstore

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

// The server sends a session ticket once it has the client's certificate, which is after the client has begun its request.
func TestUploadFinishesAfterALateSessionTicket(t *testing.T) {
	const idleTimeout = time.Second
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		_ = timers.SleepFor(request.Context(), 2*idleTimeout)
	}))
	server.TLS = &tls.Config{ClientAuth: tls.RequestClientCert, VerifyConnection: func(tls.ConnectionState) error {
		time.Sleep(300 * time.Millisecond)
		return nil
	}}
	server.StartTLS()
	defer server.Close()
	client := newHTTPClient(idleTimeout)
	transport := client.Transport.(responseObserver).Transport
	transport.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
	transport.TLSClientConfig.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	defer transport.CloseIdleConnections()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, server.URL, strings.NewReader(strings.Repeat("1", 64<<10)))
	testcheck.RequireNoError(t, err)
	var connection net.Conn
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		var err error
		connection, err = dial(ctx, network, address)
		return connection, err
	}
	response, err := client.Do(request)
	testcheck.RequireNoError(t, err)
	if byteCount := connection.(*idleTimeoutConnection).unansweredBytes.Load(); byteCount > 1<<10 {
		t.Errorf("unanswered_bytes=%d after the response, expected none of the request", byteCount)
	}
	testcheck.RequireNoError(t, response.Body.Close())
}
