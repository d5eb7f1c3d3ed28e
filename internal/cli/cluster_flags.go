package cli

import (
	"errors"
	"slices"

	"github.com/spf13/pflag"

	"github.com/lemonfield-pay/parakv/internal/harness/localcluster"
)

// newClusterFlagSet returns the flags of `cluster start` that describe the
// cluster. Their defaults are the current values of options.
func newClusterFlagSet(options *localcluster.Options) *pflag.FlagSet {
	flags := pflag.NewFlagSet("cluster", pflag.ContinueOnError)
	flags.IntVar(&options.NodeCount, "nodes", options.NodeCount, "number of nodes, assigned to zones a, b and c in turn")
	flags.IntVar(&options.RangeCount, "ranges", options.RangeCount, "number of ranges, split evenly by the first 4 key bytes")
	flags.IntVar(&options.GroupCount, "groups", options.GroupCount, "number of Raft groups (default: derived from the node count)")
	flags.DurationVar(&options.ZoneDelay, "zone-delay", options.ZoneDelay, "one-way delay on every link between zones")
	flags.DurationVar(&options.ZoneJitter, "zone-jitter", options.ZoneJitter, "upper bound of a random extra delay between zones")
	flags.DurationVar(&options.HistoryRetention, "history-retention", options.HistoryRetention, "how long past versions stay readable (default: that of init)")
	flags.DurationVar(&options.OutcomeRetention, "outcome-retention", options.OutcomeRetention, "how long the outcome of a transaction stays known (default: that of init)")
	flags.IntVar(&options.BasePort, "base-port", options.BasePort, "first port of a consecutive block with two per node (default: free ports)")
	flags.BoolVar(&options.EnableFaultInjection, "enable-fault-injection", options.EnableFaultInjection, "permit partitions and other injected faults")
	flags.BoolVar(&options.TLS, "tls", options.TLS, "create a CA and certificates in the cluster's directory, and require mutual TLS")
	flags.BoolVar(&options.ShareCores, "share-cores", options.ShareCores, "do not give the event loops cores of their own; for a machine with other work")
	flags.StringArrayVar(&options.NodeFlags, "node-flag", options.NodeFlags, "extra argument for every node, as in --node-flag=--shards=2; repeatable")
	return flags
}

// mergeStoredOptions returns the options of the existing cluster in directory,
// overridden by the flags that were set. Without a cluster it returns flagOptions.
func mergeStoredOptions(directory string, flagOptions localcluster.Options, parsedFlags *pflag.FlagSet) (localcluster.Options, error) {
	merged, err := localcluster.ReadOptions(directory)
	if errors.Is(err, localcluster.ErrNoCluster) {
		return flagOptions, nil
	}
	newClusterFlagSet(&merged).VisitAll(func(flag *pflag.Flag) {
		switch parsedFlag := parsedFlags.Lookup(flag.Name); {
		case !parsedFlag.Changed:
		case flag.Name == "node-flag":
			merged.NodeFlags = slices.DeleteFunc(flagOptions.NodeFlags, func(argument string) bool { return argument == "" })
		default:
			err = errors.Join(err, flag.Value.Set(parsedFlag.Value.String()))
		}
	})
	return merged, err
}
