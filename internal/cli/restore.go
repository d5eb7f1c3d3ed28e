package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
)

// abandonedRestore is the JSON output of `restore --abandon`.
type abandonedRestore struct {
	BackupID backup.ID `json:"abandoned_backup_id"`
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore DIRECTORY",
		Short: "Load a backup into a new, empty cluster of any size",
		Long: `Verify a backup, write it into a new and empty cluster, and compare the result
with the backup. The cluster refuses other clients until that has succeeded.
After an interruption, the same command continues.`,
		Args: cobra.MatchAll(cobra.MaximumNArgs(1), requireLocalPaths),
	}
	flags := addBulkFlags(command)
	flags.addJSONFlag(command)
	abandon := command.Flags().Bool("abandon", false, "open a cluster whose restore is unfinished, with only the rows written so far")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *abandon != (len(arguments) == 0) {
			return errors.New("pass either the DIRECTORY of a backup or --abandon")
		}
		progress := newProgressDisplay(command.ErrOrStderr())
		return flags.runWithCluster(command, progress, func(ctx context.Context, cluster *bulk.Cluster) error {
			if *abandon {
				id, err := backup.AbandonRestore(ctx, cluster)
				if err != nil {
					return err
				}
				printSummary(command, flags.dataFlags, abandonedRestore{id}, "Abandoned the restore of backup %v. The cluster may hold only a part of it.", id)
				return nil
			}
			source, err := backup.Verify(ctx, arguments[0], flags.parallelism, progress.showBulkProgress)
			if err == nil {
				err = source.Restore(ctx, cluster)
			}
			if progress.clearProgress(); err != nil {
				return fmt.Errorf("restore from directory=%q: %w", arguments[0], err)
			}
			printSummary(command, flags.dataFlags, source.Manifest, "Restored %s.", formatManifest(source.Manifest))
			return nil
		})
	}
	return command
}
