package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	// DefaultResumeWindow is the default of CreateOptions.ResumeWindow.
	DefaultResumeWindow = time.Hour
	defaultFileBytes    = 64 << 20
	// partsPerWorker evens out the work if the ranges differ in size.
	partsPerWorker = 4
)

// errFileFull ends the read of a span.
var errFileFull = errors.New("the data file is full")

// CreateOptions configures Create. A zero field is the default.
type CreateOptions struct {
	// ResumeWindow is how long the snapshot stays readable after an interruption.
	ResumeWindow time.Duration
	// FileBytes of keys and values end a data file. An interruption loses the files in progress.
	FileBytes int64
}

// CreateResult describes a complete backup.
type CreateResult struct {
	Manifest
	// IsResumed is set if the snapshot is that of an earlier, interrupted run.
	IsResumed bool `json:"resumed"`
}

// creation is one run of Create.
type creation struct {
	CreateOptions
	cluster   *bulk.Cluster
	directory *os.File
	manifest  Manifest
	snapshot  *client.Snapshot
	// ranges is the unit of progress.
	ranges  *bulk.Ranges
	tracker *bulk.Tracker

	temporaryFileCount atomic.Int64
	// mutex guards files, whose names are numbered consecutively.
	mutex sync.Mutex
	files []dataFile
}

// Create writes a snapshot to a new or empty directory, or finishes the backup of
// the same cluster that was interrupted there.
func Create(ctx context.Context, cluster *bulk.Cluster, path string, options CreateOptions) (CreateResult, error) {
	options.ResumeWindow, options.FileBytes = cmp.Or(options.ResumeWindow, DefaultResumeWindow), cmp.Or(options.FileBytes, defaultFileBytes)
	directory, err := lockDirectory(path)
	if err != nil {
		return CreateResult{}, err
	}
	defer directory.Close()
	c := &creation{CreateOptions: options, cluster: cluster, directory: directory, ranges: cluster.GetRanges(ctx)}
	isResumed, err := c.openManifest(ctx)
	if err != nil {
		return CreateResult{}, err
	}
	if err = c.completeBackup(ctx); errors.Is(err, client.ErrHistoryExpired) {
		err = fmt.Errorf("the snapshot of this incomplete backup is no longer readable; start again in an empty directory: %w", err)
	} else if err != nil {
		err = fmt.Errorf("%w; the backup is incomplete, and the same command continues it within --resume-window=%v", err, c.ResumeWindow)
	}
	return CreateResult{Manifest: c.manifest, IsResumed: isResumed}, err
}

// openManifest reads the manifest of an interrupted backup, or starts a new one.
func (c *creation) openManifest(ctx context.Context) (isResumed bool, err error) {
	switch c.manifest, err = readManifest(c.directory.Name()); {
	case errors.Is(err, fs.ErrNotExist):
		return false, c.startBackup(ctx)
	case err != nil:
		return false, err
	case c.manifest.IsComplete:
		return false, fmt.Errorf("the directory already holds the complete backup with %v; choose an empty directory", c.manifest.Identity)
	case c.manifest.ClusterID != ID(c.cluster.ID):
		return false, fmt.Errorf("the directory holds an incomplete backup of cluster_id=%v, but the endpoints are in cluster_id=%v", c.manifest.ClusterID, ID(c.cluster.ID))
	}
	// adoptFiles then removes the files of an earlier version, and their spans are read again.
	c.manifest.FormatVersion = formatVersion
	return true, nil
}

func (c *creation) startBackup(ctx context.Context) error {
	names, err := c.directory.Readdirnames(2)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	for _, name := range names {
		if name != manifestName+temporarySuffix {
			return fmt.Errorf("the directory is not empty: it has file=%q and no %s", name, manifestName)
		}
	}
	snapshot, err := c.cluster.DB.OpenSnapshot(ctx, nil)
	if err != nil {
		return fmt.Errorf("open a snapshot: %w", err)
	}
	c.manifest = Manifest{Identity: Identity{
		FormatVersion: formatVersion, BackupID: ID(max(rand.Uint64(), 1)), ClusterID: ID(c.cluster.ID), SnapshotTimestamp: snapshot.GetTimestamp(),
	}}
	return writeManifest(c.directory, c.manifest)
}

