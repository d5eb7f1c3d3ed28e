package cli

import (
	"context"
	"errors"
	"io"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// standardInputPath is the file name that stands for standard input.
const standardInputPath = "-"

var errInputNotUTF8 = errors.New("the text is not UTF-8; convert the file, or use --encoding=hex or --encoding=base64 for binary data")

// readInputFile returns the result of read on a file or on standard input. It
// returns at once when the command is interrupted, although a read of a terminal
// or pipe cannot be cancelled.
func readInputFile[Result any](command *cobra.Command, path string, read func(io.Reader) (Result, error)) (Result, error) {
	var result, zero Result
	finished := make(chan error, 1)
	go func() {
		input := command.InOrStdin()
		if path != standardInputPath {
			file, err := os.Open(path)
			if err != nil {
				finished <- err
				return
			}
			defer file.Close()
			input = file
		}
		var err error
		result, err = read(input)
		finished <- err
	}()
	select {
	case err := <-finished:
		return result, err
	case <-command.Context().Done():
		return zero, context.Cause(command.Context())
	}
}

// decodeByteOrderMark removes a leading byte order mark, and converts the UTF-16
// that it declares to UTF-8. Input without one passes unchanged.
func decodeByteOrderMark(input io.Reader) io.Reader {
	return transform.NewReader(input, unicode.BOMOverride(transform.Nop))
}

// getInputPath returns the optional FILE argument, or standardInputPath.
func getInputPath(arguments []string) string {
	if len(arguments) == 0 {
		return standardInputPath
	}
	return arguments[0]
}
