package endtoend

import (
	"strconv"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/harness/chaos"
)

func TestBenchStrandedKillsTheCoordinatorAndChecksTheReads(t *testing.T) {
	d := newClusterDriver(t)
	d.runCommand("start --nodes=3 --ranges=120 --enable-fault-injection")
	nodes := d.queryCluster("status").Endpoints
	listArguments := func(coordinator string, pid int) []string {
		return []string{"bench", "stranded", "--stranded=100", "--readers=20", "--endpoints", nodes[0].Address, "--coordinator", coordinator, "--coordinator-pid", strconv.Itoa(pid)}
	}
	checkRejection(t, `coordinator="127.0.0.1:1" is not the advertised address`, listArguments("127.0.0.1:1", nodes[2].PID)...)
	checkRejection(t, "coordinator-pid=0 must exceed 1", listArguments(nodes[2].Address, 0)...)
	d.checkStates("running running running")

	report := runForJSON[chaos.StrandedReadsReport](t, listArguments(nodes[2].Address, nodes[2].PID)...)
	if report.StrandedCount < 100 || report.CommittedCount == 0 || report.MedianReaderStallMS == 0 || report.MaxReaderStallMS < report.MedianReaderStallMS {
		t.Errorf("report=%+v, expected stranded_count of at least 100, commits and stalls", report)
	}
	d.checkStates("running running stopped")
}
