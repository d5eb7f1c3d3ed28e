package directory

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// ErrCommandSuperseded rejects a request that may have been delayed past a later one.
var ErrCommandSuperseded = errors.New("another command has run since the request was sent")

// SettingsSubject is the Command.Subject of the placement settings.
const SettingsSubject kv.NodeID = 0

// RestoreSubject is the Command.Subject of the restore state.
const RestoreSubject kv.NodeID = hlc.MaxNodeID + 1

const (
	// provisionalRestoreSubject accompanies the command of RestoreSubject that closed the cluster provisionally.
	provisionalRestoreSubject = RestoreSubject + 1
	// History holds share holdSubjectCount subjects, which bounds the commands that released ones leave behind.
	firstHoldSubject = RestoreSubject + 2
	holdSubjectCount = 2 * maxHistoryHoldCount
)

// ExpirySubject is the Command.Subject of the expiry rules.
const ExpirySubject = firstHoldSubject + holdSubjectCount

// plainNodeIDsSubject has a command once a member of a restored cluster has ignored the node ID offset.
const plainNodeIDsSubject = ExpirySubject + 1

// GetHoldSubject returns the Command.Subject of the history hold with holdID.
func GetHoldSubject(holdID uint64) kv.NodeID {
	return firstHoldSubject + kv.NodeID(holdID%holdSubjectCount)
}

// Command is an operator's latest change of Subject, which is a node or one of the subjects above.
type Command struct {
	Subject kv.NodeID
	Version uint64
}

// Code implements codec.Value.
func (m *Command) Code(c *codec.Codec) {
	codec.Uint(c, &m.Subject)
	codec.Uint(c, &m.Version)
}

// RecordCommand marks an unpublished successor as an operator's change of subject. It fails if
// another has followed observedVersion, unless that is zero.
func (d *Directory) RecordCommand(subject kv.NodeID, observedVersion uint64) error {
	if version := d.getCommandVersion(subject); observedVersion != 0 && version > observedVersion {
		return fmt.Errorf("%w: it has directory_version=%d, which follows observed_directory_version=%d", ErrCommandSuperseded, version, observedVersion)
	}
	d.putCommand(subject)
	return nil
}

func (d *Directory) putCommand(subject kv.NodeID) {
	d.Commands = slices.DeleteFunc(slices.Clone(d.Commands), func(command Command) bool { return command.Subject == subject })
	d.Commands = append(d.Commands, Command{Subject: subject, Version: d.Version})
}

// getCommandVersion returns zero if subject has had no command.
func (d *Directory) getCommandVersion(subject kv.NodeID) uint64 {
	for _, command := range d.Commands {
		if command.Subject == subject {
			return command.Version
		}
	}
	return 0
}

// HasCommandOf reports whether d has the command that proposed records, if any, or a later one for its subject.
func (d *Directory) HasCommandOf(proposed *Directory) bool {
	index := slices.IndexFunc(proposed.Commands, func(command Command) bool { return command.Version == proposed.Version })
	return index < 0 || slices.ContainsFunc(d.Commands, func(command Command) bool {
		return command.Subject == proposed.Commands[index].Subject && command.Version >= proposed.Version
	})
}
