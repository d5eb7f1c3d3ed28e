package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// API selects how a transfer is submitted.
type API string

// The APIs of a transfer.
const (
	APIBatch       API = "batch"
	APIInteractive API = "interactive"
	APIGRPC        API = "grpc"
)

// KeyLayout selects the form of the keys.
type KeyLayout string

// The key layouts.
const (
	KeyLayoutSpread     KeyLayout = "spread"
	KeyLayoutSequential KeyLayout = "sequential"
	// KeyLayoutUnsharded is KeyLayoutSequential without client.ShardedPrefix.
	KeyLayoutUnsharded KeyLayout = "sequential-unsharded"
	KeyLayoutText      KeyLayout = "text"
)

// CommitProtocol selects the protocol of every transfer.
type CommitProtocol string

// The commit protocols.
const (
	CommitProtocolParallel CommitProtocol = "parallel"
	CommitProtocolTwoRound CommitProtocol = "two-round"
)

const (
	maxAccountCount      = 100_000_000
	maxClientCount       = 200_000
	maxRate              = 10_000_000
	maxSkew              = 4
	maxReadsPerTransfer  = 1000
	maxDuration          = 24 * time.Hour
	maxStatementDuration = time.Hour
)

// Config describes a run. Its JSON form is part of the Report.
type Config struct {
	Endpoints []string `json:"endpoints"`
	// TLSDirectory holds an admin's identity. Empty is plaintext.
	TLSDirectory string `json:"tls_directory,omitempty"`
	// Zone is the zone of all clients. Empty spreads them evenly over the zones.
	Zone string `json:"zone"`
	// Discovery lets the clients use nodes other than Endpoints.
	Discovery bool `json:"discovery"`
	// Rate is transfers per second, with Poisson arrivals. Zero is a closed loop.
	Rate float64 `json:"rate"`
	// ClientCount is the concurrency of the closed loop. Zero derives it from
	// the cluster's size.
	ClientCount           int       `json:"clients"`
	AccountCount          int       `json:"accounts"`
	Seed                  uint64    `json:"seed"`
	API                   API       `json:"api"`
	Skew                  float64   `json:"skew"`
	FeeAccountCount       int       `json:"fee_accounts"`
	KeyLayout             KeyLayout `json:"key_layout"`
	ReadsPerTransfer      float64   `json:"reads_per_transfer"`
	StatementsPerTransfer float64   `json:"statements_per_transfer"`
	// RepeatsPerTransfer is the share of committed transfers that are sent again after their response.
	RepeatsPerTransfer float64 `json:"repeats_per_transfer"`
	Audit              bool    `json:"audit"`
	// ScanCount is the number of concurrent scans of all keys.
	ScanCount int `json:"scans"`
	// Feed adds a consumer of the change feed, which starts FeedDelay after the load.
	Feed           bool           `json:"feed"`
	FeedDelay      time.Duration  `json:"-"`
	CommitProtocol CommitProtocol `json:"commit_protocol"`
	// ReturnBalances makes each transfer ask for the new balance of its source.
	ReturnBalances bool `json:"return_balances"`
	// ExpireAfter, if not zero, is the age of the expiry rules of ExpireTables.
	ExpireAfter  time.Duration `json:"-"`
	ExpireTables []string      `json:"-"`
	// PreloadBytes is the ledger history per node that is imported before the load.
	PreloadBytes int64 `json:"preload_bytes"`
	// NodeFigures measures R and polls the status of every node. One of several
	// concurrent runs is enough for that.
	NodeFigures bool `json:"node_figures"`
	// IncludeHistograms adds encoded histograms to the Report.
	IncludeHistograms bool `json:"-"`

	// Warmup is load that is checked but not measured.
	Warmup   time.Duration `json:"-"`
	Duration time.Duration `json:"-"`
	// Timeout bounds one transfer or read, from its intended start.
	Timeout time.Duration `json:"-"`
	// StartTime delays the warm-up, so that several runs measure the same interval.
	StartTime time.Time `json:"start_time,omitzero"`

	// LimitProcessors lowers GOMAXPROCS during the load. Each idle processor makes
	// the runtime wake a thread per transfer, which doubles the generator's CPU time.
	// It also makes garbage collections rarer.
	LimitProcessors bool `json:"-"`
	// DuringLoad, if set, is called when the warm-up ends, for example to inject
	// faults. The load continues past Duration until it returns.
	DuringLoad func(context.Context, *Load) error `json:"-"`
	// FeedAudit, if set, learns which transactions the run adds to the change feed.
	FeedAudit *FeedAudit `json:"-"`
	// ReportProgress, if set, is called concurrently. total is 0 if it is unknown.
	ReportProgress func(stage string, completed, total int) `json:"-"`
}

