package client

import (
	"crypto/tls"
	"crypto/x509"
	"net/http/httptest"
	"testing"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestConnectThroughTLS(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	service := grpc.NewServer()
	parakvv1.RegisterKeyValueServer(service, cluster.nodes[0])
	server := httptest.NewUnstartedServer(service)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)

	authorities := x509.NewCertPool()
	authorities.AddCert(server.Certificate())
	db := cluster.connect(t, Config{Endpoints: []string{server.Listener.Addr().String()}, DisableDiscovery: true, TLS: &tls.Config{RootCAs: authorities}})
	testcheck.RequireNoError(t, dropValue(db.Put(t.Context(), keyA, someValue)))
}
