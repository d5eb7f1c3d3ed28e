package client

import (
	"crypto/tls"
	"errors"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/network/certs/certstest"
)

// startTLSServer returns the Config of a client that trusts the server's CA.
func startTLSServer(t *testing.T, cluster *fakeCluster, role certs.Role) Config {
	authority := certstest.CreateAuthority(t)
	directory := authority.IssueIdentity(role)
	pair, err := tls.LoadX509KeyPair(filepath.Join(directory, certs.CertificateFile), filepath.Join(directory, certs.KeyFile))
	testcheck.RequireNoError(t, err)
	service := grpc.NewServer()
	parakvv1.RegisterKeyValueServer(service, cluster.nodes[0])
	server := httptest.NewUnstartedServer(service)
	server.EnableHTTP2, server.TLS = true, &tls.Config{Certificates: []tls.Certificate{pair}}
	server.StartTLS()
	t.Cleanup(server.Close)
	return Config{Endpoints: []string{server.Listener.Addr().String()}, DisableDiscovery: true, TLS: authority.NewClientConfig("")}
}

func TestConnectThroughTLS(t *testing.T) {
	cluster := startFakeCluster(t, "a")
	db := cluster.connect(t, startTLSServer(t, cluster, certs.RoleNode))
	testcheck.RequireNoError(t, dropValue(db.Put(t.Context(), keyA, someValue)))
}

func TestConnectThroughTLSRefusesAServerThatIsNoNode(t *testing.T) {
	config := startTLSServer(t, startFakeCluster(t, "a"), certs.RoleAdmin)
	// Only a node's certificate has a host name, so crypto/tls would refuse this one for another reason.
	config.TLS.InsecureSkipVerify = true
	requireRefusedServer(t, config, "has role=admin, expected role=node")
}

func TestConnectThroughTLSKeepsTheCallersVerification(t *testing.T) {
	config := startTLSServer(t, startFakeCluster(t, "a"), certs.RoleNode)
	config.TLS.VerifyConnection = func(tls.ConnectionState) error {
		return &tls.CertificateVerificationError{Err: errors.New("revoked by the caller")}
	}
	requireRefusedServer(t, config, "revoked by the caller")
}

func requireRefusedServer(t *testing.T, config Config, expectedCause string) {
	t.Helper()
	config.RequestTimeout = time.Minute
	db, err := Connect(t.Context(), config)
	if err == nil {
		db.Close()
	}
	if !errors.Is(err, ErrPermissionDenied) || !strings.Contains(err.Error(), expectedCause) {
		t.Errorf("error=%v, expected ErrPermissionDenied with %q", err, expectedCause)
	}
}
