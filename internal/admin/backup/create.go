package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

const (
	// DefaultParallelism is above that of the other bulk jobs, because a worker reads one page at
	// a time; see journal/backup/backup-to-object-storage.md.
	DefaultParallelism = 48
	// DefaultResumeWindow is the default of CreateOptions.ResumeWindow.
	DefaultResumeWindow = time.Hour
	// defaultFileBytes is small, because each worker keeps its file in memory.
	defaultFileBytes = 8 << 20
	// DefaultLeaseTimeout is the default of CreateOptions.LeaseTimeout.
	DefaultLeaseTimeout = 5 * time.Second
)

// CreateOptions configures Create. A zero field is the default.
type CreateOptions struct {
	// Timestamp is that of the snapshot. The default is the start of the first command.
	Timestamp client.Timestamp
	// Part is the share of this process. The default is every part that is unfinished.
	Part Part
	// ResumeWindow is how long the snapshot stays readable after an interruption.
	ResumeWindow time.Duration
	// FileBytes of keys and values end a data file. An interruption loses the files in progress.
	FileBytes int64
	// LeaseTimeout is how long a command waits for a sign of life from the previous writer of its part.
	LeaseTimeout time.Duration
	// Configuration and ClockSteps are those at Timestamp. The default is to read both from the cluster.
	Configuration *Configuration
	ClockSteps    *ClockSteps
}

// CreateResult describes a backup after one command has done its share.
type CreateResult struct {
	Manifest
	// IsResumed is set if the snapshot is that of an earlier command.
	IsResumed bool `json:"resumed"`
	// UnfinishedParts is empty if the backup is complete.
	UnfinishedParts []int `json:"unfinished_parts,omitempty"`
	// HasConfiguration is unset if the system group had no majority at the start, and at the end of each part.
	HasConfiguration bool `json:"-"`
}

// creation is one run of Create.
type creation struct {
	CreateOptions
	cluster  *bulk.Cluster
	store    objectstore.Store
	manifest storedManifest
	// newBackupID is set if the store has no backup.
	newBackupID ID
}

// Create writes a snapshot to an empty store, or continues the backup of the same
// cluster that is incomplete there. The command that finishes the last part completes the backup.
func Create(ctx context.Context, cluster *bulk.Cluster, store objectstore.Store, options CreateOptions) (_ CreateResult, err error) {
	options.ResumeWindow = cmp.Or(options.ResumeWindow, DefaultResumeWindow)
	options.FileBytes = cmp.Or(options.FileBytes, defaultFileBytes)
	options.LeaseTimeout = cmp.Or(options.LeaseTimeout, DefaultLeaseTimeout)
	c := &creation{CreateOptions: options, cluster: cluster, store: store}
	c.manifest, err = updateManifest(ctx, store, func(manifest *storedManifest) (bool, error) { return c.openManifest(ctx, manifest) })
	if err != nil {
		return CreateResult{}, err
	}
	if c.manifest.BackupID == c.newBackupID && c.ClockSteps != nil {
		err = WriteClockSteps(ctx, store, StoredClockSteps{WriterID: c.newBackupID, Steps: c.ClockSteps}, objectstore.Absent)
	}
	if err == nil {
		err = c.writeParts(ctx)
	}
	switch {
	case errors.Is(err, client.ErrHistoryExpired):
		err = fmt.Errorf("the snapshot of this incomplete backup is no longer readable; start again in an empty location: %w", err)
	case err != nil && !errors.Is(err, errDamaged) && !errors.Is(err, objectstore.ErrLeaseHeld) && !errors.Is(err, objectstore.ErrLeaseLost):
		err = fmt.Errorf("%w; the backup is incomplete, and the same command continues it within --resume-window=%v", err, c.ResumeWindow)
	}
	return CreateResult{
		Manifest: c.manifest.Manifest, IsResumed: c.manifest.BackupID != c.newBackupID,
		UnfinishedParts: c.manifest.listUnfinishedParts(), HasConfiguration: c.manifest.Configuration != nil,
	}, err
}

