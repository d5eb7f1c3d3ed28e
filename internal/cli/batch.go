package cli

import (
	"io"

	"github.com/spf13/cobra"
)

func newBatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "batch [FILE]",
		Short: "Commit a list of operations in one transaction",
		Long: `Reads one JSON object per line from FILE or standard input, and applies the
operations in order, all or none. The exit code is 3 if a condition fails.

  type                                      other fields
  put, put_if_absent, check_value           key, value
  delete, check_exists, check_absent        key
  add                                       key, delta; optionally minimum, maximum,
                                            allow_negative, create_if_absent,
                                            with_result (prints the new balance)

For 128 bits, an add takes the strings wide_delta, wide_minimum and wide_maximum.`,
		Example: `  parakv batch --endpoints 127.0.0.1:7000 <<'END'
  {"type": "put_if_absent", "key": "transfer/42", "value": "alice pays bob 30"}
  {"type": "add", "key": "balance/alice", "delta": -30}
  {"type": "add", "key": "balance/bob", "delta": 30}
  END`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addDataFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		list, err := readInputFile(command, getInputPath(arguments), func(input io.Reader) (operationList, error) {
			return parseBatch(input, flags.encoding)
		})
		if err != nil {
			return err
		}
		return commitOperations(command, flags, list)
	}
	return command
}
