package client

import (
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

// A node changes the priority of a transaction whose client was silent.
func TestRetryHasTheLatestReportedPriority(t *testing.T) {
	var state attemptState
	for _, priority := range []uint64{fakePriority, fakePriority - 1, 0} {
		state.observeFailure(&parakvv1.Response{Body: &parakvv1.Response_Error{Error: &parakvv1.Error{Priority: priority}}})
	}
	requireEqual(t, "priority", state.priority, fakePriority-1)
}
