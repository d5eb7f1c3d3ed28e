package clusterstatus

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/metrics"
)

const (
	// DefaultWindow and MaxWindow are durations for which the nodes are observed.
	DefaultWindow = time.Second
	MaxWindow     = time.Minute
	// MaxListLength is the most degraded groups, hot keys and oldest locks in a Report.
	MaxListLength = 10
	// maxDisplayedKeyBytes is where Key.String cuts a key.
	maxDisplayedKeyBytes = 96
)

// Report is the state of a cluster, and the JSON output of `parakv status`.
type Report struct {
	Initialized bool   `json:"initialized"`
	ClusterID   string `json:"cluster_id,omitempty"`
	// ClusterVersion is the highest active version that a node reports.
	ClusterVersion uint32 `json:"cluster_version,omitempty"`
	// IsStandby is set while the cluster is closed to replay a continuous backup, which is no problem.
	IsStandby bool `json:"standby,omitempty"`
	// Problems is empty if the cluster is healthy.
	Problems []string `json:"problems"`
	// Actions are for an operator, if a problem will not end by itself.
	Actions            []string `json:"actions,omitempty"`
	NodeCount          int      `json:"node_count"`
	ReachableNodeCount int      `json:"reachable_node_count"`
	RangeCount         uint32   `json:"range_count"`
	GroupCount         uint32   `json:"group_count"`
	// UnleasedRangeCount counts the ranges whose lease no reachable node holds, or whose leaseholder cannot commit.
	UnleasedRangeCount        uint32 `json:"unleased_range_count"`
	UnderReplicatedRangeCount uint32 `json:"under_replicated_range_count"`
	LeaseCounts
	// StalledCommitCount counts the commits that have had no response for over a second.
	StalledCommitCount uint32 `json:"stalled_commit_count"`
	// HistoryHoldCount counts the backups and exports that keep history readable, the oldest for HeldHistorySeconds so far.
	HistoryHoldCount   uint32 `json:"history_hold_count"`
	HeldHistorySeconds uint64 `json:"held_history_seconds"`
	// DegradedGroups has the first of DegradedGroupCount groups, unavailable ones first.
	DegradedGroupCount int     `json:"degraded_group_count"`
	DegradedGroups     []Group `json:"degraded_groups"`
	// AwaitedNodeIDs is the union of the AwaitedNodeIDs of the unavailable groups.
	AwaitedNodeIDs []uint32 `json:"awaited_node_ids,omitempty"`
	// DirectoryAwaitedNodeIDs may hold directory changes that an abandonment lost, so no other is accepted.
	DirectoryAwaitedNodeIDs []uint32 `json:"directory_awaited_node_ids,omitempty"`
	// AwaitedNodes describes both lists.
	AwaitedNodes []AwaitedNode `json:"awaited_nodes,omitempty"`
	// UnavailableGroups is complete, unlike DegradedGroups.
	UnavailableGroups []Group `json:"-"`
	// Recoveries covers the time since each node started.
	Recoveries   Recoveries   `json:"recoveries"`
	Verification Verification `json:"verification"`
	// Activity is nil if the window is zero.
	Activity    *Activity    `json:"activity,omitempty"`
	OldestLocks []LockHolder `json:"oldest_locks"`
	// Nodes are sorted by zone.
	Nodes []Node `json:"nodes"`
}

// NodeState says what responded at a node's address.
type NodeState string

// The states of a node.
const (
	NodeStateUp NodeState = "up"
	// NodeStateWaiting is a node that responds but is in no cluster yet.
	NodeStateWaiting     NodeState = "waiting"
	NodeStateUnreachable NodeState = "unreachable"
	// NodeStateReplaced is a node whose address is served by another.
	NodeStateReplaced NodeState = "replaced"
)