// GetDefaultConfig returns the configuration of `parakv bench` without flags,
// with a random Seed of at most 53 bits, which every JSON reader preserves.
func GetDefaultConfig() Config {
	return Config{
		Seed:             rand.Uint64N(1 << 53),
		Discovery:        true,
		NodeFigures:      true,
		Rate:             1000,
		AccountCount:     1_000_000,
		API:              APIBatch,
		Skew:             0.99,
		KeyLayout:        KeyLayoutSpread,
		ReadsPerTransfer: 0.1,
		CommitProtocol:   CommitProtocolParallel,
		Warmup:           time.Second,
		Duration:         10 * time.Second,
		Timeout:          5 * time.Second,
		ExpireTables:     []string{"request", "audit"},
	}
}

// EnableMixedRequests adds the other requests of examples/ledger to the transfers.
func (c *Config) EnableMixedRequests() {
	c.ReadsPerTransfer, c.StatementsPerTransfer, c.RepeatsPerTransfer, c.Audit = 1, 0.04, 0.01, true
}

// Validate checks everything that does not depend on the cluster.
func (c *Config) Validate() error {
	var closedLoopErr, startTimeErr, statementErr, balanceErr error
	if c.ReturnBalances && c.API == APIInteractive {
		balanceErr = fmt.Errorf("return-balances needs adds, which api=%s does not use", c.API)
	}
	if c.ClientCount != 0 && c.Rate != 0 {
		closedLoopErr = fmt.Errorf("clients=%d needs rate=0, but rate=%v", c.ClientCount, c.Rate)
	}
	if !c.StartTime.IsZero() && time.Until(c.StartTime) < 0 {
		startTimeErr = fmt.Errorf("start-time=%s is in the past", c.StartTime.Format(time.RFC3339))
	}
	if c.StatementsPerTransfer > 0 && c.Duration > maxStatementDuration {
		statementErr = fmt.Errorf("duration=%v must be at most %v with statements-per-transfer=%v", c.Duration, maxStatementDuration, c.StatementsPerTransfer)
	}
	return errors.Join(
		CheckBounds("rate", c.Rate, 0, maxRate),
		CheckBounds("clients", c.ClientCount, 0, maxClientCount),
		CheckBounds("accounts", c.AccountCount, 2, maxAccountCount),
		CheckBounds("fee-accounts", c.FeeAccountCount, 0, maxAccountCount),
		CheckBounds("preload-bytes", c.PreloadBytes, 0, maxPreloadBytes),
		CheckBounds("scans", c.ScanCount, 0, maxScanCount),
		CheckBounds("skew", c.Skew, 0, maxSkew),
		CheckBounds("reads-per-transfer", c.ReadsPerTransfer, 0, maxReadsPerTransfer),
		CheckBounds("statements-per-transfer", c.StatementsPerTransfer, 0, maxReadsPerTransfer),
		CheckBounds("repeats-per-transfer", c.RepeatsPerTransfer, 0, 1),
		CheckBounds("warmup", c.Warmup, 0, time.Hour),
		CheckBounds("duration", c.Duration, time.Millisecond, maxDuration),
		CheckBounds("timeout", c.Timeout, time.Millisecond, maxTimeout),
		CheckChoice("api", c.API, APIBatch, APIInteractive, APIGRPC),
		CheckChoice("key-layout", c.KeyLayout, KeyLayoutSpread, KeyLayoutSequential, KeyLayoutUnsharded, KeyLayoutText),
		CheckChoice("commit-protocol", c.CommitProtocol, CommitProtocolParallel, CommitProtocolTwoRound),
		c.validateExpiry(),
		closedLoopErr, startTimeErr, statementErr, balanceErr,
	)
}

// CheckBounds returns an error that names the flag unless value is within the bounds.
func CheckBounds[T ~int | ~int64 | ~float64](name string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s=%v must be between %v and %v", name, value, minimum, maximum)
}

// CheckChoice returns an error that names the flag unless value is one of choices.
func CheckChoice[T ~string](name string, value T, choices ...T) error {
	if slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("%s=%q must be one of %q", name, value, choices)
}

func (c *Config) reportProgress(stage string, completed, total int) {
	if c.ReportProgress != nil {
		c.ReportProgress(stage, completed, total)
	}
}
