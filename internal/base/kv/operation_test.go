package kv

import (
	"math"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/int128"
)

func TestAddHasSafeDefaults(t *testing.T) {
	const beyond64Bits = "9223372036854775808"
	makeVersion := func(value string) Version { return Version{Exists: true, Value: []byte(value)} }
	for _, test := range []struct {
		add      *parakvv1.Operation
		current  Version
		expected string
		failure  parakvv1.ConditionFailure
	}{
		{&parakvv1.Operation{Delta: 1}, Version{}, "", parakvv1.ConditionFailure_CONDITION_FAILURE_KEY_ABSENT},
		{&parakvv1.Operation{Delta: 1, CreateIfAbsent: true}, Version{}, "1", NoFailure},
		{&parakvv1.Operation{Delta: -5}, makeVersion("5"), "0", NoFailure},
		{&parakvv1.Operation{Delta: -6}, makeVersion("5"), "5", parakvv1.ConditionFailure_CONDITION_FAILURE_BELOW_MINIMUM},
		{&parakvv1.Operation{Delta: -6, AllowNegative: true}, makeVersion("5"), "-1", NoFailure},
		{&parakvv1.Operation{Delta: 1}, makeVersion("-5"), "-4", NoFailure},
		{&parakvv1.Operation{Delta: 1, Minimum: new(int64(7))}, makeVersion("5"), "5", parakvv1.ConditionFailure_CONDITION_FAILURE_BELOW_MINIMUM},
		{&parakvv1.Operation{Delta: 1}, makeVersion(""), "", parakvv1.ConditionFailure_CONDITION_FAILURE_NOT_AN_INTEGER},
		{&parakvv1.Operation{Delta: math.MaxInt64}, makeVersion("1"), "1", parakvv1.ConditionFailure_CONDITION_FAILURE_OVERFLOW},
		{&parakvv1.Operation{Delta: math.MinInt64, AllowNegative: true}, makeVersion("-1"), "-1", parakvv1.ConditionFailure_CONDITION_FAILURE_OVERFLOW},
		{&parakvv1.Operation{Delta: math.MinInt64, AllowNegative: true}, makeVersion("0"), "-9223372036854775808", NoFailure},
		{&parakvv1.Operation{Delta: 1, Maximum: new(int64(6))}, makeVersion("5"), "6", NoFailure},
		{&parakvv1.Operation{Delta: 2, Maximum: new(int64(6))}, makeVersion("5"), "5", parakvv1.ConditionFailure_CONDITION_FAILURE_ABOVE_MAXIMUM},
		{&parakvv1.Operation{Delta: -1}, makeVersion(beyond64Bits), beyond64Bits, parakvv1.ConditionFailure_CONDITION_FAILURE_NOT_AN_INTEGER},
		{&parakvv1.Operation{Value: []byte("1")}, makeVersion("9223372036854775807"), beyond64Bits, NoFailure},
		{&parakvv1.Operation{Value: []byte("-" + beyond64Bits)}, makeVersion("5"), "5", parakvv1.ConditionFailure_CONDITION_FAILURE_BELOW_MINIMUM},
		{&parakvv1.Operation{Value: []byte("1"), WideBounds: &parakvv1.WideBounds{Maximum: beyond64Bits}}, makeVersion(beyond64Bits), beyond64Bits, parakvv1.ConditionFailure_CONDITION_FAILURE_ABOVE_MAXIMUM},
		{&parakvv1.Operation{Value: int128.MaxValue.AppendDecimal(nil)}, makeVersion("1"), "1", parakvv1.ConditionFailure_CONDITION_FAILURE_OVERFLOW},
	} {
		test.add.Type = parakvv1.OperationType_OPERATION_TYPE_ADD
		if next, failure := ApplyOperation(test.add, test.current); string(next.Value) != test.expected || failure != test.failure {
			t.Errorf("%v on %q: value=%q failure=%v, expected %q and %v", test.add, test.current.Value, next.Value, failure, test.expected, test.failure)
		}
	}
}