// Node describes one node. Its counts are zero unless it is up.
type Node struct {
	NodeID  uint32    `json:"node_id"`
	Zone    string    `json:"zone"`
	Address string    `json:"address"`
	State   NodeState `json:"state"`
	Error   string    `json:"error,omitempty"`
	Version string    `json:"version,omitempty"`
	// Transition is "draining" or "decommissioning" while an operator takes the node out.
	Transition string `json:"transition,omitempty"`
	LeaseCounts
	ReplicaCount        uint32 `json:"replica_count"`
	LeadsSystemGroup    bool   `json:"leads_system_group"`
	ResidentMemoryBytes uint64 `json:"resident_memory_bytes"`
	FreeDiskBytes       uint64 `json:"free_disk_bytes"`
	IsDiskFull          bool   `json:"is_disk_full"`
	HasLostRows         bool   `json:"has_lost_rows"`
	RepairedTableCount  uint64 `json:"repaired_table_count"`
	// IsCatchingUp is set while a voter on the node is unconfirmed, or lacks entries or rows.
	IsCatchingUp bool `json:"is_catching_up"`
	// IsStalled is set while its reads of tables or its replication make no progress, and IsIsolated while it reaches no other zone.
	IsStalled  bool `json:"is_stalled"`
	IsIsolated bool `json:"is_isolated"`
	// LossSigns says why the node's unconfirmed replicas may have lost entries.
	LossSigns   []string `json:"loss_signs,omitempty"`
	IsAbandoned bool     `json:"is_abandoned"`
}

// AwaitedNode is a node for whose log a restarted replica waits, or for whose directory the system group does.
type AwaitedNode struct {
	NodeID  uint32 `json:"node_id"`
	Zone    string `json:"zone"`
	Address string `json:"address"`
	// IsUp is set if the node is running, and only the replica cannot reach it.
	IsUp bool `json:"is_up"`
	// IsDisplaced is set if another node has taken its address, so Report.Nodes lacks it.
	IsDisplaced bool `json:"is_displaced"`
}

// DescribeState returns the most specific of the node's states.
func (n Node) DescribeState() string {
	switch {
	case n.IsAbandoned:
		return "abandoned"
	case n.IsIsolated:
		return "isolated"
	case n.IsStalled:
		return "stalled"
	case n.IsCatchingUp && n.Transition == "":
		return "catching-up"
	default:
		return cmp.Or(n.Transition, string(n.State))
	}
}

// DescribeFreeDisk returns the free space, whether it is too little for writes, and any corruption.
func (n Node) DescribeFreeDisk() string {
	description := fmt.Sprintf("%.1f GiB", float64(n.FreeDiskBytes)/(1<<30))
	if n.IsDiskFull {
		description += " (full)"
	}
	if n.HasLostRows {
		description += " (corrupt)"
	} else if n.RepairedTableCount > 0 {
		description += fmt.Sprintf(" (tables repaired: %d)", n.RepairedTableCount)
	}
	return description
}

// LeaseCounts describes the data groups that one node leases, or all nodes.
type LeaseCounts struct {
	LeasedGroupCount          uint32 `json:"leased_group_count"`
	LeasedRangeCount          uint32 `json:"leased_range_count"`
	UnderReplicatedGroupCount uint32 `json:"under_replicated_group_count"`
	LockCount                 uint64 `json:"lock_count"`
	StagingRecordCount        uint64 `json:"staging_record_count"`
}

// GroupState says what a group lacks.
type GroupState string

// The states of a degraded group.
const (
	GroupStateUnavailable     GroupState = "unavailable"
	GroupStateUnderReplicated GroupState = "under-replicated"
)

// Group describes a degraded group. The system group has ID 0 and no ranges.
type Group struct {
	GroupID        uint32     `json:"group_id"`
	State          GroupState `json:"state"`
	RangeCount     uint32     `json:"range_count"`
	ReplicaNodeIDs []uint32   `json:"replica_node_ids"`
	// DownNodeIDs are those of ReplicaNodeIDs that are not up.
	DownNodeIDs []uint32 `json:"down_node_ids"`
	// AwaitedNodeIDs are the unreachable nodes for whose logs the replicas on UnconfirmedNodeIDs wait.
	AwaitedNodeIDs     []uint32 `json:"awaited_node_ids,omitempty"`
	UnconfirmedNodeIDs []uint32 `json:"unconfirmed_node_ids,omitempty"`
	// RowSourceNodeIDs have rows that another running voter lacks and cannot get from a log.
	RowSourceNodeIDs []uint32 `json:"row_source_node_ids,omitempty"`
	// ContradictedNodeIDs have a replica with committed entries that the leader lacks.
	ContradictedNodeIDs []uint32 `json:"contradicted_node_ids,omitempty"`
	// HasLeaderlessReplica is set for an unavailable group if a running replica follows no live leader.
	HasLeaderlessReplica bool `json:"-"`
}

