package kv

import (
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func TestScanKeyMustFollowThePreviousOneWithinTheSpan(t *testing.T) {
	span := Span{Start: []byte("b"), End: []byte("e")}
	span.CheckScanKey(nil, []byte("b"), false)
	span.CheckScanKey([]byte("b"), []byte("b\x00"), false)
	span.CheckScanKey([]byte("d"), []byte("b"), true)
	for _, test := range []struct {
		previous, key []byte
		reverse       bool
	}{
		{nil, []byte("a"), true},
		{nil, []byte("e"), false},
		{[]byte("c"), []byte("c"), false},
		{[]byte("c"), []byte("c"), true},
		{[]byte("c"), []byte("b"), false},
		{[]byte("c"), []byte("d"), true},
	} {
		testcheck.CheckPanicText(t, func() { span.CheckScanKey(test.previous, test.key, test.reverse) }, "found key=")
	}
}
