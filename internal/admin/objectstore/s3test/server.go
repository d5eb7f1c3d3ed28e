// Package s3test runs an S3 server on loopback for tests. It is an in-memory one, or SeaweedFS
// if PARAKV_TEST_WEED is the path of its binary. All methods may be called from any goroutine.
package s3test

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// The only bucket and the only keys of a Server.
const (
	Bucket          = "backups"
	AccessKeyID     = "test-access-key"
	SecretAccessKey = "test-secret-key"
)

// hangTimeout only ends a test that hangs.
const hangTimeout = 2 * time.Minute

// Fault handles a request instead of the server, which it may call as backend.
type Fault func(response http.ResponseWriter, request *http.Request, backend http.Handler)

// Server is an S3 server behind a proxy that injects faults.
type Server struct {
	// Endpoint is the URL of the proxy.
	Endpoint string
	// IsReal is set for SeaweedFS. The in-memory server checks the access key, but no signature.
	IsReal bool
	fault  atomic.Pointer[Fault]
	weed   *seaweedFS
}

// StartServer returns a server that stops with the test.
func StartServer(t testing.TB) *Server {
	t.Helper()
	binary := os.Getenv("PARAKV_TEST_WEED")
	s := &Server{IsReal: binary != ""}
	var backend http.Handler
	if s.IsReal {
		s.weed = startSeaweedFS(t, binary)
		proxy := httputil.NewSingleHostReverseProxy(s.weed.endpoint)
		proxy.Transport = &http.Transport{MaxIdleConnsPerHost: 64}
		proxy.ErrorLog = log.New(io.Discard, "", 0)
		backend = proxy
	} else {
		backend = newMemoryBackend(t)
	}
	listener := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if fault := s.fault.Load(); fault != nil && *fault != nil {
			(*fault)(response, request, backend)
		} else {
			backend.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(listener.Close)
	s.Endpoint = listener.URL
	return s
}

func newMemoryBackend(t testing.TB) http.Handler {
	buckets := s3mem.New()
	testcheck.RequireNoError(t, buckets.CreateBucket(Bucket))
	handler := gofakes3.New(buckets).Server()
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.Header.Get("Authorization"), "Credential="+AccessKeyID+"/") {
			handler.ServeHTTP(response, request)
		} else {
			WriteError(response, http.StatusForbidden, "InvalidAccessKeyId")
		}
	})
}

// SetFault applies to later requests. Nil ends the fault.
func (s *Server) SetFault(fault Fault) { s.fault.Store(&fault) }

// KillBackend sends SIGKILL to SeaweedFS. The in-memory server keeps running. Only the test's goroutine may call it.
func (s *Server) KillBackend() {
	if s.IsReal {
		s.weed.killProcess()
	}
}

// RestartBackend follows KillBackend.
func (s *Server) RestartBackend(t testing.TB) {
	if s.IsReal {
		s.weed.startProcess(t)
	}
}

// GetConfig returns the endpoint and the valid keys.
func (s *Server) GetConfig() objectstore.S3Config { return makeConfig(s.Endpoint) }

func makeConfig(endpoint string) objectstore.S3Config {
	return objectstore.S3Config{Endpoint: endpoint, Region: "us-east-1", AccessKeyID: AccessKeyID, SecretAccessKey: SecretAccessKey, RetryTimeout: hangTimeout}
}

// GetLocation returns the s3:// URL of prefix.
func GetLocation(prefix string) string { return "s3://" + Bucket + "/" + prefix }

// OpenStore returns the store at prefix.
func OpenStore(t testing.TB, prefix string, config objectstore.S3Config) objectstore.Store {
	t.Helper()
	store, err := objectstore.OpenS3(GetLocation(prefix), config)
	testcheck.RequireNoError(t, err)
	return store
}

// WriteCredentialsFile returns the flags that point a command at this server.
func (s *Server) WriteCredentialsFile(t testing.TB) (flags []string) {
	t.Helper()
	path := t.TempDir() + "/credentials"
	text := fmt.Sprintf("[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", AccessKeyID, SecretAccessKey)
	testcheck.RequireNoError(t, os.WriteFile(path, []byte(text), 0o600))
	return []string{"--s3-endpoint=" + s.Endpoint, "--s3-credentials-file=" + path}
}

// WriteError responds with an S3 error.
func WriteError(response http.ResponseWriter, statusCode int, code string) {
	response.WriteHeader(statusCode)
	fmt.Fprintf(response, "<Error><Code>%s</Code><Message>injected</Message></Error>", code)
}
