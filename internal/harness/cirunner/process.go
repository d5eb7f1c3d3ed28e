package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/affinity"
)

// usage is the cost of one or more processes.
type usage struct {
	elapsed time.Duration
	// reservedTime is the elapsed time multiplied by the number of cores in the lane.
	reservedTime time.Duration
	cpuTime      time.Duration
}

// processResult describes a process that has exited, or could not start.
type processResult struct {
	usage
	// output has both the standard output and the standard error.
	output []byte
	err    error
}

// newCommand returns a command whose whole process group is killed when ctx ends.
func newCommand(ctx context.Context, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, program, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	return command
}

// runOnLane waits for a lane of coreCount cores, and runs command on it.
func (r *runner) runOnLane(ctx context.Context, coreCount int, command *exec.Cmd) processResult {
	lane, err := r.pool.acquireLane(ctx, coreCount)
	if err != nil {
		return processResult{err: err}
	}
	defer r.pool.releaseLane(lane)
	return r.runOnCores(lane, command)
}

// runOnCores runs command with a CPU affinity, which its child processes inherit.
func (r *runner) runOnCores(cores []int, command *exec.Cmd) processResult {
	// With a pipe instead of a file, Wait would block on any child process that outlives the command.
	outputFile, err := os.CreateTemp(r.workDirectory, "output-")
	if err != nil {
		return processResult{err: err}
	}
	defer os.Remove(outputFile.Name())
	defer outputFile.Close()
	command.Stdout, command.Stderr = outputFile, outputFile
	startedAt := time.Now()
	err = affinity.RunOnCores(cores, command.Start)
	if err != nil {
		return processResult{err: err}
	}
	exitErr := command.Wait()
	elapsed := time.Since(startedAt)
	output, readErr := os.ReadFile(outputFile.Name())
	return processResult{
		usage: usage{
			elapsed:      elapsed,
			reservedTime: elapsed * time.Duration(len(cores)),
			cpuTime:      command.ProcessState.UserTime() + command.ProcessState.SystemTime(),
		},
		output: output,
		err:    errors.Join(exitErr, readErr),
	}
}
