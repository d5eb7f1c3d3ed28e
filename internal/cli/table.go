package cli

import (
	"fmt"
	"io"
	"text/tabwriter"
)

func newAlignedWriter(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

// printRows prints a blank line, header and one line per row, or nothing without rows.
func printRows[Row any](table io.Writer, header string, rows []Row, formatRow func(Row) string) {
	if len(rows) > 0 {
		fmt.Fprintf(table, "\n%s\n", header)
	}
	for _, row := range rows {
		fmt.Fprintln(table, formatRow(row))
	}
}
