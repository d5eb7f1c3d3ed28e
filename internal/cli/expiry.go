package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
)

func newExpiryCommand() *cobra.Command {
	command := newCommandGroup("expiry", "Delete the rows of a prefix continuously, once they reach an age")
	command.AddCommand(newExpirySetCommand(), newExpiryListCommand(), newExpiryRemoveCommand())
	return command
}

func newExpirySetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set --prefix P --after D --confirm",
		Short: "Add a rule, or change its age",
		Long: `First prints how many rows have the prefix, and some of their keys. With --confirm
it then sets the rule, which applies to those rows too. The age of a row counts from its latest write.`,
		Example: "  parakv expiry set --prefix idempotency/ --after 24h --confirm",
		Args:    cobra.NoArgs,
	}
	flags := addDeletionFlags(command)
	age := command.Flags().Duration("after", 0, "age at which a row is deleted, such as 24h")
	cobra.CheckErr(command.MarkFlagRequired("after"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		prefix, err := flags.decodePrefix()
		if err != nil {
			return err
		}
		if *age < parakvv1.MinExpiryAge || *age > parakvv1.MaxExpiryAge {
			return fmt.Errorf("--after=%v must be between %v and 100 years", *age, parakvv1.MinExpiryAge)
		}
		return flags.runWithClient(command, func(ctx context.Context, db *client.DB, printer *dataPrinter) error {
			rule := client.ExpiryRule{Prefix: prefix, Age: *age}
			if err := previewExpiryRule(command, db, printer, rule); err != nil {
				return err
			}
			if !flags.isConfirmed {
				return newUnconfirmedError("the rule was not set")
			}
			if err := db.SetExpiryRule(ctx, rule); errors.Is(err, client.ErrUnavailable) {
				return fmt.Errorf("%w; the rule may have been set, so check 'parakv expiry list', or run 'parakv expiry remove'", err)
			} else if err != nil {
				return err
			}
			return printer.printExpiryRule(rule)
		})
	}
	return command
}

func previewExpiryRule(command *cobra.Command, db *client.DB, printer *dataPrinter, rule client.ExpiryRule) error {
	all, err := runWithProgress(command, "counting", db.CountRows, client.RowSelection{Prefix: rule.Prefix})
	if err != nil {
		return err
	}
	var expired client.SpanProgress
	// No row is older than the first timestamp.
	if cutoff, err := client.MakeTimestamp(all.Before.ToTime().Add(-rule.Age)); err == nil && all.RowCount > 0 {
		expired, err = runWithProgress(command, "counting the expired rows", db.CountRows, client.RowSelection{Prefix: rule.Prefix, Before: cutoff})
		if err != nil {
			return err
		}
	}
	summary := fmt.Sprintf("%d rows have prefix=%q, of which %d are older than %v.", all.RowCount, printer.encoding.encodeBytes(rule.Prefix), expired.RowCount, rule.Age)
	return printer.printPreview(previewRecord{RowCount: all.RowCount, ExpiredRowCount: &expired.RowCount}, all.SampleKeys, summary)
}

func newExpiryListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "Print the prefix and the age of each rule", Args: cobra.NoArgs}
	flags := addDataFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runWithClient(command, func(ctx context.Context, db *client.DB, printer *dataPrinter) error {
			rules, err := db.ListExpiryRules(ctx)
			for index := 0; err == nil && index < len(rules); index++ {
				err = printer.printExpiryRule(rules[index])
			}
			return err
		})
	}
	return command
}

func newExpiryRemoveCommand() *cobra.Command {
	command := &cobra.Command{Use: "remove --prefix P", Short: "Remove the rule with exactly that prefix", Args: cobra.NoArgs}
	flags := addPrefixFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		prefix, err := flags.decodePrefix()
		if err != nil {
			return err
		}
		return flags.runWithClient(command, func(ctx context.Context, db *client.DB, _ *dataPrinter) error {
			rules, err := db.ListExpiryRules(ctx)
			if err != nil {
				return err
			}
			// Even without a rule, the removal supersedes a delayed request that would set one.
			if err := db.RemoveExpiryRule(ctx, prefix); err != nil {
				return err
			}
			// After a mistyped prefix, the operator must not believe that the deletions have stopped.
			if !slices.ContainsFunc(rules, func(rule client.ExpiryRule) bool { return slices.Equal(rule.Prefix, prefix) }) {
				return fmt.Errorf("no rule has --prefix=%q; see 'parakv expiry list'", flags.prefix)
			}
			return nil
		})
	}
	return command
}

func (p *dataPrinter) printExpiryRule(rule client.ExpiryRule) error {
	record := struct {
		Prefix          string `json:"prefix"`
		AgeMicroseconds int64  `json:"age_microseconds"`
	}{p.encoding.encodeBytes(rule.Prefix), int64(rule.Age / time.Microsecond)}
	if p.json && !utf8.ValidString(record.Prefix) {
		return newNotUTF8Error(rule.Prefix)
	}
	return p.printRecord(record, fmt.Sprintf("%s\t%v\n", quoteIfUnprintable(record.Prefix), rule.Age))
}
