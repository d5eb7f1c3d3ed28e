package server

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/cockroachdb/pebble/v2/vfs"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/node"
	"github.com/lemonfield-pay/parakv/internal/server/listener"
	"github.com/lemonfield-pay/parakv/internal/server/runtimeconfig"
	"github.com/lemonfield-pay/parakv/internal/storage/raftlog"
)

// Defaults for the zero fields of a Config.
const (
	DefaultListenAddress     = "127.0.0.1:7400"
	DefaultHTTPListenAddress = "127.0.0.1:0"
)

const (
	maxBatchInterval = 32 * time.Millisecond
	// dedicatedSpinTime outlasts a sync and the gaps between batches (journal/performance/loop-io.md).
	dedicatedSpinTime = time.Millisecond
	// maxMemtableBytes bounds the time of a flush and the memory of the write buffers.
	maxMemtableBytes = 1 << 30
	// minMemtableBytes keeps flushes from being so frequent that they stall writes.
	minMemtableBytes = 512 << 10
)

// Config configures a Server. Its errors name the flags of `parakv node start`.
type Config struct {
	DataDirectory string
	// ListenAddress serves gRPC and peers. Port 0 lets the OS choose.
	ListenAddress string
	// AdvertiseAddress is where others reach ListenAddress, if that differs.
	AdvertiseAddress string
	// HTTPListenAddress serves the status page, /metrics and /debug/pprof.
	HTTPListenAddress string
	Zone              string
	JoinAddresses     []string
	// TLSDirectory holds the node's identity. Empty is plaintext, and every client has every role.
	TLSDirectory string
	// HTTPTLS makes HTTPListenAddress require TLS and a client certificate too.
	// Without it, a node with a TLSDirectory serves only /metrics, /healthz and /readyz there.
	HTTPTLS bool
	// AuditLogPath is the file of the audit log. Empty is audit.log in DataDirectory with TLS, and otherwise no log.
	AuditLogPath string
	// Insecure permits listen addresses other than loopback without TLS.
	Insecure bool
	// ZoneDelay and ZoneJitter are added to every frame to another zone.
	ZoneDelay, ZoneJitter time.Duration
	EnableFaultInjection  bool
	// ShardCount is the number of event loops. Zero is one per 2 usable cores, at most 4.
	ShardCount int
	// BatchInterval replaces the time between a busy coordinator's batches, which zero derives
	// from the load and the fan-out. Set it for a network whose packets cost unusually
	// much or little (journal/network/few-busy-links.md).
	BatchInterval time.Duration
	// SpinTime is how long an event loop polls after an event before it sleeps. Zero
	// selects dedicatedSpinTime for a busy loop on a core of its own, and no polling for others.
	SpinTime time.Duration
	// LoopCores has a dedicated core for each event loop.
	LoopCores []int
	// MaySelectCores lets a node without LoopCores select them, if its CPU quota covers
	// all its cores. The node must be the only one in its process.
	MaySelectCores bool
	// MemoryBytes is the memory from which the defaults of CacheBytes, MemtableBytes,
	// the key filter and the retained log derive. Zero is runtimeconfig.ReadMemoryLimit.
	MemoryBytes   uint64
	CacheBytes    int64
	MemtableBytes uint64
	// DisablesCompression is as in mvcc.Options.
	DisablesCompression bool
	// MaxConnectionCount lets a test reach the limit on accepted connections, which
	// zero derives from the descriptor limit.
	MaxConnectionCount int
	// CheckpointLogBytes is as in node.Config, so a test can reach a checkpoint with little data.
	CheckpointLogBytes int
	// ToleratedStall is as in liveness.Config, so a test can keep a stall of its process from counting as a fault.
	ToleratedStall time.Duration
	// MinBlockingLimit is as in node.Config.
	MinBlockingLimit time.Duration
	// InitialVersion is as in membership.Config.
	InitialVersion clusterversion.Version
	// SharedMemory and HostStorage are as in raftlog.Options.
	SharedMemory raftlog.SharedMemory
	HostStorage  raftlog.HostStorage
	// ReplaceResponse is as in node.Config.
	ReplaceResponse func(*parakvv1.Request, *parakvv1.Response) *parakvv1.Response
	// FS wraps the disk for the store and the log, so a test can make it fail.
	FS vfs.FS
	// Logger may be nil.
	Logger *slog.Logger
}

