package localcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

const temporaryNodeNiceness = 5

// launchProcess starts a node that is not running. The process inherits the
// lock on its PID file, and the kernel releases that lock when the process ends.
// So a locked file proves that its PID is still this node, also after a reboot.
func (c *Cluster) launchProcess(node Node, options Options) error {
	if err := os.MkdirAll(filepath.Dir(node.LogPath), 0o755); err != nil {
		return err
	}
	log, err := os.OpenFile(node.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	// Truncation comes first, so that a locked file never holds an earlier PID.
	if err := os.WriteFile(node.processLockPath, nil, 0o644); err != nil {
		return err
	}
	lock, err := lockFile(node.processLockPath)
	if err != nil {
		return err
	}
	defer lock.Close()

	command := exec.Command(c.executable, options.listNodeArguments(node)...)
	command.Env = options.listNodeEnvironment()
	command.Stdout, command.Stderr = log, log
	command.ExtraFiles = []*os.File{lock}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if c.supervisor != nil {
		command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: c.supervisor.command.Process.Pid}
	}
	if err := options.planCores().startProcess(node, command.Start); err != nil {
		return fmt.Errorf("launch node=%d: %w", node.Number, err)
	}
	if c.supervisor != nil {
		// The load generator shares the machine and must not fall behind the nodes
		// that it saturates. That only affects speed, so an error is ignored.
		_ = syscall.Setpriority(syscall.PRIO_PGRP, c.supervisor.command.Process.Pid, temporaryNodeNiceness)
	}
	// Reaps the child. Its exit is observed through the lock.
	go command.Wait() //nolint:errcheck
	if _, err := fmt.Fprintln(lock, command.Process.Pid); err != nil {
		return errors.Join(err, command.Process.Kill())
	}
	return nil
}

// findProcess returns the PID of the node's process, or 0 if it has none.
func findProcess(node Node) (int, error) {
	file, err := os.Open(node.processLockPath)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
		return 0, err
	}
	var pid int
	if _, err := fmt.Fscan(file, &pid); err != nil || pid <= 1 {
		return 0, fmt.Errorf("node=%d has a process, but %s holds no valid PID", node.Number, node.processLockPath)
	}
	return pid, nil
}

// signalProcesses sends signal to those of the nodes that have a process.
func signalProcesses(nodes []Node, signal syscall.Signal) error {
	var failures []error
	for _, node := range nodes {
		pid, err := findProcess(node)
		if pid != 0 {
			err = syscall.Kill(pid, signal)
		}
		if err != nil && !errors.Is(err, syscall.ESRCH) {
			failures = append(failures, fmt.Errorf("send signal %q to node=%d: %w", signal, node.Number, err))
		}
	}
	return errors.Join(failures...)
}

// endProcesses sends signal to the nodes and waits until they have exited.
func endProcesses(ctx context.Context, nodes []Node, signal syscall.Signal, timeout time.Duration) error {
	// A paused process handles SIGTERM only after SIGCONT.
	if err := errors.Join(signalProcesses(nodes, signal), signalProcesses(nodes, syscall.SIGCONT)); err != nil {
		return err
	}
	return waitUntil(ctx, timeout, func(context.Context) error {
		for _, node := range nodes {
			if pid, err := findProcess(node); err != nil {
				return err
			} else if pid != 0 {
				return pendingError{fmt.Errorf("node=%d (pid=%d) has not exited after signal %q", node.Number, pid, signal)}
			}
		}
		return nil
	})
}

// checkProcesses returns an error with the end of the log of the first node
// that has no process.
func checkProcesses(nodes []Node) error {
	for _, node := range nodes {
		if pid, err := findProcess(node); err != nil {
			return err
		} else if pid == 0 {
			return fmt.Errorf("node=%d is not running; %s ends with:\n%s", node.Number, node.LogPath, readLogTail(node.LogPath))
		}
	}
	return nil
}

// readLogTail returns the last lines of a log. After a panic it returns the
// first lines of the panic instead, which name the cause.
func readLogTail(path string) []byte {
	const maxBytes, maxLineCount = 1 << 20, 25
	file, err := os.Open(path)
	if err != nil {
		return []byte(err.Error())
	}
	defer file.Close()
	// Seek fails for a shorter file, which is then read from its start.
	_, _ = file.Seek(-maxBytes, io.SeekEnd)
	content, _ := io.ReadAll(file)
	lines := bytes.Split(bytes.TrimSpace(content), []byte("\n"))
	first := max(0, len(lines)-maxLineCount)
	for index, line := range lines[:first] {
		if bytes.HasPrefix(line, []byte("panic: ")) || bytes.HasPrefix(line, []byte("fatal error: ")) {
			first = index
		}
	}
	return bytes.Join(lines[first:min(len(lines), first+maxLineCount)], []byte("\n"))
}
