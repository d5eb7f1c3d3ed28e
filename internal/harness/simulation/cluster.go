package simulation

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

const (
	clusterID           = 0x73696d756c617465
	defaultSegmentBytes = 64 << 10
)

var zoneNames = [directory.ReplicaCount]string{"a", "b", "c"}

// Config describes a new cluster. The zero value is three nodes and one range.
type Config struct {
	Seed uint64
	// InitialVersion is the cluster's first version, and the highest of a host without HasNextRelease. Zero is clusterversion.Latest.
	InitialVersion clusterversion.Version
	// MaxVerificationPause is as in node.Config.
	MaxVerificationPause time.Duration
	// NodeCount nodes are assigned to the three zones in turn.
	NodeCount int
	SplitKeys []string
	// GroupCount and Settings are as in directory.Layout.
	GroupCount int
	Settings   directory.Settings
	// ShardCount is the event loops per node; zero is 1.
	ShardCount int
	// These fields are as in node.Config.
	CheckpointLogBytes, RetainedLogBytes, SnapshotChunkBytes, MaxActiveRequests, PieceKeyCount, PieceBytes int
	// ForcesPreloads is as in mvcc.Options.
	ForcesPreloads bool
	// AlternatesShardMerge is as in node.Config.
	AlternatesShardMerge bool
	// BatchInterval is as in node.Config. Frames hardly queue in virtual time, so a node rarely derives one.
	BatchInterval time.Duration
	// SegmentBytes is the size of a log segment; zero is 64 KiB.
	SegmentBytes int
	// MaxClockRateError bounds the relative error of each monotonic clock.
	MaxClockRateError float64
	// OmitsSchedulingStalls leaves out the rare delays of up to MaxSchedulingStall, for a test that bounds a latency.
	OmitsSchedulingStalls bool
	// Trace receives the faults, messages and log records, if it is not nil.
	Trace io.Writer
}

// Cluster is a set of simulated hosts and the network between them.
type Cluster struct {
	// HasInjectedDifference permits verification to find differences between replicas or in routes.
	HasInjectedDifference bool

	scheduler
	// Hosts only grows. Hosts[i] starts as the node with ID i+1.
	Hosts   []*Host
	Network *Network
	// Directory is the cluster's first directory.
	Directory *directory.Directory

	config  Config
	random  random
	tracer  tracer
	metrics *metrics.Set
	// highestClusterTime is the maximum of the samples of all nodes' clocks.
	highestClusterTime hlc.Timestamp
	// abandonmentKnownAt is zero until the operator has abandoned a node.
	abandonmentKnownAt hlc.Timestamp
	// appliedDeletions has the deletions with a cause that any replica has applied, by commit timestamp.
	appliedDeletions map[hlc.Timestamp][]appliedDeletion
	// storeIDs has the nodes that have started.
	storeIDs map[kv.NodeID]uint64
}

// NewCluster bootstraps and starts the nodes. No virtual time has passed when it
// returns, so a test usually calls WaitUntilConverged next. It must call Close.
func NewCluster(config Config) (*Cluster, error) {
	config.NodeCount = cmp.Or(config.NodeCount, directory.ReplicaCount)
	config.InitialVersion = cmp.Or(config.InitialVersion, clusterversion.Latest)
	config.ShardCount = cmp.Or(config.ShardCount, 1)
	config.SegmentBytes = cmp.Or(config.SegmentBytes, defaultSegmentBytes)
	c := &Cluster{config: config, random: newRandom(config.Seed, streamCluster), metrics: metrics.New(), storeIDs: map[kv.NodeID]uint64{}}
	c.tracer = tracer{scheduler: &c.scheduler, output: config.Trace}
	c.Network = newNetwork(c)
	layout := directory.Layout{ClusterID: clusterID, GroupCount: config.GroupCount, Settings: config.Settings, ActiveVersion: config.InitialVersion}
	for _, key := range config.SplitKeys {
		layout.SplitKeys = append(layout.SplitKeys, []byte(key))
	}
	for index := range config.NodeCount {
		host := c.newHost(zoneNames[index%len(zoneNames)])
		layout.Nodes = append(layout.Nodes, directory.Node{StoreID: c.random.Uint64(), Address: host.address, Zone: host.Zone})
	}
	var err error
	if c.Directory, err = directory.Build(layout); err != nil {
		return nil, err
	}
	for index, host := range c.Hosts {
		host.disk.nodeID = c.Directory.Nodes[index].ID
	}
	for _, host := range c.Hosts {
		host.startProcess(c.Directory)
	}
	if c.failure != nil {
		c.Close()
		return nil, c.failure
	}
	return c, nil
}

// AddHost starts an empty host, which joins the cluster as a new node.
func (c *Cluster) AddHost(zone string) *Host {
	host := c.newHost(zone)
	host.Restart()
	return host
}

func (c *Cluster) newHost(zone string) *Host {
	host := &Host{
		Zone:      zone,
		SyncDelay: defaultSyncDelay,
		cluster:   c,
		address:   fmt.Sprintf("host-%d:7000", len(c.Hosts)+1),
		disk:      newDisk(),
		clockRate: 1 + c.config.MaxClockRateError*sampleElement(c.random, -1, 1, 2*c.random.Float64()-1),
	}
	c.Hosts = append(c.Hosts, host)
	return host
}

// FindHost returns the host whose disk belongs to the node, or nil.
func (c *Cluster) FindHost(id kv.NodeID) *Host {
	if index := slices.IndexFunc(c.Hosts, func(host *Host) bool { return host.GetID() == id }); index >= 0 {
		return c.Hosts[index]
	}
	return nil
}

// GetEventCounts returns the metrics events of all nodes since the start.
func (c *Cluster) GetEventCounts() map[string]uint64 { return c.metrics.GetEventCounts() }

// GetTraceHash returns a hash of every frame and response so far, with its time.
func (c *Cluster) GetTraceHash() uint64 { return c.tracer.hash }

// Close releases the stores, the coroutines and the memory. The cluster and its hosts are unusable afterwards.
func (c *Cluster) Close() {
	for _, host := range c.Hosts {
		if host.process != nil {
			host.process.stopped = true
		}
		host.releaseProcesses()
	}
	for _, t := range c.tasks {
		t.cancel()
	}
	// Package testing keeps the cleanup functions of every parallel test until the last one has ended.
	for _, host := range c.Hosts {
		*host = Host{}
	}
	*c = Cluster{}
}

// MaxSchedulingStall is the longest time that a runnable goroutine waits for a core.
const MaxSchedulingStall = 10 * time.Millisecond

// sampleSchedulingDelay returns the time that a runnable goroutine waits for a core.
func (c *Cluster) sampleSchedulingDelay() time.Duration {
	if c.random.sampleChance(0.002) && !c.config.OmitsSchedulingStalls {
		return c.random.sampleDuration(200*time.Microsecond, MaxSchedulingStall)
	}
	return time.Duration(c.random.sampleInteger(1, 200)) * time.Microsecond
}

// GetLatestDirectory returns the newest directory that a running node has cached.
func (c *Cluster) GetLatestDirectory() *directory.Directory {
	latest := c.Directory
	for _, host := range c.Hosts {
		if p := host.process; p != nil && p.node != nil && p.node.GetDirectory().Version > latest.Version {
			latest = p.node.GetDirectory()
		}
	}
	return latest
}

func (c *Cluster) listOtherHosts(hosts []*Host) []*Host {
	return slices.DeleteFunc(slices.Clone(c.Hosts), func(host *Host) bool { return slices.Contains(hosts, host) })
}
