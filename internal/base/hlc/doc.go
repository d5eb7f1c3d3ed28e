// Package hlc owns cluster time: a hybrid logical clock that runs on the
// monotonic clock and never goes backwards. A Clock is safe for concurrent use.
package hlc
