package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/client"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
	"github.com/lemonfield-pay/parakv/internal/base/timers"
	"github.com/lemonfield-pay/parakv/internal/network/certs"
)

const (
	connectTimeout       = 10 * time.Second
	consensusSampleCount = 60
	// idleTimeout bounds the wait for the cleanup of account creation, and is the
	// time before Config.StartTime at which consensus is measured.
	idleTimeout = 2 * time.Second
	// checkInterval keeps each step of the replay well below a millisecond.
	checkInterval = 10 * time.Millisecond
)

// run is the state that the stages of Run share.
type run struct {
	config *Config
	admin  *adminclient.Pool
	// addresses are those of all nodes. measuredAddresses is empty without Config.NodeFigures.
	addresses, measuredAddresses []string
	clients                      *clientSet
	ledger                       *ledger
	history                      ledgerHistory
	// balanceIDs is nil without Config.Audit.
	balanceIDs []keyID
	responses  responseLog
	ambiguous  ambiguousQueue
	checker    *checker
	violations violationLog
	// acknowledged holds a recently acknowledged commit timestamp of each account.
	acknowledged []atomic.Uint64
	// returnedBalanceCount and unknownBalanceCount include the warm-up.
	returnedBalanceCount, unknownBalanceCount atomic.Int64
}

// Run creates the accounts, runs the load and checks the ledger. A wrong response
// is not an error: it counts in Report.ViolationCount. An error means that a
// stage could not finish.
func Run(ctx context.Context, config Config) (*Report, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	credentials, err := certs.Load(config.TLSDirectory)
	if err != nil {
		return nil, err
	}
	r := &run{config: &config, admin: &adminclient.Pool{Credentials: credentials}}
	defer r.admin.Close()
	cluster, err := r.connectToCluster(ctx)
	if err != nil {
		return nil, err
	}
	defer r.clients.closeClients()
	defer context.AfterFunc(ctx, r.clients.closeClients)()
	r.ledger = newLedger(&config)
	if config.Rate == 0 && config.ClientCount == 0 {
		config.ClientCount = r.chooseClientCount(cluster)
	}
	report := newReport(&config, cluster)
	setFeedTotals := config.FeedAudit.addRun(r.ledger)

	stageStart := time.Now()
	if err := r.createAccounts(ctx); err != nil {
		return nil, err
	}
	report.AccountCreationSeconds = time.Since(stageStart).Seconds()

	stageStart = time.Now()
	if err := r.preloadHistory(ctx); err != nil {
		return nil, err
	}
	report.PreloadSeconds = time.Since(stageStart).Seconds()

	if err := r.setExpiryRules(ctx); err != nil {
		return nil, err
	}
	defer r.prepareMemory()()
	roundTrip, err := r.measureIdleConsensus(ctx)
	if err != nil {
		return nil, err
	}
	report.ConsensusRoundTripMS = float64(roundTrip.Microseconds()) / 1000

	if err := r.runLoadWithFeed(ctx, report); err != nil {
		return nil, err
	}
	setFeedTotals(r.checker.getFeedTotals())
	if err := r.endExpiry(ctx); err != nil {
		return nil, err
	}

	stageStart = time.Now()
	if err := r.checkStoredLedger(ctx); err != nil {
		return nil, err
	}
	report.CheckSeconds = time.Since(stageStart).Seconds()
	report.CheckedTransferCount, report.CheckedKeyCount, report.SnapshotCount = r.checker.transferCount, r.checker.keyCount, r.checker.snapshotCount
	report.ReturnedBalanceCount, report.UnknownBalanceCount = r.returnedBalanceCount.Load(), r.unknownBalanceCount.Load()
	report.ExpireAfterSeconds, report.ExpiredRowCount = config.ExpireAfter.Seconds(), r.checker.expiredRowCount.Load()
	report.PeakGeneratorMemoryBytes = readOwnPeakMemory()
	report.ViolationCount, report.Violations = r.violations.count, r.violations.messages
	return report, nil
}

func (r *run) connectToCluster(ctx context.Context) (*parakvv1.GetClusterResponse, error) {
	if len(r.config.Endpoints) == 0 {
		return nil, errors.New("endpoints is empty, expected HOST:PORT addresses")
	}
	deadline := time.Now().Add(connectTimeout)
	r.admin.SelectBackend(ctx, r.config.Endpoints)
	cluster, err := r.admin.DescribeCluster(ctx, r.config.Endpoints)
	for err != nil && !adminclient.IsDenied(err) && time.Now().Before(deadline) && timers.SleepFor(ctx, pollInterval) == nil {
		cluster, err = r.admin.DescribeCluster(ctx, r.config.Endpoints)
	}
	if err != nil {
		return nil, fmt.Errorf("endpoints=%q: %w", r.config.Endpoints, err)
	}
	for _, node := range cluster.Nodes {
		r.addresses = append(r.addresses, node.Address)
	}
	if r.config.NodeFigures {
		r.measuredAddresses = r.addresses
	}
	// The measurements need the admin role. Without it they would be retried for minutes.
	for _, status := range r.admin.GetStatuses(ctx, r.config.Endpoints[:1]) {
		if adminclient.IsDenied(status.Err) {
			return nil, status.Err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if r.clients, err = connectClients(ctx, r.config, cluster.Nodes); err != nil || r.config.API != APIGRPC {
		return cluster, err
	}
	addresses := r.config.Endpoints
	if r.config.Discovery {
		addresses = r.addresses
	}
	if r.clients.unary, err = connectUnaryClient(r.config, r.admin, addresses); err != nil {
		r.clients.closeClients()
	}
	return cluster, err
}

// chooseClientCount returns a concurrency that keeps the coordinators in use
// busy and stays below their admission limit.
func (r *run) chooseClientCount(cluster *parakvv1.GetClusterResponse) int {
	const clientsPerNode, maxDerivedCount, clientsPerHottestAccount = 256, 8192, 4
	// With thousands of groups, nothing batches and the cluster is several times slower.
	const manyGroups, maxCountForManyGroups = 1000, 2560
	nodeCount := len(r.config.Endpoints)
	if r.config.Discovery {
		nodeCount = len(slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *parakvv1.NodeAddress) bool {
			return r.config.Zone != "" && node.Zone != r.config.Zone
		}))
	}
	clientCount := min(clientsPerNode*nodeCount, maxDerivedCount)
	if cluster.GroupCount >= manyGroups {
		clientCount = min(clientCount, maxCountForManyGroups)
	}
	if r.config.API == APIInteractive {
		// Interactive transfers of one account run one at a time, so more clients
		// would only wait in the queue of the busiest account until they time out.
		hottestShare := 2 * r.ledger.popularity.cumulative[0]
		clientCount = min(clientCount, int(math.Ceil(clientsPerHottestAccount/hottestShare)))
	}
	return clientCount
}

