package cli

import (
	"context"
	"io"
	"os"

	"github.com/spf13/cobra"
)

// standardInputPath is the file name that stands for standard input.
const standardInputPath = "-"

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

// getInputPath returns the optional FILE argument, or standardInputPath.
func getInputPath(arguments []string) string {
	if len(arguments) == 0 {
		return standardInputPath
	}
	return arguments[0]
}
