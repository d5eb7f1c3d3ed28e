package leaseholder

import (
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

// A command that turns the change feed on returns once every group has served a read of its changes.
// No group may then stop its recording for an earlier command, of which its node learns late:
//
//  1. A leaseholder stops only for a directory that the system group has confirmed as the latest.
//  2. From before that confirmation until the stop is applied, it serves no read of changes.

// directoryConfirmationTimeout covers a failover of the system group.
const directoryConfirmationTimeout = 2 * time.Second

// recordingState is the progress of a change of groupstate.ChangeRecording.
type recordingState struct {
	// isRecordingProposed is set while a SetChangeRecording is not applied.
	isRecordingProposed   bool
	isConfirmingDirectory bool
	// confirmedDirectoryVersion was the latest one at a time when the node already had it.
	confirmedDirectoryVersion uint64
}

// isRecordingOutdated reports whether the group's recording of changes differs from the setting. A
// directory from before the start of the recording does not stop it, which would leave a gap.
func (l *Leaseholder) isRecordingOutdated() bool {
	d, ownership := l.Context.Directory, l.state.GetOwnership()
	if ownership.Recording.IsEnabled() {
		return d.Settings.ChangeRetention == 0 && d.Version > ownership.Recording.DirectoryVersion
	}
	return d.Settings.ChangeRetention != 0 && ownership.Spans.CountSpans() > 0
}

// isRecordingStable reports whether the group records, and is not about to stop.
func (l *Leaseholder) isRecordingStable() bool {
	return l.state.GetOwnership().Recording.IsEnabled() && !l.isRecordingProposed && !l.isRecordingOutdated()
}

// proposeRecordingIfDue requires the lease.
func (l *Leaseholder) proposeRecordingIfDue() {
	if l.isRecordingProposed || l.isHandoverProposed || !l.isRecordingOutdated() {
		return
	}
	d := l.Context.Directory
	if d.Settings.ChangeRetention == 0 && d.Version != l.confirmedDirectoryVersion {
		l.confirmDirectory()
		return
	}
	l.Flush()
	l.entry.AddCommand(&command.SetChangeRecording{IsEnabled: d.Settings.ChangeRetention != 0, DirectoryVersion: d.Version})
	l.isRecordingProposed = true
	l.next.onApplied = append(l.next.onApplied, func(time.Duration) { l.isRecordingProposed = false })
	l.Flush()
}

// confirmDirectory asks the system group for the changes after the node's directory.
func (l *Leaseholder) confirmDirectory() {
	if l.isConfirmingDirectory {
		return
	}
	l.isConfirmingDirectory = true
	d := l.Context.Directory
	request := &wire.UpdateDirectory{UpdateDirectory: command.UpdateDirectory{Version: d.Version + 1}, AbandonedNodes: d.ListAbandonedNodes()}
	l.Router.CallWithTimeout(kv.SystemGroupID, request, directoryConfirmationTimeout, func(response wire.Message) {
		l.isConfirmingDirectory = false
		if result, hasResponse := response.(*wire.DirectoryResult); hasResponse && len(result.Changes) == 0 {
			l.confirmedDirectoryVersion = d.Version
		}
	})
}
