package continuous

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
)

const (
	// confirmationTimeout is how long a segment waits for a reading from after its end.
	confirmationTimeout = 2 * time.Second
	// maxUnconfirmedTime is how far beyond the last reading the segments then keep the rules. The feed
	// and the readings of a lost cluster end together, and its standby needs both the commits and the rules.
	maxUnconfirmedTime = 2 * time.Second
)

// configurationWatcher keeps rules A5 and A6 for one run. Its methods may be called from any goroutine.
type configurationWatcher struct {
	cluster *bulk.Cluster
	store   objectstore.Store
	runID   backup.ID
	// readingRequests starts a reading before its time.
	readingRequests chan struct{}

	mutex sync.Mutex
	// latest is the last of the changes, or the configuration of the segments if there is none.
	latest timedConfiguration
	// changes are ascending, and wait for the feed to reach their timestamps.
	changes []timedConfiguration
	// The changes and the stored steps are complete through confirmedThrough. confirmed is closed and replaced after each reading.
	confirmedThrough client.Timestamp
	confirmed        chan struct{}
	steps            *backup.ClockSteps
	hasReading       bool
}

// newConfigurationWatcher continues at the recovery point of m.
func newConfigurationWatcher(cluster *bulk.Cluster, store objectstore.Store, m *manifest) *configurationWatcher {
	return &configurationWatcher{
		cluster: cluster, store: store, runID: m.getLastRun().ID, readingRequests: make(chan struct{}, 1),
		latest: timedConfiguration{m.RecoveryPoint, m.Configuration}, confirmedThrough: m.RecoveryPoint, confirmed: make(chan struct{}),
	}
}

// watchConfiguration takes a reading in each interval, until ctx ends.
func (w *configurationWatcher) watchConfiguration(ctx context.Context, interval time.Duration) {
	for wasRead := true; ; {
		err := w.takeReading(ctx)
		if err != nil && wasRead && ctx.Err() == nil {
			w.cluster.ReportWarning(fmt.Errorf("changes of the settings and expiry rules are not backed up until they can be read again: %w", err))
		}
		wasRead = err == nil
		select {
		case <-ctx.Done():
			return
		case <-w.readingRequests:
		case <-time.After(interval):
		}
	}
}

func (w *configurationWatcher) takeReading(ctx context.Context) error {
	reading, err := backup.TakeReading(ctx, w.cluster)
	if err != nil {
		return err
	}
	// Only a change needs a timestamp from after the reading.
	endedAt := reading.StartedAt
	if !w.isUnchanged(reading) {
		endedAt, err = backup.ChooseTimestamp(ctx, w.cluster, 0)
	}
	if err != nil {
		return err
	}
	steps, _ := w.getClockSteps()
	if reading.AddClockSteps(steps) != steps {
		steps, err = w.storeClockSteps(ctx, reading)
		if err != nil {
			return err
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.addReading(reading, endedAt)
	w.steps, w.hasReading, w.confirmedThrough = steps, true, max(w.confirmedThrough, reading.StartedAt)
	close(w.confirmed)
	w.confirmed = make(chan struct{})
	return nil
}

func (w *configurationWatcher) isUnchanged(reading *backup.Reading) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	start, isKnown := reading.GetRulesStart()
	return reading.IsEqual(&w.latest.configuration) && (!isKnown || start <= w.confirmedThrough)
}

// storeClockSteps adds to the steps of earlier runs.
func (w *configurationWatcher) storeClockSteps(ctx context.Context, reading *backup.Reading) (*backup.ClockSteps, error) {
	stored, version, err := backup.ReadClockSteps(ctx, w.store)
	if err != nil && !errors.Is(err, backup.ErrDamagedClockSteps) {
		return nil, err
	}
	next := backup.StoredClockSteps{WriterID: w.runID, Steps: reading.AddClockSteps(stored.Steps)}
	return next.Steps, backup.WriteClockSteps(ctx, w.store, next, version)
}

// addReading dates a removed rule or a raised age at the previous reading, and every other change after it happened.
func (w *configurationWatcher) addReading(reading *backup.Reading, endedAt client.Timestamp) {
	known := w.latest.configuration
	w.addChange(w.confirmedThrough+1, backup.Configuration{Settings: known.Settings, ExpiryRules: reading.ListRulesSince(w.confirmedThrough, known.ExpiryRules)})
	if start, isKnown := reading.GetRulesStart(); isKnown && start < endedAt {
		w.addChange(start, backup.Configuration{Settings: known.Settings, ExpiryRules: reading.ExpiryRules})
	}
	w.addChange(endedAt, reading.Configuration)
}

func (w *configurationWatcher) addChange(timestamp client.Timestamp, configuration backup.Configuration) {
	if !configuration.IsEqual(&w.latest.configuration) {
		w.latest = timedConfiguration{max(timestamp, w.latest.timestamp), configuration}
		w.changes = append(w.changes, w.latest)
	}
}

// getClockSteps returns the steps through a timestamp, which is zero before the first reading.
func (w *configurationWatcher) getClockSteps() (_ *backup.ClockSteps, through client.Timestamp) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.hasReading {
		return nil, 0
	}
	return w.steps, w.confirmedThrough
}

// waitForClockSteps returns the steps through timestamp, or nil if no reading confirms them in time.
func (w *configurationWatcher) waitForClockSteps(ctx context.Context, timestamp client.Timestamp) *backup.ClockSteps {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.waitForReading(ctx, timestamp)
	if w.isFarFromReading(timestamp) {
		return nil
	}
	return w.steps
}

// takeChanges returns the changes of the next segment, which has the timestamps above after, up to and including through.
func (w *configurationWatcher) takeChanges(ctx context.Context, after, through client.Timestamp) (taken []timedConfiguration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// A segment without rules needs no reading, because it deletes nothing.
	if len(w.latest.configuration.ExpiryRules) > 0 {
		w.waitForReading(ctx, through)
	}
	if w.isFarFromReading(through) && len(w.latest.configuration.ExpiryRules) > 0 {
		w.cluster.ReportWarning(fmt.Errorf("the expiry rules cannot be read, so a restore to a timestamp after %s gets none instead of [%s], until they are read again",
			FormatTimestamp(max(after, w.confirmedThrough)), w.latest.configuration.DescribeRules()))
		w.addChange(w.confirmedThrough+1, backup.Configuration{Settings: w.latest.configuration.Settings})
	}
	for len(w.changes) > 0 && w.changes[0].timestamp <= through {
		taken, w.changes = append(taken, timedConfiguration{max(w.changes[0].timestamp, after+1), w.changes[0].configuration}), w.changes[1:]
	}
	return taken
}

func (w *configurationWatcher) isFarFromReading(timestamp client.Timestamp) bool {
	return timestamp.ToTime().Sub(w.confirmedThrough.ToTime()) > maxUnconfirmedTime
}

// waitForReading releases the mutex while it waits.
func (w *configurationWatcher) waitForReading(ctx context.Context, through client.Timestamp) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	for (through > w.confirmedThrough || !w.hasReading) && ctx.Err() == nil {
		confirmed := w.confirmed
		select {
		case w.readingRequests <- struct{}{}:
		default:
		}
		w.mutex.Unlock()
		select {
		case <-confirmed:
		case <-ctx.Done():
		}
		w.mutex.Lock()
	}
}
