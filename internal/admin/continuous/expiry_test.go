package continuous

import (
	"context"
	"errors"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// setRule removes the rule if age is zero.
func (c *testCluster) setRule(prefix string, age time.Duration) {
	c.t.Helper()
	if age == 0 {
		testcheck.RequireNoError(c.t, c.DB.RemoveExpiryRule(c.t.Context(), []byte(prefix)))
	} else {
		testcheck.RequireNoError(c.t, c.DB.SetExpiryRule(c.t.Context(), client.ExpiryRule{Prefix: []byte(prefix), Age: age}))
	}
}

func convertRules(rules []backup.ExpiryRule) map[string]time.Duration {
	ages := map[string]time.Duration{}
	for _, rule := range rules {
		ages[string(rule.Prefix)] = time.Duration(rule.AgeMicroseconds) * time.Microsecond
	}
	return ages
}

func (c *testCluster) checkRules(expected map[string]time.Duration) {
	c.t.Helper()
	if actual := convertRules(c.readConfiguration().ExpiryRules); !reflect.DeepEqual(actual, expected) {
		c.t.Errorf("expiry_rules=%v, expected %v", actual, expected)
	}
}

// setClockOffset corrects the wall clocks of all nodes, and returns once each node has timestamps from after that.
func (c *testCluster) setClockOffset(offset time.Duration) {
	c.t.Helper()
	for _, endpoint := range c.Client.Endpoints {
		connection, err := c.Pool.GetConnection(endpoint)
		testcheck.RequireNoError(c.t, err)
		_, err = parakvv1.NewAdminClient(connection).SetFaults(c.t.Context(), &parakvv1.SetFaultsRequest{ClockOffsetMicroseconds: offset.Microseconds()})
		testcheck.RequireNoError(c.t, err)
	}
	waitUntil(c.t, "cluster time followed the wall clocks", func() bool { return time.Until(c.readTimestamp().ToTime()) > offset-time.Second })
}

// restoreSingleBackup also takes the substore of a snapshot.
func (c *testCluster) restoreSingleBackup(store objectstore.Store) error {
	saved, err := backup.Verify(c.t.Context(), store, 2, nil)
	if err == nil {
		err = saved.Restore(c.t.Context(), c.Cluster)
	}
	return err
}

func (c *testCluster) hasRow(key string) bool {
	c.t.Helper()
	row, err := c.DB.Get(c.t.Context(), []byte(key))
	testcheck.RequireNoError(c.t, err)
	return row.Exists
}

// restoreBothKinds returns a cluster from the continuous backup and one from a single backup, which both have the present state of p.
func (p primary) restoreBothKinds() []*testCluster {
	p.t.Helper()
	expected, single := p.readConfiguration().ExpiryRules, objectstore.Directory(p.t.TempDir())
	waitUntil(p.t, "the rules were archived", func() bool {
		return reflect.DeepEqual(openSource(p.t, p.store).manifest.Configuration.ExpiryRules, expected)
	})
	at := p.archive.waitUntilRestorable(p.readTimestamp())
	_, err := backup.Create(p.t.Context(), p.Cluster, single, backup.CreateOptions{})
	testcheck.RequireNoError(p.t, err)
	targets := []*testCluster{startCluster(p.t, 0), startCluster(p.t, 0)}
	testcheck.RequireNoError(p.t, errors.Join(targets[0].restoreUntil(p.store, at), targets[1].restoreSingleBackup(single)))
	return targets
}

// readRestoredAge returns the age that a restored row had when the cluster opened.
func (c *testCluster) readRestoredAge(commitTimestamp client.Timestamp) time.Duration {
	step := c.readRestoreState().RestoreStep
	return client.Timestamp(step.EndTimestamp).ToTime().Sub(commitTimestamp.ToTime()) - time.Duration(step.DurationMicroseconds)*time.Microsecond
}

func TestTimeBeforeTheRestoreAddsNoAge(t *testing.T) {
	const age = 6 * time.Second
	source, target, store := startCluster(t, time.Hour), startCluster(t, 0), objectstore.Directory(t.TempDir())
	source.setRule("idempotency/", age)
	archive := source.startArchive(store, ArchiveOptions{})
	archive.waitUntilRestorable(0)
	at := archive.waitUntilRestorable(source.commitBatch(client.Put([]byte("idempotency/1"), nil)))
	waitUntil(t, "the row expired on the source", func() bool { return !source.hasRow("idempotency/1") })
	startedAt := time.Now()
	testcheck.RequireNoError(t, target.restoreUntil(store, at))
	waitUntil(t, "the restored row expired", func() bool { return !target.hasRow("idempotency/1") })
	if elapsed := time.Since(startedAt); elapsed < age-time.Second {
		t.Errorf("the restored row expired within elapsed=%v of the restore, expected age=%v", elapsed, age)
	}
}

func TestClockStepOfTheSourceAddsNoAgeInEitherKindOfBackup(t *testing.T) {
	p := startPrimary(t, ArchiveOptions{})
	p.setRule("idempotency/", time.Hour)
	startedAt, written := time.Now(), p.commitBatch(client.Put([]byte("idempotency/1"), nil))
	p.setClockOffset(2 * time.Hour)
	for _, target := range p.restoreBothKinds() {
		// A stall of the machine during the step can count as a part of it.
		if age := target.readRestoredAge(written); age < -hangTimeout || age > time.Since(startedAt)+time.Second {
			t.Errorf("the restored row has age=%v, expected the elapsed time", age)
		}
	}
}

func TestRestoreHasNoRuleThatWasRemovedOrRaisedWhileTheBackupWasStopped(t *testing.T) {
	for name, c := range map[string]struct {
		agesBefore, agesAfter []time.Duration
		expected              map[string]time.Duration
	}{
		"removed":               {[]time.Duration{0}, nil, map[string]time.Duration{}},
		"raised":                {[]time.Duration{2 * time.Hour}, nil, map[string]time.Duration{"audit/": 2 * time.Hour}},
		"lowered later":         {nil, []time.Duration{time.Minute}, map[string]time.Duration{"audit/": time.Hour}},
		"removed and set again": {[]time.Duration{0}, []time.Duration{time.Hour}, map[string]time.Duration{}},
	} {
		t.Run(name, func(t *testing.T) {
			source, target, store := startCluster(t, time.Hour), startCluster(t, 0), objectstore.Directory(t.TempDir())
			source.setRule("audit/", time.Hour)
			archive := source.startArchive(store, ArchiveOptions{})
			archive.waitUntilRestorable(source.readTimestamp())
			testcheck.RequireNoError(t, archive.stop())
			for _, age := range c.agesBefore {
				source.setRule("audit/", age)
			}
			at := source.commitRandomChanges(1)
			for _, age := range c.agesAfter {
				source.setRule("audit/", age)
			}
			source.startArchive(store, ArchiveOptions{}).waitUntilRestorable(at)
			testcheck.RequireNoError(t, target.restoreUntil(store, at))
			target.checkRules(c.expected)
		})
	}
}

func TestBackupAtAnEarlierTimestampHasNoLaterRule(t *testing.T) {
	source, store, single := startCluster(t, time.Hour), objectstore.Directory(t.TempDir()), objectstore.Directory(t.TempDir())
	options := backup.CreateOptions{Timestamp: source.commitRandomChanges(1)}
	source.setRule("balance/", time.Hour)
	source.startArchive(store, ArchiveOptions{Snapshot: options}).waitUntilRestorable(options.Timestamp)
	_, err := backup.Create(t.Context(), source.Cluster, single, options)
	testcheck.RequireNoError(t, err)
	for _, restore := range []func(*testCluster) error{
		func(target *testCluster) error { return target.restoreUntil(store, options.Timestamp) },
		func(target *testCluster) error { return target.restoreSingleBackup(single) },
		func(target *testCluster) error {
			return target.restoreSingleBackup(store.OpenSubstore(openSource(t, store).manifest.Snapshots[0].getName()))
		},
	} {
		target := startCluster(t, 0)
		testcheck.RequireNoError(t, restore(target))
		target.checkRules(map[string]time.Duration{})
	}
}

func TestSegmentsFarFromTheLastReadingHaveNoRule(t *testing.T) {
	rules := []backup.ExpiryRule{{Prefix: []byte("audit/"), AgeMicroseconds: 1e6}}
	start := client.Timestamp(1) << 60
	addDuration := func(duration time.Duration) client.Timestamp {
		return start + client.Timestamp(duration.Microseconds())<<parakvv1.TimestampNodeBits
	}
	w := newConfigurationWatcher(&bulk.Cluster{}, nil, &manifest{RecoveryPoint: start, Configuration: backup.Configuration{ExpiryRules: rules}, Runs: []run{{}}})
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	near := addDuration(maxUnconfirmedTime / 2)
	if changes := w.takeChanges(ended, start, near); len(changes) > 0 {
		t.Errorf("the last segment of a lost cluster has changes=%v, expected it to keep the rules", changes)
	}
	if changes := w.takeChanges(ended, near, addDuration(2*maxUnconfirmedTime)); !reflect.DeepEqual(changes, []timedConfiguration{{timestamp: near + 1}}) {
		t.Errorf("changes=%v, expected the removal of the rules at timestamp=%d", changes, near+1)
	}
}

func TestSegmentWaitsForASlowReadingThatRemovesItsRule(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rules := []backup.ExpiryRule{{Prefix: []byte("audit/"), AgeMicroseconds: 1e6}}
		start := client.Timestamp(1) << 60
		through := start + client.Timestamp((maxUnconfirmedTime/2).Microseconds())<<parakvv1.TimestampNodeBits
		w := newConfigurationWatcher(&bulk.Cluster{}, nil, &manifest{RecoveryPoint: start, Configuration: backup.Configuration{ExpiryRules: rules}, Runs: []run{{}}})
		reading := time.AfterFunc(1500*time.Millisecond, func() {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.addChange(start+1, backup.Configuration{})
			w.hasReading, w.confirmedThrough = true, through
			close(w.confirmed)
		})
		defer reading.Stop()
		if changes := w.takeChanges(t.Context(), start, through); !reflect.DeepEqual(changes, []timedConfiguration{{timestamp: start + 1}}) {
			t.Errorf("changes=%v, expected the removal of the rule at timestamp=%d", changes, start+1)
		}
	})
}

