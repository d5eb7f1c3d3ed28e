package wire

import (
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

func init() { register[WriteGateReport]() }

// WriteClasses is a set of the kinds of commands with which a transaction enters a group.
// A command that ends an admitted transaction has no class, so no gate refuses it.
type WriteClasses uint8

// The classes, and the set of all. A Prepare has the lowest class of its writes.
const (
	// ClassPut is a Prepare with a put or an add.
	ClassPut WriteClasses = 1 << iota
	// ClassLock is a Prepare with only deletes and conditions.
	ClassLock
	// ClassValidation is a Prepare without writes.
	ClassValidation
	// ClassOutcome is the record of a commit that changes no key.
	ClassOutcome

	AllWriteClasses = ClassPut | ClassLock | ClassValidation | ClassOutcome
)

// ClassifyWrite returns the class of a Prepare with only write.
func ClassifyWrite(write *kv.Write) WriteClasses {
	if write.Effect == kv.EffectPut || write.Effect == kv.EffectAdd {
		return ClassPut
	}
	return ClassLock
}

// GateCause says why a WriteGate refuses anything.
type GateCause uint8

// The causes.
const (
	// CauseFullDisk means that the group has no majority without the full disk of WriteGate.Node.
	CauseFullDisk GateCause = iota
	// CauseFullLog means that a log-only replica can retain no more entries for the lagging voter on WriteGate.Node.
	CauseFullLog
)

// WriteGate is what a group's leader refuses. The zero value is an open gate.
type WriteGate struct {
	Refused WriteClasses
	Cause   GateCause
	Node    kv.NodeID
}

// Refuses reports whether the gate refuses any of classes.
func (g WriteGate) Refuses(classes WriteClasses) bool { return g.Refused&classes != 0 }

// GroupWriteGate is the WriteGate of Group.
type GroupWriteGate struct {
	Group kv.GroupID
	WriteGate
}

// WriteGateReport has the gates of the leaders on the node Leader that are not open, or have just opened.
type WriteGateReport struct {
	Leader kv.NodeID
	Gates  []GroupWriteGate
}

func (*WriteGateReport) GetKind() Kind { return KindWriteGateReport }

func (m *WriteGateReport) Code(c *codec.Codec) {
	codec.Uint(c, &m.Leader)
	codec.Slice(c, &m.Gates, func(gate *GroupWriteGate, c *codec.Codec) {
		codec.Uint(c, &gate.Group)
		codec.Uint(c, &gate.Refused)
		codec.Uint(c, &gate.Cause)
		codec.Uint(c, &gate.Node)
	})
}
