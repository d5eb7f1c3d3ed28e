package cli

import (
	"errors"
	"io"
	"strings"
	"testing"
)

func TestImportRefusesTheOutputOfAFailedExport(t *testing.T) {
	lines := []string{formatRowLine("a", "1"), "", formatRowLine("b", "2")}
	for _, failure := range []error{nil, errors.New("the cluster is unavailable")} {
		var output strings.Builder
		err := writeWholeStream(&output, func(output io.Writer) error {
			for _, line := range lines {
				if _, err := io.WriteString(output, line); err != nil {
					return err
				}
			}
			return failure
		})
		if !errors.Is(err, failure) || (output.String() == strings.Join(lines, "")) != (failure == nil) {
			t.Fatalf("failure=%v gave error=%v output=%q, expected whole lines only after a success", failure, err, &output)
		}
		if failure != nil {
			startDataShell(t).runCommand(exitFailure, output.String(), "import")
		}
	}
}
