package testcheck

import (
	"strings"
	"testing"
)

// RequireNoError ends the test unless err is nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// CheckErrorText fails the test unless the message of err contains expected.
func CheckErrorText(t testing.TB, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error=%v, expected one that contains %q", err, expected)
	}
}
