package client

import (
	"errors"
	"testing"
	"time"

	parakvv1 "github.com/lemonfield-pay/parakv/api/parakv/v1"
	"github.com/lemonfield-pay/parakv/internal/base/testcheck"
)

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting for %s", description)
		}
	}
}

func requireErrorIs(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error=%v, expected %v", err, expected)
	}
}

func requireErrorAs[Expected error](t testing.TB, err error) Expected {
	t.Helper()
	typed, found := errors.AsType[Expected](err)
	if !found {
		t.Fatalf("error=%v, expected type %T", err, typed)
	}
	return typed
}

func requireEqual[Value comparable](t testing.TB, name string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s=%v, expected %v", name, actual, expected)
	}
}

func decodeID(t testing.TB, encoded []byte) parakvv1.TransactionID {
	t.Helper()
	id, err := parakvv1.DecodeTransactionID(encoded)
	testcheck.RequireNoError(t, err)
	return id
}

var keyA, keyB, keyC, someValue = []byte("a"), []byte("b"), []byte("c"), []byte("value")

func dropValue[Value any](_ Value, err error) error { return err }
