package localcluster

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// maxNodeCount limits the processes of one local cluster.
const maxNodeCount = 1000

// Options describe a cluster. RangeCount, GroupCount, BasePort, the retentions and
// TLS are fixed when the cluster is created, and only AddNodes changes NodeCount.
// The others may change while the cluster is stopped.
type Options struct {
	NodeCount  int `json:"node_count"`
	RangeCount int `json:"range_count"`
	// GroupCount zero selects the server's default.
	GroupCount int `json:"group_count"`
	// BasePort starts a block of ports: the listen port of each initial member, then the
	// HTTP port of each. Zero selects free ports.
	BasePort int `json:"base_port"`
	// AddedPorts has the first of the two ports of each node that AddNodes added.
	// NodeCount includes those nodes.
	AddedPorts []int `json:"added_ports,omitempty"`
	// ZoneDelay is one-way, on every link between zones.
	ZoneDelay  time.Duration `json:"zone_delay_nanoseconds"`
	ZoneJitter time.Duration `json:"zone_jitter_nanoseconds"`
	// The retentions apply when the cluster is initialized. Zero is the server's default.
	HistoryRetention time.Duration `json:"history_retention_nanoseconds,omitzero"`
	OutcomeRetention time.Duration `json:"outcome_retention_nanoseconds,omitzero"`
	// EnableFaultInjection permits Partition, Heal and UpdateFaults.
	EnableFaultInjection bool `json:"enable_fault_injection"`
	// TLS requires mutual TLS, with certificates that Start creates.
	TLS bool `json:"tls,omitzero"`
	// ShareCores leaves all threads to the kernel's scheduler, also on a large machine.
	ShareCores bool `json:"share_cores"`
	// NodeFlags come last in every `node start` command line, so they override
	// the flags that the launcher sets.
	NodeFlags []string `json:"node_flags"`
	// IsMemoryBacked makes StartTemporary keep the data on tmpfs, where nothing is durable.
	IsMemoryBacked bool `json:"-"`
	// Executable is the parakv binary. Empty is the running program.
	Executable string `json:"-"`
}

// GetDefaultOptions returns the options of `parakv cluster start` without flags.
func GetDefaultOptions() Options {
	return Options{NodeCount: 9, RangeCount: 20_000, ZoneDelay: time.Millisecond}
}

func (o Options) countInitialMembers() int { return o.NodeCount - len(o.AddedPorts) }

func (o Options) countPorts() int { return 2 * o.countInitialMembers() }

func (o Options) getPorts() portRange {
	return portRange{First: o.BasePort, Last: o.BasePort + o.countPorts() - 1}
}

func (o Options) validate() error {
	maxBasePort := math.MaxUint16 - o.countPorts() + 1
	switch {
	case o.countInitialMembers() < len(zoneNames) || o.NodeCount > maxNodeCount:
		return fmt.Errorf("nodes=%d must be between %d and %d", o.NodeCount, len(zoneNames), maxNodeCount)
	case o.RangeCount < 1 || o.RangeCount > directory.MaxRangeCount:
		return fmt.Errorf("ranges=%d must be between 1 and %d", o.RangeCount, directory.MaxRangeCount)
	case o.GroupCount < 0 || o.GroupCount > o.RangeCount:
		return fmt.Errorf("groups=%d must be between 1 and ranges=%d", o.GroupCount, o.RangeCount)
	case o.BasePort < 0 || o.BasePort > maxBasePort:
		return fmt.Errorf("base-port=%d must be between 1 and %d for nodes=%d", o.BasePort, maxBasePort, o.NodeCount)
	case o.ZoneDelay < 0:
		return fmt.Errorf("zone-delay=%s must not be negative", o.ZoneDelay)
	case o.HistoryRetention < 0 || o.OutcomeRetention < 0:
		return fmt.Errorf("history-retention=%s and outcome-retention=%s must not be negative", o.HistoryRetention, o.OutcomeRetention)
	case o.ZoneJitter < 0:
		return fmt.Errorf("zone-jitter=%s must not be negative", o.ZoneJitter)
	}
	return nil
}

// checkFixedOptions returns an error if o differs from stored in an option that
// cannot change after the cluster was created.
func (o Options) checkFixedOptions(stored Options) error {
	checkEqual := func(name string, value, storedValue int) error {
		if value == storedValue {
			return nil
		}
		return fmt.Errorf("%s=%d differs from %s=%d of the existing cluster", name, value, name, storedValue)
	}
	if o.HistoryRetention != stored.HistoryRetention || o.OutcomeRetention != stored.OutcomeRetention {
		return fmt.Errorf("history-retention=%s and outcome-retention=%s differ from %s and %s of the existing cluster",
			o.HistoryRetention, o.OutcomeRetention, stored.HistoryRetention, stored.OutcomeRetention)
	}
	if o.TLS != stored.TLS {
		return fmt.Errorf("tls=%t differs from tls=%t of the existing cluster", o.TLS, stored.TLS)
	}
	return errors.Join(
		checkEqual("nodes", o.NodeCount, stored.NodeCount),
		checkEqual("ranges", o.RangeCount, stored.RangeCount),
		checkEqual("groups", o.GroupCount, stored.GroupCount),
		checkEqual("base-port", o.BasePort, stored.BasePort),
	)
}
