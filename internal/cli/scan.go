package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/client"
)

func newScanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scan",
		Short: "Read a span of keys from one snapshot",
		Long:  "Prints a line of key, tab and value for each key, in key order. Without --prefix,\n--start and --end it reads every key. --timeout applies to each page.",
		Args:  cobra.NoArgs,
	}
	flags := addDataFlags(command)
	selectReader := addReadTimestampFlag(command)
	var options client.ScanOptions
	getSpan := addSpanFlags(command, flags)
	keysOnly := command.Flags().Bool("keys-only", false, "print no values")
	command.Flags().BoolVar(&options.Reverse, "reverse", false, "read in descending key order")
	command.Flags().IntVar(&options.Limit, "limit", 0, "most rows to print; 0 is no limit")
	command.RunE = func(command *cobra.Command, _ []string) error {
		span, err := getSpan()
		if err != nil {
			return err
		}
		columns := columnsKeyAndValue
		if *keysOnly {
			columns = columnsKeyOnly
		}
		return flags.runWithClient(command, func(ctx context.Context, db *client.DB, printer *dataPrinter) error {
			reader, err := selectReader(db)
			if err != nil {
				return err
			}
			for row, err := range reader.Scan(client.MarkBackground(ctx), span, options) {
				if err != nil {
					return err
				}
				if err := printer.printRow(row, columns); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return command
}

// addSpanFlags adds --prefix, --start and --end, and returns the function that decodes them.
func addSpanFlags(command *cobra.Command, flags *dataFlags) func() (client.Span, error) {
	prefix := command.Flags().String("prefix", "", "read the keys that start with this")
	start := command.Flags().String("start", "", "first key, inclusive")
	end := command.Flags().String("end", "", "last key, exclusive")
	command.MarkFlagsMutuallyExclusive("prefix", "start")
	command.MarkFlagsMutuallyExclusive("prefix", "end")
	return func() (client.Span, error) { return decodeSpan(flags.encoding, *prefix, *start, *end) }
}

func decodeSpan(encoding byteEncoding, prefix, start, end string) (client.Span, error) {
	if prefix != "" {
		decoded, err := encoding.decodeBytes("--prefix", prefix)
		return client.MakePrefixSpan(decoded), err
	}
	startKey, startErr := encoding.decodeBytes("--start", start)
	endKey, endErr := encoding.decodeBytes("--end", end)
	return client.Span{Start: startKey, End: endKey}, cmp.Or(startErr, endErr)
}
