// Package modeltest runs searches as tests and owns the -large flag. Its
// functions belong to the goroutine of the test that they are given.
package modeltest