func TestPausedProcessChangesNoRuleOrSetting(t *testing.T) {
	source, store := startCluster(t, time.Hour), objectstore.Directory(t.TempDir())
	source.setRule("audit/", time.Hour)
	source.startArchive(store, ArchiveOptions{}).waitUntilRestorable(0)
	// The first edit is that of the settings, and the second that of the rule.
	for pausedEdit := range 2 {
		standby := startCluster(t, 0)
		standby.loadStandby(store)
		paused, editIndex := standby.openReplay(store), 0
		err := paused.row.Configuration.ApplyTo(t.Context(), paused.cluster, paused.backupID, func(context.Context) error {
			if editIndex == pausedEdit {
				// An abandonment makes no edit of its own, so only the opening supersedes the paused one.
				_, err := AbandonRestore(t.Context(), standby.Cluster)
				testcheck.RequireNoError(t, err)
			}
			editIndex++
			return nil
		})
		testcheck.CheckErrorText(t, err, "no longer closed")
		standby.checkRules(map[string]time.Duration{})
		if isApplied := standby.readConfiguration().Settings.GetChangeRetentionMicroseconds() != 0; isApplied != (pausedEdit > 0) {
			t.Errorf("paused_edit=%d: are_settings_applied=%t", pausedEdit, isApplied)
		}
	}
}
