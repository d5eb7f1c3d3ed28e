package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
	"github.com/lemonfield-pay/parakv/internal/harness/workload"
)

// benchResult is the JSON output of `bench`.
type benchResult struct {
	*workload.Report
	Local bool `json:"local"`
	*localBenchFields
}

// localBenchFields are the JSON fields that only a run with --local has.
type localBenchFields struct {
	Nodes               int      `json:"nodes"`
	Ranges              int      `json:"ranges"`
	Groups              int      `json:"groups"`
	ZoneDelayMS         float64  `json:"zone_delay_ms"`
	ZoneJitterMS        float64  `json:"zone_jitter_ms"`
	NodeFlags           []string `json:"node_flags,omitempty"`
	ClusterStartSeconds float64  `json:"cluster_start_seconds"`
	Cold                bool     `json:"cold"`
	// IsDurable is false if the nodes kept their data in memory.
	IsDurable bool `json:"is_durable"`
}

func newBenchCommand() *cobra.Command {
	config, options := workload.GetDefaultConfig(), localcluster.GetDefaultOptions()
	config.LimitProcessors = true
	command := &cobra.Command{
		Use:   "bench (--endpoints ADDRESSES | --local)",
		Short: "Run the ledger workload, measure it and check every result",
		Example: "  parakv bench --local --rate 5000 --duration 30s\n" +
			"  parakv bench --endpoints 127.0.0.1:7001 --rate 0 --api interactive --skew 0 --json",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.SortFlags = false
	addWorkloadFlags(flags, &config)
	isMixed := flags.Bool("mixed", false, "default to --reads-per-transfer 1 --statements-per-transfer 0.04 --repeats-per-transfer 0.01 --audit")
	asJSON := flags.Bool("json", false, "print the report as one JSON object")
	isLocal := flags.Bool("local", false, "run against a temporary local cluster, described by the flags below")
	localFlags := newClusterFlagSet(&options)
	parentDirectory := addParentDirectoryFlag(localFlags)
	localFlags.BoolVar(&options.IsMemoryBacked, "memory-backed", false, "keep the data on tmpfs, to show the software's share of the latency; nothing is durable")
	isCold := localFlags.Bool("cold", false, "keep the tables out of the page cache (Linux)")
	flags.AddFlagSet(localFlags)
	command.MarkFlagsMutuallyExclusive("cold", "memory-backed")
	command.MarkFlagsOneRequired("endpoints", "local")
	command.MarkFlagsMutuallyExclusive("endpoints", "local")

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		localFlags.VisitAll(func(flag *pflag.Flag) {
			if flag.Changed && !*isLocal {
				err = fmt.Errorf("%s=%s needs --local", flag.Name, flag.Value)
			}
		})
		if config.ExpireAfter != 0 && !flags.Changed("key-layout") {
			config.KeyLayout = workload.KeyLayoutText
		}
		if *isMixed {
			applyMixedDefaults(flags, &config)
		}
		if err = errors.Join(err, config.Validate()); err != nil {
			return err
		}
		if !flags.Changed("discovery") {
			config.Discovery = config.Zone == ""
		}
		if config.TLSDirectory = getTLSDirectory(command); config.TLSDirectory != "" && *isLocal {
			return errors.New("--tls-directory needs --endpoints; with --local, pass --tls")
		}
		var result benchResult
		switch {
		case *isCold:
			result, err = runColdWorkload(command, *parentDirectory, options, config)
		case *isLocal:
			result, err = runLocalWorkload(command, *parentDirectory, options, func(*localcluster.Cluster) workload.Config { return config })
		default:
			result.Report, err = runWorkload(command, config)
		}
		if err != nil {
			return err
		}
		return printAndCheckResult(command, result, *asJSON)
	}
	command.AddCommand(newBenchMergeCommand(), newBenchStrandedCommand())
	return command
}

// applyMixedDefaults keeps the values of the flags that were passed.
func applyMixedDefaults(flags *pflag.FlagSet, config *workload.Config) {
	passed := *config
	config.EnableMixedRequests()
	if flags.Changed("reads-per-transfer") {
		config.ReadsPerTransfer = passed.ReadsPerTransfer
	}
	if flags.Changed("statements-per-transfer") {
		config.StatementsPerTransfer = passed.StatementsPerTransfer
	}
	if flags.Changed("repeats-per-transfer") {
		config.RepeatsPerTransfer = passed.RepeatsPerTransfer
	}
	if flags.Changed("audit") {
		config.Audit = passed.Audit
	}
}

func printAndCheckResult(command *cobra.Command, result benchResult, asJSON bool) (err error) {
	if asJSON {
		err = json.NewEncoder(command.OutOrStdout()).Encode(result)
	} else {
		err = printBenchResult(command.OutOrStdout(), result)
	}
	return errors.Join(err, checkViolations(result.Report))
}

