package server

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/health"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/affinity"
	"github.com/lemonfield-pay/parakv/internal/base/budget"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/network/transport"
	"github.com/lemonfield-pay/parakv/internal/server/access"
	"github.com/lemonfield-pay/parakv/internal/server/frontend"
	"github.com/lemonfield-pay/parakv/internal/server/listener"
	"github.com/lemonfield-pay/parakv/internal/server/membership"
	"github.com/lemonfield-pay/parakv/internal/server/runtimeconfig"
	"github.com/lemonfield-pay/parakv/internal/storage/mvcc"
)

// Server is one node process.
type Server struct {
	config        Config
	address       string
	dataDirectory dataDirectory
	directoryLock io.Closer
	listener      *net.TCPListener
	httpListener  *net.TCPListener
	// credentials is nil without TLS.
	credentials   *certs.Credentials
	policy        access.Policy
	accessRecords accessRecords
	metrics       *metrics.Set
	health        *health.Server
	frontend      *frontend.Frontend

	// These are set while a reload keeps the previous files.
	hasInvalidGrants, hasInvalidCertificates atomic.Bool

	pins map[int]*affinity.Pin
	// isUnverifiedCopy is as in inventory.
	isUnverifiedCopy bool

	// member is set while a store is open, and driver while its node runs.
	member atomic.Pointer[membership.Member]
	driver atomic.Pointer[driver]
}

// Listen locks the data directory and binds the addresses. The caller must call
// Run, which releases them.
func Listen(config Config) (*Server, error) {
	config = config.applyDefaults()
	s := &Server{
		config:        config,
		dataDirectory: dataDirectory(config.DataDirectory),
		metrics:       metrics.New(),
		health:        health.NewServer(),
	}
	if err := s.acquireResources(); err != nil {
		s.releaseResources()
		return nil, err
	}
	s.setHealth(healthv1.HealthCheckResponse_NOT_SERVING)
	s.health.SetServingStatus(readinessServiceName, healthv1.HealthCheckResponse_NOT_SERVING)
	return s, nil
}

func (s *Server) acquireResources() error {
	if err := s.config.validate(); err != nil {
		return err
	}
	address, err := s.config.resolveListenAddress("--listen", s.config.ListenAddress, s.config.TLSDirectory != "", "--tls-directory")
	httpAddress, httpErr := s.config.resolveListenAddress("--http-listen", s.config.HTTPListenAddress, s.config.HTTPTLS, "--tls-directory and --http-tls")
	if err := cmp.Or(err, httpErr); err != nil {
		return err
	}
	if s.directoryLock, err = s.dataDirectory.acquireLock(); err != nil {
		return err
	}
	if err := mvcc.CheckFormatMarker(s.getStoreOptions()); err != nil {
		return fmt.Errorf("--data-directory=%q: %w", s.dataDirectory, err)
	}
	if err := s.dataDirectory.checkMembership(); err != nil {
		return err
	}
	if s.isUnverifiedCopy, err = s.dataDirectory.checkInventory(cmp.Or(s.config.FS, vfs.Default)); err != nil {
		return err
	}
	if s.listener, err = net.ListenTCP("tcp", address); err != nil {
		return fmt.Errorf("--listen=%q: %w", s.config.ListenAddress, err)
	}
	if s.httpListener, err = net.ListenTCP("tcp", httpAddress); err != nil {
		return fmt.Errorf("--http-listen=%q: %w", s.config.HTTPListenAddress, err)
	}
	if s.address, err = s.config.getAdvertisedAddress(s.listener.Addr().(*net.TCPAddr).Port); err != nil {
		return err
	}
	host, _, _ := net.SplitHostPort(s.address)
	if s.credentials, err = certs.LoadNode(s.config.TLSDirectory, host); err != nil {
		return err
	}
	if err := s.loadPolicy(); err != nil {
		return err
	}
	return s.dataDirectory.excludeEarlierReleases()
}

func (s *Server) releaseResources() {
	for _, socket := range []*net.TCPListener{s.listener, s.httpListener} {
		if socket != nil {
			socket.Close()
		}
	}
	if s.directoryLock != nil {
		s.directoryLock.Close()
	}
}

// GetAddress returns the address at which clients and peers reach the node.
func (s *Server) GetAddress() string { return s.address }

// GetHTTPAddress returns the address of the status page, /metrics and /debug/pprof.
func (s *Server) GetHTTPAddress() string { return s.httpListener.Addr().String() }

