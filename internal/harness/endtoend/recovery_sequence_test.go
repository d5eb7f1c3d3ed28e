package endtoend

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/server/servertest"
)

var (
	recoverySeed          = flag.Uint64("recovery-seed", 1, "seed of the commands and faults of TestRandomRecoveriesEqualTheSource")
	recoverySequenceCount = flag.Int("recovery-sequences", 6, "clusters that TestRandomRecoveriesEqualTheSource restores")
)

// recoveryCommand is a process of restore or promote.
type recoveryCommand struct {
	*daemon
	arguments []string
	// until is that of --until. A success must have every commit through minTimestamp.
	until, minTimestamp client.Timestamp
	exited              chan struct{}
}

func (c *recoveryCommand) hasFlag(name string) bool { return slices.Contains(c.arguments, name) }

func (c *recoveryCommand) waitForExit(timeout time.Duration) bool {
	select {
	case <-c.exited:
		return true
	case <-time.After(timeout):
		return false
	}
}

// recoverySequence runs random commands on one new cluster.
type recoverySequence struct {
	t        *testing.T
	source   *recoverySource
	target   *bulk.Cluster
	isSingle bool
	commands []*recoveryCommand
	// mayOpen is set while a command that may open the cluster can still act, itself or through a follower.
	mayOpen, hasPausedOpener, hasPromotion, skipsSettings bool
}

func (q *recoverySequence) readState() *parakvv1.GetRestoreResponse {
	state, err := q.target.GetRestoreState(q.t.Context())
	checkNoError(q.t, err)
	return state
}

func (q *recoverySequence) isOpened() bool {
	state := q.readState()
	return state.RestoreId == 0 && state.EndedRestoreId != 0
}

func (q *recoverySequence) pickCommand() *recoveryCommand {
	random, summary := q.source.random, q.source.readSummary()
	c := &recoveryCommand{arguments: []string{"restore", q.source.location}}
	switch choice := random.IntN(20); {
	case choice == 0:
		c.arguments = []string{"restore", "--abandon"}
		return c
	case q.isSingle:
		c.arguments[1], c.until = q.source.single, q.source.singleTimestamp
	case choice < 7:
		c.arguments = append(c.arguments, "--follow")
	case choice < 10:
		c.minTimestamp = summary.RecoveryPoint
	case choice < 14:
		c.until = min(q.source.rules[random.IntN(len(q.source.rules))].through, summary.RecoveryPoint-client.Timestamp(random.IntN(2)<<32))
		c.arguments = append(c.arguments, fmt.Sprint("--until=", uint64(c.until)))
	case choice < 16:
		c.arguments = []string{"promote", "--confirm", "--skip-backup", "--timeout=2s"}
	default:
		c.arguments, c.minTimestamp = []string{"promote", "--confirm", q.source.location}, summary.RecoveryPoint
	}
	if c.arguments[0] == "restore" && random.IntN(5) == 0 {
		c.arguments = append(c.arguments, fmt.Sprintf("--part=%d/2", 1+random.IntN(2)))
	}
	if random.IntN(12) == 0 {
		c.arguments = append(c.arguments, "--skip-settings")
	}
	return c
}

func (q *recoverySequence) startCommand(c *recoveryCommand) {
	c.exited = make(chan struct{})
	c.daemon = startDaemon(q.t, slices.Concat(c.arguments, []string{"--json", joinEndpoints(q.target.Client.Endpoints)})...)
	go func() {
		defer close(c.exited)
		_ = c.Wait() // ProcessState has the result.
	}()
	// It precedes the cleanup of startDaemon, which must not wait concurrently.
	q.t.Cleanup(func() { <-c.exited })
	q.commands = append(q.commands, c)
	q.mayOpen = q.mayOpen || !c.hasFlag("--follow")
	q.hasPromotion = q.hasPromotion || c.arguments[0] == "promote"
	q.skipsSettings = q.skipsSettings || c.hasFlag("--skip-settings")
}

