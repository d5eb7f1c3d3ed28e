package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/continuous"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
)

// continuousFlags are the flags of `backup --continuous`.
type continuousFlags struct {
	isEnabled      bool
	options        continuous.ArchiveOptions
	metricsAddress *string
}

func addContinuousFlags(command *cobra.Command) *continuousFlags {
	f, flags := &continuousFlags{metricsAddress: addMetricsFlag(command, "continuous")}, command.Flags()
	flags.BoolVar(&f.isEnabled, "continuous", false, "keep running, and store every commit, so that any later time can be restored")
	flags.DurationVar(&f.options.Retention, "retention", continuous.DefaultRetention, "with --continuous: how far back the backup stays restorable; older files are deleted")
	flags.DurationVar(&f.options.SnapshotInterval, "snapshot-interval", continuous.DefaultSnapshotInterval, "with --continuous: the time between two full snapshots")
	command.MarkFlagsMutuallyExclusive("continuous", "part")
	return f
}

func (f *continuousFlags) validate(command *cobra.Command) error {
	if f.options.Retention < time.Second || f.options.SnapshotInterval < time.Second {
		return fmt.Errorf("--retention=%v and --snapshot-interval=%v must be at least 1s", f.options.Retention, f.options.SnapshotInterval)
	}
	return requireFlagFor(command, "continuous", f.isEnabled, "retention", "snapshot-interval", "http-listen")
}

// requireFlagFor refuses each of dependentNames unless the flag with name is set.
func requireFlagFor(command *cobra.Command, name string, isSet bool, dependentNames ...string) error {
	for _, dependent := range dependentNames {
		if !isSet && command.Flags().Changed(dependent) {
			return fmt.Errorf("--%s needs --%s", dependent, name)
		}
	}
	return nil
}

// runContinuousBackup returns after a signal or a failure.
func (f *continuousFlags) runContinuousBackup(command *cobra.Command, flags *bulkFlags, store objectstore.Store) error {
	recoveryPointAge := continuous.NewAgeGauge("parakv_backup_recovery_point_age_seconds", "Age of the latest restorable timestamp.")
	snapshotAge := continuous.NewAgeGauge("parakv_backup_snapshot_age_seconds", "Age of the latest complete snapshot.")
	snapshotFailing := prometheus.NewGauge(prometheus.GaugeOpts{Name: "parakv_backup_snapshot_failing", Help: "1 if the last attempt of a snapshot or of the pruning has failed."})
	f.options.OnSnapshotAttempt = func(hasFailed bool) {
		if hasFailed {
			snapshotFailing.Set(1)
		} else {
			snapshotFailing.Set(0)
		}
	}
	stopServing, err := serveMetrics(command, *f.metricsAddress, recoveryPointAge, snapshotAge, snapshotFailing)
	if err != nil {
		return err
	}
	defer stopServing()
	progress := newProgressDisplay(command.ErrOrStderr())
	var summary continuous.Summary
	f.options.OnChange = func(next continuous.Summary) {
		if next.IsRestorable {
			recoveryPointAge.SetTimestamp(next.RecoveryPoint)
			snapshotAge.SetTimestamp(next.GetLastSnapshotTimestamp())
		}
		if next.GetLastSnapshotTimestamp() != summary.GetLastSnapshotTimestamp() {
			progress.clearProgress()
			command.PrintErrf("parakv: the last complete snapshot is at %s, and the backup continues.\n", continuous.FormatTimestamp(next.GetLastSnapshotTimestamp()))
		}
		summary = next
	}
	err = flags.runWithCluster(command, progress, func(ctx context.Context, cluster *bulk.Cluster) error {
		return continuous.Archive(ctx, cluster, store, f.options)
	})
	switch {
	case summary.BackupID == 0 && command.Context().Err() != nil:
		// A signal is the normal end, also while the command connects or waits for the lease.
		printSummary(command, flags.dataFlags, summary, "Stopped before the backup had started.")
	case err != nil:
		return err
	default:
		printSummary(command, flags.dataFlags, summary, "Stopped %s", formatContinuousBackup(summary))
	}
	return nil
}

func addMetricsFlag(command *cobra.Command, modeFlag string) *string {
	return command.Flags().String("http-listen", "", "with --"+modeFlag+": serve /metrics on this `ADDRESS`, without TLS (default: none)")
}

// serveMetrics does nothing if address is empty.
func serveMetrics(command *cobra.Command, address string, collectors ...prometheus.Collector) (stop func(), err error) {
	if address == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("--http-listen=%s: %w", address, err)
	}
	command.PrintErrf("parakv: serving http://%s/metrics\n", listener.Addr())
	registry, mux := prometheus.NewRegistry(), http.NewServeMux()
	registry.MustRegister(collectors...)
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	server := &http.Server{Handler: mux, ReadTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }() // A failure shows as a failed scrape.
	return func() { _ = server.Close() }, nil
}

// openIfContinuous returns nil for any other location, whose errors are left to the caller's own reads.
func openIfContinuous(ctx context.Context, store objectstore.Store) (*continuous.Source, error) {
	_, err := backup.ReadSummary(ctx, store)
	if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	source, err := continuous.OpenSource(ctx, store)
	if errors.Is(err, continuous.ErrAbsent) {
		return nil, nil
	}
	return source, err
}

// listedBackup is the JSON output of `backup list` and `backup verify` for a continuous backup.
type listedBackup struct {
	continuous.Summary
	RecoveryPointAgeSeconds float64 `json:"recovery_point_age_seconds"`
	// ChangeCount is set by `backup verify`.
	ChangeCount *int64 `json:"change_count,omitzero"`
}

func makeListedBackup(summary continuous.Summary) listedBackup {
	return listedBackup{Summary: summary, RecoveryPointAgeSeconds: max(time.Since(summary.RecoveryPoint.ToTime()), 0).Seconds()}
}

func formatContinuousBackup(summary continuous.Summary) string {
	var text strings.Builder
	fmt.Fprintf(&text, "continuous backup %v of cluster %v, with %d segments.", summary.BackupID, summary.ClusterID, summary.SegmentCount)
	addLine := func(label string, timestamp client.Timestamp, suffix string) {
		fmt.Fprintf(&text, "\n%-17s%s%s", label, continuous.FormatTimestamp(timestamp), suffix)
	}
	if summary.IsRestorable {
		addLine("Restorable from:", summary.EarliestTimestamp, "")
		addLine("Recovery point:", summary.RecoveryPoint, fmt.Sprintf(", %.1f s ago", makeListedBackup(summary).RecoveryPointAgeSeconds))
	} else {
		text.WriteString("\nNothing is restorable until the first snapshot is complete.")
	}
	for _, snapshot := range summary.Snapshots {
		if snapshot.IsComplete {
			addLine("Snapshot:", snapshot.Timestamp, "")
		} else {
			addLine("Snapshot:", snapshot.Timestamp, ", incomplete")
		}
	}
	return text.String()
}
