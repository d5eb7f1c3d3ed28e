package client

import (
	"errors"
	"slices"
	"testing"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
)

func TestLimitErrorHasTheCountOfAllOperations(t *testing.T) {
	err := validateOperations(slices.Repeat([]Operation{Delete([]byte("key"))}, 25_000), &parakvv1.TransactionSize{})
	if exceeded, found := errors.AsType[*LimitExceededError](err); !found || exceeded.Actual != 25_000 {
		t.Errorf("error=%v, expected actual=25000", err)
	}
}
