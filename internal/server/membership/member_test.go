package membership

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/clusterversion"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/network/transport"
)

var errCrash = errors.New("injected crash")

// testProcess is a Member with a socket and an in-memory disk, which both
// outlive a restart.
type testProcess struct {
	parakvv1.UnimplementedMembershipServer
	t      *testing.T
	config Config
	member atomic.Pointer[Member]
	// interceptSave returns whether the save is durable, and its error.
	interceptSave atomic.Pointer[func(record) (bool, error)]
	// isEarlierRelease makes it respond to probes as an initialized node without a peer protocol version.
	isEarlierRelease atomic.Bool
	// onJoin makes it respond as an initialized node that fails each join.
	onJoin atomic.Pointer[func()]
}

func (p *testProcess) Probe(ctx context.Context, request *parakvv1.ProbeRequest) (*parakvv1.ProbeResponse, error) {
	response, err := p.member.Load().Probe(ctx, request)
	if request.DirectoryVersion != 0 {
		response.DirectoryChanges = [][]byte{make([]byte, 5<<20)}
	}
	if p.onJoin.Load() != nil {
		response.Initialized = true
	}
	if p.isEarlierRelease.Load() {
		response.Initialized, response.Member.PeerProtocolVersion = true, 0
	}
	return response, err
}

func (p *testProcess) Reserve(ctx context.Context, request *parakvv1.ReserveRequest) (*parakvv1.ReserveResponse, error) {
	return p.member.Load().Reserve(ctx, request)
}

// startProcesses returns processes in the order of their addresses. Each has
// the next one as its only join address, and the last has the first.
func startProcesses(t *testing.T, count int) []*testProcess {
	listeners := make([]net.Listener, count)
	for index := range listeners {
		var err error
		if listeners[index], err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
			t.Fatal(err)
		}
	}
	slices.SortFunc(listeners, func(a, b net.Listener) int { return a.Addr().(*net.TCPAddr).Port - b.Addr().(*net.TCPAddr).Port })
	var processes []*testProcess
	for index, listener := range listeners {
		p := &testProcess{t: t}
		p.config = Config{
			Address: listener.Addr().String(), Zone: fmt.Sprint("zone", index%3), JoinAddresses: []string{listeners[(index+1)%count].Addr().String()},
			SaveRecord: p.saveRecord, Logger: slog.New(slog.DiscardHandler),
		}
		p.restart()
		server := grpc.NewServer()
		parakvv1.RegisterMembershipServer(server, p)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		processes = append(processes, p)
	}
	return processes
}

func (p *testProcess) saveRecord(encoded []byte) (err error) {
	isDurable := true
	if intercept := p.interceptSave.Load(); intercept != nil {
		var decoded record
		if err := codec.Decode(encoded, &decoded); err != nil {
			return err
		}
		isDurable, err = (*intercept)(decoded)
	}
	if isDurable {
		p.config.Record = encoded
	}
	return err
}

// crashAtSave fails the first save that isTarget selects, before or after it is durable.
func (p *testProcess) crashAtSave(isDurable bool, isTarget func(record) bool) {
	intercept := func(r record) (bool, error) {
		if isTarget(r) {
			return isDurable, errCrash
		}
		return true, nil
	}
	p.interceptSave.Store(&intercept)
}

func (p *testProcess) restart() {
	if previous := p.member.Load(); previous != nil {
		previous.Close()
	}
	p.interceptSave.Store(nil)
	member, err := Open(p.config)
	if err != nil {
		p.t.Fatal(err)
	}
	p.member.Store(member)
}

func (p *testProcess) initializeCluster() (*parakvv1.InitializeResponse, error) {
	return p.member.Load().Initialize(p.t.Context(), &parakvv1.InitializeRequest{RangeCount: 10})
}

