package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
	"github.com/lemonfield-pay/parakv/internal/base/tracing"
)

func newTransactionCommand() *cobra.Command {
	command := newCommandGroup("transaction", "List and cancel the transactions of a running cluster")
	command.AddCommand(newTransactionListCommand(), newTransactionCancelCommand())
	return command
}

func newTransactionListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the oldest unfinished transactions of all nodes, or the slowest finished ones", Args: cobra.NoArgs}
	flags := addReportFlags(command)
	isSlow := command.Flags().Bool("slow", false, "list the slowest finished transactions, and what they waited for")
	limit := command.Flags().Int("limit", 20, "most transactions to list")
	maxAge := command.Flags().Duration("max-age", tracing.Retention, "with --slow, omit transactions that ended longer ago")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !*isSlow && command.Flags().Changed("max-age") {
			return errors.New("--max-age requires --slow")
		}
		pool, err := newAdminPool(command)
		if err != nil {
			return err
		}
		defer pool.Close()
		pool.SelectBackend(command.Context(), flags.endpoints)
		if *isSlow {
			return listSlowTransactions(command, pool, flags, *limit, *maxAge)
		}
		return listActiveTransactions(command, pool, flags, *limit)
	}
	return command
}

func listActiveTransactions(command *cobra.Command, pool *adminclient.Pool, flags *reportFlags, limit int) error {
	list, err := clusterstatus.ListActiveTransactions(command.Context(), pool, flags.endpoints, limit)
	if err != nil {
		return err
	}
	return flags.printReport(command.OutOrStdout(), list, func(table io.Writer) {
		fmt.Fprintf(table, "Unfinished transactions: %d\n", list.TransactionCount)
		printUnreachableNodes(table, list.UnreachableNodeIDs)
		printRows(table, "AGE\tSTATE\tIDLE\tBLOCKING\tKEYS\tNODE\tCLIENT\tTRANSACTION ID", list.Transactions, func(t clusterstatus.ActiveTransaction) string {
			return fmt.Sprintf("%s\t%s\t%s\t%s\t%d\t%d\t%s\t%s",
				t.Age, t.State, t.IdleTime, t.BlockingTime, t.KeyCount, t.CoordinatorNodeID, quoteIfUnprintable(t.DescribeClient()), t.TransactionID)
		})
	})
}

func printUnreachableNodes(table io.Writer, nodeIDs []uint32) {
	if len(nodeIDs) > 0 {
		fmt.Fprintf(table, "Unreachable nodes: %s\n", clusterstatus.FormatNodeIDs(nodeIDs))
	}
}
