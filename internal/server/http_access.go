package server

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"

	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

// readerPath is the only HTTP path that needs less than the admin role.
const readerPath = "/metrics"

// protectHTTP returns the listener and the handler with which to serve handler.
func (s *Server) protectHTTP(listener net.Listener, handler http.Handler) (net.Listener, http.Handler) {
	if s.credentials != nil && !s.config.HTTPTLS {
		handler = guardHandler(handler, checkReaderPath)
	}
	switch {
	case s.config.HTTPTLS:
		config := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return s.credentials.NewServerConfig(), nil }}
		return tls.NewListener(listener, config), guardHandler(handler, s.authorizeHTTPRequest)
	case s.config.Insecure:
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

func (s *Server) authorizeHTTPRequest(request *http.Request) error {
	role, err := certs.GetRole(request.TLS.PeerCertificates[0])
	if err != nil {
		return err
	}
	required := certs.RoleAdmin
	if request.URL.Path == readerPath {
		required = certs.RoleReader
	}
	if failure := checkRole(role, required, "this path"); failure != nil {
		return errors.New(failure.Message)
	}
	return s.credentials.NewPeerCheck(request.TLS)()
}

// checkReaderPath limits a request without a certificate to the metrics. The
// status page shows keys, and a goroutine profile shows function arguments.
func checkReaderPath(request *http.Request) error {
	if request.URL.Path != readerPath {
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
