package command

import (
	"github.com/lemonfield-pay/parakv/internal/base/codec"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
)

// originalTimestampFlagV1 is set in an encoded Effect that an OriginalTimestamp follows.
const originalTimestampFlagV1 kv.Effect = 1 << 6

// decodeLockV1 decodes the Lock of a version 1 entry. A checkpoint keeps it in that form until it is resolved.
func decodeLockV1(c *codec.Codec) (lock Lock) {
	prepare := &lock.Prepare
	prepare.Transaction.ID.Code(c)
	codec.Uint(c, &prepare.Transaction.Incarnation)
	codec.Fixed(c, &prepare.Transaction.Priority)
	c.Bytes(&prepare.Transaction.RecordKey)
	codec.Uint(c, &prepare.Sequence)
	codec.Slice(c, &prepare.Writes, decodeWriteV1)
	codec.Slice(c, &prepare.ReadSpans, (*kv.Span).Code)
	codec.Fixed(c, &prepare.ReadTimestamp)
	codec.Optional(c, &prepare.Staging, (*Record).Code)
	c.Bool(&prepare.OneEntry)
	codec.Uint(c, &prepare.Generation)
	codec.Fixed(c, &lock.LockTimestamp)
	codec.Slice(c, &lock.Bases, (*Base).Code)
	return lock
}

func decodeWriteV1(write *kv.Write, c *codec.Codec) {
	c.Bytes(&write.Key)
	if codec.Uint(c, &write.Effect); write.Effect&originalTimestampFlagV1 != 0 {
		write.Effect &^= originalTimestampFlagV1
		codec.Fixed(c, &write.OriginalTimestamp)
	}
	if codec.Uint(c, &write.Requires); write.Effect > kv.EffectAdd || write.Requires >= 2*kv.RequireVersion {
		c.Fail("write has unknown effect=%d or requirements=%#x", write.Effect, write.Requires)
	}
	switch write.Effect {
	case kv.EffectPut:
		c.Bytes(&write.Value)
	case kv.EffectAdd:
		c.WideInt(&write.Delta)
	case kv.EffectNone, kv.EffectDelete:
	}
	if write.Requires&kv.RequireValue != 0 {
		c.Bytes(&write.ExpectedValue)
	}
	if write.Requires&kv.RequireInteger != 0 {
		c.WideInt(&write.Minimum)
		c.WideInt(&write.Maximum)
	}
	if write.Requires&kv.RequireVersion != 0 {
		codec.Fixed(c, &write.ReadVersion)
	}
}
