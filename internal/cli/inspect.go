package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
)

func newInspectCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "inspect TRANSACTION_ID",
		Short: "Show the state, locks and waits of a transaction without affecting it",
		Long:  "Shows the state, locks and waits of a transaction. Unlike 'parakv outcome', it\nnever aborts the transaction, so the states pending and staging are not final.",
		Args:  cobra.ExactArgs(1),
	}
	flags := addReportFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		id, err := client.ParseTransactionID(strings.TrimSpace(arguments[0]))
		if err != nil {
			return err
		}
		pool, err := newAdminPool(command)
		if err != nil {
			return err
		}
		defer pool.Close()
		pool.SelectBackend(command.Context(), flags.endpoints)
		transaction, err := clusterstatus.InspectTransaction(command.Context(), pool, flags.endpoints, id)
		if err != nil {
			return err
		}
		err = flags.printReport(command.OutOrStdout(), transaction, func(table io.Writer) { printTransaction(table, id, transaction) })
		if err == nil && transaction.State == clusterstatus.StateUnavailable {
			return errors.New(transaction.Error)
		}
		return err
	}
	return command
}

func printTransaction(table io.Writer, id client.TransactionID, transaction *clusterstatus.Transaction) {
	fmt.Fprintf(table, "State:\t%s\n", transaction.State)
	if transaction.CommitTimestamp != 0 {
		fmt.Fprintf(table, "Commit timestamp:\t%d\n", transaction.CommitTimestamp)
	}
	fmt.Fprintf(table, "Coordinator:\tnode %d\n", transaction.CoordinatorNodeID)
	fmt.Fprintf(table, "Deadline:\t%s\n", transaction.Deadline.Format(time.RFC3339))
	fmt.Fprintf(table, "Record key:\t%s\n", transaction.RecordKey)
	if len(transaction.UnreachableNodeIDs) > 0 {
		fmt.Fprintf(table, "Unreachable nodes:\t%s\n", clusterstatus.FormatNodeIDs(transaction.UnreachableNodeIDs))
	}
	printRows(table, "IN-FLIGHT KEY", transaction.InFlightKeys, clusterstatus.Key.String)
	printRows(table, "NODE\tGROUP\tAGE\tMODE\tLOCKED KEY", transaction.Holders, func(holder clusterstatus.LockHolder) string {
		var lines []string
		for _, lock := range holder.Locks {
			lines = append(lines, fmt.Sprintf("%d\t%d\t%s\t%s\t%s", holder.NodeID, holder.GroupID, holder.Age, lock.Mode, lock.Key))
		}
		if omittedCount := int(holder.LockCount) - len(holder.Locks); omittedCount > 0 {
			lines = append(lines, fmt.Sprintf("%d\t%d\t%s\t-\tand %d more", holder.NodeID, holder.GroupID, holder.Age, omittedCount))
		}
		return strings.Join(lines, "\n")
	})
	printRows(table, "WAIT TIME\tKEY\tRELATION", transaction.Waits, func(wait clusterstatus.LockWait) string {
		relation := "blocks " + cmp.Or(wait.TransactionID, "a read")
		if wait.TransactionID == id.String() {
			relation = "waits for " + wait.BlockerTransactionID
		}
		return fmt.Sprintf("%s\t%s\t%s", wait.Age, wait.Key, relation)
	})
}
