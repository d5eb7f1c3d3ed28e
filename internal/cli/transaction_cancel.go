package cli

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
)

func newTransactionCancelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cancel TRANSACTION_ID",
		Short: "Abort a transaction and release its locks",
		Long:  "Aborts a transaction and releases its locks. Its client gets an error that it does not retry.\nPrints the final outcome: aborted (exit code 0), committed (1) or expired (4).",
		Args:  cobra.ExactArgs(1),
	}
	flags := addConnectionFlags(command, parakvv1.DefaultRequestTimeout)
	flags.addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		id, err := client.ParseTransactionID(strings.TrimSpace(arguments[0]))
		if err != nil {
			return err
		}
		if err := cancelAtCoordinator(command, flags.endpoints, id); err != nil {
			return err
		}
		return reportOutcome(command, flags, func(ctx context.Context, db *client.DB) (outcomeRecord, error) {
			return queryOutcome(ctx, db, id, errors.New("the transaction committed before it could be canceled"), nil)
		})
	}
	return command
}

// cancelAtCoordinator tolerates an unreachable coordinator, because the query of the outcome aborts the transaction too.
func cancelAtCoordinator(command *cobra.Command, endpoints []string, id client.TransactionID) error {
	pool, err := newAdminPool(command)
	if err != nil {
		return err
	}
	defer pool.Close()
	pool.SelectBackend(command.Context(), endpoints)
	cluster, err := pool.DescribeMembers(command.Context(), endpoints)
	if err != nil {
		return err
	}
	err = pool.CancelAtCoordinator(command.Context(), cluster.Nodes, id)
	if err == nil || adminclient.IsDenied(err) {
		return err
	}
	command.PrintErrf("parakv: %v; if that node is running, the locks stay until the transaction blocks a request\n", err)
	return nil
}
