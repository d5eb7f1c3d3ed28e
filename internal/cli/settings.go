package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
)

// settingFlag connects a flag of `settings set` to its field in a message.
type settingFlag struct {
	name, usage  string
	microseconds **uint64
}

func listSettingFlags(settings *parakvv1.ClusterSettings) []settingFlag {
	return []settingFlag{
		{"history-retention", "how long past versions stay readable", &settings.HistoryRetentionMicroseconds},
		{"outcome-retention", "how long the outcome of a transaction stays known", &settings.OutcomeRetentionMicroseconds},
		{"change-retention", "how long the change feed keeps a commit; 0 turns it off", &settings.ChangeRetentionMicroseconds},
		{"repair-delay", "how long a node is unreachable before its replicas are rebuilt", &settings.RepairDelayMicroseconds},
		{"max-blocking-time", "how long an open transaction may block other requests", &settings.MaxBlockingTimeMicroseconds},
	}
}

func newSettingsCommand() *cobra.Command {
	command := newCommandGroup("settings", "Show and change the retentions and time limits of a running cluster")
	command.AddCommand(newSettingsShowCommand(), newSettingsSetCommand())
	return command
}

// newSettingsSubcommand returns a command that prints the settings that call returns.
func newSettingsSubcommand(name string, call func(*cobra.Command, *adminclient.Placement) (*parakvv1.ClusterSettings, error)) *cobra.Command {
	var report reportFlags
	command := newPlacementSubcommand(name, func(command *cobra.Command, cluster *adminclient.Placement, _ []string) error {
		settings, err := call(command, cluster)
		if err != nil {
			return err
		}
		return report.printReport(command.OutOrStdout(), settings, func(table io.Writer) {
			for _, flag := range listSettingFlags(settings) {
				if value := *flag.microseconds; value != nil {
					fmt.Fprintf(table, "%s\t%v\t%s\n", flag.name, time.Duration(*value)*time.Microsecond, flag.usage)
				}
			}
		})
	})
	addJSONResultFlag(command, &report.json)
	return command
}

func newSettingsShowCommand() *cobra.Command {
	command := newSettingsSubcommand("show", func(command *cobra.Command, cluster *adminclient.Placement) (*parakvv1.ClusterSettings, error) {
		return cluster.GetClusterSettings(command.Context())
	})
	command.Short = "Show the cluster's settings"
	return command
}

func newSettingsSetCommand() *cobra.Command {
	command := newSettingsSubcommand("set", func(command *cobra.Command, cluster *adminclient.Placement) (*parakvv1.ClusterSettings, error) {
		changes, err := readSettingFlags(command)
		if err != nil {
			return nil, err
		}
		return cluster.SetClusterSettings(command.Context(), changes)
	})
	command.Short = "Change the given settings, and keep the others"
	command.Example = "  parakv settings set --history-retention 6h --endpoints 127.0.0.1:7401"
	for _, flag := range listSettingFlags(&parakvv1.ClusterSettings{}) {
		command.Flags().Duration(flag.name, 0, flag.usage)
	}
	return command
}

// readSettingFlags returns the settings whose flags were given.
func readSettingFlags(command *cobra.Command) (*parakvv1.ClusterSettings, error) {
	changes := &parakvv1.ClusterSettings{}
	var names []string
	for _, flag := range listSettingFlags(changes) {
		names = append(names, "--"+flag.name)
		duration, err := command.Flags().GetDuration(flag.name)
		switch {
		case err != nil:
			return nil, err
		case duration != 0 && duration < time.Millisecond:
			return nil, fmt.Errorf("--%s=%v must be at least 1ms", flag.name, duration)
		case command.Flags().Changed(flag.name):
			*flag.microseconds = new(uint64(duration.Microseconds()))
		}
	}
	if changes.SizeVT() == 0 {
		return nil, fmt.Errorf("pass at least one of %s", strings.Join(names, ", "))
	}
	return changes, nil
}
