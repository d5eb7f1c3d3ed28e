package cli

import (
	"encoding/json"
	"io"

	"github.com/spf13/cobra"
)

// reportFlags are the flags of the commands that print a report of the cluster.
type reportFlags struct {
	endpoints []string
	json      bool
}

func addReportFlags(command *cobra.Command) *reportFlags {
	f := &reportFlags{}
	addEndpointsFlag(command, &f.endpoints)
	addJSONResultFlag(command, &f.json)
	return f
}

// printReport prints report as JSON, or else aligns the tables that printText writes.
func (f *reportFlags) printReport(output io.Writer, report any, printText func(table io.Writer)) error {
	if f.json {
		return json.NewEncoder(output).Encode(report)
	}
	table := newAlignedWriter(output)
	printText(table)
	return table.Flush()
}
