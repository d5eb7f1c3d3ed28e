package localcluster

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// createCluster creates a cluster's state without launching a node.
func createCluster(t *testing.T, options Options) *Cluster {
	t.Helper()
	directory := t.TempDir()
	testcheck.RequireNoError(t, createState(directory, options))
	cluster, err := Open(directory)
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { cluster.Close() })
	return cluster
}

func TestStoppedClustersKeepDistinctPortsOutsideEphemeralRange(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	options := GetDefaultOptions()
	// About 25 ranges of this size fit, so independent random choices would collide.
	options.NodeCount = 500
	used := []portRange{getEphemeralPorts()}
	for range 12 {
		stored, err := ReadOptions(createCluster(t, options).GetDirectory())
		testcheck.RequireNoError(t, err)
		ports := stored.getPorts()
		if slices.ContainsFunc(used, ports.hasOverlap) {
			t.Fatalf("ports %v overlap one of %v", ports, used)
		}
		used = append(used, ports)
	}
}

func TestStartRejectsOccupiedPort(t *testing.T) {
	options := GetDefaultOptions()
	ports, err := findFreePorts(options.countPorts(), []portRange{getEphemeralPorts()})
	testcheck.RequireNoError(t, err)
	listener, err := net.Listen("tcp", formatLoopbackAddress(ports.Last))
	testcheck.RequireNoError(t, err)
	defer listener.Close()
	options.BasePort = ports.First
	_, err = Start(t.Context(), t.TempDir(), options)
	testcheck.CheckErrorText(t, err, fmt.Sprintf("base-port=%d needs ports", ports.First))
}

func TestStartRejectsDirectoryWithOtherFiles(t *testing.T) {
	directory := t.TempDir()
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(directory, "notes.txt"), nil, 0o644))
	_, err := Start(t.Context(), directory, GetDefaultOptions())
	testcheck.CheckErrorText(t, err, "is not empty and holds no cluster")
}

func TestStartReportsLogOfExitedNode(t *testing.T) {
	options := GetDefaultOptions()
	options.Executable = filepath.Join(t.TempDir(), "node.sh")
	testcheck.RequireNoError(t, os.WriteFile(options.Executable, []byte("#!/bin/sh\necho 'panic: the cause' >&2\nseq 100\nexit 2\n"), 0o755))
	_, err := Start(t.Context(), t.TempDir(), options)
	testcheck.CheckErrorText(t, err, "node.log ends with:\npanic: the cause")
}

func TestKillIgnoresReusedPID(t *testing.T) {
	unrelated := exec.CommandContext(t.Context(), "sleep", "60")
	testcheck.RequireNoError(t, unrelated.Start())
	cluster := createCluster(t, GetDefaultOptions())
	node := cluster.ListNodes()[0]
	testcheck.RequireNoError(t, os.MkdirAll(filepath.Dir(node.processLockPath), 0o755))
	testcheck.RequireNoError(t, os.WriteFile(node.processLockPath, fmt.Appendln(nil, unrelated.Process.Pid), 0o644))

	testcheck.RequireNoError(t, cluster.Kill(t.Context(), cluster.ListNodes()))
	testcheck.RequireNoError(t, unrelated.Process.Signal(syscall.SIGTERM))
	testcheck.CheckErrorText(t, unrelated.Wait(), "terminated")
}

func TestPartitionBlocksOnlyTrafficBetweenSides(t *testing.T) {
	options := GetDefaultOptions()
	options.NodeCount, options.EnableFaultInjection = 4, true
	cluster := createCluster(t, options)
	zone, err := cluster.SelectNodes(Selector{Zones: []string{"a"}})
	testcheck.RequireNoError(t, err)
	for oneWay, expected := range map[bool]string{false: "[[2 3] [1 4] [1 4] [2 3]]", true: "[[2 3] [] [] [2 3]]"} {
		testcheck.RequireNoError(t, cluster.Partition(t.Context(), zone, oneWay))
		statuses, err := cluster.GetStatus(t.Context())
		testcheck.RequireNoError(t, err)
		var blocked [][]int
		for _, status := range statuses {
			blocked = append(blocked, status.Faults.BlockedNodes)
		}
		if actual := fmt.Sprint(blocked); actual != expected {
			t.Errorf("one_way=%t: blocked nodes %s, expected %s", oneWay, actual, expected)
		}
	}
	testcheck.CheckErrorText(t, cluster.Partition(t.Context(), cluster.ListNodes(), false), "both sides")
}

func TestSupervisorRejectsOtherDirectory(t *testing.T) {
	testcheck.CheckErrorText(t, RunSupervisor(t.TempDir(), strings.NewReader("")), "is not a temporary cluster")
}
