package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/client"
)

// outcomeRecord is the JSON result of put, delete, batch and outcome.
type outcomeRecord struct {
	Outcome         string               `json:"outcome"`
	CommitTimestamp client.Timestamp     `json:"commit_timestamp,string,omitempty"`
	TransactionID   client.TransactionID `json:"transaction_id,omitempty"`
	Condition       *conditionRecord     `json:"condition,omitempty"`
	Balances        []balanceRecord      `json:"balances,omitempty"`
}

// balanceRecord has no Value if the balance is unknown.
type balanceRecord struct {
	OperationIndex int    `json:"operation_index"`
	Line           int    `json:"line"`
	Value          string `json:"value,omitempty"`
}

type conditionRecord struct {
	OperationIndex        int              `json:"operation_index"`
	Line                  int              `json:"line,omitempty"`
	Key                   *string          `json:"key,omitempty"`
	Failure               string           `json:"failure"`
	CurrentValue          *string          `json:"current_value,omitempty"`
	CurrentValueTruncated bool             `json:"current_value_truncated,omitempty"`
	CommitTimestamp       client.Timestamp `json:"commit_timestamp,string,omitempty"`
}

// operationList is a transaction and, if it came from a file, the line of each
// operation.
type operationList struct {
	operations []client.Operation
	lines      []int
}

// commitOperations commits the operations as one batch, and reports the outcome.
func commitOperations(command *cobra.Command, flags *dataFlags, list operationList) error {
	return reportOutcome(command, flags, func(ctx context.Context, db *client.DB) (outcomeRecord, error) {
		result, err := db.CommitBatch(ctx, list.operations...)
		return describeCommit(result, err, list, flags.encoding)
	})
}

// reportOutcome prints the record of getOutcome unless it is empty. The exit code
// is that of the outcome even if printing fails.
func reportOutcome(command *cobra.Command, flags *dataFlags, getOutcome func(context.Context, *client.DB) (outcomeRecord, error)) error {
	var outcomeErr error
	var attempted bool
	err := flags.runWithClient(command, func(ctx context.Context, db *client.DB, printer *dataPrinter) error {
		var record outcomeRecord
		attempted = true
		if record, outcomeErr = getOutcome(ctx, db); record.Outcome == "" {
			return nil
		}
		return printOutcome(printer, record)
	})
	if attempted && err != nil {
		command.PrintErrln("parakv: print the outcome:", err)
		return outcomeErr
	}
	return cmp.Or(outcomeErr, err)
}

// describeCommit returns an empty record for an error that has no details.
func describeCommit(result client.CommitResult, err error, list operationList, encoding byteEncoding) (outcomeRecord, error) {
	if err == nil {
		return outcomeRecord{Outcome: "committed", CommitTimestamp: result.CommitTimestamp, TransactionID: result.TransactionID, Balances: describeBalances(result, list)}, nil
	}
	if ambiguous, ok := errors.AsType[*client.AmbiguousCommitError](err); ok {
		return outcomeRecord{Outcome: "ambiguous", TransactionID: ambiguous.ID},
			exitError{fmt.Errorf("%w; pass the ID to 'parakv outcome' before you retry", err), exitAmbiguous}
	}
	failed, ok := errors.AsType[*client.ConditionFailedError](err)
	if !ok {
		return outcomeRecord{}, err
	}
	condition := &conditionRecord{
		OperationIndex:        failed.OperationIndex,
		Key:                   keepIfUTF8(encoding.encodeBytes(failed.Key)),
		Failure:               failed.Failure.String(),
		CurrentValueTruncated: failed.CurrentValueTruncated,
		CommitTimestamp:       failed.CommitTimestamp,
	}
	if failed.Exists {
		condition.CurrentValue = keepIfUTF8(encoding.encodeBytes(failed.CurrentValue))
	}
	if failed.OperationIndex < len(list.lines) {
		condition.Line = list.lines[failed.OperationIndex]
		err = fmt.Errorf("line %d: %w", condition.Line, err)
	}
	return outcomeRecord{Outcome: "condition_failed", Condition: condition}, exitError{err, exitConditionFailed}
}

// describeBalances relies on list.lines, because only a batch file can ask for a balance.
func describeBalances(result client.CommitResult, list operationList) (records []balanceRecord) {
	for _, balance := range result.Balances {
		record := balanceRecord{OperationIndex: balance.OperationIndex, Line: list.lines[balance.OperationIndex]}
		if balance.IsKnown && balance.WideValue != nil {
			record.Value = balance.WideValue.String()
		} else if balance.IsKnown {
			record.Value = strconv.FormatInt(balance.Value, 10)
		}
		records = append(records, record)
	}
	return records
}

func keepIfUTF8(text string) *string {
	if !utf8.ValidString(text) {
		return nil
	}
	return &text
}

func printOutcome(printer *dataPrinter, record outcomeRecord) error {
	text := record.Outcome
	switch {
	case record.CommitTimestamp != 0:
		text += fmt.Sprintf(" commit_timestamp=%d", record.CommitTimestamp)
	case record.TransactionID != nil:
		text += fmt.Sprintf(" transaction_id=%v", record.TransactionID)
	}
	lines := []string{text}
	for _, balance := range record.Balances {
		lines = append(lines, fmt.Sprintf("balance line=%d value=%s", balance.Line, cmp.Or(balance.Value, "unknown")))
	}
	return printer.printRecord(record, strings.Join(lines, "\n")+"\n")
}
