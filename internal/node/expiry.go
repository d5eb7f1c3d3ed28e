package node

import (
	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
	"github.com/lemonfield-pay/parakv/internal/node/control"
	"github.com/lemonfield-pay/parakv/internal/node/expiry"
)

// ReplaceExpiryRule is directory.Directory.ReplaceExpiryRule for the cluster, if precondition holds.
// Any goroutine may call it.
func (n *Node) ReplaceExpiryRule(rule directory.ExpiryRule, precondition Precondition, done func(*parakvv1.Error)) {
	propose := func(edit control.Edit, hasEffect control.EffectCheck, done func(error)) {
		n.control.directoryCache.EditDirectoryBefore(precondition.getDeadline(), edit, hasEffect, done)
	}
	n.changeMaintenance(propose, func(current *directory.Directory) (*directory.Directory, *parakvv1.Error) {
		next, failure := current.ReplaceExpiryRule(rule)
		// A removal or a longer age deletes no row earlier. The rules of a closed cluster are checked at its opening.
		if age := current.GetExpiryAge(rule.Prefix); failure == nil && rule.Age != 0 && (age == 0 || rule.Age < age) && current.Maintenance.RestoreID == 0 {
			failure = current.CheckRestoredAges([]directory.ExpiryRule{rule}, n.clock.Peek(), n.GetClockStep())
		}
		if failure != nil {
			return nil, failure
		}
		return next, convertSupersession(next.RecordExpiryCommand(current, precondition.ObservedVersion, n.clock.Now()))
	}, func(current, _ *directory.Directory) bool { return current.GetExpiryAge(rule.Prefix) == rule.Age }, done)
}

// OpenDeletionSnapshot is coordinator.Coordinator.OpenSnapshotWithoutWounds for the keys with prefix. Any goroutine may call it.
func (n *Node) OpenDeletionSnapshot(prefix []byte, done func(*parakvv1.Response)) {
	fail := func(failure *parakvv1.Error) {
		done(&parakvv1.Response{Body: &parakvv1.Response_Error{Error: failure}})
	}
	if !n.IsReady() {
		fail(n.newNotReadyError())
		return
	}
	s := n.shards[0]
	s.post(func() {
		if restoreID := s.context.Directory.Maintenance.RestoreID; restoreID != 0 {
			fail(newRestoreError(restoreID, 0))
		} else {
			s.coordinator.OpenSnapshotWithoutWounds(kv.MakePrefixSpan(prefix), s.context.Now+parakvv1.DefaultRequestTimeout, done)
		}
	})
}

// StartSpanDeletion is expiry.Deleter.StartSpanDeletion.
func (n *Node) StartSpanDeletion(selection expiry.Selection, done func(expiry.Progress)) *expiry.SpanDeletion {
	return n.control.deleter.StartSpanDeletion(selection, done)
}
