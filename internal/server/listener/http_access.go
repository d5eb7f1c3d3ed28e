package listener

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/server/access"
)

// monitorPaths are the HTTP paths that need less than the admin role.
var monitorPaths = []string{"/metrics", "/healthz", "/readyz"}

// HTTPAccess decides which HTTP requests a node serves.
type HTTPAccess struct {
	// Credentials is nil without TLS.
	Credentials *certs.Credentials
	Policy      *access.Policy
	Refusals    *RefusalLog
	// RequiresTLS is --http-tls, and IsInsecure is --insecure.
	RequiresTLS, IsInsecure bool
}

// ProtectHTTP returns the listener and the handler with which to serve handler.
func (a HTTPAccess) ProtectHTTP(listener net.Listener, handler http.Handler) (net.Listener, http.Handler) {
	if a.Credentials != nil && !a.RequiresTLS {
		handler = guardHandler(handler, a.checkMonitorPath)
	}
	switch {
	case a.RequiresTLS:
		config := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return a.Credentials.NewServerConfig(), nil }}
		return tls.NewListener(listener, config), guardHandler(handler, a.authorizeHTTPRequest)
	case a.IsInsecure:
		return listener, handler
	default:
		return listener, guardHandler(handler, a.checkLoopbackHost)
	}
}

// RecordFailedHandshake is the ConnState of the http.Server.
func (a HTTPAccess) RecordFailedHandshake(connection net.Conn, state http.ConnState) {
	secured, isTLS := connection.(*tls.Conn)
	if !isTLS || state != http.StateClosed {
		return
	}
	// A repeated handshake returns the result of the first. A browser opens connections that it never uses.
	if err := secured.Handshake(); err != nil && !isDisconnection(err) && !errors.Is(err, os.ErrDeadlineExceeded) {
		a.Policy.RecordRefusedConnection(connection.RemoteAddr().String(), err)
		a.Refusals.logRefusal(connection.RemoteAddr().String(), err)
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
	caller, required := a.Policy.IdentifyCaller(request.TLS.PeerCertificates[0], request.RemoteAddr), certs.RoleAdmin
	if slices.Contains(monitorPaths, request.URL.Path) {
		required = certs.RoleMonitor
	}
	action := fmt.Sprintf("path=%.100q", request.URL.Path)
	if failure := caller.CheckRole(required, action); failure != nil {
		return errors.New(failure.Message)
	}
	err := a.Credentials.NewPeerCheck(request.TLS)()
	if err != nil {
		caller.RecordDenial(action, err.Error())
	}
	return err
}

// checkMonitorPath limits a request without a certificate to monitorPaths. The
// status page shows keys, and a goroutine profile shows function arguments.
func (a HTTPAccess) checkMonitorPath(request *http.Request) error {
	if slices.Contains(monitorPaths, request.URL.Path) {
		return nil
	}
	err := fmt.Errorf("path=%.200q needs a certificate with role=%v; start the node with --http-tls, or use `parakv status`", request.URL.Path, certs.RoleAdmin)
	a.Policy.RecordRefusedConnection(request.RemoteAddr, err)
	return err
}

// checkLoopbackHost keeps a web page, whose own DNS name may resolve to loopback,
// from reading the response through an operator's browser.
func (a HTTPAccess) checkLoopbackHost(request *http.Request) error {
	if host := (&url.URL{Host: request.Host}).Hostname(); host != "localhost" && net.ParseIP(host) == nil {
		err := fmt.Errorf("host=%.200q must be localhost or an IP address, because the node has no --http-tls", host)
		a.Policy.RecordRefusedConnection(request.RemoteAddr, err)
		return err
	}
	return nil
}
