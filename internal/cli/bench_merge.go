package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

func newBenchMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "merge FILE...",
		Short:   "Combine the reports of concurrent runs with --json --histograms",
		Example: "  parakv bench merge machine*.json",
		Args:    cobra.MinimumNArgs(1),
	}
	asJSON := command.Flags().Bool("json", false, "print the report as one JSON object")
	command.RunE = func(command *cobra.Command, paths []string) error {
		reports := make([]*workload.Report, len(paths))
		for index, path := range paths {
			content, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			content, reports[index] = bytes.TrimSpace(content), new(workload.Report)
			if err := json.Unmarshal(content[bytes.LastIndexByte(content, '\n')+1:], reports[index]); err != nil {
				return fmt.Errorf("the last line of file=%q is not a JSON report: %w", path, err)
			}
		}
		merged, err := workload.MergeReports(reports)
		if err != nil {
			return err
		}
		return printAndCheckResult(command, benchResult{Report: merged}, *asJSON)
	}
	return command
}
