package parakvv1

import (
	"strings"
	"testing"
)

func TestInvalidAddsNameTheirCause(t *testing.T) {
	one := []byte("1")
	for _, test := range []struct {
		add      *Operation
		expected string
	}{
		{&Operation{Value: one, Minimum: new(int64(1)), WideBounds: &WideBounds{Maximum: "1"}}, ""},
		{&Operation{Value: []byte("-170141183460469231731687303715884105728"), WideBounds: &WideBounds{Maximum: "170141183460469231731687303715884105727"}}, ""},
		{&Operation{Value: []byte("-170141183460469231731687303715884105729")}, "not canonical"},
		{&Operation{Value: one, Delta: 1}, "so is delta"},
		{&Operation{Value: []byte("1.5")}, "not canonical"},
		{&Operation{Value: []byte("170141183460469231731687303715884105728")}, "not canonical"},
		{&Operation{Value: one, WideBounds: &WideBounds{Minimum: "+1"}}, "not canonical"},
		{&Operation{Value: one, WideBounds: &WideBounds{Maximum: strings.Repeat("9", 1<<20)}}, "not canonical"},
		{&Operation{Delta: 1, WideBounds: &WideBounds{Maximum: "1"}}, "need a 128-bit delta"},
		{&Operation{Value: one, Maximum: new(int64(1)), WideBounds: &WideBounds{Maximum: "1"}}, "both 64 and 128"},
		{&Operation{Value: one, AllowNegative: true, WideBounds: &WideBounds{Minimum: "1"}}, "allow_negative"},
		{&Operation{Value: one, Minimum: new(int64(2)), WideBounds: &WideBounds{Maximum: "1"}}, "minimum is above maximum"},
	} {
		test.add.Type, test.add.Key = OperationType_OPERATION_TYPE_ADD, one
		failure := new(TransactionSize).AddOperation(test.add)
		if (failure == nil) != (test.expected == "") || !strings.Contains(failure.GetMessage(), test.expected) {
			t.Errorf("add=%.200v has failure=%v, expected %q", test.add, failure, test.expected)
		}
	}
}
