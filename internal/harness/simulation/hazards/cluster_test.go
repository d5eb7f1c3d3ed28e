package hazards

import (
	"cmp"
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/harness/simulation"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// Each key starts the range of its own group. The groups of alice, audit and
// batch, and the system group, are on nodes 1 to 3. Those of bob and carol are on
// nodes 4 to 6. All five have different leaseholders. Nodes 7 to 9 have no
// replica, so every message of their requests crosses the network.
const (
	alice = "alice"
	audit = "audit"
	batch = "batch"
	bob   = "bob"
	carol = "carol"
)

const (
	// stepTimeout bounds each wait of a script, in virtual time.
	stepTimeout        = 5 * time.Second
	convergenceTimeout = 30 * time.Second
	// quietPeriod is dozens of consensus rounds, and shorter than a lease.
	quietPeriod = 200 * time.Millisecond
	// shortRetention also serves as the timeout of a transaction that is to expire.
	shortRetention = time.Second
)

// script is one test's cluster. alice and bob start with 100 each.
type script struct {
	*testing.T
	cluster *simulation.Cluster
	// coordinator runs the transaction under test. rival runs other transactions,
	// and observer the reads and outcome queries.
	coordinator, rival, observer *simulation.Host
	captures                     []*capture
	// heals undo the partitions and disk stalls. Each may be called twice.
	heals         []func()
	initialCounts map[string]uint64
	// latestHeaders has the header of each node's latest frame.
	latestHeaders map[kv.NodeID]wire.FrameHeader
}

func startScript(t *testing.T) *script { return startScriptWith(t, simulation.Config{}) }

func startScriptWithShortRetention(t *testing.T) *script {
	return startScriptWith(t, simulation.Config{Settings: directory.Settings{HistoryRetention: shortRetention, OutcomeRetention: shortRetention}})
}

// startScriptWith sets the layout of config. After the test it ends all faults and
// requires equal replicas without a lock or a record.
func startScriptWith(t *testing.T, config simulation.Config) *script {
	t.Helper()
	t.Parallel()
	config.Seed, config.NodeCount, config.SplitKeys = *seed, 9, []string{audit, batch, bob, carol}
	config.Settings.IsBalancingPaused = true
	cluster, err := simulation.NewCluster(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Close)
	s := &script{T: t, cluster: cluster, coordinator: cluster.Hosts[6], rival: cluster.Hosts[7], observer: cluster.Hosts[8]}
	s.latestHeaders = map[kv.NodeID]wire.FrameHeader{}
	cluster.Network.Interceptor = s.interceptFrame
	s.waitUntilConverged()
	s.commitBatch(makePut(alice, "100"), makePut(bob, "100"))
	s.waitUntilConverged()
	s.initialCounts = cluster.GetEventCounts()
	t.Cleanup(func() {
		if !t.Failed() {
			s.healFaults()
		}
	})
	return s
}

var seed = flag.Uint64("seed", 1, "the seed of the scheduling delays in every script")

func (s *script) requireSuccess(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func requireEqual[T comparable](s *script, name string, actual, expected T) {
	s.Helper()
	if actual != expected {
		s.Fatalf("%s=%v, expected %v", name, actual, expected)
	}
}

func requireBelow[T cmp.Ordered](s *script, name string, actual, limit T) {
	s.Helper()
	if actual >= limit {
		s.Fatalf("%s=%v, expected below %v", name, actual, limit)
	}
}

func (s *script) runFor(duration time.Duration) {
	s.Helper()
	s.requireSuccess(s.cluster.RunFor(duration))
}

// waitUntil tests condition every millisecond. The condition may run the cluster.
func (s *script) waitUntil(description string, condition func() bool) {
	s.Helper()
	for deadline := s.cluster.Now() + stepTimeout; !condition(); s.runFor(time.Millisecond) {
		if s.cluster.Now() > deadline {
			s.Fatalf("timeout=%v while waiting until %s", stepTimeout, description)
		}
	}
}

func (s *script) waitUntilConverged() {
	s.Helper()
	s.requireSuccess(s.cluster.WaitUntilConverged(convergenceTimeout))
}

// healFaults delivers the held messages, ends every fault and waits for convergence.
func (s *script) healFaults() {
	s.Helper()
	for _, c := range s.captures {
		c.releaseMessages()
	}
	for _, heal := range s.heals {
		heal()
	}
	for _, host := range s.cluster.Hosts {
		host.Resume()
		host.Restart()
	}
	s.waitUntilConverged()
}

// blockLinks drops the frames from the senders to the receivers.
func (s *script) blockLinks(senders, receivers []*simulation.Host) {
	s.heals = append(s.heals, sync.OnceFunc(s.cluster.Network.Block(senders, receivers)))
}

// partitionHost drops the frames between host and peers, in both directions.
func (s *script) partitionHost(host *simulation.Host, peers ...*simulation.Host) {
	s.blockLinks([]*simulation.Host{host}, peers)
	s.blockLinks(peers, []*simulation.Host{host})
}

func (s *script) stallDisk(host *simulation.Host) {
	host.StallDisk()
	s.heals = append(s.heals, host.ResumeDisk)
}

func crashHosts(hosts ...*simulation.Host) {
	for _, host := range hosts {
		host.Crash(simulation.CrashPowerLoss)
	}
}

func (s *script) restartHosts(hosts ...*simulation.Host) {
	s.Helper()
	for _, host := range hosts {
		host.Restart()
	}
	for _, host := range hosts {
		s.waitUntil(host.String()+" is ready", func() bool { return host.GetNode() != nil && host.GetNode().IsReady() })
	}
}

// countEvents returns how often a metrics event has occurred since the script began.
func (s *script) countEvents(name string) uint64 {
	s.Helper()
	count, isDefined := s.cluster.GetEventCounts()[name]
	if !isDefined {
		s.Fatalf("event=%q is not defined", name)
	}
	return count - s.initialCounts[name]
}

func (s *script) requireEventCount(name string, expected uint64) {
	s.Helper()
	requireEqual(s, name, s.countEvents(name), expected)
}

func (s *script) requireEvent(name string) {
	s.Helper()
	if s.countEvents(name) == 0 {
		s.Fatalf("event=%q did not occur", name)
	}
}

func (s *script) awaitEvent(name string) {
	s.Helper()
	s.waitUntil(name+" occurs", func() bool { return s.countEvents(name) > 0 })
}

func (s *script) findGroup(key string) kv.GroupID { return s.cluster.Directory.FindGroup([]byte(key)) }

// getInitialMembers returns the hosts of the first replicas of the key's group. The
// leader holds the lease when the script begins.
func (s *script) getInitialMembers(key string) (leader, firstFollower, secondFollower *simulation.Host) {
	replicas := s.cluster.Directory.Groups[s.findGroup(key)].Replicas
	getHost := func(index int) *simulation.Host { return s.cluster.Hosts[replicas[index].Node()-1] }
	return getHost(0), getHost(1), getHost(2)
}

// inspectReplicas returns the running replicas of the key's group.
func (s *script) inspectReplicas(key string) []simulation.Replica {
	s.Helper()
	groups, err := s.cluster.InspectReplicas()
	s.requireSuccess(err)
	return groups[s.findGroup(key)]
}

// inspectReplica returns the zero Replica if the host has none of the key's group.
func (s *script) inspectReplica(key string, host *simulation.Host) simulation.Replica {
	s.Helper()
	for _, replica := range s.inspectReplicas(key) {
		if replica.Host == host {
			return replica
		}
	}
	return simulation.Replica{}
}

// awaitLeaseholder returns the replica that holds the lease of the key's group.
func (s *script) awaitLeaseholder(key string) (leaseholder simulation.Replica) {
	s.Helper()
	s.waitUntil("the group of "+key+" has a leaseholder", func() bool {
		for _, leaseholder = range s.inspectReplicas(key) {
			if leaseholder.HasLease {
				return true
			}
		}
		return false
	})
	return leaseholder
}

func (s *script) awaitLockCount(key string, expected int) {
	s.Helper()
	s.waitUntil(fmt.Sprintf("the group of %s has lock_count=%d", key, expected), func() bool { return s.awaitLeaseholder(key).LockCount == expected })
}

func (s *script) awaitRecordCount(key string, expected int) {
	s.Helper()
	s.waitUntil(fmt.Sprintf("the group of %s has record_count=%d", key, expected), func() bool { return s.awaitLeaseholder(key).RecordCount == expected })
}

// awaitProposal waits until the host's log of the key's group has an unapplied entry.
func (s *script) awaitProposal(key string, host *simulation.Host) {
	s.Helper()
	s.waitUntil(host.String()+" has an unapplied entry", func() bool {
		replica := s.inspectReplica(key, host)
		return replica.LastIndex > replica.AppliedIndex
	})
}

// startLeaseTransfer repeats the request while the target is not yet known to be current.
func (s *script) startLeaseTransfer(key string, target *simulation.Host) {
	s.Helper()
	s.waitUntil("a lease transfer starts", func() bool {
		var hasResponse, isStarted bool
		s.awaitLeaseholder(key).Host.GetNode().TransferLease(s.findGroup(key), target.GetID(), func(err error) { hasResponse, isStarted = true, err == nil })
		s.requireSuccess(s.cluster.RunUntil(stepTimeout, func() bool { return hasResponse }))
		return isStarted
	})
}

func (s *script) transferLease(key string, target *simulation.Host) {
	s.Helper()
	s.startLeaseTransfer(key, target)
	requireEqual(s, "leaseholder", s.awaitLeaseholder(key).Host, target)
}

// moveLease transfers the lease of the key's group to its first follower.
func (s *script) moveLease(key string) (successor *simulation.Host) {
	s.Helper()
	_, successor, _ = s.getInitialMembers(key)
	s.transferLease(key, successor)
	return successor
}
