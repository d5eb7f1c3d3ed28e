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

// Command is an operator's latest change of Subject, which is a node, SettingsSubject or RestoreSubject.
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
	hasSubject := func(command Command) bool { return command.Subject == subject }
	if index := slices.IndexFunc(d.Commands, hasSubject); index >= 0 && observedVersion != 0 && d.Commands[index].Version > observedVersion {
		return fmt.Errorf("%w: it has directory_version=%d, which follows observed_directory_version=%d", ErrCommandSuperseded, d.Commands[index].Version, observedVersion)
	}
	d.Commands = append(slices.DeleteFunc(slices.Clone(d.Commands), hasSubject), Command{Subject: subject, Version: d.Version})
	return nil
}

// HasCommandOf reports whether d has the command that proposed records, if any, or a later one for its subject.
func (d *Directory) HasCommandOf(proposed *Directory) bool {
	index := slices.IndexFunc(proposed.Commands, func(command Command) bool { return command.Version == proposed.Version })
	return index < 0 || slices.ContainsFunc(d.Commands, func(command Command) bool {
		return command.Subject == proposed.Commands[index].Subject && command.Version >= proposed.Version
	})
}
