package testcheck

import (
	"fmt"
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

// CheckPanicText fails the test unless run panics with a message that contains expected.
func CheckPanicText(t testing.TB, run func(), expected string) {
	t.Helper()
	defer func() {
		if message := fmt.Sprint(recover()); !strings.Contains(message, expected) {
			t.Errorf("panic=%s, expected one that contains %q", message, expected)
		}
	}()
	run()
}
