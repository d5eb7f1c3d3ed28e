package cli

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/client"
)

func newOutcomeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "outcome TRANSACTION_ID",
		Short: "Get the final outcome of an ambiguous commit",
		Long:  "Prints committed (exit code 0), aborted (6) or expired (4). A transaction that\nhas not committed yet is aborted, so the outcome never changes.",
		Args:  cobra.ExactArgs(1),
	}
	flags := addDataFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		id, err := client.ParseTransactionID(strings.TrimSpace(arguments[0]))
		if err != nil {
			return err
		}
		return reportOutcome(command, flags, func(ctx context.Context, db *client.DB) (outcomeRecord, error) {
			return queryOutcome(ctx, db, id, nil, exitError{errors.New("the transaction did not commit and never will"), exitAborted})
		})
	}
	return command
}

// queryOutcome returns the final outcome, with committedErr or abortedErr for those two.
func queryOutcome(ctx context.Context, db *client.DB, id client.TransactionID, committedErr, abortedErr error) (outcomeRecord, error) {
	result, err := db.GetOutcome(ctx, id)
	if err != nil {
		return outcomeRecord{}, err
	}
	record := outcomeRecord{Outcome: result.Outcome.String(), CommitTimestamp: result.CommitTimestamp}
	switch result.Outcome {
	case client.OutcomeCommitted:
		return record, committedErr
	case client.OutcomeAborted:
		return record, abortedErr
	default:
		return record, exitError{errors.New("the transaction is older than the outcome retention period and may have committed"), exitAmbiguous}
	}
}
