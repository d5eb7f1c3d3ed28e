package cli

import (
	"context"
	"errors"
	"fmt"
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
		Long:  "Aborts a transaction and releases its locks. Its client gets an error that it does not retry.\nPrints the final outcome: aborted (exit code 0), committed (1), expired (4), or\nretryable (6) if it is aborted, but its client does not get that error.",
		Args:  cobra.ExactArgs(1),
	}
	flags := addConnectionFlags(command, parakvv1.DefaultRequestTimeout)
	flags.addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		id, err := client.ParseTransactionID(strings.TrimSpace(arguments[0]))
		if err != nil {
			return err
		}
		cancelErr := cancelAtCoordinator(command, flags.endpoints, id)
		if cancelErr != nil && !errors.Is(cancelErr, adminclient.ErrMayBeRetried) {
			return cancelErr
		}
		return reportOutcome(command, flags, func(ctx context.Context, db *client.DB) (outcomeRecord, error) {
			record, err := queryOutcome(ctx, db, id, errors.New("the transaction committed before it could be canceled"), nil)
			if err == nil && cancelErr != nil {
				err = fmt.Errorf("the transaction is aborted, but may run again under another ID; see 'parakv transaction list': %w", cancelErr)
				return outcomeRecord{Outcome: "retryable"}, exitError{err, exitAborted}
			}
			return record, err
		})
	}
	return command
}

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
	return pool.CancelAtCoordinator(command.Context(), cluster.Nodes, id)
}
