// Package settings converts the cluster-wide durations between the Cluster service and the
// directory, and checks their bounds. It holds no state, and any goroutine may call it.
package settings
