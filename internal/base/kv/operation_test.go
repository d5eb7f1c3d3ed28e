package kv

import (
	"math"
	"math/big"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestAddHasSafeDefaults(t *testing.T) {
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
	} {
		test.add.Type = parakvv1.OperationType_OPERATION_TYPE_ADD
		if next, failure := ApplyOperation(test.add, test.current); string(next.Value) != test.expected || failure != test.failure {
			t.Errorf("%v on %q: value=%q failure=%v, expected %q and %v", test.add, test.current.Value, next.Value, failure, test.expected, test.failure)
		}
	}
}

func FuzzParseInteger(f *testing.F) {
	for _, text := range []string{"", "0", "-0", "+1", "01", " 1", "1_0", "9223372036854775807", "9223372036854775808", "-9223372036854775808"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		expected, isDecimal := new(big.Int).SetString(text, 10)
		isCanonical := isDecimal && expected.IsInt64() && expected.String() == text
		if value, isInteger := ParseInteger([]byte(text)); isInteger != isCanonical || (isInteger && value != expected.Int64()) {
			t.Fatalf("text=%q: value=%d is_integer=%t, expected %v and %t", text, value, isInteger, expected, isCanonical)
		}
	})
}
