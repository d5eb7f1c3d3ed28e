package hazards

import (
	"fmt"
	"testing"

	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

// The caller has ended its gRPC call, and does not ask for the outcome.
func TestReadIsFinalAfterAGRPCCallerLosesItsResponse(t *testing.T) {
	s := startScript(t)
	transfer := s.createTransaction(s.coordinator, alice, stepTimeout)
	readBalances := func() string { return formatRows(s.submitGet(alice, bob).awaitSuccess().GetGet().Rows) }
	first := readBalances()
	transfer.submitBatch(makeTransfer(10)...).awaitResponse() // The network delivers the request only now.
	var violation error
	if final := readBalances(); final != first {
		violation = fmt.Errorf("first_read=%q, but final_read=%q", first, final)
	}
	testcheck.ExpectFailure(t, "An early read after a lost gRPC response is not final", violation)
}
