package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/continuous"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
)

// replayFlags are the flags of `restore` for a continuous backup.
type replayFlags struct {
	options        continuous.RestoreOptions
	metricsAddress *string
}

func addReplayFlags(command *cobra.Command) *replayFlags {
	f := &replayFlags{metricsAddress: addMetricsFlag(command, "follow")}
	command.Flags().Var((*timeFlag)(&f.options.Until), "until", "restore a continuous backup as of this commit timestamp or RFC 3339 time (default: its recovery point)")
	command.Flags().BoolVar(&f.options.Follows, "follow", false, "keep the cluster as a standby of a continuous backup, until 'parakv promote'")
	return f
}

// openSource returns nil for the location of a single snapshot.
func (f *replayFlags) openSource(ctx context.Context, store objectstore.Store) (*continuous.Source, error) {
	if f.options.Until == 0 && !f.options.Follows {
		return openIfContinuous(ctx, store)
	}
	source, err := continuous.OpenSource(ctx, store)
	if errors.Is(err, continuous.ErrAbsent) {
		return nil, fmt.Errorf("%w; --until and --follow need one from `parakv backup --continuous`", err)
	}
	return source, err
}

func (f *replayFlags) restoreContinuousBackup(command *cobra.Command, flags *bulkFlags, source *continuous.Source) error {
	lag := continuous.NewAgeGauge("parakv_standby_lag_seconds", "Age of the timestamp through which the standby has all commits.")
	stopServing, err := serveMetrics(command, *f.metricsAddress, lag)
	if err != nil {
		return err
	}
	defer stopServing()
	f.options.OnPosition = lag.SetTimestamp
	var result continuous.RestoreResult
	err = flags.runWithCluster(command, newProgressDisplay(command.ErrOrStderr()), func(ctx context.Context, cluster *bulk.Cluster) (err error) {
		result, err = source.Restore(ctx, cluster, f.options)
		return err
	})
	switch {
	case err != nil && f.options.Follows && command.Context().Err() != nil:
		// A signal is the normal end of a follower.
		printSummary(command, flags.dataFlags, continuous.RestoreResult{BackupID: result.BackupID}, "Stopped following backup %v. The same command continues.", result.BackupID)
	case err != nil:
		return err
	case len(result.UnfinishedParts) > 0:
		printUnfinishedParts(command, flags, result, f.options.Part, result.BackupID, result.UnfinishedParts)
	default:
		printOpenedCluster(command, flags, result)
	}
	return nil
}

func printOpenedCluster(command *cobra.Command, flags *bulkFlags, result continuous.RestoreResult) {
	format := "Restored backup %v with restored_through=%s. The cluster is open, and its change feed begins at history_start=%d."
	if result.WasOpen {
		format = "Nothing was replayed: an earlier command restored backup %v with restored_through=%s. The cluster is open, and its change feed begins at history_start=%d."
	}
	printSummary(command, flags.dataFlags, result, format, result.BackupID, continuous.FormatTimestamp(result.RestoredThrough), result.HistoryStart)
}

// describeOrigin returns what `promote` needs to open the location again, from any working directory.
func (f *locationFlags) describeOrigin(location string) (origin continuous.Origin, err error) {
	if getURLScheme(location) == "" {
		origin.Location, err = filepath.Abs(location)
		return origin, err
	}
	config := f.buildS3Config(0)
	origin = continuous.Origin{Location: location, S3Endpoint: config.Endpoint, S3Region: config.Region}
	if f.credentialsFile != "" {
		origin.S3CredentialsFile, err = filepath.Abs(f.credentialsFile)
	}
	return origin, err
}

func newPromoteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "promote [LOCATION] --confirm",
		Short: "Open a standby for clients",
		Long: `Write the rest of a standby's continuous backup, apply its settings and open the
cluster. Stop the primary and its clients first: its commits after the backup's
recovery point are lost, with their idempotency keys. LOCATION and the --s3 flags
default to those of the last 'parakv restore --follow', which need not be running.`,
		Args: cobra.MatchAll(cobra.MaximumNArgs(1), requireBackupLocations),
	}
	flags := addBulkFlags(command, backup.DefaultParallelism)
	flags.addJSONFlag(command)
	location := addLocationFlags(command)
	var options continuous.PromoteOptions
	isConfirmed := command.Flags().Bool("confirm", false, "confirm that the primary is stopped, and will serve no client again")
	skipsBackup := command.Flags().Bool("skip-backup", false, "open the cluster with the commits that it has, because the location is lost")
	command.Flags().BoolVar(&options.SkipsSettings, "skip-settings", false, "keep the cluster's own settings and expiry rules instead of those in the backup")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		switch {
		case !*isConfirmed:
			return errors.New("nothing was changed; stop the primary and its clients, because two open clusters would both move money, and then pass --confirm")
		case *skipsBackup && len(arguments) > 0:
			return errors.New("pass either a LOCATION or --skip-backup")
		case !*skipsBackup:
			options.OpenStore = func(origin continuous.Origin) (objectstore.Store, error) {
				if len(arguments) > 0 {
					return location.openStore(arguments[0], flags.timeout)
				}
				if origin.Location == "" {
					return nil, nil
				}
				merged := locationFlags{cmp.Or(location.endpoint, origin.S3Endpoint), cmp.Or(location.region, origin.S3Region), cmp.Or(location.credentialsFile, origin.S3CredentialsFile)}
				return merged.openStore(origin.Location, flags.timeout)
			}
		}
		var result continuous.RestoreResult
		if err := flags.runWithCluster(command, newProgressDisplay(command.ErrOrStderr()), func(ctx context.Context, cluster *bulk.Cluster) (err error) {
			result, err = continuous.Promote(ctx, cluster, options)
			return err
		}); err != nil {
			return fmt.Errorf("promote the standby: %w", err)
		}
		printOpenedCluster(command, flags, result)
		return nil
	}
	return command
}