func (r *run) countLocks(ctx context.Context) (lockCount uint64) {
	for _, status := range r.admin.GetStatuses(ctx, r.measuredAddresses) {
		lockCount += status.GetLockCount()
	}
	return lockCount
}

// measureIdleConsensus returns R, at the time at which the load should start.
func (r *run) measureIdleConsensus(ctx context.Context) (time.Duration, error) {
	r.config.reportProgress("measuring the consensus round trip", 0, 0)
	if startTime := r.config.StartTime; !startTime.IsZero() && time.Now().After(startTime) {
		return 0, fmt.Errorf("start-time=%s passed before the accounts were created", startTime.Format(time.RFC3339))
	}
	if !r.config.NodeFigures {
		return 0, timers.SleepUntil(ctx, r.config.StartTime)
	}
	if err := timers.SleepUntil(ctx, r.config.StartTime.Add(-idleTimeout)); err != nil {
		return 0, err
	}
	for deadline := time.Now().Add(idleTimeout); r.countLocks(ctx) > 0 && time.Now().Before(deadline); {
		time.Sleep(pollInterval)
	}
	roundTrip, err := RetryThroughOutage(ctx, func() (time.Duration, error) {
		roundTrip, err := r.admin.MeasureConsensus(ctx, r.addresses, consensusSampleCount)
		if err != nil {
			return 0, fmt.Errorf("measure consensus: %w: %w", client.ErrUnavailable, err)
		}
		return roundTrip, nil
	})
	if err != nil {
		return 0, err
	}
	return roundTrip, timers.SleepUntil(ctx, r.config.StartTime)
}

// runCheckedLoad settles ambiguous commits and replays responses during the load, so that
// neither memory nor the outcome retention limits its duration.
func (r *run) runCheckedLoad(ctx context.Context, report *Report) error {
	var isLoadOver atomic.Bool
	group, groupContext := errgroup.WithContext(ctx)
	repeatUntilLoadEnds := func(step func() error) error {
		for !isLoadOver.Load() {
			if err := cmp.Or(step(), timers.SleepFor(groupContext, checkInterval)); err != nil {
				return err
			}
		}
		return step()
	}
	group.Go(func() error {
		defer isLoadOver.Store(true)
		return r.runLoadWithAudit(groupContext, report)
	})
	group.Go(func() error {
		return repeatUntilLoadEnds(func() error { return r.settleAmbiguousCommits(groupContext, isLoadOver.Load) })
	})
	group.Go(func() error {
		return repeatUntilLoadEnds(func() error { r.replayCompleteChunks(); return nil })
	})
	if err := group.Wait(); err != nil {
		return err
	}
	r.responses.closeLog()
	r.replayCompleteChunks()
	return nil
}

func (r *run) replayCompleteChunks() {
	for chunk := r.responses.takeCompleteChunk(); chunk != nil; chunk = r.responses.takeCompleteChunk() {
		r.checker.addChunk(chunk, time.Now())
	}
}

// runLoadWithAudit also waits for the audit snapshot that is open when the load ends.
func (r *run) runLoadWithAudit(ctx context.Context, report *Report) error {
	var isLoadOver atomic.Bool
	var usage loadUsage
	recorder, origin := newRecorder(r.config.Timeout), time.Now().Add(r.config.Warmup)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		usage, err = r.runLoad(groupContext, recorder)
		if isLoadOver.Store(true); err == nil {
			report.UnresolvedLockCount = r.countLocks(groupContext)
		}
		return err
	})
	if r.config.Audit {
		group.Go(func() (err error) {
			for sequence := uint64(0); err == nil && !isLoadOver.Load(); sequence++ {
				start := time.Since(origin)
				err = r.auditBalances(groupContext, r.clients.getClient(sequence), func(kind latencyKind) {
					recorder.recordQuery(kind, start, time.Since(origin), true)
				})
			}
			return err
		})
	}
	var scannedRowCount atomic.Int64
	isMeasured := func() bool { return time.Since(origin) >= 0 && time.Since(origin) < r.config.Duration }
	for sequence := range uint64(r.config.ScanCount) {
		group.Go(func() error {
			return repeatFullScans(groupContext, r.clients.getClient(sequence), &isLoadOver, isMeasured, &scannedRowCount)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	report.ScannedRowsPerSecond = float64(scannedRowCount.Load()) / r.config.Duration.Seconds()
	return report.addMeasurements(recorder, usage)
}
