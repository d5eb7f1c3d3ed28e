package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/client"
)

func newTimestampCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "timestamp TIME",
		Short: "Convert between a time and a commit timestamp",
		Long: `Prints the timestamp and the UTC time of TIME, which is RFC 3339 or a commit timestamp.
A time becomes the last timestamp of its microsecond. No cluster is contacted.`,
		Example: "  parakv timestamp 2030-01-01T12:00:00Z",
		Args:    cobra.ExactArgs(1),
	}
	flags := &dataFlags{encoding: encodingText}
	flags.addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var parsed timeFlag
		if err := parsed.Set(arguments[0]); err != nil {
			return fmt.Errorf("TIME=%.80q: %w", arguments[0], err)
		}
		record := struct {
			Timestamp client.Timestamp `json:"timestamp,string"`
			Time      string           `json:"time"`
		}{client.Timestamp(parsed), client.Timestamp(parsed).ToTime().UTC().Format(time.RFC3339Nano)}
		printer := newDataPrinter(command.OutOrStdout(), flags)
		err := printer.printRecord(record, fmt.Sprintf("timestamp=%d time=%s\n", record.Timestamp, record.Time))
		return cmp.Or(err, printer.output.Flush())
	}
	return command
}
