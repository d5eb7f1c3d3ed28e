package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
)

// listSlowTransactions runs `transaction list --slow`.
func listSlowTransactions(command *cobra.Command, pool *adminclient.Pool, flags *reportFlags, limit int, maxAge time.Duration) error {
	list, err := clusterstatus.ListSlowTransactions(command.Context(), pool, flags.endpoints, limit, maxAge)
	if err != nil {
		return err
	}
	return flags.printReport(command.OutOrStdout(), list, func(table io.Writer) {
		fmt.Fprintf(table, "Slowest transactions of the last %v: %d\n", maxAge, len(list.Transactions))
		printUnreachableNodes(table, list.UnreachableNodeIDs)
		const header = "DURATION\tAGE\tOUTCOME\tNODE\tCLIENT\tSLOWEST GROUP\tSTAGES (ms)\tTRANSACTION ID"
		printRows(table, header, list.Transactions, func(t clusterstatus.SlowTransaction) string {
			return fmt.Sprintf("%.1f ms\t%s\t%s\t%d\t%s\t%s\t%s\t%s",
				t.DurationMS, t.Age, t.Outcome, t.CoordinatorNodeID, quoteIfUnprintable(t.DescribeClient()), t.DescribeSlowestGroup(), t.DescribeStages(), t.TransactionID)
		})
	})
}