// Recoveries counts the outcomes that recovery has determined.
type Recoveries struct {
	CommittedCount uint64 `json:"committed_count"`
	AbortedCount   uint64 `json:"aborted_count"`
}

func (r *Recoveries) addEvents(eventCounts map[string]uint64) {
	r.CommittedCount += eventCounts[metrics.RecoveryCommitted.String()]
	r.AbortedCount += eventCounts[metrics.RecoveryAborted.String()] + eventCounts[metrics.RecoveryNoRecord.String()]
}

// CountAll returns the number of recoveries with either outcome.
func (r Recoveries) CountAll() uint64 { return r.CommittedCount + r.AbortedCount }

// Activity describes the window for which the nodes were observed.
type Activity struct {
	WindowSeconds      float64 `json:"window_seconds"`
	CommittedPerSecond float64 `json:"committed_per_second"`
	AbortedPerSecond   float64 `json:"aborted_per_second"`
	AmbiguousCount     uint64  `json:"ambiguous_count"`
	ShedCount          uint64  `json:"shed_count"`
	RecoveryCount      uint64  `json:"recovery_count"`
	// The latencies are zero if the window has no sample.
	CommitP50Milliseconds    float64  `json:"commit_p50_ms"`
	CommitP99Milliseconds    float64  `json:"commit_p99_ms"`
	ConsensusP50Milliseconds float64  `json:"consensus_p50_ms"`
	HotKeys                  []HotKey `json:"hot_keys"`
}

// DescribeLatency compares the commit latency with one consensus round.
func (a *Activity) DescribeLatency() string {
	if a.CommitP50Milliseconds == 0 {
		return "no commit in the window"
	}
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms = R %+.1f ms; one consensus round R is %.1f ms",
		a.CommitP50Milliseconds, a.CommitP99Milliseconds, a.CommitP99Milliseconds-a.ConsensusP50Milliseconds, a.ConsensusP50Milliseconds)
}

// HotKey is a key that recurs in the samples of a node's locks.
type HotKey struct {
	Key              Key    `json:"key"`
	NodeID           uint32 `json:"node_id"`
	TransactionCount uint32 `json:"transaction_count"`
	MaxWaiterCount   uint32 `json:"max_waiter_count"`
}

// LockHolder is the locks of one transaction in one group.
type LockHolder struct {
	TransactionID string       `json:"transaction_id"`
	NodeID        uint32       `json:"node_id"`
	GroupID       uint32       `json:"group_id"`
	Age           Milliseconds `json:"age_ms"`
	LockCount     uint32       `json:"lock_count"`
	WaiterCount   uint32       `json:"waiter_count"`
	// Locks has at least one of the LockCount locks.
	Locks []Lock `json:"locks"`
}

// Lock is a lock on Key, or on a span that starts there.
type Lock struct {
	Key  Key    `json:"key"`
	Mode string `json:"mode"`
}

// Milliseconds is a duration.
type Milliseconds int64

func (m Milliseconds) String() string {
	if m == 0 {
		return "<1ms"
	}
	return (time.Duration(m) * time.Millisecond).String()
}

// Key is a user's key. Both of its text forms consist of printable characters.
type Key []byte

// String returns a Go string literal, followed by an ellipsis if the key was cut.
func (k Key) String() string {
	if len(k) > maxDisplayedKeyBytes {
		return k[:maxDisplayedKeyBytes].String() + "…"
	}
	return strconv.Quote(string(k))
}

// MarshalText returns the whole key as a Go string literal without its quotes.
func (k Key) MarshalText() ([]byte, error) {
	literal := strconv.AppendQuote(nil, string(k))
	return literal[1 : len(literal)-1], nil
}

// UnmarshalText is the inverse of MarshalText.
func (k *Key) UnmarshalText(text []byte) error {
	key, err := strconv.Unquote(`"` + string(text) + `"`)
	*k = Key(key)
	return err
}

// FormatNodeIDs returns the IDs separated by commas, or a hyphen for none.
func FormatNodeIDs(nodeIDs []uint32) string {
	if len(nodeIDs) == 0 {
		return "-"
	}
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(nodeIDs), "[]"), " ", ", ")
}

// formatEnum returns the name of a protobuf enum value without prefix, in lower case.
func formatEnum(value fmt.Stringer, prefix string) string {
	return strings.ToLower(strings.TrimPrefix(value.String(), prefix))
}
