package cli

import (
	"context"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/client"
)

func newDeleteSpanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete-span --prefix P [--older-than TIME] --confirm",
		Short: "Delete all rows with a prefix",
		Long: `First prints how many rows it selects, and some of their keys. With --confirm it then
deletes them, in many transactions. A row that is written after the printed cutoff stays.
The cutoff is --older-than, or the start of the command if that is earlier.
TIME is RFC 3339 or a commit timestamp.`,
		Example: "  parakv delete-span --prefix audit/ --older-than 2030-01-01T00:00:00Z --confirm",
		Args:    cobra.NoArgs,
	}
	flags := addDeletionFlags(command)
	var selection client.RowSelection
	command.Flags().Var((*timeFlag)(&selection.Before), "older-than", "delete only the rows whose latest write precedes this")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		selection.StartedAt = time.Now()
		selection.Prefix, err = flags.decodePrefix()
		if err != nil {
			return err
		}
		return flags.runWithClient(command, func(_ context.Context, db *client.DB, printer *dataPrinter) error {
			counted, err := runWithProgress(command, "counting", db.CountRows, selection)
			if err != nil {
				return err
			}
			summary := fmt.Sprintf("%d rows have prefix=%q and are older than %s.", counted.RowCount, flags.prefix, counted.Before.ToTime().UTC().Format(time.RFC3339Nano))
			if err := printer.printPreview(previewRecord{RowCount: counted.RowCount, Before: counted.Before}, counted.SampleKeys, summary); err != nil {
				return err
			}
			if !flags.isConfirmed {
				return newUnconfirmedError("no row was deleted")
			}
			selection.Before, selection.StartedAt = counted.Before, time.Time{}
			return deleteSpan(command, db, printer, selection)
		})
	}
	return command
}

func deleteSpan(command *cobra.Command, db *client.DB, printer *dataPrinter, selection client.RowSelection) error {
	deleted, err := runWithProgress(command, "deleting", db.DeleteSpan, selection)
	if err != nil {
		return fmt.Errorf("%w; some rows may be deleted, and --older-than=%d selects the others", err, selection.Before)
	}
	record := struct {
		DeletedRowCount uint64 `json:"deleted_row_count"`
	}{deleted.RowCount}
	return printer.printRecord(record, fmt.Sprintf("Deleted %d rows.\n", deleted.RowCount))
}

// prefixFlags are the flags of `delete-span`, `expiry set` and `expiry remove`.
type prefixFlags struct {
	*dataFlags
	prefix      string
	isConfirmed bool
}

func addPrefixFlags(command *cobra.Command) *prefixFlags {
	f := &prefixFlags{dataFlags: addDataFlags(command)}
	command.Flags().StringVar(&f.prefix, "prefix", "", "select the keys that start with this")
	cobra.CheckErr(command.MarkFlagRequired("prefix"))
	return f
}

func addDeletionFlags(command *cobra.Command) *prefixFlags {
	f := addPrefixFlags(command)
	command.Flags().Lookup("timeout").Usage = "limit for connecting and for changing a rule"
	command.Flags().BoolVar(&f.isConfirmed, "confirm", false, "go on after the count and the sample keys")
	return f
}

func (f *prefixFlags) decodePrefix() ([]byte, error) {
	if f.prefix == "" {
		return nil, fmt.Errorf("--prefix=%q would select every row", f.prefix)
	}
	return f.encoding.decodeBytes("--prefix", f.prefix)
}

func newUnconfirmedError(consequence string) error {
	return fmt.Errorf("%s; check the count and the keys, and repeat the command with --confirm", consequence)
}

// runWithProgress calls DB.CountRows or DB.DeleteSpan, and reports its progress and its stalls.
func runWithProgress(command *cobra.Command, stage string, call func(context.Context, client.RowSelection) (client.SpanProgress, error), selection client.RowSelection) (client.SpanProgress, error) {
	display := newProgressDisplay(command.ErrOrStderr())
	defer display.clearProgress()
	var warnedAt time.Time
	selection.OnProgress = func(progress client.SpanProgress) {
		if progress.StallCause != "" && time.Since(warnedAt) >= stallWarningInterval {
			warnedAt = time.Now()
			display.clearProgress()
			fmt.Fprintf(command.ErrOrStderr(), "parakv: %s is stalled: %s\n", stage, escapeUnprintable(progress.StallCause))
		}
		display.showProgress(stage, int(progress.RowCount), 0)
	}
	return call(command.Context(), selection)
}

// previewRecord describes the rows that a command is about to delete.
type previewRecord struct {
	RowCount        uint64           `json:"row_count"`
	ExpiredRowCount *uint64          `json:"expired_row_count,omitempty"`
	Before          client.Timestamp `json:"before_timestamp,string,omitempty"`
	SampleKeys      []string         `json:"sample_keys"`
}

// printPreview flushes, so that the operator can still interrupt the command.
func (p *dataPrinter) printPreview(record previewRecord, sampleKeys [][]byte, summary string) error {
	text := summary + "\n"
	record.SampleKeys = []string{}
	for _, key := range sampleKeys {
		encoded := p.encoding.encodeBytes(key)
		if p.json && !utf8.ValidString(encoded) {
			return newNotUTF8Error(key)
		}
		record.SampleKeys = append(record.SampleKeys, encoded)
		text += "  " + quoteIfUnprintable(encoded) + "\n"
	}
	if err := p.printRecord(record, text); err != nil {
		return err
	}
	return p.output.Flush()
}
