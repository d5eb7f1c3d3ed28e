package server_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/network/certs/certstest"
	"github.com/lemonfield-pay/parakv/internal/server"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

const shortCertificateLifetime = 4 * time.Second

func checkHTTPStatus(address, path string, expected int) error {
	httpClient := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := httpClient.Get("http://" + address + path)
	if err != nil {
		return err
	}
	if response.Body.Close(); response.StatusCode != expected {
		return fmt.Errorf("path=%q has status=%d, expected %d", path, response.StatusCode, expected)
	}
	return nil
}

func TestNodeWithTLSServesOnlyMetricsAndProbesWithoutACertificate(t *testing.T) {
	cluster := servertest.StartCluster(t, servertest.Options{
		TLSDirectory: certstest.CreateAuthority(t).IssueIdentity(certs.RoleNode),
		Configure:    func(index int, config *server.Config) { config.Insecure = index == 1 },
	})
	for index := range 2 {
		requireNoError(t, checkHTTPStatus(cluster.GetHTTPAddress(index), "/metrics", http.StatusOK))
		requireNoError(t, checkHTTPStatus(cluster.GetHTTPAddress(index), "/healthz", http.StatusOK))
		waitUntil(t, func() error { return checkHTTPStatus(cluster.GetHTTPAddress(index), "/readyz", http.StatusOK) })
		for _, path := range []string{
			"/", "/?/metrics", "/metrics/..", "/debug/pprof/", "/debug/pprof/heap", "/debug/pprof/goroutine?debug=2",
			"/debug/pprof/profile?seconds=1", "/debug/pprof/symbol", "/debug/pprof/trace", "/debug/pprof/cmdline",
		} {
			requireNoError(t, checkHTTPStatus(cluster.GetHTTPAddress(index), path, http.StatusForbidden))
		}
	}
}

func TestUninitializedNodeIsHealthyButNotReady(t *testing.T) {
	address := servertest.StartCluster(t, servertest.Options{Uninitialized: true}).GetHTTPAddress(0)
	requireNoError(t, checkHTTPStatus(address, "/healthz", http.StatusOK))
	requireNoError(t, checkHTTPStatus(address, "/readyz", http.StatusServiceUnavailable))
}

func copyAuthorities(t *testing.T, directory string, authorities ...*certstest.Authority) {
	var bundle []byte
	for _, authority := range authorities {
		content, err := os.ReadFile(filepath.Join(authority.Directory, certs.CAFile))
		requireNoError(t, err)
		bundle = append(bundle, content...)
	}
	requireNoError(t, os.WriteFile(filepath.Join(directory, certs.CAFile), bundle, 0o600))
}

// waitForShortLivedCertificate fails after the certificate's lifetime, because a node loads no expired one.
func waitForShortLivedCertificate(address string, config *tls.Config) error {
	for deadline := time.Now().Add(shortCertificateLifetime); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		connection, err := tls.Dial("tcp", address, config)
		if err != nil {
			return err
		}
		if connection.Close(); connection.ConnectionState().PeerCertificates[0].NotAfter.Before(deadline) {
			return nil
		}
	}
	return fmt.Errorf("address=%s still presents the previous certificate", address)
}

// The client's own certificate stays valid, so only the client can end the connections.
func TestClientDropsAnOpenConnectionToAnUntrustedNode(t *testing.T) {
	for name, removesAuthority := range map[string]bool{"expired certificate": false, "removed CA": true} {
		t.Run(name, func(t *testing.T) {
			nodeAuthority, clientAuthority := certstest.CreateAuthority(t), certstest.CreateAuthority(t)
			nodeDirectory, clientDirectory := nodeAuthority.IssueIdentity(certs.RoleNode), clientAuthority.IssueIdentity(certs.RoleReader)
			copyAuthorities(t, nodeDirectory, nodeAuthority, clientAuthority)
			copyAuthorities(t, clientDirectory, nodeAuthority, clientAuthority)
			cluster := servertest.StartCluster(t, servertest.Options{TLSDirectory: nodeDirectory})
			var clients []*client.DB
			// On a stalled machine, the certificate may expire before its first use.
			waitUntil(t, func() error {
				if !removesAuthority {
					// The peers keep the connections that the previous certificate opened.
					nodeAuthority.ReplaceIdentity(nodeDirectory, certs.RoleNode, shortCertificateLifetime)
					for _, endpoint := range cluster.Endpoints {
						if err := waitForShortLivedCertificate(endpoint, nodeAuthority.NewClientConfig(clientDirectory)); err != nil {
							return err
						}
					}
				}
				clients = nil
				for _, disableDirectStream := range []bool{false, true} {
					db, err := client.Connect(t.Context(), client.Config{
						Endpoints: cluster.Endpoints, TLSDirectory: clientDirectory, DisableDirectStream: disableDirectStream,
					})
					if err != nil {
						return err
					}
					t.Cleanup(func() { db.Close() })
					clients = append(clients, db)
				}
				return nil
			})
			if removesAuthority {
				copyAuthorities(t, clientDirectory, clientAuthority)
			}
			for _, db := range clients {
				waitUntil(t, func() error {
					if _, err := db.Get(t.Context(), []byte("key")); !errors.Is(err, client.ErrPermissionDenied) {
						return errors.Join(errors.New("expected ErrPermissionDenied"), err)
					}
					return nil
				})
			}
		})
	}
}
