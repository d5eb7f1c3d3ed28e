package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lemonfield-pay/parakv/internal/base/buildinfo"
)

// exitCode is the status of the process. The value 2 is unused, because the Go
// runtime exits with it after a panic.
type exitCode int

const (
	exitSuccess         exitCode = 0
	exitFailure         exitCode = 1
	exitConditionFailed exitCode = 3
	exitAmbiguous       exitCode = 4
	exitKeyNotFound     exitCode = 5
	exitAborted         exitCode = 6
)

// exitError gives an error an exit code other than exitFailure.
type exitError struct {
	error
	code exitCode
}

func (e exitError) Unwrap() error { return e.error }

// RunMain runs the command in os.Args and returns the exit code. The first
// SIGINT or SIGTERM cancels the command's context; a second ends the process.
func RunMain() int {
	// A write to a closed pipe then returns an error. Unlike with signal.Ignore, child processes keep the default action.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The handler stays after the return, so that a first signal cannot replace the exit code.
	context.AfterFunc(ctx, stop)
	return int(runCommand(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}

func runCommand(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) exitCode {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetIn(stdin)
	root.SetOut(&interruptibleWriter{ctx: ctx, output: stdout})
	root.SetErr(&interruptibleWriter{ctx: ctx, output: stderr})
	err := root.ExecuteContext(ctx)
	if queue, isQueued := root.ErrOrStderr().(*logQueue); isQueued {
		defer queue.waitUntilDrained(logFlushTimeout)
	}
	if err == nil {
		return exitSuccess
	}
	fmt.Fprintln(root.ErrOrStderr(), "parakv:", escapeUnprintable(err.Error()))
	if coded, ok := errors.AsType[exitError](err); ok {
		return coded.code
	}
	return exitFailure
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "parakv",
		Short:         "A distributed transactional key-value store that commits in one consensus round",
		Version:       buildinfo.GetVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, command.CommandPath())
	})
	root.AddCommand(
		newGetCommand(),
		newPutCommand(),
		newDeleteCommand(),
		newDeleteSpanCommand(),
		newExpiryCommand(),
		newScanCommand(),
		newChangesCommand(),
		newBatchCommand(),
		newOutcomeCommand(),
		newTimestampCommand(),
		newImportCommand(),
		newExportCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newPromoteCommand(),
		newStatusCommand(),
		newInspectCommand(),
		newTransactionCommand(),
		newVersionCommand(),
		newNodeCommand(),
		newPlacementCommand(),
		newVerifyCommand(),
		newSettingsCommand(),
		newUpgradeCommand(),
		newInitCommand(),
		newCertCommand(),
		newDevCommand(),
		newClusterCommand(),
		newBenchCommand(),
		newDemoCommand(),
		newChaosCommand(),
	)
	addTLSFlags(root)
	return root
}

// newCommandGroup returns a command that has only subcommands. Without one it
// prints its help, and an unknown one is an error.
func newCommandGroup(name, summary string) *cobra.Command {
	return &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error { return command.Help() }}
}
