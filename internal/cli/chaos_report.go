package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"

	"github.com/lemonfield-pay/parakv/internal/harness/chaos"
)

// printChaosReport prints the scalar JSON fields in their order, then the faults
// and violations.
func printChaosReport(output io.Writer, report chaos.Report) error {
	return printReportFields(output, report, report.Faults, report.Violations)
}

func printReportFields(output io.Writer, report any, faults, violations []string) error {
	encoded, err := json.Marshal(report)
	if err != nil {
		return err
	}
	table, decoder := newAlignedWriter(output), json.NewDecoder(bytes.NewReader(encoded))
	decoder.UseNumber()
	for _, err = decoder.Token(); err == nil && decoder.More(); {
		var name, value any
		if name, err = decoder.Token(); err == nil {
			err = decoder.Decode(&value)
		}
		switch value.(type) {
		case json.Number, string:
			fmt.Fprintf(table, "%s\t%s\n", name, value)
		}
	}
	if err != nil {
		return err
	}
	for _, fault := range faults {
		fmt.Fprintf(table, "fault\t%s\n", fault)
	}
	for _, violation := range violations {
		fmt.Fprintf(table, "violation\t%s\n", violation)
	}
	return table.Flush()
}
