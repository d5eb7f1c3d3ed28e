// Package abandonment assesses and carries out `parakv node abandon`, which lets restarted
// replicas continue without unreachable nodes. It has no state, and any goroutine may call it.
package abandonment
