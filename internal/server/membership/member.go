package membership

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
	"github.com/lemonfield-pay/parakv/internal/network/transport"
)

var errClosed = errors.New("the store is closed")

// Config configures a Member.
type Config struct {
	// Address is where other nodes reach this one.
	Address, Zone string
	JoinAddresses []string
	// Credentials secures the calls to other nodes. Nil is plaintext.
	Credentials *certs.Credentials
	// Former describes the cluster of an earlier store in the same data
	// directory. A new store joins only that cluster and never founds another.
	Former Cluster
	// InitialVersion lets a test found a cluster whose upgrade is not finalized. Zero is the binary's highest version.
	InitialVersion clusterversion.Version
	// Record is the last argument of SaveRecord, or nil for a new store.
	Record []byte
	// SaveRecord returns once record is durable.
	SaveRecord func(record []byte) error
	Logger     *slog.Logger
}

// Cluster identifies a cluster and where its nodes were last seen.
type Cluster struct {
	ID        uint64   `json:"cluster_id"`
	Addresses []string `json:"addresses"`
	// StoreID is the store that was a member of the cluster, or zero if it is unknown.
	StoreID uint64 `json:"store_id,omitempty"`
	// IsRedundant is set if no replica of that store was uncompared or had a difference. v0.2.1 and earlier omit it.
	IsRedundant bool `json:"is_redundant,omitempty"`
}

// Registration is what a store that was admitted knows of its node.
type Registration interface {
	GetID() kv.NodeID
	GetDirectory() *directory.Directory
}

// Node is the running node of such a store.
type Node interface {
	Registration
	ListDirectoryChanges(version uint64, done func([][]byte))
	AdoptDirectoryChanges(changes [][]byte)
	IsReady() bool
	IsIsolated() bool
	RegisterAddress(address string, done func(error))
	RegisterNode(storeID, quarantinedStoreID uint64, address, zone string, supported clusterversion.Range, done func(kv.NodeID, *directory.Directory, error))
}

// Member is the membership state of one store.
type Member struct {
	parakvv1.UnimplementedMembershipServer
	config             Config
	storeID, processID uint64
	// recordChanged wakes WaitForAdmission.
	recordChanged   chan struct{}
	probedAddresses addressCache
	// rejectedAddresses is the set that logRejection has logged.
	rejectedAddresses sync.Map
	// startsAtRegisteredAddress is false until VerifyIdentity has read the directory.
	startsAtRegisteredAddress atomic.Bool

	mutex  sync.Mutex
	record record
	// pendingClusterID is set while Initialize runs. It is not durable, so a
	// restart of the initiator aborts the attempt.
	pendingClusterID uint64
	node             Node
	// failure ends all responses: after a failed save, the record is unknown.
	failure error
}

// Open loads the record, or saves one with a new store ID.
func Open(config Config) (*Member, error) {
	m := &Member{config: config, processID: sampleID(), recordChanged: make(chan struct{}, 1)}
	var err error
	if config.Record == nil {
		err = m.saveRecord(record{storeID: sampleID(), clusterID: config.Former.ID})
	} else {
		err = codec.Decode(config.Record, &m.record)
	}
	if err != nil {
		return nil, fmt.Errorf("open the membership record: %w", err)
	}
	m.storeID = m.record.storeID
	return m, nil
}

// Close ends all calls of SaveRecord.
func (m *Member) Close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.failure = errClosed
}

// AttachNode follows VerifyIdentity, and admits other stores through node.
func (m *Member) AttachNode(node Node) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.node = node
	if m.record.reservation == nil {
		return nil
	}
	return m.saveRecord(record{storeID: m.storeID, clusterID: m.record.clusterID})
}

// saveRecord requires m.mutex.
func (m *Member) saveRecord(next record) error {
	if m.failure != nil {
		return m.failure
	}
	if m.failure = m.config.SaveRecord(codec.Append(nil, &next)); m.failure == nil {
		m.record = next
	}
	select {
	case m.recordChanged <- struct{}{}:
	default:
	}
	return m.failure
}

func (m *Member) getRecord() (record, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.record, m.failure
}

// GetClusterID returns zero until the store belongs to a cluster, or waits to join one.
func (m *Member) GetClusterID() uint64 { return m.describeSelf().ClusterId }

// getNode returns nil until AttachNode has succeeded.
func (m *Member) getNode() Node {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.node
}

func (m *Member) describeSelf() *parakvv1.Member {
	current, _ := m.getRecord()
	return m.describeRecord(current)
}

func (m *Member) describeRecord(r record) *parakvv1.Member {
	supported := clusterversion.GetSupported()
	return &parakvv1.Member{
		StoreId: r.storeID, Address: m.config.Address, Zone: m.config.Zone, ClusterId: r.clusterID, ProcessId: m.processID,
		PeerProtocolVersion: transport.ProtocolVersion, MinClusterVersion: uint32(supported.Min), MaxClusterVersion: uint32(supported.Max),
	}
}

// sampleID returns a random number other than zero.
func sampleID() uint64 { return 1 + rand.Uint64N(math.MaxUint64) }

// findStore returns the node of the store, or nil.
func findStore(d *directory.Directory, storeID uint64) *directory.Node {
	index := slices.IndexFunc(d.Nodes, func(node directory.Node) bool { return node.StoreID == storeID })
	if index < 0 {
		return nil
	}
	return &d.Nodes[index]
}

// DescribeCluster returns the ID of d and the addresses of its current nodes.
func DescribeCluster(d *directory.Directory) Cluster {
	cluster := Cluster{ID: d.ClusterID}
	for _, node := range d.Nodes {
		if node.HasAddress() {
			cluster.Addresses = append(cluster.Addresses, node.Address)
		}
	}
	return cluster
}

// sleep returns false if ctx ended first. A nil wakeup never ends the sleep.
func sleep(ctx context.Context, duration time.Duration, wakeup <-chan struct{}) bool {
	select {
	case <-time.After(duration):
	case <-wakeup:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// convertFailure returns the gRPC status for a failure of the store, or nil.
func convertFailure(failure error) error {
	if failure == nil {
		return nil
	}
	return status.Error(codes.Unavailable, failure.Error())
}
