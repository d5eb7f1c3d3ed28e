//go:build invariants

package router

import (
	"testing"
	"time"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
	"github.com/lemonfield-pay/parakv/internal/network/wire"
	"github.com/lemonfield-pay/parakv/internal/transaction/eventloop/eventlooptest"
)

func TestMisusedCallPanics(t *testing.T) {
	for expected, misuseCall := range map[string]func(*Router, *Call){
		"starts again":       func(r *Router, call *Call) { r.Start(call) },
		"without a request":  func(r *Router, _ *Call) { r.Start(&Call{Group: 1}) },
		"is not outstanding": func(r *Router, call *Call) { r.Cancel(new(*call)) },
		"but its call has":   func(r *Router, call *Call) { *call = Call{}; r.Tick() },
	} {
		r := New(eventlooptest.New(t).Context)
		call := r.Call(1, &wire.Inspect{}, time.Hour, func(wire.Message) {})
		testcheck.CheckPanicText(t, func() { misuseCall(r, call) }, expected)
	}
}
