package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/backup"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/admin/continuous"
	"github.com/lemonfield-pay/parakv/internal/admin/objectstore"
)

// backupInspection returns the summary of a location, as a JSON record and as text. source is nil unless the backup is continuous.
type backupInspection func(ctx context.Context, store objectstore.Store, source *continuous.Source, onProgress func(bulk.Progress)) (record any, text string, err error)

// newBackupInspectionCommand returns a command that reads a location and needs no cluster.
func newBackupInspectionCommand(name, summary string, inspect backupInspection) *cobra.Command {
	command := &cobra.Command{Use: name + " LOCATION", Short: summary, Args: cobra.MatchAll(cobra.ExactArgs(1), requireBackupLocations)}
	flags := &dataFlags{}
	flags.addJSONFlag(command)
	location, timeout := addLocationFlags(command), addStoreTimeoutFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		store, err := location.openStore(arguments[0], *timeout)
		if err != nil {
			return err
		}
		source, err := openIfContinuous(command.Context(), store)
		if err != nil {
			return fmt.Errorf("location=%q: %w", arguments[0], err)
		}
		progress := newProgressDisplay(command.ErrOrStderr())
		record, text, err := inspect(command.Context(), store, source, progress.showBulkProgress)
		progress.clearProgress()
		if err != nil {
			return fmt.Errorf("location=%q: %w", arguments[0], err)
		}
		printSummary(command, flags, record, "%s", text)
		return nil
	}
	return command
}

func verifyBackup(ctx context.Context, store objectstore.Store, source *continuous.Source, onProgress func(bulk.Progress)) (record any, text string, err error) {
	if source == nil {
		verified, err := backup.Verify(ctx, store, bulk.DefaultParallelism, onProgress)
		if err != nil {
			return nil, "", err
		}
		return verified.Manifest, fmt.Sprintf("Verified %s.", formatManifest(verified.Manifest)), nil
	}
	totals, err := source.Verify(ctx, bulk.DefaultParallelism, onProgress)
	listed := makeListedBackup(source.GetSummary())
	listed.ChangeCount = &totals.RowCount
	return listed, "Verified " + formatContinuousBackup(listed.Summary), err
}

func listBackup(ctx context.Context, store objectstore.Store, source *continuous.Source, _ func(bulk.Progress)) (record any, text string, err error) {
	if source != nil {
		return makeListedBackup(source.GetSummary()), "Found " + formatContinuousBackup(source.GetSummary()), nil
	}
	manifest, err := backup.ReadSummary(ctx, store)
	if !manifest.IsComplete {
		return manifest, fmt.Sprintf("Found the incomplete backup with %v.", manifest.Identity), err
	}
	return manifest, fmt.Sprintf("Found %s.", formatManifest(manifest)), err
}

func newBackupChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "changes LOCATION --after TIME",
		Short: "Print the transactions of a continuous backup in commit order, without a cluster",
		Long:  "Prints the lines of 'parakv changes' for any part of a continuous backup's restorable interval.",
		Args:  cobra.MatchAll(cobra.ExactArgs(1), requireBackupLocations),
	}
	flags := &dataFlags{encoding: encodingText}
	flags.addEncodingFlag(command)
	location, timeout := addLocationFlags(command), addStoreTimeoutFlag(command)
	var after, until client.Timestamp
	command.Flags().Var((*timeFlag)(&after), "after", "print the commits after this")
	command.Flags().Var((*timeFlag)(&until), "until", "exit after the commits up to and including this (default: the recovery point)")
	cobra.CheckErr(command.MarkFlagRequired("after"))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		store, err := location.openStore(arguments[0], *timeout)
		if err != nil {
			return err
		}
		source, err := continuous.OpenSource(command.Context(), store)
		if err == nil {
			err = source.CheckPositionOrigin(command.Context(), after)
		}
		if err != nil {
			return fmt.Errorf("location=%q: %w", arguments[0], err)
		}
		lines := changePrinter{dataPrinter: newDataPrinter(command.OutOrStdout(), flags), until: cmp.Or(until, source.GetSummary().RecoveryPoint)}
		for event, err := range source.ReadChanges(command.Context(), after, lines.until) {
			err = cmp.Or(err, command.Context().Err())
			if err == nil {
				err = lines.printEvent(event)
			}
			if err != nil {
				return errors.Join(fmt.Errorf("location=%q: %w", arguments[0], err), lines.output.Flush())
			}
		}
		return nil
	}
	return command
}

func addStoreTimeoutFlag(command *cobra.Command) *time.Duration {
	return command.Flags().Duration("timeout", defaultBulkTimeout, "limit for the retries of each request to an s3:// location")
}
