package testcheck

import "testing"

// ExpectFailure marks a test of an open bug. violation is the result of the
// check that the bug breaks, and issue is the bug's title in docs/known-issues.md.
// The test fails if violation is nil, so that a fix also removes the mark and
// the entry. Failures of the test's set-up are not excused.
func ExpectFailure(t testing.TB, issue string, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatalf("known issue %q did not occur: if it is fixed, make this test a regular one and update docs/known-issues.md", issue)
	}
	t.Logf("expected failure, known issue %q: %v", issue, violation)
}