// requireOneCluster checks that the processes are admitted to one cluster, in order.
func requireOneCluster(t *testing.T, processes []*testProcess) (clusterID uint64) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for index, p := range processes {
		admission, err := p.member.Load().WaitForAdmission(ctx)
		if err != nil {
			t.Fatalf("process %d: %v", index, err)
		}
		if index == 0 {
			clusterID = admission.Directory.ClusterID
		}
		if int(admission.NodeID) != index+1 || admission.Directory.ClusterID != clusterID || len(admission.Directory.Nodes) != len(processes) {
			t.Fatalf("process %d has node_id=%d in cluster_id=%x of %d nodes, expected cluster_id=%x of all nodes",
				index, admission.NodeID, admission.Directory.ClusterID, len(admission.Directory.Nodes), clusterID)
		}
	}
	return clusterID
}

func isCommit(r record) bool { return r.clusterID != 0 }

func TestInitializeFindsNodesThroughDifferentJoinListsAndRunsOnce(t *testing.T) {
	processes := startProcesses(t, 7)
	response, err := processes[3].initializeCluster()
	if err != nil || requireOneCluster(t, processes) != response.ClusterId {
		t.Fatalf("response=%v, error=%v", response, err)
	}
	for _, p := range processes {
		p.restart()
		if _, err := p.initializeCluster(); status.Code(err) != codes.AlreadyExists {
			t.Fatalf("error=%v of a second init, expected ALREADY_EXISTS", err)
		}
	}
	// A wiped node finds the cluster through its join address.
	processes[0].config.Record = nil
	processes[0].restart()
	if _, err := processes[0].initializeCluster(); status.Code(err) != codes.AlreadyExists {
		t.Fatalf("error=%v of an init on a wiped node, expected ALREADY_EXISTS", err)
	}
}

func TestConcurrentInitializeCreatesOneCluster(t *testing.T) {
	for range 10 {
		processes := startProcesses(t, 6)
		var successCount atomic.Int32
		var group sync.WaitGroup
		for _, p := range slices.Concat(processes, processes) {
			group.Go(func() {
				if _, err := p.initializeCluster(); err == nil {
					successCount.Add(1)
				} else if code := status.Code(err); code != codes.Aborted && code != codes.AlreadyExists {
					t.Errorf("error=%v, expected ABORTED or ALREADY_EXISTS", err)
				}
			})
		}
		group.Wait()
		if successCount.Load() != 1 {
			t.Fatalf("success_count=%d, expected 1", successCount.Load())
		}
		requireOneCluster(t, processes)
	}
}

func TestInitializeCanBeRepeatedAfterACrashBeforeTheCommit(t *testing.T) {
	for name, test := range map[string]struct {
		crashedIndex int
		isDurable    bool
		isTarget     func(record) bool
	}{
		"founder before its reservation": {2, false, func(r record) bool { return r.reservation != nil }},
		"founder after its reservation":  {2, true, func(r record) bool { return r.reservation != nil }},
		"initiator before the commit":    {1, false, isCommit},
	} {
		t.Run(name, func(t *testing.T) {
			processes := startProcesses(t, 3)
			processes[test.crashedIndex].crashAtSave(test.isDurable, test.isTarget)
			if _, err := processes[1].initializeCluster(); status.Code(err) != codes.Unavailable {
				t.Fatalf("error=%v, expected UNAVAILABLE", err)
			}
			processes[test.crashedIndex].restart()
			if response, err := processes[0].initializeCluster(); err != nil || requireOneCluster(t, processes) != response.ClusterId {
				t.Fatalf("response=%v, error=%v", response, err)
			}
		})
	}
}

