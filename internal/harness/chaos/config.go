package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"slices"
	"time"

	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

// Scenario names a sequence of faults.
type Scenario string

// The scenarios.
const (
	ScenarioRandom           Scenario = "random"
	ScenarioCoordinatorCrash Scenario = "coordinator-crash"
	ScenarioLargeTransaction Scenario = "large-transaction"
	ScenarioLateQuery        Scenario = "late-query"
	ScenarioZoneOutage       Scenario = "zone-outage"
	ScenarioMajorityLoss     Scenario = "majority-loss"
	ScenarioDiskLoss         Scenario = "disk-loss"
	ScenarioDiskRollback     Scenario = "disk-rollback"
	ScenarioAbandonment      Scenario = "abandonment"
	ScenarioClockSkew        Scenario = "clock-skew"
	ScenarioOverload         Scenario = "overload"
	ScenarioRebalance        Scenario = "rebalance"
	ScenarioSlowNode         Scenario = "slow-node"
	ScenarioUpgrade          Scenario = "upgrade"
	ScenarioProduction       Scenario = "production"
)

var scenarios = map[Scenario]func(*run, context.Context) error{
	ScenarioRandom:           (*run).runRandom,
	ScenarioCoordinatorCrash: (*run).runCoordinatorCrash,
	ScenarioLargeTransaction: (*run).runLargeTransaction,
	ScenarioLateQuery:        (*run).runLateQuery,
	ScenarioZoneOutage:       (*run).runZoneOutage,
	ScenarioMajorityLoss:     (*run).runMajorityLoss,
	ScenarioDiskLoss:         (*run).runDiskLoss,
	ScenarioDiskRollback:     (*run).runDiskRollback,
	ScenarioAbandonment:      (*run).runAbandonment,
	ScenarioClockSkew:        (*run).runClockSkew,
	ScenarioOverload:         (*run).runOverload,
	ScenarioRebalance:        (*run).runRebalance,
	ScenarioSlowNode:         (*run).runSlowNode,
	ScenarioUpgrade:          (*run).runUpgrade,
	ScenarioProduction:       (*run).runProduction,
}

// ListScenarios returns the scenarios in alphabetical order.
func ListScenarios() []Scenario { return slices.Sorted(maps.Keys(scenarios)) }

// Failure is the way in which nodes fail.
type Failure string

// The ways in which nodes fail.
const (
	FailureKill      Failure = "kill"
	FailurePause     Failure = "pause"
	FailurePartition Failure = "partition"
)

// GroupKind tells the system group from the groups that hold data.
type GroupKind string

// The kinds of group.
const (
	GroupData   GroupKind = "data"
	GroupSystem GroupKind = "system"
)

const (
	year = 365 * 24 * time.Hour
	// maxStrandedCount keeps the pending half below a node's admission limit.
	maxStrandedCount = 6000
	// lateQueryRetention is short enough to wait for.
	lateQueryRetention = 3 * time.Second
)

// Config describes a run.
type Config struct {
	Scenario Scenario
	// Seed selects the requests, their arrivals and the faults.
	Seed uint64
	// Duration is how long the faults last.
	Duration time.Duration
	// Rate is the requests per second of the recorded load.
	Rate float64
	// ListSpanCount, if not zero, confines the interactive transactions to that many spans at any
	// Rate, and makes them retry after an overload as early as after a conflict.
	ListSpanCount int
	// IsMachineBusy omits the checks that need idle cores: the read stalls
	// of coordinator-crash, and availability beyond what the scenario itself requires.
	IsMachineBusy bool
	// OwnsProcess lets Run lower GOMAXPROCS and enlarge the heap during the scenario.
	OwnsProcess bool

	// Failure applies to coordinator-crash, zone-outage, majority-loss and production.
	Failure Failure
	// StrandedCount and ReaderCount apply to coordinator-crash.
	StrandedCount, ReaderCount int
	// LostGroup applies to majority-loss.
	LostGroup GroupKind
	// ClockOffsets applies to clock-skew and random.
	ClockOffsets []time.Duration
	// SlowResource, StallTime and RunTime apply to slow-node.
	SlowResource       Resource
	StallTime, RunTime time.Duration
	// NextExecutable applies to upgrade and production.
	NextExecutable string

	// ReportStage, if set, is called at the start of each stage.
	ReportStage func(stage string)
}

// GetDefaultConfig returns the configuration of `parakv chaos` without flags,
// with a random Seed of at most 53 bits, which every JSON reader preserves.
func GetDefaultConfig() Config {
	return Config{
		Seed:          rand.Uint64N(1 << 53),
		Duration:      10 * time.Second,
		Rate:          500,
		Failure:       FailureKill,
		StrandedCount: 3000,
		ReaderCount:   500,
		LostGroup:     GroupData,
		SlowResource:  ResourceProcess,
		StallTime:     200 * time.Millisecond,
		RunTime:       5 * time.Millisecond,
		ClockOffsets:  []time.Duration{100 * time.Millisecond, time.Second, time.Minute, 25 * time.Hour, year},
	}
}

// Validate checks everything that does not depend on the cluster.
func (c *Config) Validate() error {
	failures := []error{
		workload.CheckChoice("scenario", c.Scenario, ListScenarios()...),
		workload.CheckBounds("duration", c.Duration, time.Second, time.Hour),
		workload.CheckBounds("rate", c.Rate, 10, 100_000),
		workload.CheckBounds("list-spans", c.ListSpanCount, 0, 100_000),
		workload.CheckChoice("failure", c.Failure, FailureKill, FailurePause, FailurePartition),
		checkStrandingCounts(c.StrandedCount, c.ReaderCount),
		workload.CheckChoice("lost-group", c.LostGroup, GroupData, GroupSystem),
		workload.CheckChoice("slow-resource", c.SlowResource, ResourceProcess, ResourceDisk, ResourceLink),
		workload.CheckBounds("stall-time", c.StallTime, 30*time.Millisecond, time.Second),
		workload.CheckBounds("run-time", c.RunTime, time.Millisecond, time.Second),
	}
	if c.Scenario == ScenarioUpgrade || c.NextExecutable != "" {
		if _, err := exec.LookPath(c.NextExecutable); err != nil {
			failures = append(failures, fmt.Errorf("next-executable=%q must be the binary of the next release: %w", c.NextExecutable, err))
		}
	}
	if len(c.ClockOffsets) == 0 {
		failures = append(failures, fmt.Errorf("clock-offsets=%v must not be empty", c.ClockOffsets))
	}
	for _, offset := range c.ClockOffsets {
		failures = append(failures, workload.CheckBounds("clock-offsets", offset, time.Millisecond, 10*year))
	}
	return errors.Join(failures...)
}

func checkStrandingCounts(strandedCount, readerCount int) error {
	return errors.Join(workload.CheckBounds("stranded", strandedCount, 50, maxStrandedCount), workload.CheckBounds("readers", readerCount, 0, 10_000))
}

// AdjustOptions returns the options of a cluster on which the scenario can run.
func (c *Config) AdjustOptions(options localcluster.Options) localcluster.Options {
	options.EnableFaultInjection = true
	// The standby of production has no cores of its own.
	options.ShareCores = options.ShareCores || c.Scenario == ScenarioProduction
	options.OutcomeRetention = c.getOutcomeRetention()
	return options
}

func (c *Config) getOutcomeRetention() time.Duration {
	switch c.Scenario {
	case ScenarioLateQuery:
		return lateQueryRetention
	case ScenarioProduction:
		return c.getProductionRetention()
	default:
		return 24 * time.Hour
	}
}
