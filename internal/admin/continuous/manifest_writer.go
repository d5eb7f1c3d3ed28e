package continuous

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
)

const leaseName = "writer.lease"

// manifestWriter keeps rules A1 and A2 for one run. Its methods may be called from any goroutine.
type manifestWriter struct {
	store objectstore.Store
	runID backup.ID
	// onChange receives each stored manifest, in order.
	onChange func(*manifest)

	mutex sync.Mutex
	// current is replaced and never changed.
	current *manifest
	version objectstore.Version
	// failure ends all changes, because the failed one may have taken effect.
	failure error
}

// prepareManifest returns the manifest that a run can continue, or a new one that starts at
// the timestamp start, with the version Absent. It writes nothing.
func prepareManifest(ctx context.Context, cluster *bulk.Cluster, store objectstore.Store, start client.Timestamp) (*manifest, objectstore.Version, error) {
	m, version, err := readManifest(ctx, store)
	switch {
	case errors.Is(err, ErrAbsent):
		m, err = makeFirstManifest(ctx, cluster, store, start)
	case err == nil && m.ClusterID != backup.ID(cluster.ID):
		err = fmt.Errorf("the location holds a backup of cluster_id=%v, but the endpoints are in cluster_id=%v; choose an empty location", m.ClusterID, backup.ID(cluster.ID))
	}
	return m, version, err
}

func makeFirstManifest(ctx context.Context, cluster *bulk.Cluster, store objectstore.Store, start client.Timestamp) (*manifest, error) {
	names, err := store.ListObjects(ctx)
	if err != nil {
		return nil, err
	}
	if slices.Contains(names, manifestName) {
		return nil, fmt.Errorf("%w: it has just created file=%s", objectstore.ErrLeaseHeld, manifestName)
	}
	for _, name := range names {
		if !strings.HasPrefix(name, leaseName) && !strings.HasPrefix(name, manifestName) {
			return nil, fmt.Errorf("the location is not empty: it has file=%q and no %s", name, manifestName)
		}
	}
	start, configuration, _, err := backup.ReadConfigurationAt(ctx, cluster, start)
	if err != nil {
		return nil, err
	}
	if configuration.Settings.GetChangeRetentionMicroseconds() == 0 {
		return nil, errors.New("a continuous backup needs the change feed, but change_retention=0; run `parakv settings set --change-retention D` " +
			"with a duration above the longest interruption of the backup")
	}
	for _, err := range cluster.DB.ReadChanges(ctx, client.ChangeOptions{After: start, Until: start + 1}) {
		if err != nil {
			return nil, fmt.Errorf("read the change feed from the start of the backup: %w", err)
		}
	}
	backupID, err := backup.GenerateID(ctx, cluster)
	if err != nil {
		return nil, err
	}
	m := &manifest{FormatVersion: formatVersion, BackupID: backupID, ClusterID: backup.ID(cluster.ID), RecoveryPoint: start, NextSegment: 1, Configuration: *configuration}
	m.addSnapshot()
	return m, nil
}

// startRun adds a run to the manifest, which ends the changes of all earlier ones.
func startRun(ctx context.Context, cluster *bulk.Cluster, store objectstore.Store, start client.Timestamp, onChange func(*manifest)) (*manifestWriter, error) {
	w := &manifestWriter{store: store, runID: backup.ID(max(rand.Uint64(), 1)), onChange: onChange}
	for {
		m, version, err := prepareManifest(ctx, cluster, store, start)
		if err != nil {
			return nil, err
		}
		m.addRun(w.runID)
		w.current = m
		w.version, err = writeManifest(ctx, store, m, version)
		if err == nil {
			onChange(m)
		}
		if !errors.Is(err, objectstore.ErrConflict) {
			return w, err
		}
	}
}

func (w *manifestWriter) getManifest() *manifest {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.current
}

// editManifest stores a copy of the manifest with the changes of edit.
func (w *manifestWriter) editManifest(ctx context.Context, edit func(*manifest)) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.failure != nil {
		return w.failure
	}
	next := *w.current
	next.Snapshots, next.Runs = slices.Clone(next.Snapshots), slices.Clone(next.Runs)
	edit(&next)
	w.version, w.failure = writeManifest(ctx, w.store, &next, w.version)
	if errors.Is(w.failure, objectstore.ErrConflict) {
		w.failure = fmt.Errorf("%w: it changed or deleted file=%s", objectstore.ErrLeaseLost, manifestName)
	}
	if w.failure == nil {
		w.current = &next
		w.onChange(&next)
	}
	return w.failure
}
