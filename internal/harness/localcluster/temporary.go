package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/lemonfield-pay/parakv/internal/server"
)

// SupervisorCommand is the subcommand of `parakv cluster` that calls RunSupervisor.
const SupervisorCommand = "supervise"

// temporaryPrefix marks the directories that a supervisor may delete.
const temporaryPrefix = "parakv-temporary-"

// supervisor is the process that removes a temporary cluster when its standard
// input closes. The owner holds the only write end of that pipe, so the kernel
// closes it however the owner ends.
type supervisor struct {
	command *exec.Cmd
	// removeCluster closes the pipe and waits for the supervisor.
	removeCluster func() error
}

// StartTemporary starts a cluster in a new directory below parentDirectory, which must
// be on a disk, or on tmpfs with options.IsMemoryBacked. An empty parentDirectory selects one.
// The nodes and the directory are removed by Close, or when the calling process ends.
func StartTemporary(ctx context.Context, parentDirectory string, options Options) (*Cluster, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	directory, err := createTemporaryDirectory(parentDirectory, options.IsMemoryBacked)
	if err != nil {
		return nil, err
	}
	cluster, err := newCluster(directory, options.Executable)
	if err == nil {
		cluster.supervisor, err = launchSupervisor(cluster.executable, cluster.directory)
	}
	if err != nil {
		return nil, errors.Join(err, os.Remove(directory))
	}
	if err := cluster.startNodes(ctx, options); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

// KeepData kills the nodes of a temporary cluster, and moves its directory to a path that Close does not delete.
func (c *Cluster) KeepData(ctx context.Context) (directory string, err error) {
	if err := c.Kill(ctx, c.nodes); err != nil {
		return "", err
	}
	removeHostFiles(c.nodes)
	directory = filepath.Join(filepath.Dir(c.directory), strings.Replace(filepath.Base(c.directory), temporaryPrefix, "parakv-kept-", 1))
	return directory, os.Rename(c.directory, directory)
}

// CreateDiskDirectory creates a directory below parentDirectory, or below a
// default if that is empty. It rejects a file system in memory, where a sync is
// free and latency metrics would be meaningless.
func CreateDiskDirectory(parentDirectory string) (string, error) {
	return createTemporaryDirectory(parentDirectory, false)
}

func createTemporaryDirectory(parentDirectory string, isMemoryBacked bool) (string, error) {
	candidates := []string{os.TempDir(), "/var/tmp", "."}
	if parentDirectory != "" {
		candidates = []string{parentDirectory}
	} else if isMemoryBacked {
		candidates = []string{"/dev/shm"}
	}
	var failures []error
	for _, candidate := range candidates {
		err := checkFileSystem(candidate, isMemoryBacked)
		if err == nil {
			var directory string
			if directory, err = os.MkdirTemp(candidate, temporaryPrefix); err == nil {
				return directory, nil
			}
		}
		failures = append(failures, fmt.Errorf("directory=%q: %w", candidate, err))
	}
	return "", errors.Join(failures...)
}

func checkFileSystem(path string, isMemoryExpected bool) error {
	isMemory, err := isInMemory(path)
	switch {
	case err != nil || isMemory == isMemoryExpected:
		return err
	case isMemory:
		return errors.New("the file system is tmpfs or ramfs, expected a disk")
	default:
		return errors.New("the file system is not in memory, expected tmpfs or ramfs")
	}
}

func launchSupervisor(executable, directory string) (*supervisor, error) {
	command := exec.Command(executable, "cluster", SupervisorCommand, "--directory="+directory)
	command.Stderr = os.Stderr
	// Its own process group keeps the terminal's SIGINT away from it and from the nodes.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("launch the supervisor: %w", err)
	}
	return &supervisor{command: command, removeCluster: sync.OnceValue(func() error {
		input.Close()
		if command.Wait() != nil {
			// The supervisor failed or was killed.
			return removeTemporaryCluster(directory)
		}
		return nil
	})}, nil
}

// RunSupervisor waits for the end of input, then kills the nodes of the
// temporary cluster in directory and deletes it.
func RunSupervisor(directory string, input io.Reader) error {
	if !strings.HasPrefix(filepath.Base(directory), temporaryPrefix) {
		return fmt.Errorf("directory=%q is not a temporary cluster", directory)
	}
	signal.Ignore(syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM)
	// A read error also means that the owner is gone.
	_, _ = io.Copy(io.Discard, input)
	// The owner may have died after launching a node and before recording its PID.
	// Such a node is still in the process group that this process leads.
	if syscall.Getpgrp() == os.Getpid() {
		_ = syscall.Kill(-os.Getpid(), syscall.SIGTERM)
	}
	return removeTemporaryCluster(directory)
}

func removeTemporaryCluster(directory string) error {
	cluster, err := Open(directory)
	if err == nil {
		err = endProcesses(context.Background(), cluster.nodes, syscall.SIGKILL, killTimeout)
		removeHostFiles(cluster.nodes)
	} else if errors.Is(err, ErrNoCluster) {
		err = nil
	}
	return errors.Join(err, os.RemoveAll(directory))
}

// removeHostFiles ignores errors, because a node may have no readable log, or may not have created the files.
func removeHostFiles(nodes []Node) {
	for _, node := range nodes {
		paths, _ := server.ListHostFiles(node.DataDirectory)
		for _, path := range paths {
			_ = os.Remove(path)
		}
	}
}
