package node

import "github.com/lemonfield-pay/parakv/internal/cluster/directory"

// ChangeSettings applies change to the cluster's settings, unless another command has changed them
// since the directory of observedVersion. Any goroutine may call it, and it calls the functions on a loop.
func (n *Node) ChangeSettings(change func(*directory.Settings), observedVersion uint64, done func(error)) {
	n.EditDirectory(
		func(current *directory.Directory) (*directory.Directory, error) {
			next := current.MakeSuccessor()
			change(&next.Settings)
			return next, next.RecordCommand(directory.SettingsSubject, observedVersion)
		},
		func(current, next *directory.Directory) bool { return current.Settings == next.Settings }, done)
}