// runRandomCommand kills or pauses the command at a random moment of about its duration, or lets it run.
func (q *recoverySequence) runRandomCommand() {
	c, random := q.pickCommand(), q.source.random
	fault, delay := []string{"kill", "kill", "pause", "none"}[random.IntN(4)], time.Duration(random.Int64N(int64(400*time.Millisecond)))
	q.t.Logf("event=%q command=%q fault=%s delay=%v", q.source.runRandomEvent(), c.arguments, fault, delay)
	if c.hasFlag("--follow") && !q.hasPromotion && !q.hasPausedOpener {
		// The last request of a killed command has arrived, and no earlier follower still finishes its restore.
		q.stopFollowers()
		time.Sleep(time.Second)
		q.mayOpen = q.isOpened()
	}
	q.startCommand(c)
	switch {
	case fault == "none" && c.hasFlag("--follow"):
		c.waitForExit(time.Second)
	case fault == "none":
		c.waitForExit(hangTimeout)
	case c.waitForExit(delay):
	case fault == "kill":
		_ = c.Process.Kill() // It may have exited.
		<-c.exited
	default:
		_ = c.Process.Signal(syscall.SIGSTOP) // It may have exited.
		q.hasPausedOpener = q.hasPausedOpener || !c.hasFlag("--follow")
	}
	if q.isOpened() && !q.mayOpen {
		q.t.Fatal("a follower has opened the cluster without a promotion")
	}
}

func (q *recoverySequence) stopFollowers() {
	for _, c := range q.commands {
		if c.hasFlag("--follow") {
			_ = c.Process.Kill() // It may have exited.
			<-c.exited
		}
	}
}

// finishRecovery opens the cluster as an operator would, who tries each command until the cluster accepts one.
func (q *recoverySequence) finishRecovery() {
	restoreUntil := func(until client.Timestamp) *recoveryCommand {
		return &recoveryCommand{arguments: []string{"restore", q.source.location, fmt.Sprint("--until=", uint64(until))}, until: until}
	}
	waitUntil(q.t, "a command had opened the cluster", func() bool {
		recoveryPoint := q.source.readSummary().RecoveryPoint
		candidates := []*recoveryCommand{{arguments: []string{"promote", "--confirm", q.source.location}, minTimestamp: recoveryPoint}, restoreUntil(recoveryPoint)}
		if final := client.Timestamp(q.readState().RestoredThrough); final > parakvv1.UnfinishedReplay {
			candidates = append(candidates, restoreUntil(final))
		}
		if q.isSingle {
			candidates = []*recoveryCommand{{arguments: []string{"restore", q.source.single}, until: q.source.singleTimestamp}}
		}
		for _, c := range candidates {
			if !q.isOpened() {
				q.startCommand(c)
				c.waitForExit(hangTimeout)
			}
		}
		return q.isOpened()
	})
}

// waitForSweep returns the rules once each has had the first page of its first pass, which has all its rows.
func (q *recoverySequence) waitForSweep() []client.ExpiryRule {
	rules, err := q.target.DB.ListExpiryRules(q.t.Context())
	checkNoError(q.t, err)
	waitUntil(q.t, "each rule had a sweep", func() bool {
		var pageCount uint64
		for _, status := range q.target.Pool.GetStatuses(q.t.Context(), q.target.Client.Endpoints) {
			pageCount += status.GetEventCounts()[metrics.ExpiryPageRead.String()]
		}
		return pageCount >= uint64(len(rules))
	})
	return rules
}

// checkRestoredAges requires that no clock step counts as age. A sweep cannot show that, because the cluster also discounts its own injected step.
func (q *recoverySequence) checkRestoredAges() {
	step := q.readState().RestoreStep
	ageTime := client.Timestamp(step.EndTimestamp).ToTime().Add(-time.Duration(step.DurationMicroseconds) * time.Microsecond)
	for row, err := range q.target.DB.Scan(q.t.Context(), client.Span{}, client.ScanOptions{}) {
		checkNoError(q.t, err)
		if age := ageTime.Sub(row.CommitTimestamp.ToTime()); age > time.Since(q.source.startedAt)+time.Minute {
			q.t.Fatalf("key=%q had age=%v at the opening, which exceeds the duration of the test", row.Key, age)
		}
	}
}

// resumePausedCommands requires that they leave the operator's later configuration as it is.
func (q *recoverySequence) resumePausedCommands(rules []client.ExpiryRule) {
	ctx := q.t.Context()
	if len(readRowsWithTimestamps(q.t, q.target.DB, 0)) == 0 {
		// An abandonment has left the cluster empty, so a paused command could begin another restore.
		_, err := q.target.DB.CommitBatch(ctx, client.Put([]byte("operator/row"), nil))
		checkNoError(q.t, err)
	}
	for _, rule := range rules {
		checkNoError(q.t, q.target.DB.RemoveExpiryRule(ctx, rule.Prefix))
	}
	checkNoError(q.t, q.target.DB.SetExpiryRule(ctx, client.ExpiryRule{Prefix: []byte("operator/"), Age: time.Hour}))
	_, err := q.target.NewPlacement().SetClusterSettings(ctx, &parakvv1.ClusterSettings{HistoryRetentionMicroseconds: new(uint64(7e9))})
	checkNoError(q.t, err)
	expected, err := backup.ReadConfiguration(ctx, q.target)
	checkNoError(q.t, err)
	for _, c := range q.commands {
		_ = c.Process.Signal(syscall.SIGCONT) // It may have exited.
	}
	for _, c := range q.commands {
		if !c.waitForExit(hangTimeout) {
			q.t.Fatalf("command=%q still runs on the open cluster", c.arguments)
		}
	}
	actual, err := backup.ReadConfiguration(ctx, q.target)
	if err != nil || !reflect.DeepEqual(actual.ExpiryRules, expected.ExpiryRules) || actual.Settings.String() != expected.Settings.String() {
		q.t.Errorf("configuration=%v error=%v, expected the operator's %v", actual, err, expected)
	}
}