func (c Config) applyDefaults() Config {
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.ListenAddress = cmp.Or(c.ListenAddress, DefaultListenAddress)
	c.HTTPListenAddress = cmp.Or(c.HTTPListenAddress, DefaultHTTPListenAddress)
	c.ShardCount = cmp.Or(c.ShardCount, len(c.LoopCores), runtimeconfig.GetDefaultShardCount(runtimeconfig.GetUsableCoreCount()))
	if c.MaySelectCores = c.MaySelectCores && len(c.LoopCores) == 0; c.MaySelectCores {
		c.LoopCores = runtimeconfig.FindLoopCores(c.ShardCount, c.Logger)
	}
	c.MemoryBytes = cmp.Or(c.MemoryBytes, runtimeconfig.ReadMemoryLimit())
	c.MaxConnectionCount = cmp.Or(c.MaxConnectionCount, listener.GetDefaultMaxConnectionCount())
	return c
}

func (c Config) validate() error {
	switch {
	case c.DataDirectory == "":
		return errors.New("--data-directory is empty")
	case c.Zone == "" || !utf8.ValidString(c.Zone):
		return fmt.Errorf("--zone=%q must be non-empty UTF-8 text", c.Zone)
	case c.HTTPTLS && c.TLSDirectory == "":
		return errors.New("--http-tls needs --tls-directory")
	case c.ShardCount < 1 || c.ShardCount > node.MaxShardCount:
		return fmt.Errorf("--shards=%d must be between 1 and %d", c.ShardCount, node.MaxShardCount)
	case len(c.LoopCores) > 0 && len(c.LoopCores) != c.ShardCount:
		return fmt.Errorf("--loop-cores=%v must have one core for each of --shards=%d", c.LoopCores, c.ShardCount)
	case c.BatchInterval < 0 || c.BatchInterval > maxBatchInterval:
		return fmt.Errorf("--batch-interval=%v must be between 0 and %v", c.BatchInterval, maxBatchInterval)
	case c.SpinTime < 0:
		return fmt.Errorf("--spin-time=%v is negative", c.SpinTime)
	case c.CacheBytes < 0:
		return fmt.Errorf("--cache-bytes=%d is negative", c.CacheBytes)
	case uint64(c.CacheBytes) > max(c.MemoryBytes, runtimeconfig.ReadMemoryLimit()):
		return fmt.Errorf("--cache-bytes=%d exceeds the %d bytes of the machine or cgroup", c.CacheBytes, runtimeconfig.ReadMemoryLimit())
	case c.MemtableBytes != 0 && c.MemtableBytes < minMemtableBytes:
		return fmt.Errorf("--memtable-bytes=%d must be at least %d", c.MemtableBytes, minMemtableBytes)
	case c.MemtableBytes > maxMemtableBytes:
		return fmt.Errorf("--memtable-bytes=%d exceeds %d", c.MemtableBytes, maxMemtableBytes)
	case c.ZoneDelay < 0 || c.ZoneJitter < 0:
		return fmt.Errorf("--zone-delay=%v and --zone-jitter=%v must not be negative", c.ZoneDelay, c.ZoneJitter)
	}
	for _, address := range c.JoinAddresses {
		if !isDialable(address) {
			return fmt.Errorf("--join=%q must be HOST:PORT", address)
		}
	}
	if c.AdvertiseAddress != "" && !isDialable(c.AdvertiseAddress) {
		return fmt.Errorf("--advertise=%q must be a HOST:PORT that other nodes can dial", c.AdvertiseAddress)
	}
	return nil
}

func isDialable(address string) bool {
	host, portText, err := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	return err == nil && portErr == nil && port != 0 && host != "" && !net.ParseIP(host).IsUnspecified()
}

// resolveListenAddress rejects an address that would expose the node without
// authentication, unless c.Insecure is set.
func (c Config) resolveListenAddress(flag, address string, hasTLS bool, tlsFlags string) (*net.TCPAddr, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s=%q: %w", flag, address, err)
	}
	if !resolved.IP.IsLoopback() && !hasTLS && !c.Insecure {
		return nil, fmt.Errorf("%s=%q is not a loopback address; pass %s, or --insecure to serve it without authentication", flag, address, tlsFlags)
	}
	return resolved, nil
}

// getAdvertisedAddress returns the address for the directory, given the port
// that the node listens on.
func (c Config) getAdvertisedAddress(port int) (string, error) {
	host, _, _ := net.SplitHostPort(c.ListenAddress)
	address := cmp.Or(c.AdvertiseAddress, net.JoinHostPort(host, strconv.Itoa(port)))
	if !isDialable(address) {
		return "", fmt.Errorf("--listen=%q names no single host, so --advertise is required", c.ListenAddress)
	}
	return address, nil
}
