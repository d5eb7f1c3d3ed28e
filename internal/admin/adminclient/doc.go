// Package adminclient owns the gRPC connections to the operator and membership
// services, and calls many nodes at once. A Pool is safe for concurrent use. A
// Placement and a Usage belong to one goroutine.
package adminclient
