// Package testcheck holds the assertions and data that the tests of several packages share.
// A Require function ends the test, so only the test's goroutine may call it. A
// Check function lets the test continue.
package testcheck
