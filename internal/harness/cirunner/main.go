package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/lemonfield-pay/parakv/internal/base/affinity"
)

func main() {
	err := runCommand(os.Args[1:])
	if err != nil && !errors.Is(err, flag.ErrHelp) {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runCommand(arguments []string) error {
	if len(arguments) >= 3 && arguments[0] == submitCommand {
		return submitTestBinary(arguments[1], arguments[2], arguments[3:])
	}
	selected, err := parseSelection(arguments)
	if err != nil {
		return err
	}
	cores, err := affinity.ListCores()
	if err != nil {
		return fmt.Errorf("read the CPU affinity: %w", err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return runSelection(ctx, selected, cores, os.Stdout)
}