// openManifest checks that this command can continue the backup, or starts one.
func (c *creation) openManifest(ctx context.Context, manifest *storedManifest) (isChanged bool, err error) {
	switch {
	case manifest.BackupID == 0:
		err = c.startBackup(ctx, manifest)
		if err != nil {
			return false, err
		}
	case manifest.IsComplete:
		return false, fmt.Errorf("the location already holds the complete backup with %v; choose an empty location", manifest.Identity)
	case manifest.ClusterID != ID(c.cluster.ID):
		return false, fmt.Errorf("the location holds an incomplete backup of cluster_id=%v, but the endpoints are in cluster_id=%v", manifest.ClusterID, ID(c.cluster.ID))
	case c.Timestamp != 0 && c.Timestamp != manifest.SnapshotTimestamp:
		return false, fmt.Errorf("the location holds an incomplete backup with snapshot_timestamp=%d, but --at=%d", manifest.SnapshotTimestamp, c.Timestamp)
	case manifest.FormatVersion != formatVersion:
		// The files of an earlier version count as damaged, and their spans are read again.
		if _, err := c.readConfiguration(ctx, manifest, manifest.SnapshotTimestamp); err != nil {
			return false, err
		}
	case c.Part.Count != 0 && c.Part.Count != len(manifest.Parts):
		return false, fmt.Errorf("the location holds an incomplete backup with part_count=%d, but --part=%d/%d", len(manifest.Parts), c.Part.Number, c.Part.Count)
	default:
		return false, nil
	}
	manifest.FormatVersion, manifest.Parts = formatVersion, make([]storedPart, max(c.Part.Count, 1))
	if !c.Part.isWhole() {
		for _, span := range c.cluster.GetRanges(ctx).SplitSpan(kv.Span{}, spansPerPart*c.Part.Count)[1:] {
			manifest.Boundaries = append(manifest.Boundaries, span.Start)
		}
	}
	return true, ctx.Err()
}

// readConfiguration sets that of manifest, and returns the result of ChooseTimestamp.
func (c *creation) readConfiguration(ctx context.Context, manifest *storedManifest, requested client.Timestamp) (timestamp client.Timestamp, err error) {
	if c.Configuration != nil {
		manifest.Configuration = c.Configuration
		return ChooseTimestamp(ctx, c.cluster, requested)
	}
	timestamp, manifest.Configuration, c.ClockSteps, err = ReadConfigurationAt(ctx, c.cluster, requested)
	if timestamp == 0 || !errors.Is(err, client.ErrUnavailable) || ctx.Err() != nil {
		return timestamp, err
	}
	// The rows of a cluster that is failing matter more.
	c.cluster.ReportWarning(fmt.Errorf("the backup lacks the settings and expiry rules unless they can be read before its end: %w", err))
	return timestamp, nil
}

// startBackup sets the identity and the configuration of a new manifest.
func (c *creation) startBackup(ctx context.Context, manifest *storedManifest) error {
	names, err := c.store.ListObjects(ctx)
	if err != nil {
		return err
	}
	if slices.Contains(names, manifestName) {
		// Another process has just started the backup.
		return objectstore.ErrConflict
	}
	for _, name := range names {
		if !strings.HasPrefix(name, manifestName) || !strings.HasSuffix(name, objectstore.TemporarySuffix) {
			return fmt.Errorf("the location is not empty: it has file=%q and no %s", name, manifestName)
		}
	}
	c.newBackupID, err = GenerateID(ctx, c.cluster)
	if err != nil {
		return err
	}
	timestamp, err := c.readConfiguration(ctx, manifest, c.Timestamp)
	manifest.Identity = Identity{BackupID: c.newBackupID, ClusterID: ID(c.cluster.ID), SnapshotTimestamp: timestamp}
	return err
}

// GenerateID returns a random ID for a backup of cluster. Its low bits are the node bits of a
// timestamp of cluster, so that a restored cluster can choose other ones for its own timestamps.
func GenerateID(ctx context.Context, cluster *bulk.Cluster) (ID, error) {
	now, err := ChooseTimestamp(ctx, cluster, 0)
	const nodeMask = 1<<parakvv1.TimestampNodeBits - 1
	return ID(max(rand.Uint64()&^nodeMask|uint64(now)&nodeMask, 1)), err
}

