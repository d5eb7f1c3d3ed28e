// Package commandtest generates commands and messages for tests of their encodings.
package commandtest

import (
	"math/rand/v2"
	"reflect"
	"strings"

	"github.com/lemonfield-pay/parakv/internal/base/hlc"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
	"github.com/lemonfield-pay/parakv/internal/base/kv"
	"github.com/lemonfield-pay/parakv/internal/storage/command"
)

// FillValue sets every field at random, so a field that Code omits fails the round trip.
func FillValue(random *rand.Rand, value reflect.Value) {
	switch {
	case value.Type() == reflect.TypeFor[kv.SpanSet]():
		value.Set(reflect.ValueOf(kv.MakeSpanSet([]kv.Span{kv.MakePointSpan([]byte{byte(random.Uint32())})})))
	case value.CanUint():
		value.SetUint(random.Uint64() >> random.IntN(64))
	case value.CanInt():
		value.SetInt(int64(random.Uint64()) >> random.IntN(64))
	case value.Kind() == reflect.Bool:
		value.SetBool(random.IntN(2) == 0)
	case value.Kind() == reflect.String:
		value.SetString(strings.Repeat("s", random.IntN(4)))
	case value.Kind() == reflect.Struct:
		for index := range value.NumField() {
			if value.Field(index).CanSet() {
				FillValue(random, value.Field(index))
			}
		}
		normalizeValue(value.Addr().Interface())
	case random.IntN(4) == 0:
		// A pointer or slice stays nil.
	case value.Kind() == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		FillValue(random, value.Elem())
	default:
		length := 1 + random.IntN(3)
		value.Set(reflect.MakeSlice(value.Type(), length, length))
		for index := range length {
			FillValue(random, value.Index(index))
		}
	}
}

// normalizeValue restores the relations between fields that an encoding relies on.
func normalizeValue(value any) {
	switch value := value.(type) {
	case *command.Decision:
		*value = MakeDecision(value.CommitTimestamp)
	case *int128.Int:
		if value.High%2 == 0 {
			*value = int128.FromInt64(int64(value.Low)) // It has another encoding.
		}
	case *kv.Write:
		value.Effect %= kv.EffectAdd + 1
		value.Requires %= 2 * kv.RequireVersion
		if value.Effect != kv.EffectPut {
			value.Value = nil
		}
		if value.Effect != kv.EffectAdd {
			value.Delta = int128.Int{}
		}
		if value.Requires&kv.RequireValue == 0 {
			value.ExpectedValue = nil
		}
		if value.Requires&kv.RequireInteger == 0 {
			value.Minimum, value.Maximum = int128.Int{}, int128.Int{}
		}
		if value.Requires&kv.RequireVersion == 0 {
			value.ReadVersion = 0
		}
	}
}

// MakeDecision returns a commit, or an abort if commitTimestamp is zero.
func MakeDecision(commitTimestamp hlc.Timestamp) command.Decision {
	if commitTimestamp == 0 {
		return command.MakeAbort()
	}
	return command.MakeCommit(commitTimestamp)
}
