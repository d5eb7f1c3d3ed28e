package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
)

const (
	// DefaultRetention and DefaultSnapshotInterval are the defaults of ArchiveOptions.
	DefaultRetention        = 7 * 24 * time.Hour
	DefaultSnapshotInterval = 24 * time.Hour

	defaultSegmentInterval = time.Second
	// maxUploadCount lets a store with a high latency keep up with the feed, and bounds the memory during its outage.
	maxUploadCount = 8
	// flushTimeout bounds the upload of the last segments after the feed has ended.
	flushTimeout    = 10 * time.Second
	warningInterval = 10 * time.Second
)

// ArchiveOptions configures Archive. A zero field is the default.
type ArchiveOptions struct {
	// Snapshot configures each snapshot. Its Timestamp is the start of a new backup, and its Part must be zero.
	Snapshot backup.CreateOptions
	// Retention is how far before the recovery point the restorable interval reaches at least.
	Retention time.Duration
	// SnapshotInterval bounds the changes that a restore replays, and the time by which pruning lags the Retention.
	SnapshotInterval time.Duration
	// SegmentInterval is the longest time that a change waits for its upload.
	SegmentInterval time.Duration
	// OnChange receives the state of the location after each change, one call at a time.
	OnChange func(Summary)
	// OnSnapshotAttempt receives whether the snapshots and the pruning are failing, after each attempt.
	OnSnapshotAttempt func(hasFailed bool)
}

// archiver is one run of Archive.
type archiver struct {
	ArchiveOptions
	cluster   *bulk.Cluster
	store     objectstore.Store
	writer    *manifestWriter
	segmenter *segmenter
	watcher   *configurationWatcher
}

// upload is a segment on its way to the store.
type upload struct {
	segmentHeader
	// err is set before finished is closed.
	err      error
	finished chan struct{}
}

// Archive starts a continuous backup in an empty store, or continues that of the same cluster. It
// waits out outages of the cluster. Once ctx ends, it stores the changes that it has read, and returns nil.
// Before the first call of OnChange, the end of ctx is an error.
func Archive(ctx context.Context, cluster *bulk.Cluster, store objectstore.Store, options ArchiveOptions) error {
	options.Retention = cmp.Or(options.Retention, DefaultRetention)
	options.SnapshotInterval = cmp.Or(options.SnapshotInterval, DefaultSnapshotInterval)
	options.SegmentInterval = cmp.Or(options.SegmentInterval, defaultSegmentInterval)
	// A refused command leaves the location as it is.
	if _, _, err := prepareManifest(ctx, cluster, store, options.Snapshot.Timestamp); err != nil {
		return err
	}
	err := archiveWithLease(ctx, cluster, store, options)
	releaseReserve(ctx, store, err)
	return err
}

func archiveWithLease(ctx context.Context, cluster *bulk.Cluster, store objectstore.Store, options ArchiveOptions) error {
	lease, leased, err := objectstore.AcquireLease(ctx, store, leaseName, cmp.Or(options.Snapshot.LeaseTimeout, backup.DefaultLeaseTimeout))
	if err != nil {
		return err
	}
	defer lease.Release(ctx)
	a := &archiver{ArchiveOptions: options, cluster: cluster, store: store}
	a.writer, err = startRun(leased, cluster, store, options.Snapshot.Timestamp, func(m *manifest) {
		if options.OnChange != nil {
			options.OnChange(m.summarize())
		}
	})
	if err == nil {
		err = a.archiveFeed(leased)
	}
	if ctx.Err() == nil {
		return cmp.Or(context.Cause(leased), err)
	}
	return err
}

