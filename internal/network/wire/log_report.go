package wire

import (
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func init() {
	register[LogQuery]()
	register[LogReport]()
}

// LogQuery asks Replica, on behalf of a restarted replica, where its log ends.
type LogQuery struct {
	Replica kv.ReplicaID
	// RunID is that of the restarted node.
	RunID uint64
}

func (*LogQuery) GetKind() Kind { return KindLogQuery }

func (m *LogQuery) Code(c *codec.Codec) {
	codec.Uint(c, &m.Replica)
	codec.Fixed(c, &m.RunID)
}

// LogLoss is what a node's own disks prove that its log has lost. The values are stored, in order of severity.
type LogLoss uint8

// The values of LogLoss.
const (
	LogLossNone LogLoss = iota
	// LogLossRuns is that of a data directory from before the host's latest run.
	LogLossRuns
	// LogLossRecords is that of a damaged log, or of one that ends before its run did.
	LogLossRecords
)

// LogReport is the response to a LogQuery. It is empty if the replica does not exist and never will.
type LogReport struct {
	LogQuery
	Term, LastTerm, LastIndex uint64
	// Voters includes the outgoing voters of the configuration at AppliedIndex.
	AppliedIndex uint64
	Voters       []kv.ReplicaID
	// HasLeader is set if the replica holds the lease, or follows a live leader.
	HasLeader bool
	// IsConfirmed is set if the replica is known to have forgotten nothing.
	IsConfirmed bool
	// MayVouch is set unless the replica may have been down while the restarted one committed entries.
	MayVouch bool
	// Loss is what the replica had lost when its node started.
	Loss LogLoss
}

func (*LogReport) GetKind() Kind { return KindLogReport }

func (m *LogReport) Code(c *codec.Codec) {
	m.LogQuery.Code(c)
	for _, field := range [...]*uint64{&m.Term, &m.LastTerm, &m.LastIndex, &m.AppliedIndex} {
		codec.Uint(c, field)
	}
	codec.UintSlice(c, &m.Voters)
	c.Bool(&m.HasLeader)
	c.Bool(&m.IsConfirmed)
	c.Bool(&m.MayVouch)
	codec.Uint(c, &m.Loss)
}
