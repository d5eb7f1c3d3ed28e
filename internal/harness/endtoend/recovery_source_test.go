package endtoend

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/continuous"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

// setClockOffset moves the wall clocks of the nodes at endpoints.
func setClockOffset(t *testing.T, endpoints []string, offset time.Duration) {
	pool := &adminclient.Pool{}
	defer pool.Close()
	for _, endpoint := range endpoints {
		connection, err := pool.GetConnection(endpoint)
		checkNoError(t, err)
		_, err = parakvv1.NewAdminClient(connection).SetFaults(t.Context(), &parakvv1.SetFaultsRequest{ClockOffsetMicroseconds: offset.Microseconds()})
		checkNoError(t, err)
	}
}

func joinEndpoints(endpoints []string) string { return "--endpoints=" + strings.Join(endpoints, ",") }

func connectBulk(t *testing.T, endpoints []string) *bulk.Cluster {
	pool := &adminclient.Pool{}
	t.Cleanup(pool.Close)
	cluster, err := bulk.Connect(t.Context(), bulk.Config{Client: client.Config{Endpoints: endpoints, RequestTimeout: hangTimeout}, Pool: pool})
	checkNoError(t, err)
	t.Cleanup(func() { cluster.Close() })
	return cluster
}

// ruleInterval is a set of expiry rules, which the source cannot have had outside of from to through.
type ruleInterval struct {
	ages          map[string]time.Duration
	from, through client.Timestamp
}

// recoverySource is a cluster whose rows, rules, clocks and backups change at random. The ages of its rules exceed the test's duration.
type recoverySource struct {
	*bulk.Cluster
	t           *testing.T
	random      *rand.Rand
	startedAt   time.Time
	clockOffset time.Duration
	rules       []ruleInterval
	// archiver writes to location, and is nil while it is stopped. single is a complete backup at singleTimestamp.
	archiver         *daemon
	location, single string
	singleTimestamp  client.Timestamp
}

func startRecoverySource(t *testing.T, random *rand.Rand) *recoverySource {
	nodes := servertest.StartCluster(t, servertest.Options{ChangeRetention: time.Hour, HistoryRetention: time.Hour, ToleratesStalls: true})
	s := &recoverySource{Cluster: connectBulk(t, nodes.Endpoints), t: t, random: random, startedAt: time.Now(), location: filepath.Join(t.TempDir(), "continuous")}
	s.rules = []ruleInterval{{ages: map[string]time.Duration{}, through: math.MaxUint64}}
	s.commitChanges()
	s.setRule("a/", 30*time.Minute)
	s.toggleArchiver()
	s.takeSingleBackup()
	waitUntilRestorable(t, objectstore.Directory(s.location), 0)
	return s
}

func (s *recoverySource) readTimestamp() client.Timestamp {
	now, err := backup.ChooseTimestamp(s.t.Context(), s.Cluster, 0)
	checkNoError(s.t, err)
	return now
}

func (s *recoverySource) readSummary() continuous.Summary {
	return waitUntilRestorable(s.t, objectstore.Directory(s.location), 0)
}

func (s *recoverySource) pickPrefix() string { return []string{"a/", "m/", "z/"}[s.random.IntN(3)] }

func (s *recoverySource) commitChanges() {
	pickKey := func() []byte { return fmt.Append(nil, s.pickPrefix(), s.random.IntN(20)) }
	for range 10 {
		_, err := s.DB.CommitBatch(s.t.Context(), client.Put(pickKey(), fmt.Append(nil, s.random.Uint32())), client.Put(pickKey(), nil), client.Delete(pickKey()))
		checkNoError(s.t, err)
	}
}

// setRule removes the rule if age is zero.
func (s *recoverySource) setRule(prefix string, age time.Duration) {
	previous := &s.rules[len(s.rules)-1]
	next := ruleInterval{ages: maps.Clone(previous.ages), from: s.readTimestamp(), through: math.MaxUint64}
	next.ages[prefix] = age
	if age == 0 {
		checkNoError(s.t, s.DB.RemoveExpiryRule(s.t.Context(), []byte(prefix)))
	} else {
		checkNoError(s.t, s.DB.SetExpiryRule(s.t.Context(), client.ExpiryRule{Prefix: []byte(prefix), Age: age}))
	}
	previous.through = s.readTimestamp()
	s.rules = append(s.rules, next)
}

// mayHaveRule reports whether the source can have had a rule at timestamp that deletes no later than rule.
func (s *recoverySource) mayHaveRule(timestamp client.Timestamp, rule client.ExpiryRule) bool {
	for _, interval := range s.rules {
		if age := interval.ages[string(rule.Prefix)]; interval.from <= timestamp && timestamp <= interval.through && age != 0 && age <= rule.Age {
			return true
		}
	}
	return false
}

func (s *recoverySource) toggleArchiver() {
	if s.archiver == nil {
		s.archiver = startDaemon(s.t, "backup", s.location, "--continuous", "--snapshot-interval=5s", "--retention=50m", joinEndpoints(s.Client.Endpoints))
		return
	}
	// A kill makes the next run wait for the lease.
	checkNoError(s.t, s.archiver.Process.Signal([]syscall.Signal{syscall.SIGTERM, syscall.SIGTERM, syscall.SIGKILL}[s.random.IntN(3)]))
	_ = s.archiver.Wait() // It reports the signal.
	if s.archiver.ProcessState.ExitCode() > 0 {
		s.t.Fatalf("the backup has failed: %s", s.archiver.readOutput())
	}
	s.archiver = nil
}

func (s *recoverySource) takeSingleBackup() {
	s.single = filepath.Join(s.t.TempDir(), "single")
	arguments := []string{"backup", s.single, joinEndpoints(s.Client.Endpoints)}
	if s.random.IntN(2) == 0 {
		arguments = append(arguments, fmt.Sprint("--at=", uint64(s.rules[1+s.random.IntN(len(s.rules)-1)].from)))
	}
	s.singleTimestamp = runForJSON[backup.Manifest](s.t, arguments...).SnapshotTimestamp
}

// runRandomEvent returns its name.
func (s *recoverySource) runRandomEvent() string {
	defer s.commitChanges()
	switch choice := s.random.IntN(10); {
	case choice < 3:
		s.setRule(s.pickPrefix(), []time.Duration{0, 30 * time.Minute, 40 * time.Minute}[s.random.IntN(3)])
		return "rule"
	case choice < 4:
		s.clockOffset += time.Hour
		setClockOffset(s.t, s.Client.Endpoints, s.clockOffset)
		return "clock step"
	case choice < 5 || (choice < 8 && s.archiver == nil):
		s.toggleArchiver()
		return "start or stop of the backup"
	default:
		return "commits"
	}
}