func (c *creation) completeBackup(ctx context.Context) (err error) {
	if c.snapshot, err = c.cluster.DB.OpenSnapshotAt(c.manifest.SnapshotTimestamp); err != nil {
		return err
	}
	hold, err := c.cluster.HoldHistory(ctx, uint64(c.manifest.BackupID), c.manifest.SnapshotTimestamp, c.ResumeWindow)
	if err != nil {
		return err
	}
	defer hold.StopRenewals()
	c.tracker = bulk.NewTracker("backing up", c.ranges.CountEndingRanges(kv.Span{}), c.cluster.OnProgress)
	if err := c.adoptFiles(ctx); err != nil {
		return err
	}
	gaps, err := listGaps(c.files)
	if err != nil {
		return err
	}
	if err := cmp.Or(c.writeSpans(ctx, gaps), checkCoverage(c.files)); err != nil {
		return err
	}
	c.manifest.IsComplete, c.manifest.FileCount, c.manifest.Totals = true, len(c.files), c.tracker.GetTotals()
	if err := writeManifest(c.directory, c.manifest); err != nil {
		return err
	}
	hold.Release(ctx)
	return nil
}

// writeSpans writes data files for spans. What remains of a span after a full
// file is halved by the current ranges, so the work spreads to where the data is.
func (c *creation) writeSpans(ctx context.Context, spans []kv.Span) error {
	group, ctx := errgroup.WithContext(ctx)
	workers := semaphore.NewWeighted(int64(c.cluster.Parallelism))
	var startParts func(span kv.Span, partCount int)
	startParts = func(span kv.Span, partCount int) {
		for _, part := range c.cluster.GetRanges(ctx).SplitSpan(span, partCount) {
			group.Go(func() error {
				if err := workers.Acquire(ctx, 1); err != nil {
					return err
				}
				defer workers.Release(1)
				end, err := c.writeFile(ctx, part)
				if err == nil && string(end) != string(part.End) {
					startParts(kv.Span{Start: end, End: part.End}, 2)
				}
				return err
			})
		}
	}
	for _, span := range spans {
		startParts(span, max(1, partsPerWorker*c.cluster.Parallelism/len(spans)))
	}
	return group.Wait()
}

// writeFile writes one data file from the start of span, and returns its end.
func (c *creation) writeFile(ctx context.Context, span kv.Span) (end []byte, err error) {
	file := dataFile{name: fmt.Sprintf("rows-%d%s", c.temporaryFileCount.Add(1), temporarySuffix), span: span}
	if err := writeSyncedFile(c.getPath(file.name), func(output io.Writer) error {
		writer := newDataFileWriter(output, c.manifest.Identity, span.Start)
		if err := c.cluster.ReadSpan(ctx, c.snapshot, span, func(page bulk.Page) error {
			for _, row := range page.Rows {
				if err := writer.appendRow(bulk.Row{Key: row.Key, Value: row.Value, CommitTimestamp: row.CommitTimestamp}); err != nil {
					return err
				}
			}
			c.tracker.AddProgress(page.Totals, c.ranges.CountEndingRanges(page.Span))
			file.span.End = page.Span.End
			if file.AddTotals(page.Totals); file.ByteCount >= c.FileBytes {
				return errFileFull
			}
			return nil
		}); err != nil && !errors.Is(err, errFileFull) {
			return err
		}
		return writer.finishFile(file.span.End)
	}); err != nil {
		return nil, err
	}
	return file.span.End, c.addFile(file)
}

// addFile gives a whole file the next number.
func (c *creation) addFile(file dataFile) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	name := getDataFileName(len(c.files) + 1)
	if err := os.Rename(c.getPath(file.name), c.getPath(name)); err != nil {
		return err
	}
	file.name = name
	c.files = append(c.files, file)
	return nil
}

func (c *creation) getPath(name string) string { return filepath.Join(c.directory.Name(), name) }
