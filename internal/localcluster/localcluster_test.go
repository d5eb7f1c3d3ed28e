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
)

func checkNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func checkErrorContains(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error %v, expected one that contains %q", err, expected)
	}
}

// createCluster creates a cluster's state without launching a node.
func createCluster(t *testing.T, options Options) *Cluster {
	t.Helper()
	directory := t.TempDir()
	checkNoError(t, createState(directory, options))
	cluster, err := Open(directory)
	checkNoError(t, err)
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
		checkNoError(t, err)
		ports := stored.getPorts()
		if slices.ContainsFunc(used, ports.hasOverlap) {
			t.Fatalf("ports %v overlap one of %v", ports, used)
		}
		used = append(used, ports)
	}
}

func TestStartRefusesOccupiedPort(t *testing.T) {
	options := GetDefaultOptions()
	ports, err := findFreePorts(options.countPorts(), []portRange{getEphemeralPorts()})
	checkNoError(t, err)
	listener, err := net.Listen("tcp", formatLoopbackAddress(ports.Last))
	checkNoError(t, err)
	defer listener.Close()
	options.BasePort = ports.First
	_, err = Start(t.Context(), t.TempDir(), options)
	checkErrorContains(t, err, fmt.Sprintf("base-port=%d needs ports", ports.First))
}

func TestStartRefusesDirectoryWithOtherFiles(t *testing.T) {
	directory := t.TempDir()
	checkNoError(t, os.WriteFile(filepath.Join(directory, "notes.txt"), nil, 0o644))
	_, err := Start(t.Context(), directory, GetDefaultOptions())
	checkErrorContains(t, err, "is not empty and holds no cluster")
}

func TestStartReportsLogOfExitedNode(t *testing.T) {
	options := GetDefaultOptions()
	options.Executable = filepath.Join(t.TempDir(), "node.sh")
	checkNoError(t, os.WriteFile(options.Executable, []byte("#!/bin/sh\necho 'panic: the cause' >&2\nseq 100\nexit 2\n"), 0o755))
	_, err := Start(t.Context(), t.TempDir(), options)
	checkErrorContains(t, err, "node.log ends with:\npanic: the cause")
}

func TestKillIgnoresReusedPID(t *testing.T) {
	unrelated := exec.CommandContext(t.Context(), "sleep", "60")
	checkNoError(t, unrelated.Start())
	cluster := createCluster(t, GetDefaultOptions())
	node := cluster.ListNodes()[0]
	checkNoError(t, os.MkdirAll(filepath.Dir(node.processLockPath), 0o755))
	checkNoError(t, os.WriteFile(node.processLockPath, fmt.Appendln(nil, unrelated.Process.Pid), 0o644))

	checkNoError(t, cluster.Kill(t.Context(), cluster.ListNodes()))
	checkNoError(t, unrelated.Process.Signal(syscall.SIGTERM))
	checkErrorContains(t, unrelated.Wait(), "terminated")
}

func TestPartitionBlocksOnlyTrafficBetweenSides(t *testing.T) {
	options := GetDefaultOptions()
	options.NodeCount, options.EnableFaultInjection = 4, true
	cluster := createCluster(t, options)
	zone, err := cluster.SelectNodes(Selector{Zones: []string{"a"}})
	checkNoError(t, err)
	for oneWay, expected := range map[bool]string{false: "[[2 3] [1 4] [1 4] [2 3]]", true: "[[2 3] [] [] [2 3]]"} {
		checkNoError(t, cluster.Partition(t.Context(), zone, oneWay))
		statuses, err := cluster.GetStatus(t.Context())
		checkNoError(t, err)
		var blocked [][]int
		for _, status := range statuses {
			blocked = append(blocked, status.Faults.BlockedNodes)
		}
		if actual := fmt.Sprint(blocked); actual != expected {
			t.Errorf("one_way=%t: blocked nodes %s, expected %s", oneWay, actual, expected)
		}
	}
	checkErrorContains(t, cluster.Partition(t.Context(), cluster.ListNodes(), false), "both sides")
}

func TestSupervisorRefusesOtherDirectory(t *testing.T) {
	checkErrorContains(t, RunSupervisor(t.TempDir(), strings.NewReader("")), "is not a temporary cluster")
}
