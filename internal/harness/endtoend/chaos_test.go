package endtoend

import (
	"slices"
	"strings"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/harness/chaos"
)

// briefChaosArguments suit a machine with 2 cores.
var briefChaosArguments = []string{"chaos", "--nodes=6", "--ranges=120", "--rate=100", "--duration=2s", "--busy-machine"}

// A scenario fails by itself on a violation, or if its fault did not take effect.
// The expected fields are counts, because timings depend on the machine.
func TestChaosScenariosKeepTheGuarantees(t *testing.T) {
	cases := []struct {
		scenario       chaos.Scenario
		flags          string
		positiveFields string
	}{
		{chaos.ScenarioRandom, "--duration=8s", ""},
		{chaos.ScenarioRandom, "--duration=4s --list-spans=1", ""},
		{chaos.ScenarioCoordinatorCrash, "--stranded=200 --readers=50", "stranded_count recovery_count ambiguous_count recovered_committed_count recovered_aborted_count"},
		{chaos.ScenarioCoordinatorCrash, "--stranded=200 --readers=50 --failure=pause --groups=120", "stranded_count recovery_count"},
		// With this delay, the load always has STAGING records of its own.
		{chaos.ScenarioCoordinatorCrash, "--stranded=50 --readers=5 --rate=200 --zone-delay=50ms", "recovery_99_percent_ms"},
		{chaos.ScenarioLargeTransaction, "", "commit_ratio burst_commit_ratio loaded_burst_commit_ratio burst_transfer_p99_ratio replayed_write_count query_frame_count"},
		{chaos.ScenarioLateQuery, "", "late_coordinator_committed_count late_expired_count"},
		{chaos.ScenarioZoneOutage, "--groups=120", "outage_served_count"},
		{chaos.ScenarioZoneOutage, "--failure=partition --duration=6s", "outage_served_count"},
		{chaos.ScenarioSlowNode, "--duration=3s", "lease_move_ms lease_return_ms slow_served_fraction"},
		{chaos.ScenarioMajorityLoss, "--lost-group=system", "lost_range_count healthy_served_count"},
		{chaos.ScenarioDiskLoss, "", "snapshot_installed_count"},
		{chaos.ScenarioDiskRollback, "", "snapshot_installed_count"},
		{chaos.ScenarioAbandonment, "--nodes=3", "snapshot_installed_count"},
		{chaos.ScenarioClockSkew, "--clock-offsets=100ms,8760h", "max_clock_offset_seconds"},
		{chaos.ScenarioOverload, "--nodes=3 --duration=1s", "peak_per_second"},
		{chaos.ScenarioOverload, "--nodes=3 --duration=1s --tls", "peak_per_second"},
	}
	untested := slices.DeleteFunc(chaos.ListScenarios(), func(scenario chaos.Scenario) bool {
		return scenario == chaos.ScenarioRebalance || scenario == chaos.ScenarioUpgrade || scenario == chaos.ScenarioProduction
	})
	for _, c := range cases {
		untested = slices.DeleteFunc(untested, func(scenario chaos.Scenario) bool { return scenario == c.scenario })
		t.Run(strings.TrimSpace(string(c.scenario)+" "+c.flags), func(t *testing.T) {
			runChaosScenario(t, c.scenario, c.flags, c.positiveFields)
		})
	}
	if len(untested) > 0 {
		t.Errorf("scenarios=%q have no test", untested)
	}
}

// It mostly waits for the rounds of placement, so it runs beside the other placement tests.
func TestRebalanceScenarioKeepsTheGuarantees(t *testing.T) {
	t.Parallel()
	runChaosScenario(t, chaos.ScenarioRebalance, "--nodes=3", "split_count handover_crash_count copy_crash_count joined_node_count decommissioned_node_count")
}

func TestProductionScenarioKeepsTheGuarantees(t *testing.T) {
	runChaosScenario(t, chaos.ScenarioProduction, "--nodes=3 --duration=15s --next-executable="+buildNextRelease(t),
		"ledger_committed_count expired_row_count snapshot_installed_count finalized_version snapshot_count restored_row_count second_half_memory_bytes")
}

func runChaosScenario(t *testing.T, scenario chaos.Scenario, flags, positiveFields string) {
	t.Helper()
	report := runForJSON[map[string]any](t, slices.Concat(briefChaosArguments, []string{"--scenario", string(scenario)}, strings.Fields(flags))...)
	for _, field := range []string{"violation_count", "unresolved_count"} {
		if report[field] != 0.0 {
			t.Errorf("%s=%v with seed=%.0f, expected 0", field, report[field], report["seed"])
		}
	}
	for _, field := range strings.Fields("committed_count fault_count max_read_stall_ms max_write_stall_ms " + positiveFields) {
		if value, _ := report[field].(float64); value <= 0 {
			t.Errorf("%s=%v with seed=%.0f, expected a positive number", field, report[field], report["seed"])
		}
	}
}

func TestChaosRejectsBadFlags(t *testing.T) {
	for expected, arguments := range map[string]string{
		`scenario="" must be one of`:              "",
		`scenario="crash" must be one of`:         "--scenario=crash",
		"rate=0 must be between":                  "--scenario=random --rate=0",
		"duration=0s must be between":             "--scenario=random --duration=0s",
		`failure="stop" must be one of`:           "--scenario=zone-outage --failure=stop",
		"stranded=9000 must be between":           "--scenario=coordinator-crash --stranded=9000",
		"clock-offsets=-1s must be":               "--scenario=clock-skew --clock-offsets=-1s",
		"readers=5 applies only to":               "--scenario=overload --readers=5",
		"outcome-retention=1h0m0s does not apply": "--scenario=random --outcome-retention=1h",
		"nodes=2 must be between":                 "--scenario=random --nodes=2",
		"no range suits the healthy keys":         "--scenario=majority-loss --lost-group=system --nodes=3 --ranges=6",
	} {
		checkRejection(t, expected, append([]string{"chaos"}, strings.Fields(arguments)...)...)
	}
}
