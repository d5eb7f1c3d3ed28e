package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
)

func newPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put KEY [VALUE]",
		Short: "Set a key to a value",
		Long:  "Sets KEY to VALUE or to the exact bytes of --value-file.\nPut -- before a KEY or VALUE that starts with a hyphen.",
		Args:  cobra.RangeArgs(1, 2),
	}
	flags := addDataFlags(command)
	valueFile := command.Flags().String("value-file", "", "`file` that holds the value, or - for standard input; --encoding does not apply")
	ifAbsent := command.Flags().Bool("if-absent", false, "fail with exit code 3 if the key exists")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		keys, err := flags.encoding.decodeKeys(arguments[:1])
		if err != nil {
			return err
		}
		var value []byte
		switch {
		case (len(arguments) == 2) == (*valueFile != ""):
			err = errors.New("expected exactly one of VALUE and --value-file")
		case len(arguments) == 2:
			value, err = flags.encoding.decodeBytes("VALUE", arguments[1])
		default:
			value, err = readInputFile(command, *valueFile, readValue)
		}
		if err != nil {
			return err
		}
		operation := client.Put(keys[0], value)
		if *ifAbsent {
			operation = client.PutIfAbsent(keys[0], value)
		}
		return commitOperations(command, flags, operationList{operations: []client.Operation{operation}})
	}
	return command
}

func readValue(input io.Reader) ([]byte, error) {
	value, err := io.ReadAll(io.LimitReader(input, parakvv1.MaxValueBytes+1))
	if len(value) > parakvv1.MaxValueBytes {
		return nil, fmt.Errorf("%w: --value-file exceeds max_value_bytes=%d", client.ErrLimitExceeded, parakvv1.MaxValueBytes)
	}
	return value, err
}
