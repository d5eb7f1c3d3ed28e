package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/admin/clusterstatus"
)

var keepChoices = map[string]parakvv1.KeepChoice{
	"":          parakvv1.KeepChoice_KEEP_CHOICE_UNSPECIFIED,
	"rows":      parakvv1.KeepChoice_KEEP_CHOICE_ROWS,
	"deletions": parakvv1.KeepChoice_KEEP_CHOICE_DELETIONS,
}

type verifyFlags struct {
	prefixes          []string
	keep              string
	isConfirmed, json bool
	encoding          byteEncoding
}

func newVerifyCommand() *cobra.Command {
	flags := &verifyFlags{encoding: encodingText}
	command := newPlacementSubcommand("verify [KEY...]", flags.runVerify)
	command.Short, command.Args = "Compare and repair the replicas and routes now", cobra.ArbitraryArgs
	command.Long = `Compare the three replicas of every group, and the directory with the groups, and repair what differs.
With keys or prefixes, only their groups are compared. The cluster keeps serving.

An old row that a replica lacks may have been missed or deleted. Such rows are listed, and --keep decides them.
A row that only a node has that was down for longer than the history retention was usually deleted meanwhile.
--keep rows would bring it back, so use that only for keys that the application has never deleted.
The exit code is 1 if anything differed or could not be compared.`
	command.Example = `  parakv verify --endpoints 127.0.0.1:7401
  parakv verify --prefix hold/ --keep deletions --confirm --endpoints 127.0.0.1:7401
  parakv verify --prefix account/ --keep rows --confirm --endpoints 127.0.0.1:7401`
	command.Flags().StringArrayVar(&flags.prefixes, "prefix", nil, "select the keys with this prefix; may be repeated")
	command.Flags().StringVar(&flags.keep, "keep", "", "decide the unresolved rows among the selected keys: 'rows' restores them, and 'deletions' deletes them")
	command.Flags().BoolVar(&flags.isConfirmed, "confirm", false, "confirm --keep, which cannot be undone")
	command.Flags().Var(&flags.encoding, "encoding", "form of the keys and prefixes: text, hex or base64")
	addJSONResultFlag(command, &flags.json)
	return command
}

func (f *verifyFlags) makeRequest(arguments []string) (*parakvv1.VerifyRequest, error) {
	keep, isKnown := keepChoices[f.keep]
	if !isKnown {
		return nil, fmt.Errorf("--keep=%q is unknown, expected rows or deletions", f.keep)
	}
	if f.keep != "" && !f.isConfirmed {
		return nil, fmt.Errorf("--keep=%s cannot be undone, and needs --confirm", f.keep)
	}
	keys, err := f.encoding.decodeKeys(arguments)
	if err != nil {
		return nil, err
	}
	request := &parakvv1.VerifyRequest{Keys: keys, Keep: keep}
	for _, text := range f.prefixes {
		prefix, err := f.encoding.decodeBytes("--prefix", text)
		if err != nil {
			return nil, err
		}
		request.Prefixes = append(request.Prefixes, prefix)
	}
	return request, nil
}

func (f *verifyFlags) runVerify(command *cobra.Command, placement *adminclient.Placement, arguments []string) error {
	request, err := f.makeRequest(arguments)
	if err != nil {
		return err
	}
	display := newProgressDisplay(command.ErrOrStderr())
	report, err := placement.Verify(command.Context(), request, func(progress *parakvv1.VerificationReport) {
		display.showProgress("comparing groups", int(progress.VerifiedGroupCount), int(progress.GroupCount))
	})
	display.clearProgress()
	if err != nil {
		return err
	}
	if f.json {
		err = printMessageAsJSON(command.OutOrStdout(), report)
	} else {
		err = f.printReport(command.OutOrStdout(), report)
	}
	return errors.Join(err, checkVerificationReport(report))
}

func (f *verifyFlags) printReport(output io.Writer, report *parakvv1.VerificationReport) error {
	table := newAlignedWriter(output)
	fmt.Fprintf(table, "Groups:\t%d of %d compared\n", report.VerifiedGroupCount, report.GroupCount)
	fmt.Fprintf(table, "Rows:\t%d compared (%.1f MB), %d copies repaired, %d unresolved\n",
		report.RowCount, float64(report.ByteCount)/bytesPerMegabyte, report.RepairedRowCount, report.UnresolvedRowCount)
	fmt.Fprintf(table, "Routes:\t%s\n", describeRouteDifferences(report))
	for _, obstacle := range report.Obstacles {
		fmt.Fprintf(table, "Not compared:\t%s\n", quoteIfUnprintable(obstacle))
	}
	printRows(table, "GROUP\tUNRESOLVED DIFFERENCE\tTIMESTAMP\tKEY", report.Differences, func(row *parakvv1.RowDifference) string {
		description, key := "only on node ", quoteIfUnprintable(f.encoding.encodeBytes(row.Key))
		if row.HasConflictingValues {
			description = "values differ on node "
		} else if len(row.NodeIds) == 0 {
			return fmt.Sprintf("%d\tdiffered on a former replica\t%d\t%s", row.GroupId, row.Timestamp, key)
		}
		return fmt.Sprintf("%d\t%s\t%d\t%s", row.GroupId, description+clusterstatus.FormatNodeIDs(row.NodeIds), row.Timestamp, key)
	})
	if omittedCount := report.UnresolvedRowCount - uint64(len(report.Differences)); omittedCount > 0 {
		fmt.Fprintf(table, "and %d more\n", omittedCount)
	}
	return table.Flush()
}

func describeRouteDifferences(report *parakvv1.VerificationReport) string {
	var differences []string
	if len(report.MisroutedGroupIds) > 0 {
		differences = append(differences, fmt.Sprintf("the directory disagreed with groups %v", report.MisroutedGroupIds))
	}
	if report.HasDivergentDirectories {
		differences = append(differences, "the nodes had different directories")
	}
	switch {
	case len(differences) == 0:
		return "no difference"
	case report.HasUnresolvedRoutes:
		return "not repaired: " + strings.Join(differences, "; ")
	default:
		return "repaired: " + strings.Join(differences, "; ")
	}
}

func checkVerificationReport(report *parakvv1.VerificationReport) error {
	switch {
	case report.UnresolvedRowCount > 0:
		return fmt.Errorf("the replicas differ in unresolved_row_count=%d rows; decide them with --keep deletions if the application has deleted them, "+
			"as it may have while their node was down, or with --keep rows if it never has", report.UnresolvedRowCount)
	case report.HasUnresolvedRoutes:
		return errors.New("the routes differ, and could not be repaired")
	case len(report.Obstacles) > 0:
		return errors.New("the verification is incomplete; repeat it once 'parakv status' shows all nodes up")
	case report.HasDifference():
		return errors.New("differences were found and repaired; earlier reads of those keys may have been wrong")
	default:
		return nil
	}
}
