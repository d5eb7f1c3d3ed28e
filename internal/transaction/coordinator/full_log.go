package coordinator

import (
	"slices"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/transaction/router"
)

// fullLogLifetime is how long the coordinator repeats a wire.PrepareLogFull by itself.
const fullLogLifetime = 5 * time.Second

// fullLog is a group that refuses writes until its voter on laggingNode returns or is replaced.
type fullLog struct {
	laggingNode kv.NodeID
	expiresAt   time.Duration
}

func newFullLogError(laggingNode kv.NodeID) *parakvv1.Error {
	return parakvv1.NewError(reasonUnavailable,
		"a group cannot store writes in two zones, because one of its nodes has a corrupt store and node %d is down or behind; start or decommission that node", laggingNode)
}

func (t *transaction) abortForFullLog(group kv.GroupID, laggingNode kv.NodeID) {
	t.fullLogs[group] = fullLog{laggingNode: laggingNode, expiresAt: t.context.Now + fullLogLifetime}
	t.refusingGroups[group] = true
	t.abort(newFullLogError(laggingNode))
}

// checkLogSpace aborts and returns false if the group of one of the writes at keyIndexes has just refused
// another. Its log-only replica would have to retain the abort of a staged transaction.
func (t *transaction) checkLogSpace(keyIndexes []int) bool {
	for index := 0; index < len(keyIndexes) && len(t.fullLogs) > 0; index++ {
		group := t.getGroup(&t.keys[keyIndexes[index]])
		full := t.fullLogs[group]
		if t.context.Now < full.expiresAt && t.context.Liveness.Watch(full.laggingNode, t.context.Now) &&
			slices.ContainsFunc(t.context.Directory.Groups[group].Replicas, func(id kv.ReplicaID) bool { return id.Node() == full.laggingNode }) {
			t.abort(newFullLogError(full.laggingNode))
			return false
		}
		delete(t.fullLogs, group)
	}
	return true
}

// markLogExhausted follows each wire.Waiting for a Decide, which is repeated until the transaction's deadline.
func (t *transaction) markLogExhausted() {
	t.logExhaustedUntil[t.decide.call.Group] = t.context.Now + 2*router.ResendInterval
	t.refusingGroups[t.decide.call.Group] = true
}

// checkRecordLogSpace aborts and returns false if the commit could only wait for its deadline.
func (t *transaction) checkRecordLogSpace() bool {
	if t.context.Now >= t.logExhaustedUntil[t.recordGroup] {
		return true
	}
	t.abort(parakvv1.NewError(reasonUnavailable,
		"group %d cannot store an outcome in two zones, because one of its nodes has a corrupt store and another is down or behind; start or decommission the latter", t.recordGroup))
	return false
}

// dependsOnRefusingGroup reports whether the commit must take two rounds. The abort of a staged
// one would need an entry in that group, and its locks in the other groups would stay meanwhile.
func (t *transaction) dependsOnRefusingGroup() bool {
	if len(t.refusingGroups) == 0 {
		return false
	}
	for group := range t.iterateCommitGroups {
		if t.refusingGroups[group] {
			return true
		}
	}
	return false
}

// clearRefusingGroups follows a commit.
func (t *transaction) clearRefusingGroups() {
	for index := 0; index < len(t.keys) && len(t.refusingGroups) > 0; index++ {
		if write := &t.keys[index].write; write.Effect != kv.EffectNone {
			delete(t.refusingGroups, t.context.Directory.FindGroup(write.Key))
		}
	}
}