// checkSuccess returns false unless c has reported an open cluster.
func (q *recoverySequence) checkSuccess(c *recoveryCommand, rules []client.ExpiryRule, settings *parakvv1.ClusterSettings) bool {
	var result struct {
		RestoredThrough   client.Timestamp `json:"restored_through,string"`
		SnapshotTimestamp client.Timestamp `json:"snapshot_timestamp,string"`
		UnfinishedParts   []int            `json:"unfinished_parts"`
	}
	if !c.ProcessState.Success() || c.hasFlag("--abandon") {
		return false
	}
	output := strings.TrimSpace(c.readOutput())
	checkNoError(q.t, json.Unmarshal([]byte(output[strings.LastIndex(output, "\n")+1:]), &result))
	reported := cmp.Or(result.RestoredThrough, result.SnapshotTimestamp)
	if len(result.UnfinishedParts) > 0 {
		return false
	}
	if c.until != 0 && reported != c.until {
		q.t.Errorf("command=%q has reported timestamp=%d", c.arguments, reported)
	}
	restored := readRowsWithTimestamps(q.t, q.target.DB, 0)
	for _, at := range []client.Timestamp{reported, max(reported, c.minTimestamp)} {
		if expected := readRowsWithTimestamps(q.t, q.source.DB, at); !maps.Equal(restored, expected) {
			q.t.Errorf("command=%q has succeeded with rows=%v, expected those at timestamp=%d: %v", c.arguments, restored, at, expected)
		}
	}
	if !q.skipsSettings && settings.GetChangeRetentionMicroseconds() == 0 {
		q.t.Errorf("command=%q has succeeded without the settings", c.arguments)
	}
	for _, rule := range rules {
		if !q.skipsSettings && !q.source.mayHaveRule(reported, rule) {
			q.t.Errorf("command=%q has restored prefix=%q age=%v, which the source lacked at timestamp=%d", c.arguments, rule.Prefix, rule.Age, reported)
		}
	}
	return true
}

// The seed selects the commands and the delays of their faults. Where a fault lands also depends on the machine.
func TestRandomRecoveriesEqualTheSource(t *testing.T) {
	source, successCount := startRecoverySource(t, rand.New(rand.NewPCG(*recoverySeed, 0))), 0
	earliest := source.readSummary().EarliestTimestamp
	for sequenceIndex := range *recoverySequenceCount {
		t.Run(fmt.Sprint(sequenceIndex), func(t *testing.T) {
			source.random = rand.New(rand.NewPCG(*recoverySeed, uint64(sequenceIndex+1)))
			endpoints := servertest.StartCluster(t, servertest.Options{ToleratesStalls: true}).Endpoints
			setClockOffset(t, endpoints, source.clockOffset+time.Duration(source.random.IntN(3))*time.Hour)
			q := &recoverySequence{t: t, source: source, target: connectBulk(t, endpoints), isSingle: sequenceIndex%4 == 3}
			if q.isSingle {
				source.takeSingleBackup()
			}
			for commandCount := 0; commandCount < 6 && !q.isOpened(); commandCount++ {
				q.runRandomCommand()
			}
			q.finishRecovery()
			rules := q.waitForSweep()
			q.checkRestoredAges()
			settings, err := q.target.NewPlacement().GetClusterSettings(t.Context())
			checkNoError(t, err)
			q.resumePausedCommands(rules)
			for _, c := range q.commands {
				if q.checkSuccess(c, rules, settings) {
					successCount++
				}
			}
		})
	}
	if remaining := source.readSummary().EarliestTimestamp; remaining != earliest {
		t.Errorf("earliest_timestamp=%d, expected no pruning of timestamp=%d within the retention", remaining, earliest)
	}
	if successCount == 0 {
		t.Error("no command has succeeded")
	}
}
