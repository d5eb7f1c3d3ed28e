package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/harness/history"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

const (
	// statusPollTime is reserved for the count of the STAGING records.
	statusPollTime = 300 * time.Millisecond
	// StrandedReadsLeadTime is how long before CrashTime to call MeasureStrandedReads.
	StrandedReadsLeadTime = 4 * time.Second
	// checkDelay keeps the final reads out of the recovery of a concurrent load.
	checkDelay = 3 * time.Second
)

// StrandedReadsConfig describes a run of MeasureStrandedReads.
type StrandedReadsConfig struct {
	Endpoints []string
	// TLSDirectory holds an admin's identity. Empty is plaintext.
	TLSDirectory string
	// Coordinator is the advertised address of a node with fault injection. Every transaction that
	// it coordinates is stranded, also those of other clients.
	Coordinator                string
	StrandedCount, ReaderCount int
	// CrashTime delays the run, so that CrashCoordinator is called at about that time.
	CrashTime        time.Time
	CrashCoordinator func(context.Context) error
}

// GetDefaultStrandedReadsConfig has the counts of the scenario coordinator-crash.
func GetDefaultStrandedReadsConfig() StrandedReadsConfig {
	defaults := GetDefaultConfig()
	return StrandedReadsConfig{StrandedCount: defaults.StrandedCount, ReaderCount: defaults.ReaderCount}
}

// StrandedReadsReport is the result of MeasureStrandedReads. docs/reference/bench.md defines its JSON fields.
type StrandedReadsReport struct {
	StrandedCount       int      `json:"stranded_count"`
	ReaderCount         int      `json:"reader_count"`
	MedianReaderStallMS float64  `json:"median_reader_stall_ms"`
	MaxReaderStallMS    float64  `json:"max_reader_stall_ms"`
	CommittedCount      int      `json:"committed_count"`
	ViolationCount      int      `json:"violation_count"`
	Violations          []string `json:"violations,omitempty"`
}

// strandedReads is the state of MeasureStrandedReads.
type strandedReads struct {
	*recorder
	config    StrandedReadsConfig
	admin     *adminclient.Pool
	cluster   *parakvv1.GetClusterResponse
	stranding *stranding
	readers   *load
}

// MeasureStrandedReads strands transfers on a coordinator of a running cluster, crashes that node, measures
// the reads of their keys and checks their history. It adds no other load, and leaves the node down.
// The report is nil if the node was not crashed. The error includes the first violation.
func MeasureStrandedReads(ctx context.Context, config StrandedReadsConfig) (*StrandedReadsReport, error) {
	credentials, err := certs.Load(config.TLSDirectory)
	if err = errors.Join(err, checkStrandingCounts(config.StrandedCount, config.ReaderCount)); err != nil {
		return nil, err
	}
	r := &strandedReads{recorder: newRecorder(), config: config, admin: &adminclient.Pool{Credentials: credentials}}
	defer r.admin.Close()
	if r.cluster, err = r.admin.DescribeCluster(ctx, config.Endpoints); err != nil {
		return nil, err
	}
	index := slices.IndexFunc(r.cluster.Nodes, func(node *parakvv1.NodeAddress) bool { return node.Address == config.Coordinator })
	if index < 0 {
		return nil, fmt.Errorf("coordinator=%q is not the advertised address of any of the %d nodes", config.Coordinator, len(r.cluster.Nodes))
	}
	// The clients stay connected until the check has ended.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := r.prepareClients(ctx); err != nil {
		return nil, err
	}
	defer r.stranding.abandonRequests()
	report := &StrandedReadsReport{ReaderCount: config.ReaderCount}
	if report.StrandedCount, err = r.strandTransfers(ctx, r.cluster.Nodes[index].NodeId); err != nil {
		return nil, errors.Join(err, r.clearFaults(ctx))
	}
	_, waitForReaders := r.stranding.startReaders(ctx, r.readers, config.ReaderCount)
	err = config.CrashCoordinator(ctx)
	if report.MaxReaderStallMS = waitForReaders(); err != nil {
		return nil, errors.Join(fmt.Errorf("crash coordinator=%q: %w", config.Coordinator, err), r.clearFaults(ctx))
	}
	report.MedianReaderStallMS = r.readers.computeMedianStallMS()
	err = errors.Join(requireStrandedCount(report.StrandedCount, config.StrandedCount), r.checkResults(ctx, report))
	return report, err
}

