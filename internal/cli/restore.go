package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/continuous"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
)

// abandonedRestore is the JSON output of `restore --abandon`.
type abandonedRestore struct {
	BackupID backup.ID `json:"abandoned_backup_id"`
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore LOCATION",
		Short: "Load a backup into a new, empty cluster of any size",
		Long: `Verify a backup, write it into a new and empty cluster, and compare the rows of its
snapshot with the cluster. The cluster refuses other clients until the restore has
succeeded, and then has the backup's settings and expiry rules.
After an interruption, the same command continues.
LOCATION is a directory or s3://BUCKET/PREFIX. With --part, several processes share
the work, and the last one opens the cluster.
A continuous backup is restored as of --until, or else as of its recovery point. With
--follow, the cluster stays closed and keeps receiving it until 'parakv promote'.`,
		Args: cobra.MatchAll(cobra.MaximumNArgs(1), requireBackupLocations),
	}
	flags := addBulkFlags(command, backup.DefaultParallelism)
	flags.addJSONFlag(command)
	location := addLocationFlags(command)
	var part backup.Part
	command.Flags().Var((*partFlag)(&part), "part", "restore only share I of N, beside the processes that restore the others")
	skipSettings := command.Flags().Bool("skip-settings", false, "keep the cluster's own settings and expiry rules instead of those in the backup")
	abandon := command.Flags().Bool("abandon", false, "open a cluster whose restore is unfinished, with only the rows written so far")
	replay := addReplayFlags(command)
	command.MarkFlagsMutuallyExclusive("abandon", "part")
	command.MarkFlagsMutuallyExclusive("abandon", "until", "follow")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *abandon != (len(arguments) == 0) {
			return errors.New("pass either the LOCATION of a backup or --abandon")
		}
		if err := requireFlagFor(command, "follow", replay.options.Follows, "http-listen"); err != nil {
			return err
		}
		if *abandon {
			return abandonRestore(command, flags)
		}
		store, err := location.openStore(arguments[0], flags.timeout)
		if err != nil {
			return err
		}
		replay.options.Part, replay.options.SkipsSettings = part, *skipSettings
		replay.options.Origin, err = location.describeOrigin(arguments[0])
		if err != nil {
			return err
		}
		source, err := replay.openSource(command.Context(), store)
		switch {
		case source != nil:
			err = replay.restoreContinuousBackup(command, flags, source)
		case err == nil:
			err = restoreSnapshot(command, flags, store, part, *skipSettings)
		case replay.options.Follows && command.Context().Err() != nil:
			printSummary(command, flags.dataFlags, continuous.RestoreResult{}, "Stopped before the backup was opened.")
			err = nil
		}
		if err != nil {
			return fmt.Errorf("restore from location=%q: %w", arguments[0], err)
		}
		return nil
	}
	return command
}

func restoreSnapshot(command *cobra.Command, flags *bulkFlags, store objectstore.Store, part backup.Part, skipsSettings bool) error {
	var result backup.RestoreResult
	err := flags.runWithCluster(command, newProgressDisplay(command.ErrOrStderr()), func(ctx context.Context, cluster *bulk.Cluster) error {
		source, err := backup.VerifyPart(ctx, store, part, cluster.Parallelism, cluster.OnProgress)
		if err != nil {
			return err
		}
		if skipsSettings {
			source.Configuration = nil
		} else if source.Configuration == nil {
			cluster.ReportWarning(errors.New("the backup has no settings, so the cluster keeps its own"))
		}
		result, err = source.RestorePart(ctx, cluster)
		return err
	})
	switch {
	case err != nil:
		return err
	case len(result.UnfinishedParts) > 0:
		printUnfinishedParts(command, flags, result, part, result.BackupID, result.UnfinishedParts)
	case result.WasOpen:
		printSummary(command, flags.dataFlags, result, "Restored %s. The cluster already equalled it, so nothing was written.", formatManifest(result.Manifest))
	case part.Count > 1:
		printSummary(command, flags.dataFlags, result, "Restored part %d of %s. The cluster is open.", part.Number, formatManifest(result.Manifest))
	default:
		printSummary(command, flags.dataFlags, result, "Restored %s.", formatManifest(result.Manifest))
	}
	return nil
}

func printUnfinishedParts(command *cobra.Command, flags *bulkFlags, record any, part backup.Part, backupID backup.ID, unfinishedParts []int) {
	printSummary(command, flags.dataFlags, record, "Restored part %d of backup %v. The cluster stays closed until parts %v have finished.", part.Number, backupID, unfinishedParts)
}

func abandonRestore(command *cobra.Command, flags *bulkFlags) error {
	return flags.runWithCluster(command, newProgressDisplay(command.ErrOrStderr()), func(ctx context.Context, cluster *bulk.Cluster) error {
		id, err := continuous.AbandonRestore(ctx, cluster)
		if err != nil {
			return err
		}
		printSummary(command, flags.dataFlags, abandonedRestore{id}, "Abandoned the restore of backup %v. The cluster may hold only a part of it.", id)
		return nil
	})
}
