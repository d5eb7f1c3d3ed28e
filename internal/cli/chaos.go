package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/lemonfield-pay/parakv/internal/harness/chaos"
	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

// scenariosByFlag lists the scenarios to which each variant flag applies.
var scenariosByFlag = map[string][]chaos.Scenario{
	"failure":         {chaos.ScenarioCoordinatorCrash, chaos.ScenarioZoneOutage, chaos.ScenarioMajorityLoss, chaos.ScenarioProduction},
	"stranded":        {chaos.ScenarioCoordinatorCrash},
	"readers":         {chaos.ScenarioCoordinatorCrash},
	"lost-group":      {chaos.ScenarioMajorityLoss},
	"clock-offsets":   {chaos.ScenarioClockSkew, chaos.ScenarioRandom},
	"slow-resource":   {chaos.ScenarioSlowNode},
	"stall-time":      {chaos.ScenarioSlowNode},
	"next-executable": {chaos.ScenarioUpgrade, chaos.ScenarioProduction},
	"run-time":        {chaos.ScenarioSlowNode},
}

func newChaosCommand() *cobra.Command {
	config, options := chaos.GetDefaultConfig(), localcluster.GetDefaultOptions()
	config.OwnsProcess = true
	command := &cobra.Command{
		Use:   "chaos --scenario NAME",
		Short: "Run a fault scenario on a temporary cluster and check the client history",
		Example: "  parakv chaos --scenario random --duration 1m\n" +
			"  parakv chaos --scenario coordinator-crash --failure pause --nodes 60 --json",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.SortFlags = false
	addScenarioFlags(flags, &config)
	asJSON := flags.Bool("json", false, "print the report as one JSON object")
	flags.AddFlagSet(newClusterFlagSet(&options))
	flags.Lookup("enable-fault-injection").Hidden = true
	outcomeRetention := flags.Lookup("outcome-retention")
	outcomeRetention.Hidden = true
	parentDirectory := addParentDirectoryFlag(flags)

	command.RunE = func(command *cobra.Command, _ []string) error {
		if config.Scenario == chaos.ScenarioProduction && !flags.Changed("rate") {
			config.Rate = chaos.ProductionRate
		}
		if config.Scenario == chaos.ScenarioProduction && !flags.Changed("duration") {
			config.Duration = chaos.ProductionDuration
		}
		if err := config.Validate(); err != nil {
			return err
		}
		if err := checkVariantFlags(flags, config.Scenario); err != nil {
			return err
		}
		if outcomeRetention.Changed {
			return fmt.Errorf("outcome-retention=%s does not apply to chaos, because each scenario sets the retention that its checks need", outcomeRetention.Value)
		}
		report, err := runScenario(command, *parentDirectory, options, config)
		if report == nil {
			return err
		}
		if report.ViolationCount > 0 {
			err = errors.Join(err, fmt.Errorf("scenario=%s failed with violation_count=%d and seed=%d; the first: %s",
				report.Scenario, report.ViolationCount, report.Seed, report.Violations[0]))
		}
		if *asJSON {
			return errors.Join(err, json.NewEncoder(command.OutOrStdout()).Encode(report))
		}
		return errors.Join(err, printChaosReport(command.OutOrStdout(), *report))
	}
	return command
}

func addScenarioFlags(flags *pflag.FlagSet, config *chaos.Config) {
	flags.StringVar((*string)(&config.Scenario), "scenario", "", fmt.Sprintf("one of %v", chaos.ListScenarios()))
	flags.Uint64Var(&config.Seed, "seed", config.Seed, "seed of the requests and faults")
	flags.Lookup("seed").DefValue = "random"
	flags.DurationVar(&config.Duration, "duration", config.Duration, "how long the faults last")
	flags.Float64Var(&config.Rate, "rate", config.Rate, "requests per second of the recorded load")
	flags.IntVar(&config.ListSpanCount, "list-spans", 0, "spans that the interactive transactions share (default 64 per 500 requests per second)")
	flags.BoolVar(&config.IsMachineBusy, "busy-machine", false, "omit the checks of read stalls and availability that need idle cores")
	flags.StringVar((*string)(&config.Failure), "failure", string(config.Failure), "how nodes fail: kill, pause or partition")
	flags.IntVar(&config.StrandedCount, "stranded", config.StrandedCount, "fewest STAGING transactions when their coordinator fails")
	flags.IntVar(&config.ReaderCount, "readers", config.ReaderCount, "concurrent readers of the stranded keys")
	flags.StringVar((*string)(&config.LostGroup), "lost-group", string(config.LostGroup), "the group that loses its majority: data or system")
	flags.DurationSliceVar(&config.ClockOffsets, "clock-offsets", config.ClockOffsets, "wall clock errors, each applied in both directions")
	flags.StringVar((*string)(&config.SlowResource), "slow-resource", string(config.SlowResource), "what is slow on the slow node: process, disk or link")
	flags.DurationVar(&config.StallTime, "stall-time", config.StallTime, "length of each pause of the process, or delay of each sync or frame")
	flags.StringVar(&config.NextExecutable, "next-executable", "", "`path` of the parakv binary to upgrade to")
	flags.DurationVar(&config.RunTime, "run-time", config.RunTime, "how long the slow process runs between pauses")
}

func checkVariantFlags(flags *pflag.FlagSet, scenario chaos.Scenario) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		if scenarios, isVariant := scenariosByFlag[flag.Name]; isVariant && !slices.Contains(scenarios, scenario) {
			err = fmt.Errorf("%s=%s applies only to scenarios %q, but scenario=%q", flag.Name, flag.Value, scenarios, scenario)
		}
	})
	return err
}

func runScenario(command *cobra.Command, parentDirectory string, options localcluster.Options, config chaos.Config) (*chaos.Report, error) {
	cluster, _, err := startCluster(command, localcluster.StartTemporary, parentDirectory, config.AdjustOptions(options))
	if err != nil {
		return nil, err
	}
	progress := newProgressDisplay(command.ErrOrStderr())
	defer progress.clearProgress()
	config.ReportStage = func(stage string) { progress.showProgress(stage, 0, 0) }
	report, err := chaos.Run(command.Context(), cluster, config)
	return report, errors.Join(err, cluster.Close())
}
