package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/admin/bulk"
)

// importBufferBytes spares the file the small reads of a transform.Reader.
const importBufferBytes = 256 << 10

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import [FILE]",
		Short: "Load rows from JSON Lines",
		Long: `Load lines such as {"key":"a","value":"1"} from FILE or standard input, in many
concurrent transactions. A key that already has its value is skipped, so an
interrupted import can be run again. A key with another value is an error.`,
		Args: cobra.MatchAll(cobra.MaximumNArgs(1), requireLocalPaths),
	}
	flags := addBulkFlags(command, bulk.DefaultParallelism)
	flags.addJSONFlag(command)
	flags.addEncodingFlag(command)
	overwrite := command.Flags().Bool("overwrite", false, "replace the values that keys had before the import")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options := bulk.ImportOptions{Overwrite: *overwrite, NewParser: func() bulk.LineParser { return (&rowLineParser{encoding: flags.encoding}).parseLine }}
		var result bulk.ImportResult
		if err := flags.runWithCluster(command, newProgressDisplay(command.ErrOrStderr()), func(ctx context.Context, cluster *bulk.Cluster) (err error) {
			result, err = readInputFile(command, getInputPath(arguments), func(input io.Reader) (bulk.ImportResult, error) {
				options.InputBytes = getRegularFileBytes(input)
				options.Input = decodeByteOrderMark(bufio.NewReaderSize(input, importBufferBytes))
				return cluster.Import(ctx, options)
			})
			return describeImportError(err, *overwrite)
		}); err != nil {
			return err
		}
		printSummary(command, flags.dataFlags, result, "Imported %s, of which %d were already present.", formatTotals(result.Totals), result.UnchangedRowCount)
		return nil
	}
	return command
}

// getRegularFileBytes returns zero for any other input.
func getRegularFileBytes(input io.Reader) int64 {
	if file, isFile := input.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return info.Size()
		}
	}
	return 0
}

func describeImportError(err error, overwrites bool) error {
	incomplete := "the import is incomplete, and running it again skips the rows that it wrote"
	if overwrites {
		incomplete = "the import is incomplete, and running it again with --overwrite also replaces what clients have written to its keys meanwhile"
	}
	_, isInvalidLine := errors.AsType[*bulk.InvalidLineError](err)
	fileErr, isFileError := errors.AsType[*os.PathError](err)
	conflict, isConflict := errors.AsType[*bulk.ValueConflictError](err)
	switch {
	case err == nil || isInvalidLine || (isFileError && fileErr.Op == "open"):
		return err
	case !isConflict:
		return fmt.Errorf("%w; %s", err, incomplete)
	case conflict.OtherLine != 0:
	case overwrites:
		err = fmt.Errorf("%w, which another line or client wrote during the import", err)
	default:
		err = fmt.Errorf("%w, which --overwrite replaces unless it is from another line", err)
	}
	return exitError{fmt.Errorf("line %d: %w; %s", conflict.Row.Line, err, incomplete), exitConditionFailed}
}