func TestInitializeCanBeRepeatedAfterTheInitiatorHasLostItsDisk(t *testing.T) {
	processes := startProcesses(t, 4)
	initiator := processes[1]
	initiator.crashAtSave(true, isCommit)
	if _, err := initiator.initializeCluster(); err == nil {
		t.Fatal("init succeeded despite the crash")
	}
	initiator.config.Record = nil
	initiator.restart()

	// The omitted member could have learned of the commit.
	partial := processes[0].member.Load().record.reservation.directory.MakeSuccessor()
	partial.Nodes[1].StoreID, partial.Nodes[3].StoreID = initiator.member.Load().storeID, 1
	err := getError(processes[0].member.Load().Reserve(t.Context(), &parakvv1.ReserveRequest{Directory: codec.Append(nil, partial)}))
	if status.Code(err) != codes.Aborted {
		t.Fatalf("error=%v of a reservation without one initial member, expected ABORTED", err)
	}
	if response, err := processes[0].initializeCluster(); err != nil || requireOneCluster(t, processes) != response.ClusterId {
		t.Fatalf("response=%v, error=%v", response, err)
	}
}

func TestCommitSurvivesACrashOfTheInitiator(t *testing.T) {
	processes := startProcesses(t, 3)
	processes[1].crashAtSave(true, isCommit)
	if _, err := processes[1].initializeCluster(); err == nil {
		t.Fatal("init succeeded despite the crash")
	}
	// The initial members keep their reservations while the initiator is down.
	held := processes[0].member.Load().record.reservation
	err := getError(processes[0].member.Load().Reserve(t.Context(), &parakvv1.ReserveRequest{Directory: codec.Append(nil, &held.directory)}))
	if status.Code(err) != codes.Aborted {
		t.Fatalf("error=%v of another reservation, expected ABORTED", err)
	}
	processes[1].restart()
	if clusterID := requireOneCluster(t, processes); clusterID != held.directory.ClusterID {
		t.Fatalf("cluster_id=%x, expected %x", clusterID, held.directory.ClusterID)
	}
}

func TestInitialMemberLearnsOfTheCommitFromAnotherInitialMember(t *testing.T) {
	processes := startProcesses(t, 3)
	processes[2].crashAtSave(false, isCommit)
	response, err := processes[0].initializeCluster()
	if err != nil {
		t.Fatal(err)
	}
	processes[0].member.Load().Close()
	processes[2].restart()
	admission, err := processes[2].member.Load().WaitForAdmission(t.Context())
	if err != nil || admission.NodeID != 3 || admission.Directory.ClusterID != response.ClusterId {
		t.Fatalf("admission=%v, error=%v, expected node 3 of cluster_id=%x", admission, err, response.ClusterId)
	}
}

func TestInitializeNamesWhatIsMissingOrInvalid(t *testing.T) {
	processes := startProcesses(t, 3)
	member := processes[0].member.Load()
	longKeys := make([][]byte, parakvv1.MaxMessageBytes/parakvv1.MaxKeyBytes)
	for index := range longKeys {
		longKeys[index] = fmt.Appendf(nil, "%-*d", parakvv1.MaxKeyBytes, 10_000+index)
	}
	for expected, request := range map[string]*parakvv1.InitializeRequest{
		"initial_directory_bytes=":       {NodeCount: 3, SplitKeys: longKeys},
		"group_count=11":                 {RangeCount: 10, GroupCount: 11},
		"history_retention_microseconds": {HistoryRetentionMicroseconds: 1 << 63},
	} {
		if _, err := member.Initialize(t.Context(), request); status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), expected) {
			t.Errorf("error=%v, expected INVALID_ARGUMENT with %q", err, expected)
		}
	}

	initialMember := func(zone string, joinAddresses ...string) *parakvv1.ProbeResponse {
		return &parakvv1.ProbeResponse{Member: &parakvv1.Member{StoreId: sampleID(), Address: zone + ":1", Zone: zone, PeerProtocolVersion: transport.ProtocolVersion, MaxClusterVersion: uint32(clusterversion.Latest)}, JoinAddresses: joinAddresses}
	}
	for _, test := range []struct {
		expected  string
		responses map[string]*parakvv1.ProbeResponse
		nodeCount int
	}{
		{"1 nodes are waiting, expected node_count=4", map[string]*parakvv1.ProbeResponse{"a:1": initialMember("a")}, 4},
		{`the join addresses ["b:1"] do not respond`, map[string]*parakvv1.ProbeResponse{"a:1": initialMember("a", "b:1"), "b:1": nil}, 0},
		{`2 nodes are waiting in the zones ["a" "b"], expected 3 zones`, map[string]*parakvv1.ProbeResponse{"a:1": initialMember("a"), "b:1": initialMember("b")}, 0},
	} {
		initialMembers, err := listInitialMembers(test.responses)
		if missing := describeMissingNodes(test.responses, initialMembers, test.nodeCount); err != nil || missing != test.expected {
			t.Errorf("missing=%q, error=%v, expected %q", missing, err, test.expected)
		}
	}
	if _, err := listInitialMembers(map[string]*parakvv1.ProbeResponse{"x:1": initialMember("a"), "y:1": initialMember("a")}); status.Code(err) != codes.FailedPrecondition {
		t.Errorf("error=%v for two stores at one advertised address, expected FAILED_PRECONDITION", err)
	}
}

