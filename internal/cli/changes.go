package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/client"
)

// Lines of progress, and warnings about a stall, are at least these intervals apart.
const (
	resolvedLineInterval = time.Second
	stallWarningInterval = 10 * time.Second
)

var deletionCauseNames = map[client.DeletionCause]string{client.DeletedByExpiry: "expiry", client.DeletedByDeleteSpan: "delete-span"}

func newChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "changes --after TIME",
		Short: "Print committed transactions in commit order",
		Long: `Prints one line of JSON for each transaction, and a resolved_timestamp about every
second. To resume, pass the timestamp of the last line as --after. TIME is RFC 3339
or a commit timestamp. The cluster needs 'parakv settings set --change-retention'.`,
		Example: "  parakv changes --after 2030-01-01T12:00:00Z --prefix balance/",
		Args:    cobra.NoArgs,
	}
	flags := addDataFlags(command)
	command.Flags().Lookup("timeout").Usage = "limit for connecting"
	cobra.CheckErr(command.Flags().MarkHidden("json")) // The output is always JSON.
	getSpan := addSpanFlags(command, flags)
	var options client.ChangeOptions
	command.Flags().Var((*timeFlag)(&options.After), "after", "print the commits after this")
	command.Flags().Var((*timeFlag)(&options.Until), "until", "exit after the commits up to and including this (default: follow until interrupted)")
	cobra.CheckErr(command.MarkFlagRequired("after"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		span, err := getSpan()
		if err != nil {
			return err
		}
		options.Spans = []client.Span{span}
		return flags.runWithClient(command, func(ctx context.Context, db *client.DB, printer *dataPrinter) error {
			lines := changePrinter{dataPrinter: printer, warnings: command.ErrOrStderr(), until: options.Until}
			position := options.After
			for event, err := range db.ReadChanges(ctx, options) {
				if err == nil {
					err = lines.printEvent(event)
				}
				if errors.Is(err, client.ErrUnavailable) && ctx.Err() != nil {
					return lines.reportInterruption(position)
				} else if err != nil {
					return err
				}
				position = event.Timestamp
				if ctx.Err() != nil {
					return lines.reportInterruption(position)
				}
			}
			return nil
		})
	}
	return command
}

// changePrinter writes the lines of `changes`.
type changePrinter struct {
	*dataPrinter
	warnings                    io.Writer
	until                       client.Timestamp
	resolvedPrintedAt, warnedAt time.Time
	line                        []byte
}

// printEvent flushes at each event without changes, which ends a batch.
func (p *changePrinter) printEvent(event client.ChangeEvent) error {
	if len(event.Changes) > 0 {
		return p.printTransaction(event)
	}
	if event.StallCause != "" && time.Since(p.warnedAt) >= stallWarningInterval {
		p.warnedAt = time.Now()
		fmt.Fprintln(p.warnings, "parakv: the feed is stalled:", escapeUnprintable(event.StallCause))
	}
	if event.Timestamp == p.until || time.Since(p.resolvedPrintedAt) >= resolvedLineInterval {
		p.resolvedPrintedAt = time.Now()
		p.printPosition(event.Timestamp)
	}
	return p.output.Flush()
}

func (p *changePrinter) printPosition(position client.Timestamp) {
	fmt.Fprintf(p.output, "{\"resolved_timestamp\":\"%d\"}\n", position)
}

// reportInterruption ends the output with the position from which to resume. A signal is
// the normal end of a feed without --until, and leaves any other incomplete.
func (p *changePrinter) reportInterruption(position client.Timestamp) error {
	p.printPosition(position)
	if p.until != 0 && position < p.until {
		return fmt.Errorf("interrupted at position=%d, before until=%d", position, p.until)
	}
	return nil
}

func (p *changePrinter) printTransaction(event client.ChangeEvent) error {
	line := fmt.Appendf(p.line[:0], `{"commit_timestamp":"%d","changes":[`, event.Timestamp)
	for index, change := range event.Changes {
		if index > 0 {
			line = append(line, ',')
		}
		var keyErr, valueErr error
		line, keyErr = p.encoding.appendJSONString(append(line, `{"key":`...), change.Key)
		line, valueErr = p.encoding.appendJSONString(append(line, `,"value":`...), change.Value)
		if cmp.Or(keyErr, valueErr) != nil {
			return newNotUTF8Error(change.Key)
		}
		line = append(strconv.AppendBool(append(line, `,"is_deleted":`...), change.IsDeleted), '}')
	}
	line = append(line, ']')
	if event.DeletionCause != 0 {
		line = fmt.Appendf(line, `,"deletion_cause":%q`, deletionCauseNames[event.DeletionCause])
	}
	line = append(line, "}\n"...)
	p.line = line
	// A full buffer would end within the line, whose start looks like a position to resume from.
	if len(line) > p.output.Available() {
		if err := p.output.Flush(); err != nil {
			return err
		}
	}
	_, err := p.output.Write(line)
	return err
}