func addWorkloadFlags(flags *pflag.FlagSet, config *workload.Config) {
	flags.StringSliceVar(&config.Endpoints, "endpoints", nil, "HOST:PORT addresses of nodes of an existing cluster")
	flags.Float64Var(&config.Rate, "rate", config.Rate, "transfers per second with Poisson arrivals; 0 is a closed loop at peak throughput")
	flags.IntVar(&config.ClientCount, "clients", 0, "concurrent transfers of the closed loop (default: derived from the cluster's size)")
	flags.DurationVar(&config.Duration, "duration", config.Duration, "measured time")
	flags.DurationVar(&config.Warmup, "warmup", config.Warmup, "unmeasured load before the measured time")
	flags.DurationVar(&config.Timeout, "timeout", config.Timeout, "limit of one transfer or read, from its intended start")
	flags.IntVar(&config.AccountCount, "accounts", config.AccountCount, "number of accounts")
	flags.Int64Var(&config.PreloadBytes, "preload-bytes", 0, "ledger history per node to import before the load")
	flags.Uint64Var(&config.Seed, "seed", config.Seed, "seed of the transfers and their arrivals")
	flags.Lookup("seed").DefValue = "random"
	flags.StringVar((*string)(&config.API), "api", string(config.API), "batch; interactive to read both balances and then write; or grpc for unary batches to all nodes in turn")
	flags.Float64Var(&config.Skew, "skew", config.Skew, "Zipf exponent for both accounts; 0 is uniform")
	flags.IntVar(&config.FeeAccountCount, "fee-accounts", 0, "number of balances that receive the fees; with 0, each fee is a new row")
	flags.StringVar((*string)(&config.KeyLayout), "key-layout", string(config.KeyLayout), "spread; sequential or sequential-unsharded for time-ordered audit keys; or text for prefixes such as balance/")
	flags.Float64Var(&config.ReadsPerTransfer, "reads-per-transfer", config.ReadsPerTransfer, "concurrent balance reads per transfer")
	flags.Float64Var(&config.StatementsPerTransfer, "statements-per-transfer", 0, "concurrent statements per transfer, each a balance and its 20 latest entries")
	flags.Float64Var(&config.RepeatsPerTransfer, "repeats-per-transfer", 0, "share of committed transfers that are sent again after their response")
	flags.BoolVar(&config.ReturnBalances, "return-balances", false, "each transfer gets the new balance of its source, which the check verifies")
	flags.BoolVar(&config.Feed, "feed", false, "consume the change feed and check it against the committed transfers; turns the feed on")
	flags.DurationVar(&config.FeedDelay, "feed-delay", 0, "with --feed, start the consumer this far behind, and measure its catch-up")
	flags.DurationVar(&config.ExpireAfter, "expire-after", 0, "set expiry rules of this age for the run's own rows; implies --key-layout text")
	flags.StringSliceVar(&config.ExpireTables, "expire-tables", config.ExpireTables, "what --expire-after deletes: request (the idempotency keys), audit or fee")
	flags.IntVar(&config.ScanCount, "scans", 0, "concurrent scans of all keys, repeated without a pause during the load")
	flags.BoolVar(&config.Audit, "audit", false, "read all balances from snapshots repeatedly during the load")
	flags.StringVar((*string)(&config.CommitProtocol), "commit-protocol", string(config.CommitProtocol), "parallel or two-round")
	flags.StringVar(&config.Zone, "zone", "", "put all clients in this zone (default: spread them over the zones)")
	flags.BoolVar(&config.Discovery, "discovery", false, "also use nodes that --endpoints does not list (default: true without --zone)")
	flags.TimeVar(&config.StartTime, "start-time", time.Time{}, []string{time.RFC3339}, "RFC 3339 time at which the warm-up starts, to align several processes")
	flags.BoolVar(&config.NodeFigures, "node-figures", config.NodeFigures, "measure R and poll every node's status; one of several processes is enough")
	flags.BoolVar(&config.IncludeHistograms, "histograms", false, "add the histograms that 'bench merge' needs to the JSON output")
}

func runWorkload(command *cobra.Command, config workload.Config) (*workload.Report, error) {
	progress := newProgressDisplay(command.ErrOrStderr())
	defer progress.clearProgress()
	config.ReportProgress = progress.showProgress
	return workload.Run(command.Context(), config)
}

// runLocalWorkload runs the workload that configure returns on a temporary cluster.
func runLocalWorkload(
	command *cobra.Command, parentDirectory string, options localcluster.Options, configure func(*localcluster.Cluster) workload.Config,
) (benchResult, error) {
	cluster, startDuration, err := startCluster(command, localcluster.StartTemporary, parentDirectory, options)
	if err != nil {
		return benchResult{}, err
	}
	options.LeaveDedicatedCores()
	config := configure(cluster)
	config.Endpoints, config.TLSDirectory = localcluster.ListAddresses(cluster.ListNodes()), cluster.GetTLSDirectory()
	report, err := runWorkload(command, config)
	// The logs are about to be deleted, and they explain a node that has exited.
	if exitErr := cluster.CheckRunning(); exitErr != nil {
		fmt.Fprintln(command.ErrOrStderr(), "parakv: warning:", exitErr)
	}
	if report != nil && report.ViolationCount > 0 {
		directory, keepErr := cluster.KeepData(command.Context())
		if err = errors.Join(err, keepErr); keepErr == nil {
			fmt.Fprintf(command.ErrOrStderr(), "parakv: kept the data and logs of the failed check in directory=%q\n", directory)
		}
	}
	return benchResult{Report: report, Local: true, localBenchFields: &localBenchFields{
		Nodes: options.NodeCount, Ranges: options.RangeCount, Groups: options.GroupCount, NodeFlags: options.NodeFlags,
		ZoneDelayMS: options.ZoneDelay.Seconds() * 1000, ZoneJitterMS: options.ZoneJitter.Seconds() * 1000,
		ClusterStartSeconds: startDuration.Seconds(), IsDurable: !options.IsMemoryBacked,
	}}, errors.Join(err, cluster.Close())
}

func checkViolations(report *workload.Report) error {
	if report.ViolationCount == 0 {
		return nil
	}
	return fmt.Errorf("the ledger check failed with violation_count=%d and seed=%d; the first: %s", report.ViolationCount, report.Seed, report.Violations[0])
}
