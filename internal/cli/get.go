package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/client"
)

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get KEY...",
		Short: "Read keys from one snapshot",
		Long:  "Prints the value of one key, or a line of key, tab and value for each of several keys.\nThe exit code is 5 if a key does not exist.",
		Args:  cobra.MinimumNArgs(1),
	}
	flags := addDataFlags(command)
	selectReader := addReadTimestampFlag(command)
	raw := command.Flags().Bool("raw", false, "write the exact bytes of one value to a file or pipe")
	command.MarkFlagsMutuallyExclusive("raw", "json")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		keys, err := flags.encoding.decodeKeys(arguments)
		if err != nil {
			return err
		}
		if *raw {
			if err := checkRawOutput(command.OutOrStdout(), len(keys)); err != nil {
				return err
			}
		}
		return flags.runWithClient(command, func(ctx context.Context, db *client.DB, printer *dataPrinter) error {
			reader, err := selectReader(db)
			if err != nil {
				return err
			}
			rows, err := reader.GetMany(ctx, keys...)
			if err != nil {
				return err
			}
			return printGetResult(printer, rows, *raw)
		})
	}
	return command
}

func checkRawOutput(output io.Writer, keyCount int) error {
	if keyCount != 1 {
		return fmt.Errorf("--raw takes 1 key, got key_count=%d", keyCount)
	}
	if isTerminal(output) {
		return errors.New("--raw does not write to a terminal; redirect standard output")
	}
	return nil
}

func printGetResult(printer *dataPrinter, rows []client.Row, raw bool) error {
	columns := columnsKeyAndValue
	if len(rows) == 1 {
		columns = columnsValueOnly
	}
	var notFound error
	for _, row := range rows {
		var err error
		if raw {
			_, err = printer.output.Write(row.Value)
		} else {
			err = printer.printRow(row, columns)
		}
		if err != nil {
			return err
		}
		if !row.Exists && notFound == nil {
			notFound = exitError{fmt.Errorf("key=%.80q does not exist", printer.encoding.encodeBytes(row.Key)), exitKeyNotFound}
		}
	}
	return notFound
}

// rowReader is a *client.DB or a *client.Snapshot.
type rowReader interface {
	GetMany(ctx context.Context, keys ...[]byte) ([]client.Row, error)
	Scan(ctx context.Context, span client.Span, options client.ScanOptions) iter.Seq2[client.Row, error]
}

// addReadTimestampFlag adds --at and returns the function that applies it.
func addReadTimestampFlag(command *cobra.Command) func(*client.DB) (rowReader, error) {
	timestamp := addAtFlag(command)
	return func(db *client.DB) (rowReader, error) {
		if !command.Flags().Changed("at") {
			return db, nil
		}
		return db.OpenSnapshotAt(*timestamp)
	}
}
