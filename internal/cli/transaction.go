package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/base/tracing"
)

func newTransactionCommand() *cobra.Command {
	command := newCommandGroup("transaction", "Show the transactions of a running cluster")
	command.AddCommand(newTransactionListCommand())
	return command
}

func newTransactionListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list --slow", Short: "List the transactions of all nodes", Args: cobra.NoArgs}
	flags := addReportFlags(command)
	isSlow := command.Flags().Bool("slow", false, "list the slowest finished transactions, and what they waited for")
	limit := command.Flags().Int("limit", 20, "most transactions to list")
	maxAge := command.Flags().Duration("max-age", tracing.Retention, "with --slow, omit transactions that ended longer ago")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !*isSlow {
			return errors.New("--slow is required")
		}
		return listSlowTransactions(command, flags, *limit, *maxAge)
	}
	return command
}
