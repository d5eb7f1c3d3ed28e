package endtoend

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

// clusterOutput is the JSON output of `cluster start` and `cluster status`.
type clusterOutput struct {
	RangeCount   int                       `json:"range_count"`
	TLSDirectory string                    `json:"tls_directory"`
	Endpoints    []localcluster.NodeStatus `json:"endpoints"`
}

// clusterDriver runs `parakv cluster` commands on one directory.
type clusterDriver struct {
	t         *testing.T
	directory string
}

func newClusterDriver(t *testing.T) clusterDriver {
	d := clusterDriver{t: t, directory: t.TempDir()}
	t.Cleanup(func() { d.runCommand("kill --all") })
	return d
}

func (d clusterDriver) listArguments(line string) []string {
	return slices.Concat([]string{"cluster"}, strings.Fields(line), []string{"--directory", d.directory})
}

func (d clusterDriver) runCommand(line string) {
	d.t.Helper()
	runParakv(d.t, d.listArguments(line)...)
}

func (d clusterDriver) queryCluster(line string) clusterOutput {
	d.t.Helper()
	return runForJSON[clusterOutput](d.t, d.listArguments(line)...)
}

func (d clusterDriver) checkStates(expected string) {
	d.t.Helper()
	var states []string
	for _, status := range d.queryCluster("status").Endpoints {
		states = append(states, string(status.State))
	}
	if actual := strings.Join(states, " "); actual != expected {
		d.t.Fatalf("states %q, expected %q", actual, expected)
	}
}

func TestClusterCommandsControlNodesAndKeepData(t *testing.T) {
	d := newClusterDriver(t)
	started := d.queryCluster("start --nodes=3 --ranges=12")
	if zones := fmt.Sprint(started.Endpoints[0].Zone, started.Endpoints[1].Zone, started.Endpoints[2].Zone); zones != "abc" {
		t.Errorf("zones %q, expected abc", zones)
	}
	endpoint := "--endpoints=" + started.Endpoints[0].Address
	runParakv(t, "put", endpoint, "greeting", "hello")

	checkRejection(t, "no node is selected", d.listArguments("kill")...)
	checkRejection(t, "node=4 must be between 1 and 3", d.listArguments("kill --node=4")...)
	checkRejection(t, `zone="d" must be one of`, d.listArguments("pause --zone=d")...)
	checkRejection(t, "enable-fault-injection=false", d.listArguments("partition --zone=a")...)
	checkRejection(t, "nodes=6 differs from nodes=3", d.listArguments("start --nodes=6")...)
	checkRejection(t, "stop the cluster first", d.listArguments("start --zone-delay=2ms")...)
	d.checkStates("running running running")

	d.runCommand("kill --node=2")
	d.runCommand("pause --zone=c")
	d.checkStates("running stopped paused")
	d.runCommand("resume --all")
	d.runCommand("restart --node=2")
	d.checkStates("running running running")

	d.runCommand("stop")
	d.checkStates("stopped stopped stopped")
	if reopened := d.queryCluster("start --zone-delay=0"); reopened.RangeCount != 12 || reopened.Endpoints[0].Address != started.Endpoints[0].Address {
		t.Errorf("the reopened cluster is %+v, expected %+v", reopened, started)
	}
	if output := runParakv(t, "get", endpoint, "greeting"); !strings.Contains(output, "hello") {
		t.Errorf("get printed %q after reopening, expected hello", output)
	}
}

func TestPartitionMovesLeasesAndOutlastsRestart(t *testing.T) {
	d := newClusterDriver(t)
	d.runCommand("start --nodes=3 --ranges=12 --enable-fault-injection")
	countLeasedRanges := func() (isolated, others uint32) {
		statuses := d.queryCluster("status").Endpoints
		return statuses[0].Report.GetLeasedRangeCount(), statuses[1].Report.GetLeasedRangeCount() + statuses[2].Report.GetLeasedRangeCount()
	}
	d.runCommand("partition --zone=a")
	d.runCommand("restart --node=1")
	waitUntil(t, "the majority holds every lease", func() bool {
		isolated, others := countLeasedRanges()
		return isolated == 0 && others == 12
	})
	endpoint := "--endpoints=" + d.queryCluster("status").Endpoints[0].Address
	d.runCommand("kill --node=2")
	waitUntil(t, "no range has a majority", func() bool {
		isolated, others := countLeasedRanges()
		return isolated+others == 0
	})
	d.runCommand("heal")
	waitUntil(t, "nodes 1 and 3 serve every range", func() bool {
		isolated, others := countLeasedRanges()
		return isolated+others == 12
	})
	runParakv(t, "put", endpoint, "key", "value")
}

func TestWipedNodeRejoinsUnderNewID(t *testing.T) {
	d := newClusterDriver(t)
	d.runCommand("start --nodes=3 --ranges=12")
	original := d.queryCluster("status").Endpoints[0]
	runParakv(t, "put", "--endpoints="+original.Address, "greeting", "hello")
	d.runCommand("wipe --node=1")
	d.runCommand("restart --node=1")
	if id := d.queryCluster("status").Endpoints[0].Report.GetNodeId(); id == original.Report.GetNodeId() {
		t.Errorf("the wiped node kept node_id=%d", id)
	}
	if output := runParakv(t, "get", "--endpoints="+original.Address, "greeting"); !strings.Contains(output, "hello") {
		t.Errorf("get printed %q after the wipe, expected hello", output)
	}
}

func TestLocalClusterWithTLSKeepsItsCertificates(t *testing.T) {
	d := newClusterDriver(t)
	started := d.queryCluster("start --tls --nodes=3 --ranges=12")
	endpoints, identity := "--endpoints="+started.Endpoints[0].Address, "--tls-directory="+started.TLSDirectory
	checkRejection(t, "the node requires TLS", "get", "key", endpoints)
	d.runCommand("wipe --node=2")
	d.runCommand("restart --node=2")
	d.runCommand("stop")
	checkRejection(t, "tls=false differs", d.listArguments("start --tls=false")...)
	d.runCommand("start")
	runParakv(t, "bench", endpoints, identity, "--rate=100", "--duration=500ms", "--warmup=0s", "--accounts=100")
}
