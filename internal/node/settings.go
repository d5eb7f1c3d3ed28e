package node

import (
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/cluster/directory"
)

// Precondition keeps a delayed request from taking effect. A zero field has no effect.
type Precondition struct {
	// ObservedVersion is as in directory.Directory.RecordCommand.
	ObservedVersion uint64
	// DeadlineMicroseconds is in cluster time.
	DeadlineMicroseconds uint64
}

func (p Precondition) getDeadline() hlc.Timestamp {
	return hlc.MakeTimestamp(min(p.DeadlineMicroseconds, hlc.MaxTimestamp.Microseconds()), 0)
}

// ChangeSettings applies change to the cluster's settings if precondition holds.
// Any goroutine may call it, and it calls the functions on a loop.
func (n *Node) ChangeSettings(change func(*directory.Settings), precondition Precondition, done func(error)) {
	n.control.directoryCache.EditDirectoryBefore(precondition.getDeadline(),
		func(current *directory.Directory) (*directory.Directory, error) {
			next := current.MakeSuccessor()
			change(&next.Settings)
			return next, next.RecordCommand(directory.SettingsSubject, precondition.ObservedVersion)
		},
		func(current, next *directory.Directory) bool { return current.Settings == next.Settings }, done)
}