// Run serves until ctx ends, and then returns nil after a clean shutdown. It
// returns an error as soon as the node cannot continue safely.
func (s *Server) Run(ctx context.Context) error {
	s.config.Logger.Info("listening", "address", s.address, "http_address", s.GetHTTPAddress(), "zone", s.config.Zone,
		"data_directory", s.config.DataDirectory, "shard_count", s.config.ShardCount)
	var err error
	if s.pins, err = runtimeconfig.DedicateCores(ctx, s.config.LoopCores, s.config.MaySelectCores, s.config.Logger); err != nil {
		s.releaseResources()
		return err
	}
	drainingCtx, closeStreams := context.WithCancel(context.WithoutCancel(ctx))
	defer closeStreams()
	s.frontend = &frontend.Frontend{Draining: drainingCtx, GetBackend: s.getBackend, Logger: s.config.Logger, Metrics: s.metrics}
	s.frontend.SetBudgetScale(budget.MakeScale(s.config.MemoryBytes))
	statusPool := &adminclient.Pool{Credentials: s.credentials}
	defer statusPool.Close()
	grpcServer := s.newGRPCServer(statusPool)
	connections := listener.NewConnectionTable(s.config.MaxConnectionCount, s.config.Logger)
	refusals := &listener.RefusalLog{Logger: s.config.Logger}
	httpAccess := listener.HTTPAccess{Credentials: s.credentials, Policy: &s.policy, Refusals: refusals, RequiresTLS: s.config.HTTPTLS, IsInsecure: s.config.Insecure}
	httpListener, httpHandler := httpAccess.ProtectHTTP(connections.Track(s.httpListener), listener.AdmitHTTPRequests(s.newHTTPHandler(statusPool)))
	httpServer := &http.Server{
		Handler: httpHandler, ConnContext: listener.AttachConnection, ConnState: httpAccess.RecordFailedHandshake, ReadHeaderTimeout: listener.PrefaceTimeout,
		ErrorLog: slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelDebug),
	}
	splitter := listener.NewPortSplitter(s.listener, connections, map[string]listener.Route{
		transport.Magic:              {RequiredRole: certs.RoleNode, Serve: s.servePeer},
		parakvv1.DirectStreamPreface: {RequiredRole: certs.RoleMonitor, IsClient: true, Serve: s.frontend.ServeDirectStream},
	}, s.credentials, &s.policy, refusals)
	// The node outlives ctx, so that it responds to the requests in progress.
	storeCtx, stopStore := context.WithCancel(context.WithoutCancel(ctx))
	defer stopStore()
	var services sync.WaitGroup
	services.Go(splitter.AcceptConnections)
	// Serve returns only after the Stop and Close below.
	services.Go(func() { _ = grpcServer.Serve(splitter) })
	services.Go(func() { _ = httpServer.Serve(httpListener) })
	if s.credentials != nil {
		services.Go(func() { s.reloadCertificates(storeCtx) })
		services.Go(func() { s.reloadGrants(storeCtx) })
		services.Go(func() { s.keepAccessFilesRecorded(storeCtx) })
	}
	stopAuditLog := s.startAuditLog()
	services.Go(func() {
		select {
		case <-ctx.Done():
			s.shutDown(grpcServer, closeStreams)
			stopStore()
		case <-storeCtx.Done():
		}
	})

	err = s.runStores(storeCtx)
	stopStore()
	grpcServer.Stop()
	httpServer.Close()
	stopAuditLog()
	s.releaseResources()
	services.Wait()
	if err == nil {
		s.config.Logger.Info("stopped")
	}
	return err
}

// setHealth sets the status of the whole server and of the KeyValue service.
func (s *Server) setHealth(status healthv1.HealthCheckResponse_ServingStatus) {
	s.health.SetServingStatus("", status)
	s.health.SetServingStatus(parakvv1.KeyValue_ServiceDesc.ServiceName, status)
}

// getDriver returns the running node, or the status of a definite failure.
func (s *Server) getDriver() (*driver, error) {
	if d := s.driver.Load(); d != nil {
		return d, nil
	}
	return nil, frontend.ConvertError(parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_UNAVAILABLE,
		"the node at address=%s is starting, or waits for `parakv init` or for admission to a cluster", s.address))
}

func (s *Server) getBackend() (*frontend.Backend, error) {
	d, err := s.getDriver()
	if err != nil {
		return nil, err
	}
	return d.backend, nil
}

func (s *Server) servePeer(connection net.Conn, _ *access.Caller) {
	if d := s.driver.Load(); d != nil {
		d.transport.Load().ServeConnection(connection)
	}
}
