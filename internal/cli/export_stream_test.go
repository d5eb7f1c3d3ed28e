package cli

import (
	"encoding/json"
	"errors"
	"fmt"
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

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// An export can be killed after any write to a full pipe.
func TestExportEndsNoWriteToAPipeWithAWholeLine(t *testing.T) {
	for valueBytes := range 70 {
		page := strings.Repeat(formatRowLine("a", strings.Repeat("}", valueBytes)), 500)
		var output strings.Builder
		pipe := writerFunc(func(piece []byte) (int, error) {
			output.Write(piece)
			text := output.String()
			lastLine := text[strings.LastIndexByte(text, '\n')+1:]
			if len(piece) > maxPieceBytes || (len(text) < 2*len(page) && (lastLine == "" || json.Valid([]byte(lastLine)))) {
				return 0, fmt.Errorf("a write of %d bytes left last_line=%q, expected an atomic write and an invalid line", len(piece), lastLine)
			}
			return len(piece), nil
		})
		err := writeWholeStream(&interruptibleWriter{ctx: t.Context(), output: pipe}, func(output io.Writer) error {
			_, firstErr := io.WriteString(output, page)
			_, secondErr := io.WriteString(output, page)
			return errors.Join(firstErr, secondErr)
		})
		if err != nil || output.String() != page+page {
			t.Fatalf("got %d bytes and error=%v, expected both pages", output.Len(), err)
		}
	}
}
