package kv

import (
	"bytes"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
)

// Effect is what a committed Write does to its key.
type Effect uint8

// The effects of a Write.
const (
	EffectNone Effect = iota
	EffectPut
	EffectDelete
	EffectAdd
)

// The tag of an encoded Write has its Effect, its Requirement, and whether an OriginalTimestamp follows.
const (
	effectBits            = 2
	originalTimestampFlag = 1 << 7
)

// Requirement is a set of conditions on the committed state of a key.
type Requirement uint8

// The conditions of a Write.
const (
	RequireExists Requirement = 1 << iota
	RequireAbsent
	// RequireValue compares with Write.ExpectedValue.
	RequireValue
	// RequireInteger needs an integer from Write.Minimum to Write.Maximum. An
	// absent key counts as 0.
	RequireInteger
	// RequireVersion validates a read: the newest version has Write.ReadVersion.
	RequireVersion
)

// Write is the net result of all of a transaction's operations on one key so
// far: conditions on the committed state, and one effect. A later Write of the
// same transaction replaces an earlier one, so their delivery order is irrelevant.
type Write struct {
	Key              []byte
	Value            []byte
	ExpectedValue    []byte
	Delta            int128.Int
	Minimum, Maximum int128.Int
	ReadVersion      hlc.Timestamp
	// OriginalTimestamp is as in Version.
	OriginalTimestamp hlc.Timestamp
	Effect            Effect
	Requires          Requirement
}

// IsInsertion reports whether the write puts a key that was checked to be absent.
func (w *Write) IsInsertion() bool {
	return w.Effect == EffectPut && (w.Requires&RequireAbsent != 0 || w.Requires&RequireVersion != 0 && w.ReadVersion == 0)
}

// SplitWriteTag decodes the first byte of an encoded Write.
func SplitWriteTag(tag uint8) (effect Effect, requires Requirement, hasOriginalTimestamp bool) {
	return Effect(tag & (1<<effectBits - 1)), Requirement(tag &^ originalTimestampFlag >> effectBits), tag&originalTimestampFlag != 0
}

// Code implements codec.Value.
func (w *Write) Code(c *codec.Codec) {
	var tag uint8
	if c.IsDecoding() {
		c.Byte(&tag)
		*w = Write{}
		w.Effect, w.Requires, _ = SplitWriteTag(tag)
	} else {
		tag = uint8(w.Effect) | uint8(w.Requires)<<effectBits
		if w.OriginalTimestamp != 0 {
			tag |= originalTimestampFlag
		}
		c.Byte(&tag)
	}
	c.Bytes(&w.Key)
	switch w.Effect {
	case EffectPut:
		c.Bytes(&w.Value)
	case EffectAdd:
		c.WideInt(&w.Delta)
	case EffectNone, EffectDelete:
	}
	if tag&originalTimestampFlag != 0 {
		codec.Fixed(c, &w.OriginalTimestamp)
	}
	if w.Requires&RequireValue != 0 {
		c.Bytes(&w.ExpectedValue)
	}
	if w.Requires&RequireInteger != 0 {
		c.WideBound(&w.Minimum)
		c.WideBound(&w.Maximum)
	}
	if w.Requires&RequireVersion != 0 {
		codec.Fixed(c, &w.ReadVersion)
	}
}

// Overwrites reports whether the key's new state is independent of its old one.
func (w *Write) Overwrites() bool { return w.Effect == EffectPut || w.Effect == EffectDelete }

// IsCommutative reports whether the write may be pending beside other adds.
func (w *Write) IsCommutative() bool {
	return w.Effect == EffectAdd && w.Requires&^(RequireExists|RequireInteger) == 0
}

// IsWide reports whether the delta, or a committed value that the write accepts, may exceed 64 bits.
func (w *Write) IsWide() bool {
	if w.Requires&RequireInteger == 0 {
		return false
	}
	_, isDeltaNarrow := w.Delta.ToInt64()
	_, isMinimumNarrow := w.Minimum.ToInt64()
	_, isMaximumNarrow := w.Maximum.ToInt64()
	return !isDeltaNarrow || !isMinimumNarrow || !isMaximumNarrow
}

