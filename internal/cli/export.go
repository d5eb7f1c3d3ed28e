package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
	"github.com/lemonfield-pay/parakv/internal/base/filesync"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export [FILE]",
		Short: "Write one snapshot as JSON Lines",
		Long: `Write lines such as {"key":"a","value":"1"}, in key order, to a new FILE or to
standard output. FILE appears only once it is complete.`,
		Args: cobra.MatchAll(cobra.MaximumNArgs(1), requireLocalPaths),
	}
	flags := addBulkFlags(command, bulk.DefaultParallelism)
	flags.addEncodingFlag(command)
	getSpan := addSpanFlags(command, flags.dataFlags)
	timestamp := addAtFlag(command)
	unordered := command.Flags().Bool("unordered", false, "write rows in any order, which is faster for large ranges")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		span, err := getSpan()
		if err != nil {
			return err
		}
		// SIGHUP would end the process before it releases its history hold.
		if !signal.Ignored(syscall.SIGHUP) {
			ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGHUP)
			stderr := command.ErrOrStderr()
			defer func() {
				// stop ends ctx, which must not interrupt the output of an error.
				if ctx.Err() == nil {
					command.Root().SetErr(stderr)
				}
				stop()
			}()
			command.SetContext(ctx)
			command.SetOut(&interruptibleWriter{ctx: ctx, output: command.OutOrStdout()})
			command.Root().SetErr(&interruptibleWriter{ctx: ctx, output: stderr})
		}
		options := bulk.ExportOptions{Span: kv.Span(span), Unordered: *unordered, FormatRows: func(rows []client.Row) ([]byte, error) {
			return formatRowLines(rows, flags.encoding)
		}}
		var totals bulk.Totals
		export := func(output io.Writer) error {
			options.Output = output
			progress := newProgressDisplay(command.ErrOrStderr())
			if isTerminal(output) {
				progress = &progressDisplay{}
			}
			return flags.runWithCluster(command, progress, func(ctx context.Context, cluster *bulk.Cluster) error {
				if !command.Flags().Changed("at") {
					fresh, err := cluster.DB.OpenSnapshot(ctx, []client.Span{span})
					if err != nil {
						return err
					}
					*timestamp = fresh.GetTimestamp()
				}
				if options.Snapshot, err = cluster.DB.OpenSnapshotAt(*timestamp); err == nil {
					totals, err = cluster.Export(ctx, options)
				}
				return err
			})
		}
		if len(arguments) == 0 || arguments[0] == standardInputPath {
			if isTerminal(command.OutOrStdout()) {
				return export(command.OutOrStdout())
			}
			return writeWholeStream(command.OutOrStdout(), export)
		}
		if err := createWholeFile(command.Context(), arguments[0], export); err != nil {
			return err
		}
		printSummary(command, flags.dataFlags, nil, "Exported %s at snapshot_timestamp=%d.", formatTotals(totals), options.Snapshot.GetTimestamp())
		return nil
	}
	return command
}

// lineEnd ends each line of an export.
const lineEnd = "}\n"

// lineEndWithholder delays the lineEnd of each write until the next one, and ends no write to output with a whole line.
type lineEndWithholder struct {
	output    io.Writer
	isPending bool
}

// Write takes whole lines.
func (w *lineEndWithholder) Write(lines []byte) (int, error) {
	if len(lines) == 0 {
		return 0, nil
	}
	text := lines[:len(lines)-len(lineEnd)]
	if w.isPending {
		text = append([]byte(lineEnd), text...)
	}
	w.isPending = true
	for len(text) > 0 {
		piece := cutInsideLine(text)
		if _, err := w.output.Write(piece); err != nil {
			return 0, err
		}
		text = text[len(piece):]
	}
	return len(lines), nil
}

// cutInsideLine returns a prefix of text that a pipe takes whole or not at all, and whose last line is invalid.
func cutInsideLine(text []byte) []byte {
	if len(text) <= maxPieceBytes {
		return text
	}
	end := maxPieceBytes
	for text[end] == '\n' || text[end-1] == '\n' {
		end--
	}
	return text[:end]
}

// writeWholeStream leaves the last line of output invalid unless write succeeds, so that its reader notices a failure or a kill.
func writeWholeStream(output io.Writer, write func(io.Writer) error) error {
	withholder := &lineEndWithholder{output: output}
	err := write(withholder)
	if err == nil && withholder.isPending {
		_, err = io.WriteString(output, lineEnd)
	}
	return err
}

// createWholeFile gives a temporary file its name once it is durable, because JSON
// Lines that end early look complete. The end of ctx interrupts a blocked write.
func createWholeFile(ctx context.Context, path string, write func(io.Writer) error) error {
	if err := checkFileAbsent(path); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.partial")
	if err != nil {
		return err
	}
	if err = write(&interruptibleWriter{ctx: ctx, output: file}); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = renameWithoutReplacing(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return filesync.SyncDirectory(filepath.Dir(path))
}

// renameWithoutReplacing uses a hard link, which fails atomically if path exists.
// On a file system without hard links, it checks just before the rename instead.
func renameWithoutReplacing(temporaryPath, path string) error {
	if os.Link(temporaryPath, path) == nil {
		return os.Remove(temporaryPath)
	}
	if err := checkFileAbsent(path); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}

func checkFileAbsent(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("FILE=%q already exists", path)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
