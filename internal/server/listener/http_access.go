package listener

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

// readerPaths are the HTTP paths that need less than the admin role.
var readerPaths = []string{"/metrics", "/healthz", "/readyz"}

// HTTPAccess decides which HTTP requests a node serves.
type HTTPAccess struct {
	// Credentials is nil without TLS.
	Credentials *certs.Credentials
	// RequiresTLS is --http-tls, and IsInsecure is --insecure.
	RequiresTLS, IsInsecure bool
}

// ProtectHTTP returns the listener and the handler with which to serve handler.
func (a HTTPAccess) ProtectHTTP(listener net.Listener, handler http.Handler) (net.Listener, http.Handler) {
	if a.Credentials != nil && !a.RequiresTLS {
		handler = guardHandler(handler, checkReaderPath)
	}
	switch {
	case a.RequiresTLS:
		config := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return a.Credentials.NewServerConfig(), nil }}
		return tls.NewListener(listener, config), guardHandler(handler, a.authorizeHTTPRequest)
	case a.IsInsecure:
		return listener, handler
	default:
		return listener, guardHandler(handler, checkLoopbackHost)
	}
}

func guardHandler(handler http.Handler, check func(*http.Request) error) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := check(request); err != nil {
			writer.Header().Set("Connection", "close")
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

func (a HTTPAccess) authorizeHTTPRequest(request *http.Request) error {
	role, err := certs.GetRole(request.TLS.PeerCertificates[0])
	if err != nil {
		return err
	}
	required := certs.RoleAdmin
	if slices.Contains(readerPaths, request.URL.Path) {
		required = certs.RoleReader
	}
	if failure := CheckRole(role, required, "this path"); failure != nil {
		return errors.New(failure.Message)
	}
	return a.Credentials.NewPeerCheck(request.TLS)()
}

// checkReaderPath limits a request without a certificate to readerPaths. The
// status page shows keys, and a goroutine profile shows function arguments.
func checkReaderPath(request *http.Request) error {
	if !slices.Contains(readerPaths, request.URL.Path) {
		return fmt.Errorf("path=%.200q needs a certificate with role=%v; start the node with --http-tls, or use `parakv status`", request.URL.Path, certs.RoleAdmin)
	}
	return nil
}

// checkLoopbackHost keeps a web page, whose own DNS name may resolve to loopback,
// from reading the response through an operator's browser.
func checkLoopbackHost(request *http.Request) error {
	if host := (&url.URL{Host: request.Host}).Hostname(); host != "localhost" && net.ParseIP(host) == nil {
		return fmt.Errorf("host=%q must be localhost or an IP address, because the node has no --http-tls", host)
	}
	return nil
}
