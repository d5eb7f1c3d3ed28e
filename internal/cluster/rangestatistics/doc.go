// Package rangestatistics estimates the size and load of the ranges whose lease
// a node holds, and finds keys at which to split them. A Sampler belongs to one
// event loop. An Estimator is used by one goroutine at a time, off the loops.
package rangestatistics