// Accepts reports whether committed meets all conditions but RequireVersion.
func (w *Write) Accepts(committed Version) bool {
	if w.Requires&RequireInteger != 0 {
		if value, ok := committed.ReadInteger(); !ok || !isWithin(value, w.Minimum, w.Maximum) {
			return false
		}
	}
	if w.Requires&RequireValue != 0 && !bytes.Equal(committed.Value, w.ExpectedValue) {
		return false
	}
	if committed.Exists {
		return w.Requires&RequireAbsent == 0
	}
	return w.Requires&RequireExists == 0
}

// Apply returns the state of the key after the write. Accepts(committed) must hold.
func (w *Write) Apply(committed Version) Version {
	switch w.Effect {
	case EffectPut:
		return Version{Exists: true, Value: w.Value, OriginalTimestamp: w.OriginalTimestamp}
	case EffectDelete:
		return Version{}
	case EffectAdd:
		value, _ := committed.ReadInteger()
		return Version{Exists: true, Value: value.Add(w.Delta).AppendDecimal(nil)}
	default:
		return committed
	}
}

// Fold appends an operation to the write. It returns false if the operations
// so far fail for every committed state, or if their deltas sum past 128 bits.
func (w *Write) Fold(operation *parakvv1.Operation) bool {
	if w.Overwrites() {
		next, failure := ApplyOperation(operation, w.Apply(Version{}))
		w.overwrite(next)
		return failure == NoFailure
	}
	followsAdd := w.Effect == EffectAdd
	switch operation.Type {
	case parakvv1.OperationType_OPERATION_TYPE_PUT:
		w.overwrite(Version{Exists: true, Value: operation.Value, OriginalTimestamp: hlc.Timestamp(operation.OriginalTimestamp)})
	case parakvv1.OperationType_OPERATION_TYPE_DELETE:
		w.overwrite(Version{})
	case parakvv1.OperationType_OPERATION_TYPE_PUT_IF_ABSENT:
		w.Requires |= RequireAbsent
		w.overwrite(Version{Exists: true, Value: operation.Value, OriginalTimestamp: hlc.Timestamp(operation.OriginalTimestamp)})
		return !followsAdd
	case parakvv1.OperationType_OPERATION_TYPE_CHECK_ABSENT:
		w.Requires |= RequireAbsent
		return !followsAdd
	case parakvv1.OperationType_OPERATION_TYPE_CHECK_EXISTS:
		if !followsAdd {
			w.Requires |= RequireExists
		}
	case parakvv1.OperationType_OPERATION_TYPE_CHECK_VALUE:
		if followsAdd {
			expected, isInteger := int128.ParseText(operation.Value)
			return isInteger && w.boundResult(expected, expected)
		}
		contradicts := w.Requires&RequireValue != 0 && !bytes.Equal(w.ExpectedValue, operation.Value)
		w.Requires |= RequireExists | RequireValue
		w.ExpectedValue = operation.Value
		return !contradicts
	default:
		return w.foldAdd(operation)
	}
	return true
}

// foldAdd turns the range of the add's integer type into bounds like any other, so adds of both widths commute.
func (w *Write) foldAdd(add *parakvv1.Operation) bool {
	terms := makeAddTerms(add)
	if w.Effect != EffectAdd {
		w.Effect, w.Minimum, w.Maximum = EffectAdd, terms.lowest, terms.highest
		w.Requires |= RequireInteger
		if !add.CreateIfAbsent {
			w.Requires |= RequireExists
		}
	} else if !w.boundResult(terms.lowest, terms.highest) {
		return false
	}
	var fits bool
	w.Delta, fits = w.Delta.AddChecked(terms.delta)
	return fits && w.boundResult(terms.minimum, terms.maximum)
}

func (w *Write) overwrite(next Version) {
	w.Effect, w.Value, w.Delta, w.OriginalTimestamp = EffectDelete, next.Value, int128.Int{}, next.OriginalTimestamp
	if next.Exists {
		w.Effect = EffectPut
	}
}

// boundResult narrows the permitted committed values to those for which the sum
// with Delta is from lowest to highest, and reports whether any remain.
func (w *Write) boundResult(lowest, highest int128.Int) bool {
	if minimum, fits := lowest.SubtractChecked(w.Delta); fits {
		w.Minimum = int128.Max(w.Minimum, minimum)
	} else if w.Delta.IsNegative() {
		return false
	}
	if maximum, fits := highest.SubtractChecked(w.Delta); fits {
		w.Maximum = int128.Min(w.Maximum, maximum)
	} else if !w.Delta.IsNegative() {
		return false
	}
	return !w.Maximum.IsLess(w.Minimum)
}
