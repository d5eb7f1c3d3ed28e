package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/admin/adminclient"
)

func newPlacementCommand() *cobra.Command {
	command := newCommandGroup("placement", "Show and steer how ranges are split and spread over the nodes")
	command.AddCommand(newPlacementShowCommand(), newPlacementSplitCommand(), newPlacementSetCommand())
	return command
}

// newPlacementSubcommand returns a command that calls the Placement service of --endpoints.
func newPlacementSubcommand(usage string, run func(*cobra.Command, *adminclient.Placement, []string) error) *cobra.Command {
	command := &cobra.Command{Use: usage, Args: cobra.NoArgs}
	var endpoints []string
	addEndpointsFlag(command, &endpoints)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		pool, err := newAdminPool(command)
		if err != nil {
			return err
		}
		defer pool.Close()
		pool.SelectBackend(command.Context(), endpoints)
		return run(command, pool.NewPlacement(endpoints), arguments)
	}
	return command
}

func newPlacementShowCommand() *cobra.Command {
	var asJSON bool
	command := newPlacementSubcommand("show", func(command *cobra.Command, placement *adminclient.Placement, _ []string) error {
		layout, err := placement.GetLayout(command.Context())
		if err != nil {
			return err
		}
		if asJSON {
			return printMessageAsJSON(command.OutOrStdout(), layout)
		}
		return printLayout(command.OutOrStdout(), layout)
	})
	command.Short = "Show the leases, replicas, bytes and load of each node"
	addJSONResultFlag(command, &asJSON)
	return command
}

func printMessageAsJSON(output io.Writer, message proto.Message) error {
	_, err := fmt.Fprintln(output, protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Format(message))
	return err
}

func printLayout(output io.Writer, layout *parakvv1.Layout) error {
	table := newAlignedWriter(output)
	fmt.Fprintf(table, "%d ranges in %d groups (%d desired, %d changing) on %d node triples.\n",
		layout.RangeCount, layout.GroupCount, layout.DesiredGroupCount, layout.ChangingGroupCount, layout.TripleCount)
	fmt.Fprintf(table, "%s\n\nID\tZONE\tADDRESS\tSTATE\tREPLICAS\tLEASES\tLEASED RANGES\tSTORED\tKEYS/S\n", formatSettings(layout.Settings))
	for _, node := range layout.Nodes {
		state := strings.ToLower(strings.TrimPrefix(node.State.String(), "NODE_STATE_"))
		if node.State == parakvv1.NodeState_NODE_STATE_DRAINING && node.Drained {
			state = "drained"
		} else if node.State != parakvv1.NodeState_NODE_STATE_DECOMMISSIONED && !node.Reachable {
			state += ", unreachable"
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%d\t%d\t%d\t%d MiB\t%d\n", node.NodeId, quoteIfUnprintable(node.Zone), quoteIfUnprintable(node.Address),
			state, node.ReplicaCount, node.LeasedGroupCount, node.LeasedRangeCount, node.StoredBytes>>20, node.KeysPerSecond)
	}
	return table.Flush()
}

func formatSettings(settings *parakvv1.PlacementSettings) string {
	return fmt.Sprintf("Settings: --max-range-bytes=%d --groups=%d --copy-bytes-per-second=%d --paused=%t",
		settings.GetMaxRangeBytes(), settings.GetFixedGroupCount(), settings.GetCopyBytesPerSecond(), settings.GetPaused())
}

func newPlacementSplitCommand() *cobra.Command {
	encoding := encodingText
	command := newPlacementSubcommand("split KEY...", func(command *cobra.Command, placement *adminclient.Placement, arguments []string) error {
		keys, err := encoding.decodeKeys(arguments)
		if err != nil {
			return err
		}
		rangeCount, err := placement.SplitRanges(command.Context(), keys)
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "The cluster has %d ranges.\n", rangeCount)
		}
		return err
	})
	command.Short, command.Args = "Make each key the start of a range", cobra.MinimumNArgs(1)
	command.Example = "  parakv placement split account/5 audit/ --endpoints 127.0.0.1:7401"
	command.Flags().Var(&encoding, "encoding", "form of the keys: text, hex or base64")
	return command
}

func newPlacementSetCommand() *cobra.Command {
	var changes parakvv1.PlacementSettings
	command := newPlacementSubcommand("set", func(command *cobra.Command, placement *adminclient.Placement, _ []string) error {
		keepIfChanged(command, "max-range-bytes", &changes.MaxRangeBytes)
		keepIfChanged(command, "groups", &changes.FixedGroupCount)
		keepIfChanged(command, "copy-bytes-per-second", &changes.CopyBytesPerSecond)
		keepIfChanged(command, "paused", &changes.Paused)
		if changes.SizeVT() == 0 {
			return errors.New("pass at least one of --max-range-bytes, --groups, --copy-bytes-per-second and --paused")
		}
		settings, err := placement.UpdateSettings(command.Context(), &changes)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), formatSettings(settings))
		}
		return err
	})
	command.Short = "Change the cluster's placement settings"
	flags := command.Flags()
	changes.MaxRangeBytes = flags.Uint64("max-range-bytes", 0, "size above which a range is split; initially 100 MiB")
	changes.FixedGroupCount = flags.Uint32("groups", 0, "number of Raft groups; 0 makes it follow the node count")
	changes.CopyBytesPerSecond = flags.Uint64("copy-bytes-per-second", 0, "what an event loop receives at most to move replicas, except in a repair; initially 512 MiB")
	changes.Paused = flags.Bool("paused", false, "stop automatic splits and moves, except for repair and decommissioning")
	return command
}

// keepIfChanged clears field unless the flag was given.
func keepIfChanged[T any](command *cobra.Command, flag string, field **T) {
	if !command.Flags().Changed(flag) {
		*field = nil
	}
}
