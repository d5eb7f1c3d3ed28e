package cli

import (
	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/client"
)

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete KEY...",
		Short: "Delete keys in one transaction",
		Long:  "Deletes the keys, all or none. A key that does not exist is not an error.",
		Args:  cobra.MinimumNArgs(1),
	}
	flags := addDataFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		keys, err := flags.encoding.decodeKeys(arguments)
		if err != nil {
			return err
		}
		var list operationList
		for _, key := range keys {
			list.operations = append(list.operations, client.Delete(key))
		}
		return commitOperations(command, flags, list)
	}
	return command
}
