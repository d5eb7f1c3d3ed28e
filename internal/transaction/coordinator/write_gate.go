package coordinator

import (
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/base/metrics"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
)

// The abort of a staged transaction needs an entry, which a group with a closed gate may have no space for. Until
// then the transaction keeps its locks in other groups. So a coordinator repeats the refusals that leaders
// report, before it sends anything. If a gate's report is outdated or missing, the commit takes two rounds, whose
// abort needs no entry.

const (
	// WriteGateReportInterval is the period of the reports of a gate that is not open.
	WriteGateReportInterval = 400 * time.Millisecond
	// writeGateLifetime allows for one lost report.
	writeGateLifetime = WriteGateReportInterval * 5 / 2
)

// reportedGate is a gate that is not known to have opened since its report or a refusal.
type reportedGate struct {
	wire.WriteGate
	leader    kv.NodeID
	expiresAt time.Duration
}

// HandleWriteGateReport records the gates of one node's leaders.
func (c *Coordinator) HandleWriteGateReport(report *wire.WriteGateReport) {
	for _, gate := range report.Gates {
		if gate.Refused != 0 {
			c.writeGates[gate.Group] = reportedGate{WriteGate: gate.WriteGate, leader: report.Leader, expiresAt: c.context.Now + writeGateLifetime}
		} else if known := c.writeGates[gate.Group]; known.leader == report.Leader || c.context.Now >= known.expiresAt {
			delete(c.writeGates, gate.Group)
		}
	}
}

func newWriteGateError(gate wire.WriteGate) *parakvv1.Error {
	if gate.Cause == wire.CauseFullLog {
		return parakvv1.NewError(reasonUnavailable,
			"a group cannot store writes in two zones, because one of its nodes has a corrupt store and node %d is down or behind; start or decommission that node", gate.Node)
	}
	return parakvv1.NewError(parakvv1.ErrorReason_ERROR_REASON_DISK_FULL,
		"the disk of node %d is nearly full, and a range that has no majority without it accepts only reads, and deletes as far as they fit; delete fewer keys at a time, free space or add nodes", gate.Node)
}

// abortForRefusal takes a result with wire.PrepareRefused.
func (t *transaction) abortForRefusal(result *wire.PrepareResult) {
	_, isKnown := t.writeGates[result.RefusingGroup]
	if !isKnown {
		t.writeGates[result.RefusingGroup] = reportedGate{}
	}
	t.abort(newWriteGateError(wire.WriteGate{Cause: result.RefusalCause, Node: result.FullNode}))
}

// checkGate aborts and returns false if the leader of group has just reported that it refuses class.
func (t *transaction) checkGate(group kv.GroupID, class wire.WriteClasses) bool {
	gate := t.writeGates[group]
	if !gate.Refuses(class) || t.context.Now >= gate.expiresAt {
		return true
	}
	if gate.Cause == wire.CauseFullDisk {
		t.context.Metrics.Count(metrics.WriteRejectedDiskFull)
	}
	t.abort(newWriteGateError(gate.WriteGate))
	return false
}

// checkWriteGates is checkGate for the writes at keyIndexes.
func (t *transaction) checkWriteGates(keyIndexes []int) bool {
	if len(t.writeGates) == 0 {
		return true
	}
	for _, index := range keyIndexes {
		entry := &t.keys[index]
		if !t.checkGate(t.getGroup(entry), wire.ClassifyWrite(&entry.write)) {
			return false
		}
	}
	return true
}

// checkCommitGates is checkGate for t.written, for the validations and for the record.
func (t *transaction) checkCommitGates() bool {
	if len(t.writeGates) == 0 {
		return true
	}
	for _, span := range t.readSpans {
		for group := range t.context.Directory.IterateSpanGroups(span) {
			if !t.checkGate(group, wire.ClassValidation) {
				return false
			}
		}
	}
	recordClass := wire.ClassOutcome
	if slices.ContainsFunc(t.keys, func(entry keyEntry) bool { return entry.write.Effect != kv.EffectNone }) {
		recordClass = wire.ClassValidation // The record travels in a Prepare.
	}
	return t.checkWriteGates(t.written) && t.checkGate(t.recordGroup, recordClass)
}

// dependsOnUnknownGate reports whether the commit must take two rounds. A full log can become exhausted with any entry.
func (t *transaction) dependsOnUnknownGate() bool {
	if len(t.writeGates) == 0 {
		return false
	}
	for group := range t.iterateCommitGroups {
		gate, isListed := t.writeGates[group]
		if isListed && (t.context.Now >= gate.expiresAt || gate.Cause == wire.CauseFullLog) {
			return true
		}
	}
	return false
}

// forgetUnknownGates follows a commit, which shows that the groups of its writes admit them.
func (t *transaction) forgetUnknownGates() {
	for index := 0; index < len(t.keys) && len(t.writeGates) > 0; index++ {
		write := &t.keys[index].write
		group := t.context.Directory.FindGroup(write.Key)
		if write.Effect != kv.EffectNone && t.context.Now >= t.writeGates[group].expiresAt {
			delete(t.writeGates, group)
		}
	}
}