// ChooseTimestamp returns the present if requested is zero. It refuses an unreadable timestamp before the store is changed.
func ChooseTimestamp(ctx context.Context, cluster *bulk.Cluster, requested client.Timestamp) (client.Timestamp, error) {
	snapshot, err := cluster.DB.OpenSnapshot(ctx, nil)
	if err != nil {
		return 0, fmt.Errorf("open a snapshot: %w", err)
	}
	if requested == 0 {
		return snapshot.GetTimestamp(), nil
	}
	if now := snapshot.GetTimestamp(); requested > now {
		return 0, fmt.Errorf("--at=%d is %v in the future, at cluster_time=%d", requested, requested.ToTime().Sub(now.ToTime()), now)
	}
	snapshot, err = cluster.DB.OpenSnapshotAt(requested)
	if err == nil {
		_, err = snapshot.Get(ctx, []byte{0})
	}
	if err != nil {
		return 0, fmt.Errorf("read at --at=%d: %w", requested, err)
	}
	return requested, nil
}

// writeParts writes the unfinished parts of this command, one after another.
func (c *creation) writeParts(ctx context.Context) error {
	for index := range c.manifest.Parts {
		if c.Part.ownsIndex(index) && !c.manifest.Parts[index].IsComplete {
			if err := c.writePart(ctx, Part{Number: index + 1, Count: len(c.manifest.Parts)}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *creation) writePart(ctx context.Context, part Part) error {
	lease, leased, err := objectstore.AcquireLease(ctx, c.store, getLeaseName(part), c.LeaseTimeout)
	if err != nil {
		return err
	}
	defer lease.Release(ctx)
	// All parts renew the same hold.
	hold, err := c.cluster.HoldHistory(leased, uint64(c.manifest.BackupID), c.manifest.SnapshotTimestamp, c.ResumeWindow)
	if err != nil {
		return cmp.Or(context.Cause(leased), err)
	}
	writer := &partWriter{creation: c, part: part}
	err = writer.writeFiles(leased)
	if err == nil {
		err = c.cluster.CheckNoAbandonment(leased, c.manifest.SnapshotTimestamp)
	}
	// No renewal may follow the release by the last part.
	hold.StopRenewals()
	if err != nil {
		return cmp.Or(context.Cause(leased), err)
	}
	if err := c.recordPart(ctx, part, makeStoredPart(writer.files, part.Count)); err != nil {
		return err
	}
	if c.manifest.IsComplete {
		hold.Release(ctx)
	}
	if err := c.deleteUnusedFiles(ctx, part); err != nil {
		c.cluster.ReportWarning(fmt.Errorf("unused files of an interrupted command remain: %w", err))
	}
	return nil
}

func getLeaseName(part Part) string { return fmt.Sprintf("part-%d.lease", part.Number) }

// recordPart keeps the first result of a part. Any other has the same rows.
func (c *creation) recordPart(ctx context.Context, part Part, result storedPart) error {
	if c.manifest.Configuration == nil {
		if _, err := c.readConfiguration(ctx, &c.manifest, c.manifest.SnapshotTimestamp); err != nil {
			c.cluster.ReportWarning(err)
		}
	}
	updated, err := updateManifest(ctx, c.store, func(manifest *storedManifest) (bool, error) {
		if manifest.Identity != c.manifest.Identity || len(manifest.Parts) != part.Count {
			return false, fmt.Errorf("%w: file=%s was deleted or replaced", objectstore.ErrLeaseLost, manifestName)
		}
		if manifest.Parts[part.Number-1].IsComplete {
			return false, nil
		}
		manifest.Parts[part.Number-1], manifest.Configuration = result, cmp.Or(manifest.Configuration, c.manifest.Configuration)
		manifest.Manifest = manifest.summarizeParts()
		return true, nil
	})
	if err == nil {
		c.manifest = updated
	}
	return err
}

// deleteUnusedFiles runs only once the part is complete. Before that, a process that
// has lost its lease unnoticed could delete a file that its successor keeps.
func (c *creation) deleteUnusedFiles(ctx context.Context, part Part) error {
	names, err := c.store.ListObjects(ctx)
	if err != nil {
		return err
	}
	for _, name := range names {
		number := parseFileNumber(name)
		if number == 0 || !part.ownsIndex(number-1) || (name == getDataFileName(number) && c.manifest.Parts[part.Number-1].hasFile(number)) {
			continue
		}
		if err := c.store.DeleteObject(ctx, name); err != nil {
			return err
		}
	}
	return nil
}