// prepareClients connects a client per zone and one to the coordinator, and opens the accounts.
func (r *strandedReads) prepareClients(ctx context.Context) (err error) {
	connect := func(config client.Config) (*client.DB, error) {
		config.TLSDirectory = r.config.TLSDirectory
		db, err := client.Connect(ctx, config)
		if err == nil {
			context.AfterFunc(ctx, func() { db.Close() })
		}
		return db, err
	}
	r.readers = &load{recorder: r.recorder}
	var zones []string
	for _, node := range r.cluster.Nodes {
		if !slices.Contains(zones, node.Zone) {
			db, err := connect(client.Config{Endpoints: r.config.Endpoints, Zone: node.Zone})
			if err != nil {
				return err
			}
			zones, r.readers.clients = append(zones, node.Zone), append(r.readers.clients, db)
		}
	}
	// Runs on one cluster share no key.
	keys := keySpace{namespace: fmt.Sprintf("stranded-%08x", rand.Uint32())}
	for _, prefix := range listPartitionPrefixes(int(r.cluster.RangeCount)) {
		keys.partitions = append(keys.partitions, partition{prefix: string(prefix)})
	}
	s, l := newStranding(rand.New(rand.NewPCG(rand.Uint64(), 0)), keys, addStrandingMargin(r.config.StrandedCount))
	if s.db, err = connect(makeCoordinatorConfig(r.config.Coordinator)); err != nil {
		return err
	}
	r.stranding = s
	return l.openAccounts(ctx, r.recorder, r.readers.clients.getClient(0))
}

func (r *strandedReads) setFaults(ctx context.Context, faults *parakvv1.SetFaultsRequest) error {
	return r.admin.CallNode(r.config.Coordinator, func(connection *grpc.ClientConn) error {
		_, err := parakvv1.NewAdminClient(connection).SetFaults(ctx, faults)
		return err
	})
}

// clearFaults also works after ctx has ended, so that an interrupted run leaves a working node.
func (r *strandedReads) clearFaults(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	return r.setFaults(ctx, &parakvv1.SetFaultsRequest{})
}

// strandTransfers returns the number of the coordinator's STAGING records, at CrashTime.
func (r *strandedReads) strandTransfers(ctx context.Context, coordinatorID uint32) (strandedCount int, err error) {
	err = runSteps(
		func() error {
			return timers.SleepUntil(ctx, r.config.CrashTime.Add(-strandingTime-settleTime-statusPollTime))
		},
		func() error {
			return r.setFaults(ctx, &parakvv1.SetFaultsRequest{StrandTransactions: true, LostWriteFraction: lostWriteFraction})
		},
		func() error { r.stranding.sendTransfers(ctx, r.recorder); return timers.SleepFor(ctx, settleTime) },
	)
	if err != nil {
		return 0, err
	}
	var addresses []string
	for _, node := range r.cluster.Nodes {
		addresses = append(addresses, node.Address)
	}
	for _, status := range r.admin.GetStatuses(ctx, addresses) {
		strandedCount += int(status.GetStagingRecordCountsByCoordinator()[coordinatorID])
	}
	return strandedCount, timers.SleepUntil(ctx, r.config.CrashTime)
}

func (r *strandedReads) checkResults(ctx context.Context, report *StrandedReadsReport) error {
	r.stranding.abandonRequests()
	ambiguous := slices.DeleteFunc(slices.Clone(r.attempts), func(a *attempt) bool { return a.Result != history.ResultAmbiguous })
	err := runSteps(
		func() error { return timers.SleepFor(ctx, checkDelay) },
		func() error { _, err := r.queryOutcomes(ctx, r.readers.clients, ambiguous); return err },
		func() error { return r.readFinalState(ctx, r.readers.clients) },
	)
	if err != nil {
		return err
	}
	// Every outcome is queried within seconds, so none may have expired.
	report.CommittedCount = r.checkHistory(year)
	if report.ViolationCount, report.Violations = r.violationCount, r.violations; report.ViolationCount > 0 {
		return fmt.Errorf("violation_count=%d; the first: %s", report.ViolationCount, report.Violations[0])
	}
	return nil
}