// archiveFeed returns nil if ctx has ended the feed, and all that it delivered is in the manifest.
func (a *archiver) archiveFeed(ctx context.Context) error {
	reading, stopReading := context.WithCancel(ctx)
	defer stopReading()
	writing, stopWriting := context.WithCancel(context.WithoutCancel(ctx))
	defer stopWriting()
	var producers, consumers sync.WaitGroup
	defer consumers.Wait()
	uploads, start := make(chan *upload, maxUploadCount), a.writer.getManifest()
	a.watcher = newConfigurationWatcher(a.cluster, a.store, start)
	a.segmenter = newSegmenter(start, func(ended *draft) {
		ended.configurations = a.watcher.takeChanges(writing, ended.after, ended.through)
		next := &upload{segmentHeader: ended.segmentHeader, finished: make(chan struct{})}
		uploads <- next
		consumers.Go(func() {
			defer close(next.finished)
			_, next.err = a.store.OpenSubstore(start.getLastRun().getName()).PutObject(writing, getSegmentName(ended.number), ended.encodeSegment(), objectstore.Absent)
		})
	})
	consumers.Go(func() {
		<-reading.Done()
		_ = timers.SleepFor(writing, flushTimeout) // An error means that the uploads have ended.
		stopWriting()
	})
	keeper := newSnapshotKeeper(a)
	if err := keeper.restoreReserve(reading, writing); err != nil && ctx.Err() == nil {
		stopReading()
		stopWriting()
		return err
	}
	var feedErr error
	producers.Go(func() {
		feedErr = a.checkSingleHistory(reading, start)
		if feedErr == nil {
			feedErr = a.readFeed(reading, start.RecoveryPoint)
		}
		stopReading()
	})
	// The last segments need a reading too.
	consumers.Go(func() { a.watcher.watchConfiguration(writing, a.SegmentInterval/2) })
	producers.Go(func() { keeper.maintainSnapshots(reading, writing) })
	producers.Go(func() {
		for timers.SleepFor(reading, a.SegmentInterval) == nil {
			a.segmenter.endSegment()
		}
	})
	consumers.Go(func() {
		producers.Wait()
		a.segmenter.endSegment()
		close(uploads)
	})
	err := a.publishUploads(writing, uploads)
	if err == nil && errors.Is(feedErr, client.ErrHistoryExpired) {
		err = a.recordEnd(writing, feedErr)
	}
	stopReading()
	stopWriting()
	for skipped := range uploads {
		<-skipped.finished
	}
	return errors.Join(a.describeFeedError(feedErr), err)
}

func (a *archiver) readFeed(ctx context.Context, after client.Timestamp) error {
	var warnedAt, advancedAt time.Time
	for event, err := range a.cluster.DB.ReadChanges(ctx, client.ChangeOptions{After: after}) {
		if err == nil && event.Timestamp > after {
			if time.Since(advancedAt) >= minAbandonmentStall {
				err = a.checkSingleHistory(ctx, a.writer.getManifest())
			}
			after, advancedAt = event.Timestamp, time.Now()
		}
		if ctx.Err() != nil {
			break
		}
		if err != nil {
			return err
		}
		a.segmenter.addEvent(&event)
		if event.StallCause != "" && time.Since(warnedAt) >= warningInterval {
			warnedAt = time.Now()
			a.cluster.ReportWarning(fmt.Errorf("the recovery point is stalled at %s: %s", FormatTimestamp(event.Timestamp), event.StallCause))
		}
	}
	return nil
}

func (a *archiver) describeFeedError(err error) error {
	if errors.Is(err, client.ErrHistoryExpired) {
		return fmt.Errorf("the cluster's change feed cannot continue at recovery_point=%s, so this backup ends there; start a new one in an empty location, and a new standby from that: %w",
			FormatTimestamp(a.writer.getManifest().RecoveryPoint), err)
	}
	return err
}

// publishUploads keeps rule A3. The uploads that have finished together share one change of the manifest.
func (a *archiver) publishUploads(ctx context.Context, uploads <-chan *upload) error {
	for first := range uploads {
		batch := []*upload{first}
		<-first.finished
		for range len(uploads) {
			batch = append(batch, <-uploads)
		}
		for _, next := range batch {
			<-next.finished
			if next.err != nil {
				return fmt.Errorf("write segment=%d: %w", next.number, next.err)
			}
		}
		if err := a.writer.editManifest(ctx, func(m *manifest) {
			for _, stored := range batch {
				m.NextSegment, m.RecoveryPoint = stored.number+1, stored.through
				for _, changed := range stored.configurations {
					m.Configuration = changed.configuration
				}
			}
		}); err != nil {
			return err
		}
	}
	return nil
}