func TestAddressesAreOrderedNumericallyByPort(t *testing.T) {
	expected := []string{"a:9", "a:10", "a:11", "b:1"}
	if sorted := slices.SortedFunc(slices.Values([]string{"b:1", "a:11", "a:9", "a:10"}), compareAddresses); !slices.Equal(sorted, expected) {
		t.Fatalf("sorted=%q, expected %q", sorted, expected)
	}
}

func getError[Response any](_ Response, err error) error { return err }

func TestInitializeCanBeRepeatedAfterTheInitiatorHasMoved(t *testing.T) {
	processes := startProcesses(t, 3)
	for _, p := range processes {
		member := p.member.Load()
		held := &reservation{initiatorStoreID: processes[1].member.Load().storeID, initiatorAddress: processes[2].config.Address}
		held.directory.ClusterID = 1
		member.record.reservation = held
	}
	if response, err := processes[1].initializeCluster(); err != nil || requireOneCluster(t, processes) != response.ClusterId {
		t.Fatalf("response=%v, error=%v", response, err)
	}
}

func TestNodeWithAnotherPeerProtocolIsRejected(t *testing.T) {
	processes := startProcesses(t, 3)
	processes[1].isEarlierRelease.Store(true)
	layout := directory.Layout{ClusterID: 1}
	for _, p := range processes {
		layout.Nodes = append(layout.Nodes, directory.Node{StoreID: p.member.Load().storeID, Address: p.config.Address, Zone: p.config.Zone})
	}
	d, err := directory.Build(layout)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	member, earlier := processes[0].member.Load(), processes[1].member.Load().describeSelf()
	earlier.ClusterId, earlier.PeerProtocolVersion = d.ClusterID, 0
	for name, err := range map[string]error{
		"init with it":    getError(processes[0].initializeCluster()),
		"init by it":      getError(member.Reserve(ctx, &parakvv1.ReserveRequest{Initiator: earlier, Directory: codec.Append(nil, d)})),
		"join by it":      checkRegistration(d, earlier),
		"join through it": getError(member.WaitForAdmission(ctx)),
	} {
		if status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), "peer_protocol_version=0") {
			t.Errorf("%s: error=%v, expected INVALID_ARGUMENT with the version", name, err)
		}
	}
}

func TestProbeReceivesDirectoryChangesAboveTheDefaultMessageLimit(t *testing.T) {
	p := startProcesses(t, 1)[0]
	var pool adminclient.Pool
	defer pool.Close()
	if _, failures := p.member.Load().sendProbes(t.Context(), &pool, p.config.JoinAddresses, &parakvv1.ProbeRequest{DirectoryVersion: 1}); failures[0] != nil {
		t.Fatal(failures[0])
	}
}
